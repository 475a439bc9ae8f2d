package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.export.FlatColumns.ColumnType;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.kafka.JsonRecords;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongPredicate;

/**
 * Turns one query's results and recounts into the rows of one table, with a key for each.
 *
 * <p>A shard's {@code window} record becomes a row too, whose bounds are those of the groups that
 * have no row. So it keeps its place after the shard's rows in any sink that keeps a partition's
 * order, and tells a reader of the table both that they have all arrived and what they leave out. A
 * late mark also becomes a row of its own, so that no row is ever exported twice.
 */
public final class ResultFlattener {

  /** The topic that a record came from, or else that it is of a correction which was replaced. */
  public enum Source {
    RESULT,
    RECOUNT,
    CORRECTION,
    SUPERSEDED
  }

  /** A key that no other row has, and a JSON object with no nesting. */
  public record Row(String key, JsonNode value) {

    private static final String WINDOW = "window";

    boolean endsWindow() {
      return key.endsWith("-" + WINDOW);
    }

    /** Whether it is of the same window, source and shard as a row that ends a window. */
    boolean isOfWindow(Row end) {
      return key.startsWith(end.key.substring(0, end.key.length() - WINDOW.length()));
    }

    long windowStartMs() {
      return Long.parseLong(key.substring(0, key.indexOf('-', 1)));
    }

    /** A later correction of a window has the same keys as the one that it replaces. */
    boolean isOfCorrection() {
      return key.contains("-" + nameOf(Source.CORRECTION) + "-");
    }

    /** The row that withdraws this one. */
    Row superseded() {
      var copy = new Row(key, value.deepCopy());
      ((ObjectNode) copy.columns()).put(SOURCE, nameOf(Source.SUPERSEDED));
      return copy;
    }

    /** Its value, without any schema around it. */
    JsonNode columns() {
      return value.has(SOURCE) ? value : value.path("payload");
    }

    /** Jackson's own bytes would have twelve for an emoji, and so outgrow a topic's limit. */
    public byte[] valueBytes() {
      return value.toString().getBytes(UTF_8);
    }
  }

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final ObjectMapper EXACT =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final String SOURCE = FlatColumns.SOURCE;

  private final String query;
  private final double least;
  private final List<String> measures;
  private final boolean hasJsonRows;
  private final long sharesStartsBeforeMs;
  private final FlatColumns columns;
  private LongPredicate isMisread = windowMs -> false;

  /**
   * With a schema, each value is wrapped as Kafka Connect's JSON converter expects. Columns that
   * only some queries or topics need come last.
   *
   * @param otherWindowsUntilMs until when the query may have had other windows, or 0
   */
  public ResultFlattener(
      Job job, Query query, boolean byArrival, boolean withSchema, long otherWindowsUntilMs) {
    this.query = query.name();
    least = job.leastOf(query);
    measures = query.columns().stream().map(ResultColumn::name).toList();
    hasJsonRows = job.output().hasJsonRows();
    columns = new FlatColumns(withSchema);
    columns.copy(ColumnType.STRING, "kind", "basis");
    columns.copy(ColumnType.INT64, "window_start", "window_end", "shard", "shards", "rows");
    columns.copy(ColumnType.DOUBLE, "confidence");
    columns.copy(ColumnType.BOOLEAN, "degraded", "late");
    columns.addAnswer(job.groupFields(query.stated()), measures);
    if (query.isSelective()) {
      columns.add(
          "uncertain",
          ColumnType.BOOLEAN,
          record -> NODES.booleanNode(record.path("uncertain").asBoolean()));
    }
    if (query.isInEventTime()) {
      columns.copy(ColumnType.INT64, "events_late", "events_wild");
    }
    if (byArrival) {
      columns.copy(ColumnType.STRING, "cut_by");
    }
    boolean cumulates = ResultSchedule.of(job, query).windows().kind() == WindowSpec.Kind.CUMULATE;
    sharesStartsBeforeMs = cumulates ? Long.MAX_VALUE : otherWindowsUntilMs;
  }

  /** Takes the bounds from the windows, given by their starts, that are unverified. */
  ResultFlattener disbelieving(LongPredicate windows) {
    isMisread = windows;
    return this;
  }

  /** An exported row without its bounds, if it has some and its window is unverified. */
  Optional<Row> disbelieved(Row row) {
    JsonNode flat = row.columns();
    String reasons = flat.path("reasons").asText("");
    String misread = ShortfallCause.MISREAD.code();
    if (!isMisread.test(flat.path("window_start").asLong())
        || !flat.path("kind").asText().matches("row|window")
        || reasons.contains(misread)) {
      return Optional.empty();
    }
    var copy = new Row(row.key(), row.value().deepCopy());
    var columns = (ObjectNode) copy.columns();
    columns
        .put("degraded", true)
        .put("reasons", reasons.isEmpty() ? misread : reasons + "," + misread);
    if (columns.hasNonNull("basis")) {
      columns.put("basis", "extrapolated");
    }
    this.columns
        .highByLow()
        .forEach(
            (low, high) -> {
              if (columns.has(low)) {
                columns.put(low, Double.isFinite(least) ? least : null).putNull(high);
              }
            });
    return Optional.of(copy);
  }

  boolean hasJsonRows() {
    return hasJsonRows;
  }

  /**
   * Empty for junk, for other queries, and for a recount that was given up, since the result's
   * bounds then stand. A correction that was given up shows that they do not.
   */
  public Optional<Row> flatten(byte[] record, Source source) {
    return RawResultRecord.parseWithMarks(record, 0)
        .filter(result -> result.query().equals(query))
        .flatMap(
            result ->
                Optional.of(result.json())
                    .filter(JsonNode::isObject)
                    .filter(tree -> source != Source.RECOUNT || !tree.has("unrecountable"))
                    .map(tree -> row(result, tree, source)))
        .map(row -> disbelieved(row).orElse(row));
  }

  /** The {@code window} row of a window whose rows are lost: no group has an upper bound. */
  Row unbounded(long startMs, long endMs, int shard, int shards, Source source) {
    ObjectNode window =
        NODES
            .objectNode()
            .put("kind", Row.WINDOW)
            .put("query", query)
            .put("window_start", startMs)
            .put("window_end", endMs)
            .put("shard", shard)
            .put("shards", shards)
            .put("rows", 0)
            .put("degraded", true)
            .put("late", false);
    window.putArray("reasons").add("missing_input");
    ObjectNode unlisted = window.putObject("unlisted");
    measures.forEach(name -> unlisted.putObject(name).put("low", least).putNull("high"));
    return flatten(JsonRecords.write(window), source).orElseThrow();
  }

  private Row row(RawResultRecord result, JsonNode tree, Source source) {
    JsonNode record = tree;
    if (record.path("group").valueStream().anyMatch(JsonNode::isDouble)) {
      record = withExactDecimals(result.text());
    }

    // A group's values can be long and hold any character, and a database's keys cannot.
    Object group =
        result.isRow()
            ? UUID.nameUUIDFromBytes(JsonRecords.write(record.path("group")))
            : record.path("kind").asText();
    boolean sharesStart = result.windowStart() < sharesStartsBeforeMs;
    String window = result.windowStart() + (sharesStart ? "-" + result.windowEnd() : "");
    String from = nameOf(source == Source.SUPERSEDED ? Source.CORRECTION : source);
    String key = window + "-" + from + "-" + record.path("shard").asInt() + "-" + group;
    return new Row(key, columns.valueOf(key, nameOf(source), record));
  }

  private static String nameOf(Source source) {
    return source.name().toLowerCase(Locale.ROOT);
  }

  /** As doubles, two decimals could be equal, and one group would then replace the other. */
  private static JsonNode withExactDecimals(String record) {
    try {
      return EXACT.readTree(record);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
