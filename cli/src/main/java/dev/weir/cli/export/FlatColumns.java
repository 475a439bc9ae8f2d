package dev.weir.cli.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.job.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The columns of an exported table, and how each is read from a nested record. */
final class FlatColumns {
  static final String ID = "id";
  static final String SOURCE = "source";

  /** Kafka Connect's types, under the names that its JSON converter uses. */
  enum ColumnType {
    STRING,
    INT64,
    DOUBLE,
    BOOLEAN
  }

  private record Column(String name, ColumnType type, Function<JsonNode, JsonNode> read) {}

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final List<Column> columns = new ArrayList<>();
  private final Set<String> names = new HashSet<>(Set.of(ID, SOURCE));
  private final Map<String, String> highByLow = new HashMap<>();

  /** Null unless values are wrapped as Kafka Connect's JSON converter expects. */
  private final ObjectNode schema;

  FlatColumns(boolean withSchema) {
    schema = withSchema ? NODES.objectNode().put("type", "struct").put("name", "weir.row") : null;
    if (withSchema) {
      ArrayNode fields = schema.putArray("fields");
      for (String name : List.of(ID, SOURCE)) {
        fields.addObject().put("field", name).put("type", "string");
      }
    }
  }

  void copy(ColumnType type, String... members) {
    for (String member : members) {
      add(member, type, record -> record.path(member));
    }
  }

  /** Databases ignore case, and a job is free to call a field {@code source} or {@code Kind}. */
  String add(String wanted, ColumnType type, Function<JsonNode, JsonNode> read) {
    String name = wanted;
    while (!names.add(name.toLowerCase(Locale.ROOT))) {
      name += "_";
    }
    columns.add(new Column(name, type, read));
    if (schema != null) {
      schema
          .withArrayProperty("fields")
          .addObject()
          .put("field", name)
          .put("type", type.name().toLowerCase(Locale.ROOT))
          .put("optional", true);
    }
    return name;
  }

  /** Adds the reasons, the group's fields, and each measure with its bound. */
  void addAnswer(List<Field> groupFields, List<String> measures) {
    add("reasons", ColumnType.STRING, FlatColumns::reasons);
    for (Field field : groupFields) {
      ColumnType type =
          switch (field.type()) {
            case TEXT, DECIMAL -> ColumnType.STRING;
            case INTEGER, TIMESTAMP -> ColumnType.INT64;
            case BOOLEAN -> ColumnType.BOOLEAN;
          };
      add(field.name(), type, record -> record.path("group").path(field.name()));
    }
    for (String name : measures) {
      add(name, ColumnType.DOUBLE, record -> bound(record, name).path("estimate"));
      highByLow.put(
          add(name + "_low", ColumnType.DOUBLE, record -> bound(record, name).path("low")),
          add(name + "_high", ColumnType.DOUBLE, record -> bound(record, name).path("high")));
    }
  }

  /** The names of each bound's two columns. */
  Map<String, String> highByLow() {
    return highByLow;
  }

  JsonNode valueOf(String key, String source, JsonNode record) {
    ObjectNode row = NODES.objectNode().put(ID, key).put(SOURCE, source);
    for (Column column : columns) {
      row.set(column.name(), typed(column.read().apply(record), column.type()));
    }
    return schema == null
        ? row
        : NODES.objectNode().<ObjectNode>set("schema", schema).set("payload", row);
  }

  private static JsonNode bound(JsonNode record, String measure) {
    return record.path(record.has("measures") ? "measures" : "unlisted").path(measure);
  }

  private static JsonNode reasons(JsonNode record) {
    List<String> reasons = record.path("reasons").valueStream().map(JsonNode::asText).toList();
    return reasons.isEmpty()
        ? MissingNode.getInstance()
        : NODES.textNode(String.join(",", reasons));
  }

  /** Only junk has a huge exponent, which could not be written out. */
  private static String text(JsonNode value) {
    return value.isBigDecimal() && Math.abs(value.decimalValue().scale()) < 100
        ? value.decimalValue().toPlainString()
        : value.asText();
  }

  /** One value that a database refuses would stop a sink, and PostgreSQL refuses NUL in text. */
  private static JsonNode typed(JsonNode value, ColumnType type) {
    JsonNode nothing = NODES.nullNode();
    return switch (type) {
      case STRING ->
          value.isValueNode() && !value.isNull()
              ? NODES.textNode(text(value).replace('\0', '\uFFFD'))
              : nothing;
      case INT64 -> value.isIntegralNumber() && value.canConvertToLong() ? value : nothing;
      case DOUBLE -> value.isNumber() ? value : nothing;
      case BOOLEAN -> value.isBoolean() ? value : nothing;
    };
  }
}
