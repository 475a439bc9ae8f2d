package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.export.FlatColumns.ColumnType;
import dev.weir.cli.export.ResultFlattener.Row;
import dev.weir.core.job.Field;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.step.Step;
import dev.weir.gateway.step.StepTotals;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.kafka.JsonRecords;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns one step's totals into rows, whose keys stay the same whenever it is written. */
final class StepFlattener {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final String TOTAL = "total";
  private static final String SUPERSEDED = "superseded";
  private static final Pattern KEY = Pattern.compile("(\\d+-\\d+)-total-.+");

  private final StepTotals totals;
  private final Step step;
  private final boolean isComplete;
  private final FlatColumns columns;

  StepFlattener(StepTotals totals, boolean isComplete, boolean withSchema) {
    this.totals = totals;
    this.isComplete = isComplete;
    step = totals.step();
    columns = new FlatColumns(withSchema);
    columns.copy(ColumnType.STRING, "kind", "basis");
    columns.copy(ColumnType.INT64, "step_start", "step_end", "covers_from", "covers_to", "rows");
    columns.copy(ColumnType.DOUBLE, "confidence");
    columns.copy(ColumnType.BOOLEAN, "complete", "degraded");
    columns.addAnswer(totals.fields(), totals.measures());
  }

  /** The id of the step that a row's key is of, or null if it is no such key. */
  static String stepOf(byte[] key) {
    Matcher parts = KEY.matcher(key == null ? "" : new String(key, UTF_8));
    return parts.matches() ? parts.group(1) : null;
  }

  static boolean isSuperseded(Row row) {
    return row.columns().path(FlatColumns.SOURCE).asText().equals(SUPERSEDED);
  }

  /**
   * An exported row with only its estimates. It goes by the row's own columns, which may be old.
   */
  static Row withoutBounds(Row row) {
    var copy = new Row(row.key(), row.value().deepCopy());
    var columns = (ObjectNode) copy.columns();
    // Each measure has three columns in a row: its estimate, its low and its high.
    List<String> names = row.columns().propertyStream().map(Map.Entry::getKey).toList();
    for (int at = names.size() - 1;
        at >= 2 && names.get(at).matches(".*_high_*") && names.get(at - 1).matches(".*_low_*");
        at -= 3) {
      columns.putNull(names.get(at)).putNull(names.get(at - 1));
    }
    String reasons =
        Stream.of((columns.path("reasons").asText("") + ",missing_input").split(","))
            .filter(reason -> !reason.isEmpty())
            .distinct()
            .collect(Collectors.joining(","));
    columns.put("basis", "extrapolated").put("degraded", true).put("reasons", reasons);
    return copy;
  }

  Row rowOf(GroupTotal total) {
    ObjectNode record = answer("row", total, true);
    ObjectNode group = record.putObject("group");
    for (int at = 0; at < totals.fields().size(); at++) {
      Field field = totals.fields().get(at);
      group.set(field.name(), valueOf(field, total.group().value(at)));
    }
    // A group's values can be long and hold any character, and a database's keys cannot.
    return row(
        keyOf(UUID.nameUUIDFromBytes(JsonRecords.write(total.group().asList()))), TOTAL, record);
  }

  /** The row that follows the others. It has no estimates, so that sums may take it in. */
  Row last() {
    ObjectNode record = answer("step", totals.absent(), false).put("rows", totals.groups());
    return row(keyOf("step"), TOTAL, record);
  }

  /** What replaces the row of a group that turned out to have no events. */
  Row withdrawal(String key) {
    return row(key, SUPERSEDED, heading("row"));
  }

  private String keyOf(Object group) {
    return step.id() + "-" + TOTAL + "-" + group;
  }

  private Row row(String key, String source, JsonNode record) {
    return new Row(key, columns.valueOf(key, source, record));
  }

  private ObjectNode heading(String kind) {
    return NODES
        .objectNode()
        .put("kind", kind)
        .put("step_start", step.startMs())
        .put("step_end", step.endMs())
        .put("covers_from", step.fromMs())
        .put("covers_to", step.toMs())
        .put("complete", isComplete);
  }

  private ObjectNode answer(String kind, GroupTotal total, boolean hasEstimates) {
    ObjectNode record =
        heading(kind)
            .put("basis", total.basis().name().toLowerCase(Locale.ROOT))
            .put("confidence", step.query().stated().confidence())
            .put("degraded", !total.reasons().isEmpty());
    total.reasons().forEach(record.putArray("reasons")::add);
    ObjectNode measures = record.putObject("measures");
    for (int at = 0; at < totals.measures().size(); at++) {
      ServedBound bound = total.bounds().get(at);
      ObjectNode its = measures.putObject(totals.measures().get(at));
      its.set("estimate", number(hasEstimates ? bound.estimate() : Double.NaN));
      its.set("low", number(bound.low()));
      its.set("high", number(bound.high()));
    }
    return record;
  }

  private static JsonNode valueOf(Field field, String value) {
    return value == null
        ? NODES.nullNode()
        : switch (field.type()) {
          case TEXT, DECIMAL -> NODES.textNode(value);
          case INTEGER, TIMESTAMP -> NODES.numberNode(Long.parseLong(value));
          case BOOLEAN -> NODES.booleanNode(Boolean.parseBoolean(value));
        };
  }

  private static JsonNode number(double value) {
    if (!Double.isFinite(value)) {
      return NODES.nullNode();
    }
    boolean isWhole = value == Math.rint(value) && Math.abs(value) < 0x1p63;
    return isWhole ? NODES.numberNode((long) value) : NODES.numberNode(value);
  }
}
