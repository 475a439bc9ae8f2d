package dev.weir.query.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.query.binary.RecordReader;
import dev.weir.query.binary.RecordReaderFactory;
import dev.weir.query.binary.SchemaReadyBatchGate;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.FieldValues;
import dev.weir.query.message.InvalidEventMessages;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Makes rows of the records of a table's topic. One thread owns an instance. */
public final class RowParser {

  /** So that a row of 64 columns fits in a record of Kafka's usual size. */
  private static final int LONGEST_TEXT_BYTES = 4096;

  private static final int FRAME_BYTES = 5;
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final FollowedTable table;
  private final List<Field> columns;
  private final Event judged = new Event(1);

  /** Null for JSON. */
  private final RecordReader binary;

  /** Null without a registry. */
  private final SchemaReadyBatchGate schemas;

  private String problem;

  /** A recent row, which shows whether record keys are join keys in this topic. It may be null. */
  private RowChange example;

  public RowParser(FollowedTable table) {
    this.table = table;
    columns = table.columns();
    boolean isJson = table.encoding().kind() == Encoding.Kind.JSON;
    binary = isJson ? null : RecordReaderFactory.of(table.encoding(), columns);
    schemas = table.encoding().registry().map(SchemaReadyBatchGate::new).orElse(null);
  }

  /**
   * What a record does to the table. One without a key stands for the row that its value names. If
   * nothing shows which events a row is for, its join key is bad, and never a guess.
   *
   * @param rowOf gives a record key's row so far, whose join key a value that cannot be read keeps
   */
  public RowChange parse(byte[] key, byte[] value, long fromMs, UnaryOperator<byte[]> rowOf) {
    problem = null;
    byte[] recordKey = key == null ? new byte[0] : key;
    if (value == null) {
      return new RowChange(recordKey, null, fromMs);
    }
    Object[] found = new Object[columns.size()];
    boolean isKept = true;
    if (binary != null) {
      byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
      problem = binary.read(padded, 0, value.length, found);
    } else {
      isKept = readJson(value, found);
    }
    Object[] cells = new Object[found.length];
    boolean isWellFormed = problem == null;
    byte[] before = isWellFormed || key == null ? null : rowOf.apply(recordKey);
    boolean trustsKey = isWellFormed || keysNameRows();
    for (int column = 0; column < cells.length; column++) {
      Object member = isWellFormed ? found[column] : null;
      if (member != null || !table.keyColumns().contains(column)) {
        cells[column] = isWellFormed ? judge(column, member) : RowCells.BAD;
      } else if (before != null) {
        cells[column] = RowCells.cell(before, 0, column);
      } else if (trustsKey && (isWellFormed || key != null)) {
        cells[column] = judge(column, key == null ? null : inKey(key, column));
      } else {
        cells[column] = RowCells.BAD;
      }
    }
    byte[] row = RowCells.spell(cells);
    problem = isKept ? problem : null;
    var change =
        new RowChange(
            key == null ? RowCells.project(row, table.keyColumns()) : key,
            isKept ? row : null,
            fromMs);
    learnFrom(change);
    return change;
  }

  /** Takes a row as an example of how the topic is keyed, unless it is bad or deleted. */
  public boolean learnFrom(RowChange row) {
    boolean isGood = row != null && row.cells() != null && !RowCells.hasBad(row.cells());
    example = isGood ? row : example;
    return isGood;
  }

  /** Called only for a value that is not well formed, whose problem it leaves as it is. */
  private boolean keysNameRows() {
    return example != null
        && table.keyColumns().stream()
            .allMatch(
                column ->
                    Objects.equals(
                        judge(column, inKey(example.recordKey(), column)),
                        RowCells.cell(example.cells(), 0, column)));
  }

  /**
   * Whether {@link #parse} would neither wait for a schema registry, nor take a replica's lag for a
   * schema that does not exist.
   */
  public boolean hasSchemaOf(byte[] value, long ageMs) {
    return schemas == null || value == null || schemas.passes(value, ageMs);
  }

  /** Why the last row has a bad cell, or null if it has none. */
  public String problem() {
    return problem;
  }

  /** False if the value says that its row is deleted, as Debezium's may. */
  private boolean readJson(byte[] value, Object[] found) {
    JsonNode row = unwrapped(json(value));
    if (!row.isObject()) {
      problem = "the value is not a JSON object";
      return true;
    }
    boolean isKept = !row.path("__deleted").asBoolean();
    if (row.path("op").isTextual() && (row.has("after") || row.has("before"))) {
      isKept = row.hasNonNull("after");
      row = isRead("after") ? row : row.path(isKept ? "after" : "before");
    }
    for (int column = 0; column < found.length; column++) {
      found[column] = at(row, columns.get(column).path());
    }
    return isKept;
  }

  /** Kafka Connect puts a schema beside each value unless it is told not to. */
  private JsonNode unwrapped(JsonNode node) {
    return node.has("schema") && node.has("payload") && !isRead("payload")
        ? node.get("payload")
        : node;
  }

  private boolean isRead(String member) {
    return columns.stream().anyMatch(column -> column.path().get(0).equals(member));
  }

  private static JsonNode json(byte[] bytes) {
    int start = bytes.length > FRAME_BYTES && bytes[0] == 0 ? FRAME_BYTES : 0;
    try {
      return JSON.readTree(bytes, start, bytes.length - start);
    } catch (IOException | NumberFormatException illFormed) {
      return MissingNode.getInstance();
    }
  }

  /** A column that the value lacks is a member of the record's key, or else all of that. */
  private Object inKey(byte[] key, int column) {
    boolean isSerialized = key.length > 0 && (key[0] == '{' || key[0] == '"' || key[0] == 0);
    JsonNode node = isSerialized ? unwrapped(json(key)) : MissingNode.getInstance();
    if (node.isObject()) {
      List<String> path = columns.get(column).path();
      return at(node, path.subList(path.size() - 1, path.size()));
    }
    String text = new String(key, UTF_8);
    if (node.isMissingNode()
        && (isSerialized || text.chars().anyMatch(c -> c < ' ' || c == REPLACEMENT_CHARACTER))) {
      return new RecordReader.Unusable("a record key that is neither text nor JSON");
    }
    if (table.keyColumns().size() > 1) {
      return null;
    }
    return isSerialized ? at(node, List.of()) : text;
  }

  /** As {@link FieldValues#set} takes it. */
  private static Object at(JsonNode top, List<String> path) {
    JsonNode node = top;
    for (String name : path) {
      node = node.isArray() ? node.path(FieldPaths.indexIn(name)) : node.path(name);
    }
    return switch (node.getNodeType()) {
      case MISSING, NULL -> null;
      case STRING -> node.textValue();
      case BOOLEAN -> node.booleanValue();
      case NUMBER -> node.decimalValue();
      default -> node;
    };
  }

  private Object judge(int column, Object member) {
    Field field = columns.get(column);
    String why;
    if (!FieldValues.set(0, field, member, judged)) {
      why =
          member == null
              ? InvalidEventMessages.missing(field)
              : "%s, but is '%s'"
                  .formatted(
                      InvalidEventMessages.rule(field),
                      InvalidEventMessages.value(member.toString()));
    } else if (judged.textLength(0) > LONGEST_TEXT_BYTES) {
      why = "%s is longer than %d bytes".formatted(field.name(), LONGEST_TEXT_BYTES);
    } else {
      return judged.text(0);
    }
    problem = problem == null ? why : problem;
    return RowCells.BAD;
  }
}
