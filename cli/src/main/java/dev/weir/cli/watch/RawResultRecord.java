package dev.weir.cli.watch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.RecordKind;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * One record of the results topic: a row, the window record that follows a shard's rows, or a late
 * mark.
 *
 * @param text the record exactly as it was written
 * @param appendedMs the log's stamp on it
 * @param block present if it stands for all the rows of a block
 */
public record RawResultRecord(
    String text, JsonNode json, long appendedMs, Optional<ResultBlock> block) {
  private static final int MOST_SHARDS = 1 << 16;

  /** A row or a window record. Empty for anything else. */
  public static Optional<RawResultRecord> parse(byte[] value, long appendedMs) {
    return parseWithMarks(value, appendedMs).filter(record -> !record.isLateMark());
  }

  /** Empty for anything that somebody else has written to the topic. */
  public static Optional<RawResultRecord> parseWithMarks(byte[] value, long appendedMs) {
    return JsonRecords.parse(value, JsonNode.class)
        .map(
            json ->
                new RawResultRecord(
                    new String(value, StandardCharsets.UTF_8), json, appendedMs, Optional.empty()))
        .filter(RawResultRecord::isWellFormed);
  }

  /** The same, but a block comes whole, and the JSON of its rows is passed over. */
  public static Optional<RawResultRecord> parseWithBlocks(ConsumerRecord<byte[], byte[]> record) {
    if (BlockHeader.isCovered(record.headers())) {
      return Optional.empty();
    }
    return ResultBlock.in(record)
        .map(block -> of(block, record.timestamp()))
        .or(() -> parseWithMarks(record.value(), record.timestamp()));
  }

  private static RawResultRecord of(ResultBlock block, long appendedMs) {
    ResultBlock.Heading heading = block.heading();
    JsonNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("query", heading.query())
            .put("window_start", heading.startMs())
            .put("window_end", heading.endMs());
    return new RawResultRecord("", json, appendedMs, Optional.of(block));
  }

  private boolean isWellFormed() {
    int shard = json.path("shard").asInt(-1);
    return (isRow() || (isLateMark() && isLate()) || json.path("kind").asText().equals("window"))
        && json.path("query").isTextual()
        && json.path("window_start").isIntegralNumber()
        && shard >= 0
        && shard < MOST_SHARDS;
  }

  /** Empty unless it is a window record. */
  public Optional<ShardWindowRecord> window() {
    return isRow()
        ? Optional.empty()
        : ShardWindowRecord.parse(text.getBytes(StandardCharsets.UTF_8));
  }

  public boolean isRow() {
    return json.path("kind").asText().equals("row");
  }

  /** Whether it says that an earlier result, which is not marked, could not be read in time. */
  public boolean isLateMark() {
    return json.path("kind").asText().equals(RecordKind.LATE.text());
  }

  /** A late mark, for a person to read. */
  public String markLine() {
    return "%s  %s  LATE: shard %d could not be read by its deadline"
        .formatted(TerminalFormats.clock(windowEnd()), query(), json.path("shard").asInt());
  }

  public String query() {
    return json.path("query").asText();
  }

  public long windowStart() {
    return json.path("window_start").asLong();
  }

  public long windowEnd() {
    return json.path("window_end").asLong();
  }

  public boolean isLate() {
    return json.path("late").asBoolean();
  }

  /** Whether no node saw the window's boundary, so that producers' timestamps stood in for it. */
  public boolean isCutByTimestamps() {
    return json.has("cut_by");
  }

  /** Whether this is a row that may or may not pass HAVING, or be in the top N. */
  public boolean isUncertain() {
    return json.path("uncertain").asBoolean();
  }

  public List<String> reasons() {
    return json.path("reasons").valueStream().map(JsonNode::asText).toList();
  }

  /** Whether this is a row whose group has all of these values. */
  public boolean matches(Map<String, String> values) {
    return isRow()
        && values.entrySet().stream()
            .allMatch(value -> isEqual(json.path("group").path(value.getKey()), value.getValue()));
  }

  /** A number has many spellings, such as 12.5, 12.50 and 1.25E1. */
  private static boolean isEqual(JsonNode value, String wanted) {
    if (!value.isNumber()) {
      return !value.isMissingNode() && value.asText().equals(wanted);
    }
    try {
      BigDecimal number = new BigDecimal(wanted);
      return value.isDouble()
          ? value.doubleValue() == number.doubleValue()
          : value.decimalValue().compareTo(number) == 0;
    } catch (NumberFormatException noNumber) {
      return false;
    }
  }

  /** The widest arm of any of a row's bounds, relative to its estimate. It may be infinite. */
  double widestArm() {
    return json.path("measures").valueStream().mapToDouble(RawResultRecord::arm).max().orElse(0);
  }

  /** The same for its first measure alone. */
  double firstArm() {
    return json.path("measures")
        .valueStream()
        .mapToDouble(RawResultRecord::arm)
        .findFirst()
        .orElse(0);
  }

  /** A row for a person to read. */
  public String line() {
    StringJoiner line = new StringJoiner("  ");
    line.add(TerminalFormats.clock(windowEnd())).add(query());
    json.path("group").forEach(value -> line.add(TerminalFormats.printable(value.asText())));
    json.path("measures").forEachEntry((name, bound) -> line.add(name + " " + describe(bound)));
    if (!reasons().isEmpty()) {
      line.add("degraded: " + String.join(", ", reasons()));
    }
    if (isUncertain()) {
      line.add("uncertain");
    }
    if (isLate()) {
      line.add("LATE");
    }
    return line.toString();
  }

  private static String describe(JsonNode bound) {
    if (!bound.path("estimate").isNumber()) {
      return bound.path("low").isNumber() ? "unknown" : "undefined";
    }
    String estimate = TerminalFormats.number(bound.get("estimate").asDouble());
    double arm = arm(bound);
    if (arm > 1) {
      return "%s [%s, %s]".formatted(estimate, end(bound.path("low")), end(bound.path("high")));
    }
    return arm == 0 ? estimate : estimate + " " + TerminalFormats.plusMinus(arm);
  }

  private static String end(JsonNode limit) {
    return limit.isNumber() && limit.asDouble() > -Double.MAX_VALUE
        ? TerminalFormats.number(limit.asDouble())
        : "open";
  }

  private static double arm(JsonNode bound) {
    JsonNode low = bound.path("low");
    JsonNode high = bound.path("high");
    if (low.equals(high) && (low.isNumber() || !bound.path("estimate").isNumber())) {
      return 0;
    }
    if (!low.isNumber() || !high.isNumber() || !bound.path("estimate").isNumber()) {
      return Double.POSITIVE_INFINITY;
    }
    return arm(bound.get("estimate").asDouble(), low.asDouble(), high.asDouble());
  }

  /** The wider arm of a bound, relative to its estimate. Any of the three may be NaN, for null. */
  static double arm(double estimate, double low, double high) {
    if (Double.isNaN(estimate)) {
      return Double.compare(low, high) == 0 ? 0 : Double.POSITIVE_INFINITY;
    }
    double arm = Math.max(estimate - low, high - estimate);
    return arm == 0 ? 0 : arm / Math.abs(estimate);
  }
}
