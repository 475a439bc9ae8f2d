package dev.weir.query.binary;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.weir.core.job.Decoder;
import dev.weir.query.binary.ProtobufScanner.Members;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;

/** Reads one type of Protobuf message, and finds members by name. */
final class ProtobufReader implements RecordReader {

  private static final Unusable MESSAGE = new Unusable("a message");
  private static final Unusable REPEATED = new Unusable("a repeated field");
  private static final Unusable BYTES = new Unusable("bytes");

  private final Descriptor type;
  private final FieldPathNode top;
  private final ProtobufScanner scanner;

  ProtobufReader(Descriptor type, FieldPathNode top, ProtobufScanner scanner) {
    this.scanner = scanner;
    this.type = type;
    this.top = top;
  }

  static boolean has(Descriptor type, List<String> path) {
    FieldDescriptor field = type.findFieldByName(path.get(0));
    return field != null
        && !isOfUnknownType(field)
        && (path.size() == 1
            || (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                && has(field.getMessageType(), path.subList(1, path.size()))));
  }

  /** A value of the class that is read from the member at a path, which the type must have. */
  static Object exampleAt(Descriptor type, List<String> path) {
    FieldDescriptor field = type.findFieldByName(path.get(0));
    if (field.isRepeated()) {
      return REPEATED;
    }
    if (path.size() > 1) {
      return exampleAt(field.getMessageType(), path.subList(1, path.size()));
    }
    return switch (field.getJavaType()) {
      case STRING, ENUM -> "";
      case BOOLEAN -> true;
      case INT, LONG, FLOAT, DOUBLE -> 0L;
      case BYTE_STRING -> BYTES;
      case MESSAGE -> {
        Descriptor inner = field.getMessageType();
        if (ProtobufScanner.isWrapper(inner)) {
          yield exampleAt(inner, List.of("value"));
        }
        yield ProtobufScanner.isTimestampOrWrapper(inner) ? Instant.EPOCH : MESSAGE;
      }
    };
  }

  @Override
  public String read(byte[] buffer, int start, int length, Object[] into) {
    try {
      return visit(
          scanner.scan(CodedInputStream.newInstance(buffer, start, length), type, top), top, into);
    } catch (IOException e) {
      return "malformed Protobuf";
    }
  }

  /** Null unless a wanted member is of a type that no file at hand defines. */
  private static String visit(Members message, FieldPathNode parent, Object[] into) {
    for (var wanted : parent.inner.entrySet()) {
      FieldDescriptor field = message.type().findFieldByName(wanted.getKey());
      if (field != null && isOfUnknownType(field)) {
        return "the type of "
            + field.getFullName()
            + Decoder.UNREADABLE_SCHEMA
            + "no file defines it";
      }
      if (field != null && (!field.hasPresence() || message.values().containsKey(field))) {
        wanted.getValue().set(valueOf(message, field), into);
        String problem =
            message.values().get(field) instanceof Members inner
                ? visit(inner, wanted.getValue(), into)
                : null;
        if (problem != null) {
          return problem;
        }
      }
    }
    return null;
  }

  private static boolean isOfUnknownType(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().isPlaceholder();
  }

  private static Object valueOf(Members message, FieldDescriptor field) {
    if (field.isRepeated()) {
      return REPEATED;
    }
    Object found = message.values().get(field);
    Object value = found == null ? field.getDefaultValue() : found;
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
      case UINT64, FIXED64 -> new BigDecimal(Long.toUnsignedString((Long) value));
      case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 -> ((Number) value).longValue();
      case FLOAT, DOUBLE -> FieldPathNode.decimal((Number) value);
      case BOOL -> value;
      // In a field without explicit presence, an absent string reads as empty.
      case STRING -> !field.hasPresence() && value.equals("") ? null : value;
      // A value that the schema does not list goes by its number, as in Protobuf's JSON.
      case ENUM ->
          value instanceof EnumValueDescriptor listed ? listed.getName() : value.toString();
      case BYTES -> BYTES;
      case MESSAGE, GROUP -> ofWellKnown((Members) value);
    };
  }

  private static Object ofWellKnown(Members message) {
    Descriptor type = message.type();
    if (!ProtobufScanner.isTimestampOrWrapper(type)) {
      return MESSAGE;
    }
    Object first = valueOf(message, type.findFieldByNumber(1));
    if (ProtobufScanner.isWrapper(type)) {
      return first;
    }
    try {
      return Instant.ofEpochSecond(
          (Long) first, (Long) valueOf(message, type.findFieldByNumber(2)));
    } catch (DateTimeException | ArithmeticException e) {
      return MESSAGE;
    }
  }
}
