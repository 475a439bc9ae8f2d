package dev.weir.query.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.POJONode;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.query.binary.RecordReader;
import dev.weir.query.binary.RecordReaderFactory;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.FieldValues;
import dev.weir.query.format.OpaqueText;
import dev.weir.query.format.UnsentCollection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Finds a table's columns in a record, inside the wrappings of Kafka Connect and Debezium. Members
 * are as {@link FieldValues#set} takes them. One thread owns an instance.
 */
final class RowValueReader {

  private static final int FRAME_BYTES = 5;
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  /** JSON can spell one, and UTF-8 cannot. It must become what it does in an event. */
  private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

  private static final String AFTER = "after";
  private static final String BEFORE = "before";
  private static final String DELETED = "__deleted";
  private static final String OPERATION = "op";
  private static final List<String> SIGNS = List.of(DELETED, OPERATION, AFTER);
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final FollowedTable table;
  private final List<Field> columns;

  /**
   * The columns, then the same in a Debezium delete, the signs of a deletion, and what holds each
   * column.
   */
  private final List<Field> members = new ArrayList<>();

  /** Null for JSON. */
  private final RecordReader binary;

  // The last value.
  private final Object[] found;
  private Predicate<List<String>> hasPath;
  private boolean isDeletion;
  private boolean isTruncation;

  RowValueReader(FollowedTable table) {
    this.table = table;
    columns = table.columns();
    members.addAll(columns);
    columns.forEach(column -> members.add(inBefore(column)));
    SIGNS.forEach(name -> members.add(Field.text(name)));
    columns.forEach(column -> members.add(column.at(holderOf(column.path()))));
    found = new Object[members.size()];
    binary =
        table.encoding().kind() == Encoding.Kind.JSON
            ? null
            : RecordReaderFactory.of(table.encoding(), members, columns.size());
  }

  private static List<String> holderOf(List<String> path) {
    return path.subList(0, Math.max(1, path.size() - 1));
  }

  private static Field inBefore(Field column) {
    List<String> path = new ArrayList<>(column.path());
    path.set(0, path.get(0).equals(AFTER) ? BEFORE : path.get(0));
    return column.at(path);
  }

  /** Reads a value, and says why it is ill formed, or else gives null. */
  String read(byte[] value) {
    Arrays.fill(found, null);
    isDeletion = isTruncation = false;
    return binary == null ? readJson(value) : readBinary(value);
  }

  /** Whether the last value says that its row is deleted. */
  boolean isDeletion() {
    return isDeletion;
  }

  /** Whether it says that every row is. */
  boolean isTruncation() {
    return isTruncation;
  }

  /** Takes one of Debezium's changes that has no row after it, and says what is wrong with that. */
  private String takeWithoutRow(String operation) {
    isTruncation = operation.equals("t");
    boolean needsRow = List.of("c", "r", "u").contains(operation); // MongoDB may send just a patch.
    isDeletion = !needsRow && !isTruncation;
    return needsRow ? "the change has no `after`" : null;
  }

  Object member(int column) {
    return found[column] == null && isDeletion ? found[columns.size() + column] : found[column];
  }

  /** Whether the last value, or its schema, has no such member. One that is null is there. */
  boolean lacks(int column) {
    List<String> path = columns.get(column).path();
    boolean isInNull = path.size() > 1 && found[found.length - columns.size() + column] == null;
    return member(column) == null
        && (!hasPath.test(path) || (binary != null && !isInNull && binary.lacksNull(path)));
  }

  private String readBinary(byte[] value) {
    byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
    String problem = binary.read(padded, 0, value.length, found);
    hasPath = binary::declares;
    if (problem == null
        && sign(OPERATION) instanceof String operation
        && sign(AFTER) == null
        && hasPath.test(List.of(AFTER))) {
      return takeWithoutRow(operation);
    }
    isDeletion = problem == null && String.valueOf(sign(DELETED)).equals("true");
    return problem;
  }

  private Object sign(String name) {
    return found[2 * columns.size() + SIGNS.indexOf(name)];
  }

  private String readJson(byte[] value) {
    JsonNode top = unwrapped(json(value));
    if (!top.isObject()) {
      return "the value is not a JSON object";
    }
    boolean isChange =
        top.path(OPERATION).isTextual()
            && (top.has(AFTER) || top.has(BEFORE) || top.path("source").has("connector"));
    isDeletion = !isChange && top.path(DELETED).asBoolean();
    String problem =
        isChange && !top.hasNonNull(AFTER) ? takeWithoutRow(top.get(OPERATION).textValue()) : null;
    JsonNode row = isChange && !isRead(AFTER) ? top.path(isDeletion ? BEFORE : AFTER) : top;
    for (int member = 0; member < (isDeletion ? 2 : 1) * columns.size(); member++) {
      found[member] = valueOf(at(row, members.get(member).path()));
    }
    hasPath = path -> !at(row, path).isMissingNode();
    return problem;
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
    int start = isFramed(bytes) ? FRAME_BYTES : 0;
    try {
      return JSON.readTree(bytes, start, bytes.length - start);
    } catch (IOException | NumberFormatException illFormed) {
      return MissingNode.getInstance();
    }
  }

  private static boolean isFramed(byte[] bytes) {
    return bytes.length > FRAME_BYTES && bytes[0] == 0;
  }

  /** A column that the value lacks is a member of the record's key, or else all of that. */
  Object inKey(byte[] key, int column) {
    boolean isSerialized = key.length > 0 && (key[0] == '{' || key[0] == '"' || key[0] == 0);
    JsonNode node = isSerialized ? unwrapped(json(key)) : MissingNode.getInstance();
    if (node.isObject()) {
      List<String> path = columns.get(column).path();
      return valueOf(node.path(path.get(path.size() - 1)));
    }
    String text = new String(key, UTF_8);
    if (isSerialized
        ? node.isMissingNode() || (node.isNumber() && mayBeBinaryNumber(key))
        : text.chars().anyMatch(c -> c < ' ' || c == REPLACEMENT_CHARACTER)) {
      return new RecordReader.Unusable("a record key that is neither text nor JSON");
    }
    if (table.keyColumns().size() > 1) {
      return null;
    }
    return isSerialized ? valueOf(node) : text;
  }

  /** Avro's 25 is the digit 2, and a small long of eight bytes looks like a frame of schema 0. */
  private boolean mayBeBinaryNumber(byte[] key) {
    return isFramed(key) && (binary != null || ByteBuffer.wrap(key).getInt(1) == 0);
  }

  /** All that is inside a null is null. A value that the path cannot reach is illegal. */
  private static JsonNode at(JsonNode top, List<String> path) {
    JsonNode node = top;
    for (String name : path) {
      if (node.isTextual() && OpaqueText.mayHaveMembers(node.textValue())) {
        return new POJONode("within text, into which no path can lead");
      } else if (UnsentCollection.is(node)) {
        return new POJONode("within a column that the change did not send");
      } else if (node.has(0) && FieldPaths.indexIn(name) == FieldPaths.NO_INDEX) {
        return new POJONode("within an array. Say which item, as in bids[0].price");
      } else if (!node.isNull()) {
        node = node.isArray() ? node.path(FieldPaths.indexIn(name)) : node.path(name);
      }
    }
    return node;
  }

  private static Object valueOf(JsonNode node) {
    return switch (node.getNodeType()) {
      case MISSING, NULL -> null;
      case STRING ->
          HALF_A_PAIR
              .matcher(node.textValue())
              .replaceAll(Character.toString(REPLACEMENT_CHARACTER));
      case BOOLEAN -> node.booleanValue();
      case NUMBER -> node.decimalValue();
      case POJO -> new RecordReader.Unusable(node.asText());
      default -> node;
    };
  }
}
