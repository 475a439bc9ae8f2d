package dev.weir.engine.merge;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.signed.SignedSumAnswer;
import dev.weir.engine.block.JsonRecordBuilder;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultPart;
import dev.weir.engine.block.ResultSender;
import dev.weir.engine.block.RowJson;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Turns a result into the parts that a {@link ResultSender} publishes, one for each query. */
public final class ResultParts {

  private static final String END = "}";

  private final Result result;
  private final Query query;
  private final ResultBlock.Heading heading;
  private final JsonRecordBuilder json = new JsonRecordBuilder();

  private final WindowEdges edges;
  private final UncertainCutAnswer doubted;
  private final boolean isSelective;
  private final Map<String, SubsetCounts> bySource;
  private final UnusedByGroup unusedByGroup;
  private final List<Field> groupFields;
  private long duplicates;

  private ResultParts(Job job, Result result, Query query, boolean late) {
    this(
        job,
        result,
        query,
        query.measures().stream().map(Measure::name).toList(),
        result.windowMs() + job.windowLengthMs(),
        result.countsOf(SourceSubset.allOf(job, query), query),
        UnusedByGroup.NONE,
        RecordLimits.of(job, query),
        late);
  }

  private ResultParts(Job job, ComposedWindow window, boolean late) {
    this(
        job,
        window.result(),
        window.composition().stated(),
        window.composition().columns().stream().map(ComposedQuery.Column::name).toList(),
        window.endMs(),
        window.bySource(),
        window.lateByGroup(),
        window.limits(),
        late);
  }

  private ResultParts(
      Job job,
      Result result,
      Query query,
      List<String> measures,
      long endMs,
      Map<String, SubsetCounts> bySource,
      UnusedByGroup lateByGroup,
      RecordLimits limits,
      boolean late) {
    unusedByGroup = result.invalidIn(query).byGroup().plus(lateByGroup);
    groupFields = job.groupFields(query);
    this.bySource = bySource;
    this.result = result.seenBy(job, query);
    this.query = query;

    Query ofJob = SignedSumAnswer.stated(job, query);
    // A misread query may count any other events than the right ones, as one with no cuts may.
    boolean isMisread = job.staysMisread(ofJob);
    // So may one that drops copies, if it lacks the ids of some earlier input.
    boolean lacksIds = query.unique().isPresent() && this.result.eventsMissing().isEmpty();
    // And one whose schema's id a silent registry may have given to another schema.
    boolean isUnconfirmed = isUnconfirmed(result, query);
    edges = isMisread || lacksIds || isUnconfirmed ? WindowEdges.UNKNOWN : this.result.edges();
    Result.Reason ofEdges =
        isUnconfirmed ? Result.Reason.UNCONFIRMED_SCHEMA : Result.Reason.UNCERTAIN_CUT;
    Result.Reason cause = lacksIds ? Result.Reason.MISSING_INPUT : ofEdges;
    doubted =
        new UncertainCutAnswer(
            job, ofJob, limits, edges, isMisread ? Result.Reason.MISREAD : cause);
    isSelective = ofJob.isSelective();
    heading =
        new ResultBlock.Heading(
            query.name(),
            result.windowMs(),
            endMs,
            result.edges().byTimestamps(),
            result.shard(),
            query.confidence(),
            late,
            job.groupFields(query),
            measures);
  }

  private static boolean isUnconfirmed(Result result, Query query) {
    return !LateCounter.isName(query.name())
        && result.answers().stream()
            .filter(answer -> answer.query().name().equals(query.name()))
            .anyMatch(answer -> answer.reasons().contains(Result.Reason.UNCONFIRMED_SCHEMA));
  }

  /**
   * In the order of publishing. A pane has none.
   *
   * @param late for each query, whether its answer is marked late
   */
  public static List<ResultPart> of(Job job, int shards, Result result, List<Boolean> late) {
    List<ResultPart> parts = new ArrayList<>();
    for (int query = 0; query < result.answers().size(); query++) {
      Result.Answer answer = result.answers().get(query);
      if (answer.query().isOfMergers()) {
        parts.add(of(job, shards, result, answer, late.get(query)));
      }
    }
    return parts;
  }

  /** Writes a result as a publisher would, but to nowhere, so that the code is compiled. */
  public static void rehearse(Job job, JobManifest manifest, Result result, List<Boolean> late) {
    ResultSender.discard(of(job, manifest.shards(), result, late), ResultLayout.of(job));
  }

  private static ResultPart of(
      Job job, int shards, Result result, Result.Answer split, boolean late) {
    SignedSumAnswer signed = SignedSumAnswer.of(job, split);
    Result.Answer answer = signed.answer();
    ResultParts writer = new ResultParts(job, result, answer.query(), late);
    return new ResultPart(
        Optional.of(writer.rows(answer, new BitSet())),
        writer.last(signed, each -> writer.window(each, shards)));
  }

  /** Some of a plain query's rows, as a recount has added them up. */
  public static ResultBlock exactRows(Job job, Result result, Result.Answer part, boolean late) {
    Result.Answer answer = SignedSumAnswer.of(job, part).answer();
    ResultParts writer = new ResultParts(job, result, answer.query(), late);
    return writer.rows(answer, new BitSet());
  }

  /** The record that follows all those rows, given any part of them. */
  public static byte[] exactWindow(
      Job job,
      int shards,
      Result result,
      Result.Answer part,
      int rows,
      boolean late,
      long duplicates) {
    SignedSumAnswer signed = SignedSumAnswer.of(job, part);
    ResultParts writer = new ResultParts(job, result, signed.answer().query(), late);
    writer.duplicates = duplicates;
    return writer.last(signed, each -> writer.window(each, shards, rows));
  }

  /** A composed query's part for one window, which has one shard. */
  public static ResultPart composed(Job job, ComposedWindow window, boolean late) {
    ResultParts writer = new ResultParts(job, window, late);
    return new ResultPart(
        window.isLateCount()
            ? Optional.empty()
            : Optional.of(writer.rows(window.answer(), window.uncertain())),
        writer.last(job, window));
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
    if (edges.isSound()) {
      return asCut.get().raw(END).take();
    } else if (!edges.isKnown()) {
      return wide.get().raw(END).take();
    }
    wide.get().raw(",\"as_cut\":");
    return asCut.get().raw(END).raw(END).take();
  }

  private JsonRecordBuilder window(Job job, ComposedWindow window, SignedSumAnswer signed) {
    window(signed, 1);
    if (window.composition().eventTime().isPresent() || window.isLateCount()) {
      field("events_late").number(window.eventsLate());
      field("events_wild").number(window.eventsWild());
      groups("invalid_before", window.invalidNearby().before());
      groups("invalid_after", window.invalidNearby().after());
      if (window.lateTimes().isPresent()) {
        field("late_from").number(window.lateTimes().get().fromMs());
        field("late_to").number(window.lateTimes().get().toMs());
      }
      if (window.eventsLateError() > 0) {
        field("events_late_error").number(window.eventsLateError());
      }
    }
    // A plain query's record says this more precisely, and gateways apply that to every query.
    if (window.followsStragglers() && job.queries().stream().noneMatch(Query::isOfMergers)) {
      field("stragglers_before").number(1);
    }
    return json;
  }

  /** The same for the recounts topic: the window if it is exact, and otherwise why it is not. */
  public static ResultPart composedRecount(Job job, ComposedWindow window) {
    if (window.unrecountable().isEmpty()) {
      return composed(job, window, false);
    }
    Map<String, Double> least = new LinkedHashMap<>();
    for (String sum : window.answer().unlisted().keySet()) {
      least.put(sum, window.leastUnlisted().containsKey(sum) ? Bound.NO_LOW : 0);
    }
    Result nothing = nothing(window.result().windowMs(), 0);
    ResultParts writer =
        new ResultParts(
            job,
            nothing,
            window.composition().stated(),
            List.of(),
            window.endMs(),
            Map.of(),
            UnusedByGroup.NONE,
            window.limits(),
            false);
    return new ResultPart(
        Optional.empty(), writer.promisingNothing(least, 1, window.unrecountable().get()));
  }

  /** A window record that has no bounds, and says why there will be no recount. */
  public static byte[] unrecountable(
      Job job, int shards, long windowMs, int shard, Query asked, UnrecountableReason why) {
    return unrecountable(job, shards, windowMs, shard, asked, why, false);
  }

  /** The same as a result, which may be late. */
  public static byte[] unrecountable(
      Job job,
      int shards,
      long windowMs,
      int shard,
      Query asked,
      UnrecountableReason why,
      boolean late) {
    Query query = SignedSumAnswer.stated(job, asked);
    Map<String, Double> least = new LinkedHashMap<>();
    for (Measure measure : query.measures()) {
      if (measure.isAdditive()) {
        least.put(measure.name(), job.isSigned(measure) ? Bound.NO_LOW : 0);
      }
    }
    return new ResultParts(job, nothing(windowMs, shard), query, late)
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

  private ResultBlock rows(Result.Answer answer, BitSet uncertain) {
    int measures = heading.measures().size();
    var asCut = new ResultBlock.Rows(ResultRows.of(measures, answer.rows()), uncertain);
    if (edges.isSound()) {
      return new ResultBlock(heading, asCut, Optional.empty());
    }
    BitSet inDoubt = (BitSet) uncertain.clone();
    inDoubt.set(0, isSelective ? answer.rows().size() : 0);
    return new ResultBlock(
        heading,
        new ResultBlock.Rows(ResultRows.mapped(measures, answer.rows(), doubted::widen), inDoubt),
        Optional.of(asCut).filter(any -> edges.isKnown()));
  }

  private JsonRecordBuilder window(SignedSumAnswer signed, int shards) {
    return window(signed, shards, signed.answer().rows().size());
  }

  private JsonRecordBuilder window(SignedSumAnswer signed, int shards, int rows) {
    Result.Answer answer = signed.answer();
    // Only shard 0 gives the counts of the whole window, so that adding up shards counts them once.
    boolean first = result.shard() == 0;
    RowJson.start(json, ShardWindowRecord.kindOf(query.name()), heading);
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
    if (invalid.rounded() > invalid.seen()) {
      field("events_invalid_estimate").number(invalid.rounded());
    }
    if (invalid.unselected() > 0) {
      field("events_invalid_unselected").number(invalid.unselected());
    }
    if (query.unique().isPresent()) {
      field("events_duplicate").number(duplicates);
    }
    if (result.invalid().tombstones() > 0) {
      field("tombstones").number(result.invalid().tombstones());
    }
    if (result.invalid().furtherItems() > 0) {
      field("further_items").number(result.invalid().furtherItems());
    }
    groups("unused_by_group", unusedByGroup);
    if (!bySource.isEmpty()) {
      countsBySource(first);
    }
    if (edges.isKnown() && !edges.isSound()) {
      doubt(field("start_doubt"), result.edges().start());
      doubt(field("end_doubt"), result.edges().end());
    }
    if (edges.copies() > 0) {
      field("copies_in_doubt").number(edges.copies());
    }
    Map<String, Result.Unlisted> byMeasure = new LinkedHashMap<>(answer.unlisted());
    Result.Unlisted events = byMeasure.remove(Result.Unlisted.EVENTS);
    if (events != null) {
      field("unlisted_events");
      unlisted(0, events);
    }
    field("unlisted").raw("{");
    String comma = "";
    for (var measure : byMeasure.entrySet()) {
      json.raw(comma).string(measure.getKey()).raw(":");
      unlisted(signed.leastUnlisted().getOrDefault(measure.getKey(), 0.0), measure.getValue());
      comma = ",";
    }
    return json.raw("}");
  }

  private void unlisted(double least, Result.Unlisted most) {
    json.raw("{\"low\":").number(least);
    field("high").number(most.together());
    if (most.each() < most.together()) {
      field("each").number(most.each());
    }
    if (most.likely() < most.together()) {
      field("likely").number(most.likely());
    }
    json.raw("}");
  }

  private void groups(String name, UnusedByGroup unused) {
    if (!unused.isEmpty()) {
      UnusedGroupsJson.write(unused, groupFields, field(name));
    }
  }

  private void countsBySource(boolean withEvents) {
    field("by_source");
    String before = "{";
    for (var subset : bySource.entrySet()) {
      SubsetCounts counts = subset.getValue();
      json.raw(before).string(subset.getKey()).raw(":{\"events\":");
      json.number(withEvents ? counts.events() : 0);
      field("invalid").number(counts.invalid());
      field("late").number(counts.late());
      field("wild").number(counts.wild()).raw(END);
      before = ",";
    }
    json.raw(END);
  }

  private static void doubt(JsonRecordBuilder to, CutDoubt doubt) {
    to.raw("{\"before\":").number(doubt.before()).raw(",\"after\":").number(doubt.after());
    if (!doubt.bySource().isEmpty()) {
      to.member("by_source")
          .raw(
              doubt.bySource().stream()
                  .map(String::valueOf)
                  .collect(Collectors.joining(",", "[", "]")));
    }
    to.raw(END);
  }

  private JsonRecordBuilder field(String name) {
    return json.member(name);
  }

  private JsonRecordBuilder end(JsonRecordBuilder text, Set<Result.Reason> reasons) {
    return flags(text, reasons).raw(END);
  }

  private JsonRecordBuilder flags(JsonRecordBuilder text, Set<Result.Reason> reasons) {
    return RowJson.flags(text, heading, reasons);
  }
}
