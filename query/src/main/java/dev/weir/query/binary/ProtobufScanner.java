package dev.weir.query.binary;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.WireFormat;
import dev.weir.query.format.UnsentCollection;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks every byte of a Protobuf message, and keeps only the members that a job reads. So its time
 * is linear in the event and its memory follows the job. The library's own parser keeps everything,
 * at a hundred times the event's size if that is made of empty messages. One thread owns an
 * instance.
 */
final class ProtobufScanner {

  /**
   * The kept fields of a message. Each holds a scalar as the library would, more members or items.
   */
  static final class Members {
    final Descriptor type;
    final Map<FieldDescriptor, Object> values = new HashMap<>();

    /** The wanted fields that have come with another wire type than their own. */
    Set<FieldDescriptor> mistyped = Set.of();

    Members(Descriptor type) {
      this.type = type;
    }

    private void noteMistyped(FieldDescriptor field) {
      mistyped = mistyped.isEmpty() ? new HashSet<>() : mistyped;
      mistyped.add(field);
    }
  }

  /** How many items a repeated field has had, and the wanted ones by index. */
  static final class Items {
    final Map<Integer, Object> kept = new HashMap<>();
    private final UnsentCollection mark = new UnsentCollection();
    int count;
    boolean isUnsent;

    private void add(Object item, FieldPathNode wanted) {
      isUnsent = mark.add(item);
      if (item != null && wanted.item(count++) != FieldPathNode.UNWANTED) {
        kept.put(count - 1, item);
      }
    }
  }

  /** As in the library's parser. */
  private static final int DEEPEST = 100;

  /**
   * So many unwanted messages of an event are kept, without their content, since a required field
   * may come in a later occurrence. Any more must be whole by themselves.
   */
  private static final int SPARE_MESSAGES = 1000;

  private static final int END_OF_MESSAGE = 0;
  private static final int TAG_TYPE_BITS = 3;

  private final Map<Descriptor, List<FieldDescriptor>> required = new HashMap<>();
  private int spareMessages;
  private int elementsLeft;

  /** Whether a type stands for one value, for which all its fields are needed. */
  static boolean isOneValue(Descriptor type) {
    return type.getFullName().equals("google.protobuf.Timestamp")
        || isWrapper(type)
        || isDecimal(type);
  }

  /** Kafka Connect writes its decimals so. */
  static boolean isDecimal(Descriptor type) {
    return type.getFullName().equals("confluent.type.Decimal")
        && type.getFile().getName().equals("confluent/type/decimal.proto");
  }

  static boolean isWrapper(Descriptor type) {
    return type.getFile().getName().equals("google/protobuf/wrappers.proto");
  }

  /**
   * Reads to the end of the input.
   *
   * @throws IOException if the message is malformed
   */
  Members scan(CodedInputStream in, Descriptor type, FieldPathNode wanted) throws IOException {
    Members members = new Members(type);
    spareMessages = SPARE_MESSAGES;
    elementsLeft = ListedValues.MOST_ELEMENTS;
    readFields(in, members, wanted, END_OF_MESSAGE, 0);
    checkRequired(members);
    return members;
  }

  private void readFields(
      CodedInputStream in, Members into, FieldPathNode wanted, int endTag, int depth)
      throws IOException {
    checkDepth(depth);
    for (int tag = in.readTag(); tag != endTag; tag = in.readTag()) {
      FieldDescriptor field = into.type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (field != null && wireType == field.getLiteType().getWireType()) {
        if (wantsItems(field, wanted)) {
          readItem(in, field, itemsOf(field, into), wanted.at(field.getName()), depth);
        } else {
          readField(in, field, into, wanted, depth);
        }
      } else if (field != null
          && field.isPackable()
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        readPacked(
            in,
            field,
            wantsItems(field, wanted) ? itemsOf(field, into) : null,
            wanted.at(field.getName()));
      } else {
        if (field != null
            && (wanted.at(field.getName()) != FieldPathNode.UNWANTED || isOneValue(into.type))) {
          into.noteMistyped(field);
        }
        passUnknown(in, tag, depth);
      }
    }
  }

  private void checkRequired(Members message) throws IOException {
    for (FieldDescriptor field :
        required.computeIfAbsent(message.type, ProtobufScanner::requiredIn)) {
      if (!message.values.containsKey(field)) {
        throw new IOException("a required field is missing");
      }
    }
    for (Object value : message.values.values()) {
      if (value instanceof Members inner) {
        checkRequired(inner);
      }
    }
  }

  private static List<FieldDescriptor> requiredIn(Descriptor type) {
    return type.getFields().stream().filter(FieldDescriptor::isRequired).toList();
  }

  private static boolean wantsItems(FieldDescriptor field, FieldPathNode message) {
    return field.isRepeated() && message.at(field.getName()).entersCollections();
  }

  private static Items itemsOf(FieldDescriptor field, Members message) {
    return (Items) message.values.computeIfAbsent(field, first -> new Items());
  }

  private void readItem(
      CodedInputStream in, FieldDescriptor field, Items items, FieldPathNode wanted, int depth)
      throws IOException {
    if (field.getJavaType() == JavaType.MESSAGE) {
      Members members = new Members(field.getMessageType());
      readMessage(in, field, members, wanted.item(items.count), depth + 1);
      checkRequired(members);
      add(members, items, wanted);
    } else {
      add(scalar(in, field), items, wanted);
    }
  }

  private void add(Object item, Items items, FieldPathNode wanted) throws IOException {
    if (wanted.eachItem() != FieldPathNode.UNWANTED && --elementsLeft < 0) {
      throw new ListedValues.TooMany();
    }
    items.add(item, wanted);
  }

  private void readField(
      CodedInputStream in, FieldDescriptor field, Members into, FieldPathNode wanted, int depth)
      throws IOException {
    FieldPathNode inner = field.isRepeated() ? FieldPathNode.UNWANTED : wanted.at(field.getName());
    boolean keeps = inner != FieldPathNode.UNWANTED || isOneValue(into.type);
    Object value;
    if (field.getJavaType() == JavaType.MESSAGE) {
      // A message that comes again is merged into the first.
      Members members =
          into.values.get(field) instanceof Members earlier
              ? earlier
              : new Members(field.getMessageType());
      readMessage(in, field, members, inner, depth + 1);
      value = members;
      keeps |=
          into.values.get(field) instanceof Members
              || (!field.isRepeated() && --spareMessages >= 0);
      if (!keeps) {
        checkRequired(members);
      }
    } else {
      value = scalar(in, field);
    }
    if (value == null) {
      return;
    }
    if (field.getContainingOneof() != null) {
      into.values.keySet().removeIf(f -> f.getContainingOneof() == field.getContainingOneof());
    }
    if (keeps || field.isRequired()) {
      into.values.put(field, keeps ? value : true);
    }
  }

  private void readMessage(
      CodedInputStream in, FieldDescriptor field, Members into, FieldPathNode wanted, int depth)
      throws IOException {
    if (field.getType() == FieldDescriptor.Type.GROUP) {
      readFields(in, into, wanted, endOfGroup(field.getNumber()), depth);
    } else {
      int outerLimit = in.pushLimit(in.readRawVarint32());
      readFields(in, into, wanted, END_OF_MESSAGE, depth);
      in.popLimit(outerLimit);
    }
  }

  /** Null for a number that a closed enum does not list, which counts as an unknown field. */
  static Object scalar(CodedInputStream in, FieldDescriptor field) throws IOException {
    return switch (field.getType()) {
      case INT32, UINT32 -> in.readInt32();
      case INT64, UINT64 -> in.readInt64();
      case SINT32 -> in.readSInt32();
      case SINT64 -> in.readSInt64();
      case FIXED32, SFIXED32 -> in.readFixed32();
      case FIXED64, SFIXED64 -> in.readFixed64();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case BOOL -> in.readBool();
      case STRING -> field.needsUtf8Check() ? in.readStringRequireUtf8() : textOr(in.readBytes());
      case BYTES -> in.readBytes();
      case ENUM -> {
        int number = in.readEnum();
        Object listed = field.getEnumType().findValueByNumber(number);
        yield listed != null || field.legacyEnumFieldTreatedAsClosed() ? listed : (Object) number;
      }
      case MESSAGE, GROUP -> throw new IllegalArgumentException(field + " is no scalar");
    };
  }

  /** Bytes that are no text stay bytes, or different ones would be read as the same text. */
  private static Object textOr(ByteString bytes) {
    return bytes.isValidUtf8() ? bytes.toStringUtf8() : bytes;
  }

  private void readPacked(
      CodedInputStream in, FieldDescriptor field, Items items, FieldPathNode wanted)
      throws IOException {
    int outerLimit = in.pushLimit(in.readRawVarint32());
    while (!in.isAtEnd()) {
      Object item = scalar(in, field);
      if (items != null) {
        add(item, items, wanted);
      }
    }
    in.popLimit(outerLimit);
  }

  private static void passUnknown(CodedInputStream in, int tag, int depth) throws IOException {
    int wireType = WireFormat.getTagWireType(tag);
    if (tag == END_OF_MESSAGE || wireType == WireFormat.WIRETYPE_END_GROUP) {
      throw new IOException("a group's start and end do not match");
    }
    if (wireType != WireFormat.WIRETYPE_START_GROUP) {
      in.skipField(tag);
      return;
    }
    checkDepth(depth + 1);
    int endTag = endOfGroup(WireFormat.getTagFieldNumber(tag));
    for (int inner = in.readTag(); inner != endTag; inner = in.readTag()) {
      passUnknown(in, inner, depth + 1);
    }
  }

  private static int endOfGroup(int number) {
    return number << TAG_TYPE_BITS | WireFormat.WIRETYPE_END_GROUP;
  }

  private static void checkDepth(int depth) throws IOException {
    if (depth > DEEPEST) {
      throw new IOException("too deep");
    }
  }
}
