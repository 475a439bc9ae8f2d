package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.UninterpretedOption;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import dev.weir.core.job.Each;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.util.Utf8;

/** Reads whole Avro and Protobuf events into nested maps, with those libraries' generic readers. */
final class BinaryEventParser {

  /** Under this name, a message that stands for one value has that value. */
  private static final String ITSELF = "";

  /**
   * In place of a member whose type no file defines, or that its path cannot reach. No field allows
   * it.
   */
  private static final Object UNREADABLE = new Object();

  /** An array, or a repeated field. No path leads into a Protobuf map. */
  private record Items(List<Object> all, boolean isMap) {}

  private record AvroMap(Map<String, Object> entries) {}

  private static final int HEADER_BYTES = 5;
  private static final GenericData AVRO = new GenericData();

  static {
    AVRO.setFastReaderEnabled(false);
    List.of(
            new Conversions.DecimalConversion(),
            new TimeConversions.DateConversion(),
            new TimeConversions.TimestampMillisConversion(),
            new TimeConversions.TimestampMicrosConversion(),
            new TimeConversions.TimestampNanosConversion(),
            new TimeConversions.LocalTimestampMillisConversion(),
            new TimeConversions.LocalTimestampMicrosConversion(),
            new TimeConversions.LocalTimestampNanosConversion())
        .forEach(AVRO::addLogicalTypeConversion);
  }

  private final Encoding encoding;
  private final JobSchemas schemas;

  /** Whether aliases and defaults count. */
  private final boolean fillsIn;

  /** A Protobuf field that is not set is then absent, whatever its default. */
  private final boolean readsIds;

  /** Of the event in hand. */
  private HiddenFields hidden;

  private byte[] eventBytes;

  BinaryEventParser(Encoding encoding, boolean fillsIn, boolean readsIds) {
    this.fillsIn = fillsIn;
    this.readsIds = readsIds;
    this.encoding = encoding;
    schemas = new JobSchemas(encoding);
  }

  /** The event, or null if it is ill-formed. */
  Object parse(byte[] value) {
    boolean framed = encoding.registry().isPresent();
    if (value == null || (framed && (value.length < HEADER_BYTES || value[0] != 0))) {

      return null;
    }
    Optional<Object> schema =
        framed ? schemas.withId(ByteBuffer.wrap(value).getInt(1)) : schemas.own();
    hidden = framed ? schemas.hiddenBy(ByteBuffer.wrap(value).getInt(1)) : HiddenFields.NONE;
    if (hidden.areAll()) {
      return null;
    }
    eventBytes = value;
    int start = framed ? HEADER_BYTES : 0;
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(value, start, value.length - start, null);
    try {
      if (schema.orElse(null) instanceof FileDescriptor file) {
        Descriptor type = framed ? indexed(file, in) : named(file);
        if (framed && isOlderClientsToo(file, value)) {
          return null;
        }
        // Keeping unknown fields can take quadratic time, and a hundred times the event's size.
        var parser = DynamicMessage.getDefaultInstance(type).getParserForType();
        byte[] bytes = in.inputStream().readAllBytes();
        Message known = DiscardUnknownFieldsParser.wrap(parser).parseFrom(bytes);
        boolean needsUnknown = MistypedFields.areIn(CodedInputStream.newInstance(bytes), type);
        return ofMessage(needsUnknown ? parser.parseFrom(bytes) : known);
      }
      if (schema.orElse(null) instanceof Schema type) {
        Object record =
            new GenericDatumReader<>(type, type, AVRO).read(null, new BlockSizeIgnoringDecoder(in));
        return in.isEnd() ? ofAvro(record) : null;
      }
      return null;
    } catch (IOException | RuntimeException | StackOverflowError | OutOfMemoryError illFormed) {
      return null; // Avro's reader believes the lengths in an event.
    }
  }

  /** What a parsed event has at a field's path, or null. */
  static Object valueOf(Field field, Object event) {
    Object found = event;
    for (String name : field.path()) {
      found = step(found, name, !field.reading().strict());
      if (UNREADABLE.equals(found)) {
        return found;
      }
    }

    if (found instanceof LocalDate day) {
      return field.type() == Field.Type.TIMESTAMP
          ? day.atStartOfDay(field.reading().zone()).toInstant()
          : (Object) day.toEpochDay();
    }
    return found instanceof Map<?, ?> object && object.containsKey(ITSELF)
        ? object.get(ITSELF)
        : found;
  }

  /**
   * A path with an index at each list, for every item that a path with none leads to.
   *
   * @throws IOException if the event has something other than a list there, or no such member
   */
  static List<List<String>> pathsOfItems(Object from, List<String> path) throws IOException {
    if (path.isEmpty()) {
      return List.of(path);
    } else if (from == null) {
      return List.of();
    }
    Map<String, Object> inner = new LinkedHashMap<>();
    if (!path.get(0).equals(Each.ITEM)) {
      if (from instanceof Map<?, ?> object && !object.containsKey(path.get(0))) {
        throw new IOException("no such member");
      } else if (!(from instanceof Map || from instanceof AvroMap || from instanceof Items)) {
        throw new IOException("a value with no members");
      }
      inner.put(path.get(0), step(from, path.get(0), true));
    } else if (from instanceof Items items && !items.isMap && !LegalValues.isUnsent(items.all)) {
      items.all.forEach(item -> inner.put(Integer.toString(inner.size()), item));
    } else {
      throw new IOException("no list");
    }
    List<List<String>> paths = new ArrayList<>();
    for (var each : inner.entrySet()) {
      for (List<String> rest : pathsOfItems(each.getValue(), path.subList(1, path.size()))) {
        paths.add(Stream.concat(Stream.of(each.getKey()), rest.stream()).toList());
      }
    }
    return paths;
  }

  private static Object step(Object from, String name, boolean entersCollections) {
    if (entersCollections && from instanceof AvroMap map) {
      return LegalValues.isUnsent(List.copyOf(map.entries.keySet()))
          ? UNREADABLE
          : map.entries.get(name);
    }
    if (entersCollections && from instanceof Items items && !items.all.isEmpty()) {
      if (!isIndex(name) || items.isMap || LegalValues.isUnsent(items.all)) {
        return UNREADABLE;
      }
      return Integer.parseInt(name) < items.all.size()
          ? items.all.get(Integer.parseInt(name))
          : null;
    }
    if (from instanceof Map<?, ?> object) {
      return object.containsKey(name)
          ? object.get(name)
          : step(object.get(ITSELF), name, entersCollections);
    }
    boolean isOpaque =
        from instanceof String text
            ? LegalValues.hidesMembers(text)
            : from instanceof ByteBuffer
                || from instanceof ByteString
                || from instanceof GenericFixed
                || UNREADABLE.equals(from);
    return isOpaque ? UNREADABLE : null;
  }

  static boolean isIndex(String step) {
    return step.matches("0|[1-9][0-9]{0,8}");
  }

  /** The indexes are zigzag numbers, as Avro's are, unless their count would then be negative. */
  private static Descriptor indexed(FileDescriptor file, BinaryDecoder in) throws IOException {
    int count = in.readInt();
    IntUnaryOperator asWritten =
        count < 0 ? read -> read < 0 ? -2 * read - 1 : 2 * read : read -> read;
    count = asWritten.applyAsInt(count);
    Descriptor type =
        file.getMessageTypes().get(count == 0 ? 0 : asWritten.applyAsInt(in.readInt()));
    List<Integer> indexes = new ArrayList<>();
    while (--count > 0) {
      indexes.add(asWritten.applyAsInt(in.readInt()));
    }
    List<Descriptor> named =
        Stream.of(false, true)
            .flatMap(maps -> nested(type, indexes, maps).stream())
            .distinct()
            .toList();
    if (named.size() != 1) {
      throw new IOException("the indexes name no one message");
    }
    return named.get(0);
  }

  /** Whether an even count of plain indexes also names a message that has just these fields. */
  private static boolean isOlderClientsToo(FileDescriptor file, byte[] value) {
    var in = CodedInputStream.newInstance(value, HEADER_BYTES, value.length - HEADER_BYTES);
    try {
      int count = in.readRawVarint32();
      if (count == 0 || count % 2 != 0) {
        return false;
      }
      Descriptor outermost = file.getMessageTypes().get(in.readRawVarint32());
      List<Integer> indexes = new ArrayList<>();
      while (--count > 0) {
        indexes.add(in.readRawVarint32());
      }
      Descriptor type =
          nested(outermost, indexes, false).or(() -> nested(outermost, indexes, true)).orElse(null);
      return type != null
          && DynamicMessage.parseFrom(type, in).getUnknownFields().asMap().isEmpty();
    } catch (IOException | IndexOutOfBoundsException notSo) {
      return false;
    }
  }

  private static Optional<Descriptor> nested(
      Descriptor outermost, List<Integer> indexes, boolean countsMaps) {
    Descriptor type = outermost;
    for (int index : indexes) {
      List<Descriptor> counted = new ArrayList<>(type.getNestedTypes());
      counted.removeIf(each -> !countsMaps && each.getOptions().getMapEntry());
      if (index < 0 || index >= counted.size()) {
        return Optional.empty();
      }
      type = counted.get(index);
    }
    return Optional.of(type).filter(found -> !found.getOptions().getMapEntry());
  }

  private Descriptor named(FileDescriptor file) {
    return encoding
        .message()
        .map(name -> file.findMessageTypeByName(name.substring(name.lastIndexOf('.') + 1)))
        .orElse(file.getMessageTypes().get(0));
  }

  private Object ofAvro(Object value) {
    if (value instanceof GenericRecord record) {
      Map<String, Object> members = new HashMap<>();
      for (Schema.Field field : record.getSchema().getFields()) {
        List<?> tags =
            field.getObjectProp("confluent:tags") instanceof List<?> all ? all : List.of();
        members.put(
            field.name(),
            shown(
                record.getSchema().getFullName() + "." + field.name(),
                tags,
                ofAvro(record.get(field.pos()))));
      }
      for (Schema.Field field : record.getSchema().getFields()) {
        for (String alias : field.aliases()) {
          if (fillsIn && !members.containsKey(alias)) {
            members.put(alias, members.get(field.name()));
          }
        }
      }
      return members;
    }
    if (value instanceof Utf8 text) {
      return new Utf8(text.toString()).equals(text) ? text.toString() : UNREADABLE;
    }
    if (value instanceof Map<?, ?> map) {
      Map<String, Object> entries = new HashMap<>();
      map.forEach((key, item) -> entries.put(key.toString(), ofAvro(item)));
      return new AvroMap(entries);
    }
    if (value instanceof List<?> array) {
      return new Items(array.stream().map(this::ofAvro).toList(), false);
    }
    return value instanceof GenericEnumSymbol || value instanceof String
        ? value.toString()
        : ofNumber(value);
  }

  private Object shown(String fullName, List<?> tags, Object value) {
    return value != null && hidden.has(fullName, tags) ? UNREADABLE : value;
  }

  private static Object ofNumber(Object value) {
    if (value instanceof Float || value instanceof Double) {
      return Double.isFinite(((Number) value).doubleValue())
          ? new BigDecimal(
              value instanceof Float single
                  ? NumberOutput.toString(single.floatValue(), true)
                  : NumberOutput.toString((double) value, true))
          : List.of();
    }
    return value instanceof Integer whole ? (Object) whole.longValue() : value;
  }

  private Object ofMessage(Message message) {
    Map<String, Object> members = new HashMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (MistypedFields.has(message, field)
          || (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
              && field.getMessageType().isPlaceholder())) {
        members.put(field.getName(), UNREADABLE);
        continue;
      }
      Object value = message.getField(field);
      boolean absent = field.hasPresence() ? !message.hasField(field) : value.equals("");
      boolean isNull =
          readsIds
              ? !field.isRepeated() && !message.hasField(field)
              : absent && !(fillsIn && field.hasDefaultValue());
      Object read = isNull ? null : ofField(field, value);
      List<String> tags =
          field.getOptions().getUninterpretedOptionList().stream()
              .map(UninterpretedOption::getIdentifierValue)
              .toList();
      members.put(field.getName(), shown(field.getFullName(), tags, read));
    }
    String type = message.getDescriptorForType().getFullName();
    boolean isWhole = !members.containsValue(UNREADABLE);
    if (isWhole && type.equals("google.protobuf.Timestamp")) {
      try {
        members.put(
            ITSELF,
            Instant.ofEpochSecond((Long) members.get("seconds"), (Long) members.get("nanos")));
      } catch (DateTimeException | ArithmeticException noSuchTime) {
        return members;
      }
    }
    if (isWhole
        && type.equals("confluent.type.Decimal")
        && members.get("value") instanceof ByteString digits
        && !digits.isEmpty()) {
      members.put(
          ITSELF,
          new BigDecimal(
              new BigInteger(digits.toByteArray()), ((Long) members.get("scale")).intValue()));
    }
    if (type.matches("google\\.protobuf\\.(?!List)\\w+Value")) {
      members.put(ITSELF, fillsIn && members.get("value") == null ? "" : members.get("value"));
    }
    if (type.matches("google\\.protobuf\\.(Any|Struct|Value|ListValue)")) {
      members.put(ITSELF, UNREADABLE);
    }
    return members;
  }

  private boolean isInEvent(String text) {
    return new String(eventBytes, ISO_8859_1)
        .contains(new String(text.getBytes(UTF_8), ISO_8859_1));
  }

  private Object ofField(FieldDescriptor field, Object value) {
    if (value instanceof List<?> items) {
      return new Items(
          items.stream().map(item -> ofField(field, item)).toList(), field.isMapField());
    }
    if (value instanceof Message message) {
      return ofMessage(message);
    }
    if (value instanceof String text && text.contains("\uFFFD") && !isInEvent(text)) {
      return UNREADABLE; // The library has replaced bytes that are not UTF-8.
    }
    if (value instanceof EnumValueDescriptor choice) {
      return choice.getIndex() < 0 ? "" + choice.getNumber() : choice.getName();
    }
    if (value instanceof Number whole && field.getType().name().matches("(UINT|FIXED)\\d+")) {
      int bits = whole instanceof Integer ? Integer.SIZE : Long.SIZE;
      return BigInteger.valueOf(whole.longValue()).mod(BigInteger.TWO.pow(bits));
    }
    return ofNumber(value);
  }
}
