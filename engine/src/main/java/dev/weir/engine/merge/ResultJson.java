package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.edge.CutDoubt;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.signed.SignedSumAnswer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Writes a result as the records of the results topic: each query's rows, then its window. */
public final class ResultJson {

  private static final byte[] LOW = ",\"low\":".getBytes(UTF_8);
  private static final byte[] HIGH = ",\"high\":".getBytes(UTF_8);
  private static final byte[] UNCERTAIN = ",\"uncertain\":true".getBytes(UTF_8);
  private static final byte[] END = {'}'};
  private static final byte[] STD_ERROR = ",\"std_error\":".getBytes(UTF_8);
  private static final byte[] REPLICATES = ",\"replicates\":".getBytes(UTF_8);

  /** What follows a row's last measure, for each basis. */
  private static final Map<Result.Basis, byte[]> BASES = new EnumMap<>(Result.Basis.class);

  static {
    for (Result.Basis basis : Result.Basis.values()) {
      String name = basis.name().toLowerCase(Locale.ROOT);
      BASES.put(basis, ("}},\"basis\":\"" + name + '"').getBytes(UTF_8));
    }
  }

  private final Result result;
  private final Query query;
  private final long endMs;
  private final boolean late;
  private final JsonRecordBuilder json = new JsonRecordBuilder();

  // The text of a row around its values.
  private final byte[] rowStart;
  private final byte[][] beforeField;
  private final byte[][] beforeMeasure;
  private final IdentityHashMap<Set<Result.Reason>, byte[]> rowEnds = new IdentityHashMap<>();
  private final Function<Set<Result.Reason>, byte[]> rowEnd = this::rowEnd;
  private final Field[] groupFields;
  private final UncertainCutAnswer doubted;
  private final boolean isSelective;

  private ResultJson(Job job, Result result, Query query, boolean late) {
    this(
        job,
        result,
        query,
        query.measures().stream().map(Measure::name).toList(),
        result.windowMs() + job.windowLengthMs(),
        late);
  }

  private ResultJson(Job job, ComposedWindow window, boolean late) {
    this(
        job,
        window.result(),
        window.composition().stated(),
        window.composition().columns().stream().map(ComposedQuery.Column::name).toList(),
        window.endMs(),
        late);
  }

  private ResultJson(
      Job job, Result result, Query query, List<String> measures, long endMs, boolean late) {
    this.endMs = endMs;
    this.result = result;
    this.query = query;
    this.late = late;
    Query ofJob = SignedSumAnswer.stated(job, query);
    doubted = new UncertainCutAnswer(job, ofJob, result.edges());
    isSelective = ofJob.isSelective();
    rowStart = start("row").raw(",\"group\":{").take();
    beforeField = new byte[query.groupBy().size()][];
    groupFields = new Field[beforeField.length];
    for (int i = 0; i < beforeField.length; i++) {
      Field field = job.groupFields(query).get(i);
      beforeField[i] = json.raw(i == 0 ? "" : ",").string(field.name()).raw(":").take();
      groupFields[i] = field;
    }
    beforeMeasure = new byte[measures.size()][];
    for (int i = 0; i < beforeMeasure.length; i++) {
      json.raw(i == 0 ? "},\"measures\":{" : "},").string(measures.get(i));
      beforeMeasure[i] = json.raw(":{\"estimate\":").take();
    }
  }

  /**
   * The records, in the order of publishing. A pane has none.
   *
   * @param late for each query, whether its answer is marked late
   */
  public static List<byte[]> records(Job job, int shards, Result result, List<Boolean> late) {
    List<byte[]> records = new ArrayList<>();
    for (int query = 0; query < result.answers().size(); query++) {
      records.addAll(records(job, shards, result, result.answers().get(query), late.get(query)));
    }
    return records;
  }

  private static List<byte[]> records(
      Job job, int shards, Result result, Result.Answer split, boolean late) {
    if (split.query().composition().isPresent()) {
      return List.of();
    }
    SignedSumAnswer signed = SignedSumAnswer.of(job, split);
    Result.Answer answer = signed.answer();
    ResultJson writer = new ResultJson(job, result, answer.query(), late);
    List<byte[]> records = new ArrayList<>();
    answer.rows().forEach(row -> records.add(writer.row(row, false)));
    records.add(writer.last(signed, each -> writer.window(each, shards)));
    return records;
  }

  /** Some of a plain query's rows for the recounts topic, where nothing is ever late. */
  public static List<byte[]> recountRows(Job job, Result result, Result.Answer part) {
    Result.Answer answer = SignedSumAnswer.of(job, part).answer();
    ResultJson writer = new ResultJson(job, result, answer.query(), false);
    return answer.rows().stream().map(row -> writer.row(row, false)).toList();
  }

  /** The record that follows all those rows, given any part of them. */
  public static byte[] recountWindow(
      Job job, int shards, Result result, Result.Answer part, int rows) {
    SignedSumAnswer signed = SignedSumAnswer.of(job, part);
    ResultJson writer = new ResultJson(job, result, signed.answer().query(), false);
    return writer.last(signed, each -> writer.window(each, shards, rows));
  }

  /**
   * A composed query's records for one window, which has one shard. Each row is written when it is
   * asked for, since together they may be far larger than the window.
   */
  public static List<byte[]> composed(Job job, ComposedWindow window, boolean late) {
    ResultJson writer = new ResultJson(job, window, late);
    List<Result.Row> rows = window.answer().rows();
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        return index == rows.size()
            ? writer.last(job, window)
            : writer.row(rows.get(index), window.uncertain().get(index));
      }

      @Override
      public int size() {
        return rows.size() + 1;
      }
    };
  }

  private byte[] last(Job job, ComposedWindow window) {
    var signed = new SignedSumAnswer(window.answer(), window.leastUnlisted());
    return last(signed, each -> window(job, window, each));
  }

  /** A {@code window} record, given what writes all of it but its flags. */
  private byte[] last(SignedSumAnswer signed, Function<SignedSumAnswer, JsonRecordBuilder> body) {
    return allowingForCuts(
        () -> {
          SignedSumAnswer wide = doubted.widen(signed);
          return flags(body.apply(wide), wide.answer().reasons());
        },
        () -> flags(body.apply(signed), signed.answer().reasons()));
  }

  /**
   * Beside an unsound cut, a record's bounds allow for the doubt. What lies between the cuts
   * follows as a whole record of its own, which totals add up. Each supplier leaves its object
   * open.
   */
  private byte[] allowingForCuts(
      Supplier<JsonRecordBuilder> wide, Supplier<JsonRecordBuilder> asCut) {
    if (result.edges().isSound()) {
      return asCut.get().raw(END).take();
    } else if (!result.edges().isKnown()) {
      return wide.get().raw(END).take();
    }
    wide.get().raw(",\"as_cut\":");
    return asCut.get().raw(END).raw(END).take();
  }

  private JsonRecordBuilder window(Job job, ComposedWindow window, SignedSumAnswer signed) {
    window(signed, 1);
    if (window.composition().eventTime().isPresent()) {
      field("events_late").number(window.eventsLate());
      field("events_wild").number(window.eventsWild());
      if (window.lateTimes().isPresent()) {
        field("late_from").number(window.lateTimes().get().fromMs());
        field("late_to").number(window.lateTimes().get().toMs());
      }
      if (window.eventsLateError() > 0) {
        field("events_late_error").number(window.eventsLateError());
      }
    }
    // A plain query's record says this more precisely, and gateways apply that to every query.
    if (window.followsStragglers()
        && job.queries().stream().allMatch(query -> query.composition().isPresent())) {
      field("stragglers_before").number(1);
    }
    return json;
  }

  /** The same for the recounts topic: the window if it is exact, and otherwise why it is not. */
  public static List<byte[]> composedRecount(Job job, ComposedWindow window) {
    if (window.unrecountable().isEmpty()) {
      return composed(job, window, false);
    }
    Map<String, Double> least = new LinkedHashMap<>();
    for (String sum : window.answer().unlisted().keySet()) {
      least.put(sum, window.leastUnlisted().containsKey(sum) ? Bound.NO_LOW : 0);
    }
    Result nothing = nothing(window.result().windowMs(), 0);
    ResultJson writer =
        new ResultJson(
            job, nothing, window.composition().stated(), List.of(), window.endMs(), false);
    return List.of(writer.promisingNothing(least, 1, window.unrecountable().get()));
  }

  /** A window record that has no bounds, and says why there will be no recount. */
  public static byte[] unrecountable(
      Job job, int shards, long windowMs, int shard, Query asked, UnrecountableReason why) {
    Query query = SignedSumAnswer.stated(job, asked);
    Map<String, Double> least = new LinkedHashMap<>();
    for (Measure measure : query.measures()) {
      if (measure.isAdditive()) {
        least.put(measure.name(), job.isSigned(measure) ? Bound.NO_LOW : 0);
      }
    }
    return new ResultJson(job, nothing(windowMs, shard), query, false)
        .promisingNothing(least, shards, why);
  }

  private static Result nothing(long windowMs, int shard) {
    return new Result(windowMs, shard, 0, 0, 0, OptionalLong.empty(), 0, 0, List.of());
  }

  /** Takes the least that each sum can be. */
  private byte[] promisingNothing(Map<String, Double> least, int shards, UnrecountableReason why) {
    Map<String, Result.Unlisted> open = new LinkedHashMap<>();
    for (String sum : least.keySet()) {
      open.put(sum, new Result.Unlisted(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY));
    }
    var answer = new Result.Answer(query, List.of(), open, Set.of(Result.Reason.MISSING_INPUT));
    window(new SignedSumAnswer(answer, least), shards);
    return end(field("unrecountable").string(why.code()), answer.reasons()).take();
  }

  private byte[] row(Result.Row row, boolean uncertain) {
    return allowingForCuts(
        () -> openRow(doubted.widen(row), uncertain || isSelective), () -> openRow(row, uncertain));
  }

  private JsonRecordBuilder openRow(Result.Row row, boolean uncertain) {
    json.raw(rowStart);
    for (int i = 0; i < beforeField.length; i++) {
      String value = row.group().get(i);
      json.raw(beforeField[i]);
      if (value != null && !groupFields[i].isText()) {
        json.raw(groupFields[i].literal(value));
      } else {
        json.string(value);
      }
    }
    for (int i = 0; i < beforeMeasure.length; i++) {
      Bound bound = row.measures().get(i);
      json.raw(beforeMeasure[i]).number(bound.estimate());
      json.raw(LOW).number(bound.low()).raw(HIGH).number(bound.high());
      if (!Double.isNaN(bound.standardError())) {
        json.raw(STD_ERROR).number(bound.standardError());
      }
      if (!Double.isNaN(bound.replicates())) {
        json.raw(REPLICATES).number(bound.replicates());
      }
    }
    json.raw(BASES.get(row.basis()));
    json.raw(rowEnds.computeIfAbsent(row.reasons(), rowEnd));
    return uncertain ? json.raw(UNCERTAIN) : json;
  }

  private byte[] rowEnd(Set<Result.Reason> reasons) {
    return flags(new JsonRecordBuilder(), reasons).take();
  }

  private JsonRecordBuilder window(SignedSumAnswer signed, int shards) {
    return window(signed, shards, signed.answer().rows().size());
  }

  private JsonRecordBuilder window(SignedSumAnswer signed, int shards, int rows) {
    Result.Answer answer = signed.answer();
    // Only shard 0 gives the counts of the whole window, so that adding up shards counts them once.
    boolean first = result.shard() == 0;
    start("window");
    field("shards").number(shards);
    field("rows").number(rows);
    field("events").number(first ? result.events() : 0);
    field("events_decoded").number(first ? result.eventsDecoded() : 0);
    field("events_unopened").number(result.eventsUnopened());
    field("events_missing");
    result.eventsMissing().ifPresentOrElse(json::number, () -> json.raw("null"));
    if (result.eventsUnread() > 0) {
      field("events_unread").number(result.eventsUnread());
    }
    if (result.stragglers().before() > 0) {
      field("stragglers_before").number(result.stragglers().before());
    }
    if (result.stragglers().included() > 0) {
      field("stragglers_included").number(result.stragglers().included());
    }
    InvalidEvents.Count invalid = result.invalidIn(answer.query());
    field("events_invalid").number(invalid.seen());
    if (Math.round(invalid.estimate()) > invalid.seen()) {
      field("events_invalid_estimate").number(Math.round(invalid.estimate()));
    }
    if (result.edges().isKnown() && !result.edges().isSound()) {
      doubt(field("start_doubt"), result.edges().start());
      doubt(field("end_doubt"), result.edges().end());
    }
    field("unlisted").raw("{");
    String comma = "";
    for (var measure : answer.unlisted().entrySet()) {
      Result.Unlisted most = measure.getValue();
      json.raw(comma).string(measure.getKey()).raw(":{\"low\":");
      json.number(signed.leastUnlisted().getOrDefault(measure.getKey(), 0.0));
      json.raw(HIGH).number(most.together());
      if (most.each() < most.together()) {
        field("each").number(most.each());
      }
      if (most.likely() < most.together()) {
        field("likely").number(most.likely());
      }
      json.raw("}");
      comma = ",";
    }
    return json.raw("}");
  }

  private static void doubt(JsonRecordBuilder to, CutDoubt doubt) {
    to.raw("{\"before\":").number(doubt.before()).raw(",\"after\":").number(doubt.after()).raw(END);
  }

  private JsonRecordBuilder start(String kind) {
    json.raw("{\"kind\":").string(kind);
    field("query").string(query.name());
    field("window_start").number(result.windowMs());
    field("window_end").number(endMs);
    if (result.edges().byTimestamps()) {
      field("cut_by").string("timestamps");
    }
    return field("shard").number(result.shard());
  }

  private JsonRecordBuilder field(String name) {
    return json.raw(",").string(name).raw(":");
  }

  private JsonRecordBuilder end(JsonRecordBuilder text, Set<Result.Reason> reasons) {
    return flags(text, reasons).raw(END);
  }

  private JsonRecordBuilder flags(JsonRecordBuilder text, Set<Result.Reason> reasons) {
    String names =
        reasons.stream()
            .map(reason -> '"' + reason.name().toLowerCase(Locale.ROOT) + '"')
            .collect(joining(","));
    return text.raw(",\"confidence\":")
        .number(query.confidence())
        .raw(",\"degraded\":" + !reasons.isEmpty())
        .raw(",\"reasons\":[" + names + "],\"late\":" + late);
  }
}
