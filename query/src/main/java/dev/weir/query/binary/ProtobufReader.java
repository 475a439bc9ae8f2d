package dev.weir.query.binary;

import static dev.weir.query.binary.FieldPathNode.BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Field;
import dev.weir.query.binary.ProtobufScanner.Members;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.FieldValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;

/** Reads one type of Protobuf message, and finds members by name. */
final class ProtobufReader implements RecordReader {

  private static final Unusable MESSAGE = new Unusable("a message");
  private static final Unusable REPEATED = new Unusable("a repeated field");
  private static final Unusable MAP = new Unusable("a map, into which no path can lead");
  private static final Unusable UNDEFINED = new Unusable("of a type that no file defines");
  private static final Unusable MISTYPED =
      new Unusable("written with another type than its schema's");

  private final Descriptor type;
  private final FieldPathNode top;
  private final ProtobufScanner scanner;
  private final ProtobufTable table;

  ProtobufReader(Descriptor type, FieldPathNode top, ProtobufScanner scanner) {
    this.scanner = scanner;
    this.type = type;
    this.top = top;
    table = new ProtobufTable(type, top, scanner);
  }

  static boolean has(Descriptor type, Field field) {
    return exampleAt(type, field.path(), !field.reading().strict()) != null;
  }

  /** A value of the class that is read from the member at a path, or null if there is none. */
  static Object exampleAt(Descriptor type, List<String> path, boolean needsIndexes) {
    FieldDescriptor field = type.findFieldByName(path.get(0));
    if (field == null || isOfUnknownType(field)) {
      return null;
    }
    List<String> rest = path.subList(1, path.size());
    if (field.isRepeated() && rest.isEmpty()) {
      return REPEATED;
    }
    if (field.isRepeated() && needsIndexes) {
      if (field.isMapField() || !FieldPaths.namesItem(rest.get(0))) {
        return null;
      }
      rest = rest.subList(1, rest.size());
    }
    if (!rest.isEmpty()) {
      return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          ? exampleAt(field.getMessageType(), rest, needsIndexes)
          : null;
    }
    return switch (field.getJavaType()) {
      case STRING, ENUM -> "";
      case BOOLEAN -> true;
      case INT, LONG, FLOAT, DOUBLE -> 0L;
      case BYTE_STRING -> BYTES;
      case MESSAGE -> {
        Descriptor inner = field.getMessageType();
        if (ProtobufScanner.isWrapper(inner)) {
          yield exampleAt(inner, List.of("value"), needsIndexes);
        }
        if (ProtobufScanner.isDecimal(inner)) {
          yield 0L;
        }
        yield ProtobufScanner.isOneValue(inner) ? Instant.EPOCH : MESSAGE;
      }
    };
  }

  @Override
  public String read(byte[] buffer, int start, int length, FoundValues into) {
    return table.accepts(buffer, start, start + length, into, 0)
        ? null
        : RecordReader.super.read(buffer, start, length, into);
  }

  @Override
  public String read(byte[] buffer, int start, int length, Object[] into) {
    try {
      return visit(
          scanner.scan(CodedInputStream.newInstance(buffer, start, length), type, top), top, into);
    } catch (ListedValues.TooMany e) {
      return e.getMessage();
    } catch (IOException e) {
      return "malformed Protobuf";
    }
  }

  @Override
  public boolean declares(List<String> path) {
    return exampleAt(type, path, !top.isStrict()) != null;
  }

  @Override
  public boolean lacksNull(List<String> path) {
    FieldDescriptor field = type.findFieldByName(path.get(0));
    for (String name : path.subList(1, path.size())) {
      if (field != null && field.isRepeated() && FieldPaths.namesItem(name)) {
        continue;
      }
      boolean isMessage = field != null && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      field = isMessage ? field.getMessageType().findFieldByName(name) : null;
    }
    return field != null && !field.hasPresence() && !field.isRepeated();
  }

  /** Null unless a wanted member is of a type that no file at hand defines. */
  private static String visit(Members message, FieldPathNode parent, Object[] into) {
    for (var wanted : parent.inner.entrySet()) {
      FieldDescriptor field = message.type.findFieldByName(wanted.getKey());
      if (field == null && isSchemaless(message.type)) {
        wanted.getValue().setFromHereOn(FieldPathNode.HIDDEN, into);
      }
      if (field != null && isOfUnknownType(field)) {
        if (!parent.isStrict()) {
          wanted.getValue().setFromHereOn(UNDEFINED, into);
          continue;
        }
        return "the type of "
            + field.getFullName()
            + Decoder.UNREADABLE_SCHEMA
            + "no file defines it";
      }
      if (field != null && message.mistyped.contains(field)) {
        wanted.getValue().setFromHereOn(MISTYPED, into);
      } else if (field != null && hasValue(field, parent, message.values.get(field))) {
        Object value = valueOf(message, field);
        // In a strict field empty text is illegal, and an empty wrapper is null.
        boolean isNull =
            parent.isStrict()
                && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                && "".equals(value);
        wanted.getValue().set(isNull ? null : value, into);
        String problem = visitInside(field, message.values.get(field), wanted.getValue(), into);
        if (problem != null) {
          return problem;
        }
      }
    }
    return null;
  }

  private static String visitInside(
      FieldDescriptor field, Object value, FieldPathNode member, Object[] into) {
    if (field.isRepeated() && !field.isMapField() && member.eachItem() != FieldPathNode.UNWANTED) {
      if (value instanceof ProtobufScanner.Items items && items.isUnsent) {
        member.hideMembers(into);
      }
      return visitEach(field, (ProtobufScanner.Items) value, member.eachItem(), into);
    }
    if (!(value instanceof ProtobufScanner.Items items) || items.count == 0) {
      return value instanceof Members inner ? visit(inner, member, into) : null;
    }
    if (field.isMapField()) {
      member.setFromHereOn(MAP, into);
      return null;
    }
    if (items.isUnsent) {
      member.hideMembers(into);
      return null;
    }
    member.requireIndexes(into);
    for (var item : items.kept.entrySet()) {
      member.item(item.getKey()).set(valueOf(field, item.getValue()), into);
      String problem = visitInside(field, item.getValue(), member.item(item.getKey()), into);
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  /** The items are null if there were none. */
  private static String visitEach(
      FieldDescriptor field, ProtobufScanner.Items items, FieldPathNode each, Object[] into) {
    ListedValues list = ListedValues.beginIn(into);
    String problem = null;
    for (int index = 0; items != null && index < items.count && problem == null; index++) {
      Object item = items.kept.get(index);
      Object[] values = list.add(into);
      each.set(valueOf(field, item), values);
      problem = item instanceof Members inner ? visit(inner, each, values) : null;
    }
    return problem;
  }

  /** The value that was found is null if the message has none. */
  private static boolean hasValue(FieldDescriptor field, FieldPathNode parent, Object found) {
    return found == null
        ? hasValueIfAbsent(field, parent)
        : !(isAbsentAtDefault(field, parent) && found.equals(field.getDefaultValue()));
  }

  static boolean hasValueIfAbsent(FieldDescriptor field, FieldPathNode parent) {
    return !parent.at(field.getName()).isId()
        && (!field.hasPresence() || (field.hasDefaultValue() && !parent.isStrict()));
  }

  /** Without explicit presence, a default that some encoder wrote out is still no id. */
  static boolean isAbsentAtDefault(FieldDescriptor field, FieldPathNode parent) {
    return parent.at(field.getName()).isId() && !field.hasPresence() && !field.isRepeated();
  }

  /** Whether a type carries members that it does not declare. */
  static boolean isSchemaless(Descriptor type) {
    return List.of("google/protobuf/struct.proto", "google/protobuf/any.proto")
        .contains(type.getFile().getName());
  }

  static boolean isOfUnknownType(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().isPlaceholder();
  }

  private static Object valueOf(Members message, FieldDescriptor field) {
    if (field.isRepeated()) {
      return REPEATED;
    }
    Object found = message.values.get(field);
    return valueOf(field, found == null ? field.getDefaultValue() : found);
  }

  static Object valueOf(FieldDescriptor field, Object value) {
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
      case UINT64, FIXED64 -> new BigDecimal(Long.toUnsignedString((Long) value));
      case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 -> ((Number) value).longValue();
      case FLOAT, DOUBLE -> FieldPathNode.decimal((Number) value);
      case BOOL -> value;
      // In a field without explicit presence, an absent string reads as empty.
      case STRING -> {
        boolean isAbsent = !field.hasPresence() && !field.isRepeated() && value.equals("");
        yield isAbsent ? null : value instanceof String ? value : BYTES;
      }
      // A value that the schema does not list goes by its number, as in Protobuf's JSON.
      case ENUM ->
          value instanceof EnumValueDescriptor listed ? listed.getName() : value.toString();
      case BYTES -> BYTES;
      case MESSAGE, GROUP -> ofWellKnown((Members) value);
    };
  }

  private static Object ofWellKnown(Members message) {
    Descriptor type = message.type;
    if (!ProtobufScanner.isOneValue(type)) {
      return MESSAGE;
    }
    if (!message.mistyped.isEmpty()) {
      return MISTYPED;
    }
    if (ProtobufScanner.isDecimal(type)) {
      return message.values.get(type.findFieldByNumber(1)) instanceof ByteString digits
              && !digits.isEmpty()
              && digits.size() <= AvroReader.LONGEST_DECIMAL
              && valueOf(message, type.findFieldByNumber(3)) instanceof Long scale
              && Math.abs(scale) < FieldValues.LONGEST_NUMBER
          ? new BigDecimal(new BigInteger(digits.toByteArray()), scale.intValue())
          : MESSAGE;
    }
    Object first = valueOf(message, type.findFieldByNumber(1));
    if (ProtobufScanner.isWrapper(type)) {
      return first == null ? "" : first; // The wrapper itself says that its string is present.
    }
    try {
      return Instant.ofEpochSecond(
          (Long) first, (Long) valueOf(message, type.findFieldByNumber(2)));
    } catch (DateTimeException | ArithmeticException e) {
      return MESSAGE;
    }
  }
}
