package dev.weir.cli.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.weir.core.estimate.Bound;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.result.LateMark;
import dev.weir.engine.result.ResultRecord;
import dev.weir.engine.result.ResultRow;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.JsonRecords;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * One record of the results topic, to be shown or copied: a row, the window record that follows a
 * shard's rows, or a late mark.
 *
 * @param text the record exactly as it was written
 * @param appendedMs the log's stamp on it
 * @param block present if it stands for all the rows of a block
 */
public record RawResultRecord(
    String text, ResultRecord content, long appendedMs, Optional<ResultBlock> block) {

  /** A row or a window record. Empty for anything else. */
  public static Optional<RawResultRecord> parse(byte[] value, long appendedMs) {
    return parseWithMarks(value, appendedMs).filter(record -> !record.isLateMark());
  }

  /** Empty for anything that somebody else has written to the topic. */
  public static Optional<RawResultRecord> parseWithMarks(byte[] value, long appendedMs) {
    return ResultRecord.parse(value)
        .map(it -> new RawResultRecord(new String(value, UTF_8), it, appendedMs, Optional.empty()));
  }

  /** The same, but a block comes whole, and the JSON of its rows is passed over. */
  public static Optional<RawResultRecord> parseWithBlocks(ConsumerRecord<byte[], byte[]> record) {
    if (BlockHeader.isCovered(record.headers())) {
      return Optional.empty();
    }
    return ResultBlock.in(record)
        .map(it -> new RawResultRecord("", it.heading(), record.timestamp(), Optional.of(it)))
        .or(() -> parseWithMarks(record.value(), record.timestamp()));
  }

  /** Its text as a tree, for copying members whatever they mean. Each call makes one. */
  public JsonNode json() {
    return JsonRecords.parse(text.getBytes(UTF_8), JsonNode.class)
        .orElse(MissingNode.getInstance());
  }

  public Optional<ShardWindowRecord> window() {
    return content instanceof ShardWindowRecord window ? Optional.of(window) : Optional.empty();
  }

  Optional<ResultRow> row() {
    return content instanceof ResultRow row ? Optional.of(row) : Optional.empty();
  }

  public boolean isRow() {
    return content instanceof ResultRow;
  }

  /** Whether it says that an earlier result, which is not marked, could not be read in time. */
  public boolean isLateMark() {
    return content instanceof LateMark;
  }

  /** A late mark, for a person to read. */
  public String markLine() {
    return "%s  %s  LATE: shard %d could not be read by its deadline"
        .formatted(TerminalFormats.clock(windowEnd()), query(), content.shard());
  }

  public String query() {
    return content.query();
  }

  public long windowStart() {
    return content.startMs();
  }

  public long windowEnd() {
    return content.endMs();
  }

  public boolean isLate() {
    return content.late();
  }

  public List<String> reasons() {
    return row().map(ResultRow::reasons).or(() -> window().map(ShardWindowRecord::reasons)).stream()
        .flatMap(List::stream)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Whether this is a row whose group has all of these values. */
  public boolean matches(Map<String, String> values) {
    return content instanceof ResultRow row
        && values.entrySet().stream()
            .allMatch(value -> isEqual(row.group().get(value.getKey()), value.getValue()));
  }

  /** A number has many spellings, such as 12.5, 12.50 and 1.25E1. */
  private static boolean isEqual(ResultRow.GroupValue value, String wanted) {
    if (value == null || !value.isNumber()) {
      return value != null && value.text().equals(wanted);
    }
    try {
      return new BigDecimal(value.text()).compareTo(new BigDecimal(wanted)) == 0;
    } catch (NumberFormatException noNumber) {
      return false;
    }
  }

  /** A row for a person to read. Any other record is given as it was written. */
  public String line() {
    if (!(content instanceof ResultRow row)) {
      return TerminalFormats.printable(text);
    }
    StringJoiner line = new StringJoiner("  ");
    line.add(TerminalFormats.clock(windowEnd())).add(query());
    row.group().values().forEach(value -> line.add(TerminalFormats.printable(value.text())));
    row.measures().forEach((name, bound) -> line.add(name + " " + describe(bound)));
    if (!row.reasons().isEmpty()) {
      line.add("degraded: " + String.join(", ", row.reasons()));
    }
    if (row.uncertain()) {
      line.add("uncertain");
    }
    if (row.late()) {
      line.add("LATE");
    }
    return line.toString();
  }

  private static String describe(Bound bound) {
    if (Double.isNaN(bound.estimate())) {
      return Double.isNaN(bound.low()) ? "undefined" : "unknown";
    }
    String estimate = TerminalFormats.number(bound.estimate());
    double arm = arm(bound.estimate(), bound.low(), bound.high());
    if (arm > 1) {
      return "%s [%s, %s]".formatted(estimate, end(bound.low()), end(bound.high()));
    }
    return arm == 0 ? estimate : estimate + " " + TerminalFormats.plusMinus(arm);
  }

  private static String end(double limit) {
    return Math.abs(limit) < Double.MAX_VALUE ? TerminalFormats.number(limit) : "open";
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
