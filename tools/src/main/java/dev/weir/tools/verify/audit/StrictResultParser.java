package dev.weir.tools.verify.audit;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import dev.weir.core.job.Field;
import dev.weir.core.job.GroupKey;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.tools.verify.audit.ParsedResultRecord.Heading;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Reads results strictly: every field in the contract must be there, with its type. Other fields
 * are allowed. For any thread.
 */
public final class StrictResultParser {
  private static final byte[] LATE_COUNT =
      "{\"kind\":\"late_count\"".getBytes(StandardCharsets.US_ASCII);

  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Slower, but keeps every digit of a decimal that names a group. */
  private static final ObjectMapper WITH_DECIMALS =
      JSON.copy()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  private final Job job;
  private final ObjectMapper mapper;
  private final Map<String, List<Field>> groupFields = new ConcurrentHashMap<>();
  private final Map<String, List<ResultColumn>> columns = new ConcurrentHashMap<>();
  private final Map<String, ResultSchedule> schedules = new ConcurrentHashMap<>();

  /** Millions of rows may be held at once, and most repeat the last heading and an old group. */
  private final Map<List<String>, List<String>> groups = new ConcurrentHashMap<>();

  private volatile Heading lastHeading;

  public StrictResultParser(Job job) {
    this.job = job;
    for (Query query : job.queries()) {
      groupFields.put(query.name(), job.groupFields(query.stated()));
      columns.put(query.name(), query.columns());
      schedules.put(query.name(), ResultSchedule.of(job, query));
    }
    mapper = job.fields().stream().anyMatch(field -> field.scale() > 0) ? WITH_DECIMALS : JSON;
  }

  /** Such a record is for gateways, and is no query's result. */
  public static boolean isLateCount(byte[] value) {
    return value != null
        && value.length >= LATE_COUNT.length
        && Arrays.equals(value, 0, LATE_COUNT.length, LATE_COUNT, 0, LATE_COUNT.length);
  }

  public ParsedResultRecord parse(byte[] value) {
    try {
      JsonNode json = mapper.readTree(value == null ? new byte[0] : value);
      return json.has("as_cut") ? asCut(parse(json), parse(json.get("as_cut"))) : parse(json);
    } catch (IOException e) {
      return new ParsedResultRecord.Malformed(e.getMessage());
    }
  }

  private ParsedResultRecord parse(JsonNode json) throws IOException {
    return switch (field(json, "kind", JsonNode::isTextual).asText()) {
      case "row" -> row(json, heading(json));
      case "window" -> closing(json, heading(json));
      case "late" -> mark(json);
      default -> throw new IOException("unknown kind " + json.get("kind"));
    };
  }

  /**
   * The log shows only what lies between the cuts, so the record about that is the one to judge.
   * The record around it must be flagged, and promise less.
   */
  private static ParsedResultRecord asCut(ParsedResultRecord outer, ParsedResultRecord inner)
      throws IOException {
    boolean promisesLess = false;
    if (outer instanceof ParsedResultRecord.Row wide
        && inner instanceof ParsedResultRecord.Row cut) {
      promisesLess =
          isFlagged(wide.heading(), cut.heading())
              && wide.group().equals(cut.group())
              && IntStream.range(0, cut.measures().size())
                  .allMatch(i -> widens(wide.measures().get(i), cut.measures().get(i)));
    } else if (outer instanceof ParsedResultRecord.Closing wide
        && inner instanceof ParsedResultRecord.Closing cut) {
      promisesLess =
          isFlagged(wide.heading(), cut.heading())
              && wide.unlisted().keySet().equals(cut.unlisted().keySet())
              && cut.unlisted().entrySet().stream()
                  .allMatch(most -> widens(wide.unlisted().get(most.getKey()), most.getValue()));
    }
    if (!promisesLess) {
      throw new IOException("it has 'as_cut', and is not flagged and wider than that");
    }
    return inner;
  }

  private static boolean isFlagged(Heading wide, Heading cut) {
    return wide.degraded()
        && wide.reasons().contains(DegradedReasons.UNCERTAIN_CUT)
        && wide.reasons().containsAll(cut.reasons());
  }

  /** Only a sum of 0 can stay exact, in a window that lacks nothing. */
  private static boolean widens(PublishedBound wide, PublishedBound cut) {
    return !(wide.low() > cut.low()
        || wide.high() < cut.high()
        || (wide.low() == wide.high() && wide.low() != 0));
  }

  private ParsedResultRecord mark(JsonNode json) throws IOException {
    field(json, "late", JsonNode::booleanValue);
    return new ParsedResultRecord.Mark(
        queryOfWindow(json), count(json, "window_end"), (int) count(json, "shard"));
  }

  private Query queryOfWindow(JsonNode json) throws IOException {
    String name = field(json, "query", JsonNode::isTextual).asText();
    Query query =
        job.queries().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findAny()
            .orElseThrow(() -> new IOException("the job has no query '" + name + "'"));
    if (!schedules.get(name).isWindow(count(json, "window_start"), count(json, "window_end"))) {
      throw new IOException(
          "no window is " + json.get("window_start") + " to " + json.get("window_end"));
    }
    return query;
  }

  private Heading heading(JsonNode json) throws IOException {
    Query query = queryOfWindow(json);
    JsonNode reasons = field(json, "reasons", JsonNode::isArray);
    Heading heading =
        new Heading(
            query,
            count(json, "window_start"),
            count(json, "window_end"),
            (int) count(json, "shard"),
            field(json, "confidence", JsonNode::isNumber).asDouble(),
            field(json, "degraded", JsonNode::isBoolean).asBoolean(),
            Set.copyOf(reasons.valueStream().map(JsonNode::asText).toList()),
            field(json, "late", JsonNode::isBoolean).asBoolean());
    Heading last = lastHeading;
    if (heading.equals(last)) {
      return last;
    }
    lastHeading = heading;
    return heading;
  }

  private ParsedResultRecord row(JsonNode json, Heading heading) throws IOException {
    List<String> group = new ArrayList<>();
    for (Field column : groupFields.get(heading.query().name())) {
      JsonNode value = field(json.path("group"), column.name(), JsonNode::isValueNode);
      boolean isDecimal = column.type() == Field.Type.DECIMAL && value.isNumber();
      String text = isDecimal ? value.decimalValue().toPlainString() : value.asText();
      group.add(value.isNull() ? null : text);
    }
    List<PublishedBound> measures = new ArrayList<>(columns.get(heading.query().name()).size());
    for (ResultColumn measure : columns.get(heading.query().name())) {
      JsonNode bound = field(json.path("measures"), measure.name(), JsonNode::isObject);
      measures.add(
          new PublishedBound(limit(bound, "estimate"), limit(bound, "low"), limit(bound, "high")));
    }
    return new ParsedResultRecord.Row(
        heading,
        groups.computeIfAbsent(new GroupKey(group.toArray(new String[0])), first -> first),
        measures,
        basis(json),
        json.path("uncertain").asBoolean());
  }

  private static Basis basis(JsonNode row) throws IOException {
    if (!row.has("basis")) {
      return Basis.UNSTATED;
    }
    return switch (row.get("basis").asText()) {
      case "exact" -> Basis.EXACT;
      case "sketched" -> Basis.SKETCHED;
      case "sampled" -> Basis.SAMPLED;
      case "extrapolated" -> Basis.EXTRAPOLATED;
      default -> throw new IOException("'basis' is " + row.get("basis"));
    };
  }

  private ParsedResultRecord closing(JsonNode json, Heading heading) throws IOException {
    Map<String, PublishedBound> unlisted = new HashMap<>();
    for (ResultColumn measure : columns.get(heading.query().name())) {
      // A ratio or an extreme need not be bounded for groups that may not exist.
      if (measure.isAdditive() || json.path("unlisted").has(measure.name())) {
        JsonNode bound = field(json.path("unlisted"), measure.name(), JsonNode::isObject);
        unlisted.put(
            measure.name(), new PublishedBound(0, limit(bound, "low"), limit(bound, "high")));
      }
    }
    return new ParsedResultRecord.Closing(
        heading,
        (int) count(json, "shards"),
        count(json, "rows"),
        count(json, "events"),
        count(json, "events_decoded"),
        json.path("events_missing").isNull()
            ? OptionalLong.empty()
            : OptionalLong.of(count(json, "events_missing")),
        count(json, "events_invalid"),
        heading.query().isInEventTime() && !json.has("unrecountable")
            ? count(json, "events_late")
            : 0,
        json.path("events_wild").asLong(),
        heading.query().unique().isPresent() ? count(json, "events_duplicate") : 0,
        unlisted,
        Optional.ofNullable(json.path("unrecountable").textValue()));
  }

  private static long count(JsonNode json, String name) throws IOException {
    return field(json, name, node -> node.isIntegralNumber() && node.asLong() >= 0).asLong();
  }

  private static double limit(JsonNode bound, String name) throws IOException {
    JsonNode limit = field(bound, name, node -> node.isNumber() || node.isNull());
    return limit.isNull() ? Double.NaN : limit.asDouble();
  }

  private static JsonNode field(JsonNode json, String name, Predicate<JsonNode> legal)
      throws IOException {
    JsonNode value = json.path(name);
    if (!legal.test(value)) {
      throw new IOException("'" + name + "' is " + (value.isMissingNode() ? "absent" : value));
    }
    return value;
  }
}
