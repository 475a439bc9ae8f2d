package dev.weir.query.binary;

import static dev.weir.query.binary.FieldPathNode.BYTES;
import static dev.weir.query.binary.FieldPathNode.UNWANTED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.core.job.Each;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.UnsentCollection;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.SchemaParseException;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * Reads Avro by the schema that it was written with, and finds members by name.
 *
 * <p>It walks the schema itself, on Avro's decoder. The generic reader believes the lengths and
 * counts in an event, so a few bad bytes could make it ask for gigabytes or loop for years.
 */
final class AvroReader implements RecordReader {

  /** As for JSON. A union is a level too. */
  private static final int DEEPEST = 1000;

  /** The library's work on a chain of records grows with its square, and a reader waits for it. */
  private static final int MOST_RECORDS = 1000;

  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_JAVA_COMMENTS).build();

  static final int LONGEST_DECIMAL = 64;

  /**
   * An event may have a few values for each of its bytes, plus this many, since a null takes no
   * bytes.
   */
  static final int SPARE_VALUES = 10_000;

  private static final Unusable RECORD = new Unusable("a record");
  private static final Unusable COLLECTION = new Unusable("an array or a map");

  private static final Set<Schema.Type> SCALARS =
      EnumSet.complementOf(
          EnumSet.of(
              Schema.Type.UNION,
              Schema.Type.RECORD,
              Schema.Type.ARRAY,
              Schema.Type.MAP,
              Schema.Type.NULL));

  private final Schema schema;
  private final FieldPathNode top;
  private final Map<FieldPathNode, IdentityHashMap<Schema, FieldPathNode[]>> members =
      new HashMap<>();

  /** Made when first needed, since it has readers of its own. */
  private AvroWalk walk;

  // The current event.
  private BinaryDecoder in;
  private byte[] buffer;
  private int end;
  private long valuesLeft;
  private int elementsLeft;
  private Object[] values;

  AvroReader(Schema schema, FieldPathNode top) {
    this.schema = schema;
    this.top = top;
  }

  /** Parses a schema, after those that it refers to. */
  static Schema parse(Collection<String> references, String text) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    try {
      requireFewRecords(references, text);
      references.forEach(parser::parse);
      return parser.parse(text);
    } catch (StackOverflowError e) {
      // The library follows a chain of names that are used before they are defined by recursion.
      throw new AvroRuntimeException("its types refer to each other in too long a chain");
    }
  }

  private static void requireFewRecords(Collection<String> references, String text) {
    long records =
        Stream.concat(references.stream(), Stream.of(text)).mapToLong(AvroReader::recordsIn).sum();
    if (records > MOST_RECORDS) {
      throw new AvroRuntimeException("it defines over " + MOST_RECORDS + " records");
    }
  }

  private static long recordsIn(String schema) {
    long records = 0;
    try (JsonParser tokens = JSON.createParser(schema)) {
      for (JsonToken token; (token = tokens.nextToken()) != null; ) {
        records += token == JsonToken.FIELD_NAME && tokens.currentName().equals("fields") ? 1 : 0;
      }
    } catch (IOException e) {
      throw new SchemaParseException(e);
    }
    return records;
  }

  /** The types that the member at a path may have. There are none if there is no such member. */
  static List<Schema> typesAt(Schema schema, List<String> path) {
    if (schema.isUnion()) {
      return schema.getTypes().stream().flatMap(branch -> typesAt(branch, path).stream()).toList();
    }
    if (path.isEmpty()) {
      return List.of(schema);
    }
    String step = path.get(0);
    Schema next =
        switch (schema.getType()) {
          case RECORD -> AvroAliases.find(schema, step).map(Schema.Field::schema).orElse(null);
          case ARRAY -> FieldPaths.namesItem(step) ? schema.getElementType() : null;
          case MAP -> step.equals(Each.ITEM) ? null : schema.getValueType();
          default -> null;
        };
    return next == null ? List.of() : typesAt(next, path.subList(1, path.size()));
  }

  static boolean has(Schema schema, List<String> path) {
    return path.isEmpty() || !typesAt(schema, path).isEmpty();
  }

  /** A value of the class that is read from a type. */
  static Object exampleOf(Schema type) {
    return switch (type.getType()) {
      case STRING, ENUM -> "";
      case BOOLEAN -> true;
      case INT, FLOAT, DOUBLE -> 0L;
      case LONG -> ofLong(type, 0);
      case BYTES, FIXED -> type.getLogicalType() instanceof LogicalTypes.Decimal ? 0L : BYTES;
      case ARRAY, MAP -> COLLECTION;
      case RECORD, UNION, NULL -> RECORD;
    };
  }

  @Override
  public String read(byte[] buffer, int start, int length, FoundValues into) {
    if (walk == null) {
      walk = new AvroWalk(schema, top);
    }
    return walk.accepts(buffer, start, start + length, into)
        ? null
        : RecordReader.super.read(buffer, start, length, into);
  }

  @Override
  public String read(byte[] buffer, int start, int length, Object[] into) {
    this.buffer = buffer;
    end = start + length;
    values = into;
    valuesLeft = SPARE_VALUES + 8L * length;
    elementsLeft = ListedValues.MOST_ELEMENTS;
    in = DecoderFactory.get().binaryDecoder(buffer, start, length, in);
    try {
      visit(schema, top, 0);
      return in.isEnd() ? null : "more after the Avro record";
    } catch (ListedValues.TooMany e) {
      return e.getMessage();
    } catch (IOException | AvroRuntimeException | IndexOutOfBoundsException e) {
      return "malformed Avro";
    }
  }

  @Override
  public boolean declares(List<String> path) {
    return has(schema, path);
  }

  private void visit(Schema type, FieldPathNode member, int depth) throws IOException {
    if (depth > DEEPEST || --valuesLeft < 0) {
      throw new IOException("too many values");
    }
    if (member.leadsToList() && SCALARS.contains(type.getType())) {
      member.hideMembers(values); // A union's other branch must not pass for an empty list.
    }
    switch (type.getType()) {
      case UNION -> visit(type.getTypes().get(in.readIndex()), member, depth + 1);
      case RECORD -> {
        member.set(RECORD, values);
        FieldPathNode[] inner = membersOf(type, member);
        for (Schema.Field field : type.getFields()) {
          visit(field.schema(), inner[field.pos()], depth + 1);
        }
      }
      case ARRAY, MAP -> {
        member.set(COLLECTION, values);
        int start = pass(0);
        visitItems(type, member, depth);
        if (member.leadsOn() && UnsentCollection.isInAvro(buffer, start, pass(0))) {
          member.hideMembers(values);
        }
      }
      case STRING, BYTES, FIXED -> {
        int length = type.getType() == Schema.Type.FIXED ? type.getFixedSize() : in.readInt();
        int start = pass(length);
        if (member != UNWANTED) {
          member.set(ofBytes(type, start, length), values);
        }
      }
      case INT -> {
        if (type.getLogicalType() instanceof LogicalTypes.Date) {
          member.setDate(in.readInt(), values);
        } else {
          member.set((long) in.readInt(), values);
        }
      }
      case LONG -> {
        Object value = ofLong(type, in.readLong());
        member.set(value, values);
        if (value instanceof Instant time && type.getLogicalType().getName().startsWith("local-")) {
          member.inZones(time, values);
        }
      }
      case FLOAT -> setBinary(member, in.readFloat());
      case DOUBLE -> setBinary(member, in.readDouble());
      case BOOLEAN -> member.set(in.readBoolean(), values);
      case ENUM -> member.set(type.getEnumSymbols().get(in.readEnum()), values);
      case NULL -> {}
    }
  }

  private FieldPathNode[] membersOf(Schema record, FieldPathNode wanted) {
    var byType = members.computeIfAbsent(wanted, any -> new IdentityHashMap<>());
    FieldPathNode[] found = byType.get(record);
    if (found == null) {
      found = AvroAliases.membersOf(record, wanted);
      byType.put(record, found);
    }
    return found;
  }

  private void setBinary(FieldPathNode member, Number value) {
    if (member != UNWANTED) {
      member.set(FieldPathNode.decimal(value), values);
    }
  }

  /** Items come in blocks. A negative count is followed by the block's size, which Avro ignores. */
  private void visitItems(Schema type, FieldPathNode member, int depth) throws IOException {
    boolean isMap = type.getType() == Schema.Type.MAP;
    int index = 0;
    Object[] outer = values;
    ListedValues list = isMap || member.eachItem() == UNWANTED ? null : ListedValues.beginIn(outer);
    for (long count = in.readLong(); count != 0; count = in.readLong()) {
      if (count < 0) {
        in.readLong();
      }
      for (long left = count; left != 0; left -= Long.signum(count)) {
        FieldPathNode item;
        if (list == null) {
          item = isMap ? readKey(member) : member.item(index++);
        } else if (--elementsLeft < 0) {
          throw new ListedValues.TooMany();
        } else {
          item = member.eachItem();
          values = list.add(outer);
        }
        visit(isMap ? type.getValueType() : type.getElementType(), item, depth + 1);
      }
    }
    values = outer;
    if (index > 0) {
      member.requireIndexes(values);
    }
  }

  /** The node that a map's next key leads to. A repeated key takes its last value. */
  private FieldPathNode readKey(FieldPathNode map) throws IOException {
    int length = in.readInt();
    int start = pass(length);
    if (!map.entersCollections()) {
      return UNWANTED;
    }
    FieldPathNode item = map.at(new String(buffer, start, length, UTF_8));
    item.setFromHereOn(null, values);
    return item;
  }

  /** Skips some bytes, and returns where they start. */
  private int pass(int length) throws IOException {
    int left = in.inputStream().available();
    if (length < 0 || length > left) {
      throw new IOException("too long");
    }
    in.skipFixed(length);
    return end - left;
  }

  private Object ofBytes(Schema type, int start, int length) {
    if (type.getType() == Schema.Type.STRING) {
      String text = new String(buffer, start, length, UTF_8);
      boolean intact =
          text.indexOf('\uFFFD') < 0
              || Arrays.equals(
                  text.getBytes(UTF_8), Arrays.copyOfRange(buffer, start, start + length));
      return intact ? text : BYTES;
    }
    return type.getLogicalType() instanceof LogicalTypes.Decimal decimal
            && length > 0
            && length <= LONGEST_DECIMAL
        ? new BigDecimal(new BigInteger(buffer, start, length), decimal.getScale())
        : BYTES;
  }

  private static Object ofLong(Schema type, long value) {
    String logical = type.getLogicalType() == null ? "" : type.getLogicalType().getName();
    return switch (logical) {
      case "timestamp-millis", "local-timestamp-millis" -> Instant.ofEpochMilli(value);
      case "timestamp-micros", "local-timestamp-micros" ->
          Instant.EPOCH.plus(value, ChronoUnit.MICROS);
      case "timestamp-nanos", "local-timestamp-nanos" -> Instant.EPOCH.plusNanos(value);
      default -> Long.valueOf(value);
    };
  }
}
