package dev.weir.query.binary;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;

/** Reads one type of Protobuf message, and finds members by name. */
final class ProtobufReader implements RecordReader {

  private static final String TIMESTAMP = "google.protobuf.Timestamp";
  private static final String WRAPPERS = "google/protobuf/wrappers.proto";

  private static final Unusable MESSAGE = new Unusable("a message");
  private static final Unusable REPEATED = new Unusable("a repeated field");
  private static final Unusable BYTES = new Unusable("bytes");

  private final Descriptor type;
  private final FieldPathNode top;

  ProtobufReader(Descriptor type, FieldPathNode top) {
    this.type = type;
    this.top = top;
  }

  static boolean has(Descriptor type, List<String> path) {
    FieldDescriptor field = type.findFieldByName(path.get(0));
    return field != null
        && (path.size() == 1
            || (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                && has(field.getMessageType(), path.subList(1, path.size()))));
  }

  @Override
  public String read(byte[] buffer, int start, int length, Object[] into) {
    try {
      CodedInputStream in = CodedInputStream.newInstance(buffer, start, length);
      Message message = DynamicMessage.parseFrom(type, in);
      in.checkLastTagWas(0);
      visit(message, top, into);
      return null;
    } catch (IOException e) {
      return "malformed Protobuf";
    }
  }

  private static void visit(Message message, FieldPathNode parent, Object[] into) {
    for (var wanted : parent.inner.entrySet()) {
      FieldDescriptor field = message.getDescriptorForType().findFieldByName(wanted.getKey());
      if (field == null || (field.hasPresence() && !message.hasField(field))) {
        continue;
      }
      Object value = message.getField(field);
      Object plain = valueOf(field, value);
      wanted.getValue().set(plain, into);
      if (value instanceof Message inner && MESSAGE.equals(plain)) {
        visit(inner, wanted.getValue(), into);
      }
    }
  }

  private static Object valueOf(FieldDescriptor field, Object value) {
    if (field.isRepeated()) {
      return REPEATED;
    }
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
      case UINT64, FIXED64 -> new BigDecimal(Long.toUnsignedString((Long) value));
      case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 -> ((Number) value).longValue();
      case FLOAT, DOUBLE -> FieldPathNode.decimal((Number) value);
      case BOOL -> value;
      // In a field without explicit presence, an absent string reads as empty.
      case STRING -> !field.hasPresence() && value.equals("") ? null : value;
      case ENUM -> nameOf((EnumValueDescriptor) value);
      case BYTES -> BYTES;
      case MESSAGE, GROUP -> ofWellKnown((Message) value);
    };
  }

  /** A value that the schema does not list goes by its number, as in Protobuf's JSON. */
  private static String nameOf(EnumValueDescriptor value) {
    boolean listed = value.getType().findValueByNumber(value.getNumber()) != null;
    return listed ? value.getName() : Integer.toString(value.getNumber());
  }

  private static Object ofWellKnown(Message message) {
    Descriptor type = message.getDescriptorForType();
    if (type.getFile().getName().equals(WRAPPERS)) {
      FieldDescriptor only = type.findFieldByNumber(1);
      return valueOf(only, message.getField(only));
    }
    if (!type.getFullName().equals(TIMESTAMP)) {
      return MESSAGE;
    }
    try {
      return Instant.ofEpochSecond(
          (Long) message.getField(type.findFieldByNumber(1)),
          (Integer) message.getField(type.findFieldByNumber(2)));
    } catch (DateTimeException | ArithmeticException e) {
      return MESSAGE;
    }
  }
}
