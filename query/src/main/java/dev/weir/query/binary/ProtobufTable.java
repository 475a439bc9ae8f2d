package dev.weir.query.binary;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static dev.weir.query.binary.FieldPathNode.UNWANTED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.weir.query.json.Utf8;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The fast path for one type of Protobuf message: a table, by field number, of what to check and
 * what to keep. It allocates nothing for text, integers and enums.
 *
 * <p>It only accepts. What it declines goes to the {@link ProtobufScanner}, which judges: malformed
 * events, groups, deep nesting, field numbers over 2047, a wanted field or oneof that comes twice
 * or with another wire type, and every event of a job whose path enters a repeated field. One
 * thread owns an instance.
 */
final class ProtobufTable {
  private static final int DEEPEST = 32;
  private static final int LARGEST_NUMBER = 2047;
  private static final int LARGEST_SYMBOL = 255;

  /** What to do with one field. */
  private static final class Entry {
    FieldDescriptor field;
    FieldDescriptor.Type type;
    int wireType;
    boolean mustBeUtf8;
    FieldPathNode member;

    /** The job's fields whose paths end here. */
    int[] fields;

    /** Its bit, or its oneof's, if it matters whether it has come; otherwise 0. */
    long bit;

    /** Whether its value must be looked at: a closed enum's unlisted one counts as absent. */
    boolean isRead;

    boolean isAbsentAtDefault;
    Object ifAbsent;
    byte[][] symbols;

    /** Made when first needed, since a type may contain itself. */
    ProtobufTable inner;
  }

  private final Map<Descriptor, ProtobufTable> unwanted;
  private final ProtobufScanner judge;
  private final Entry[] byNumber;

  /** The wanted fields that have a value even when they are absent, and their bits. */
  private final List<Entry> defaulted = new ArrayList<>();

  private long defaultedBits;
  private long requiredBits;
  private boolean declinesAll;

  ProtobufTable(Descriptor type, FieldPathNode wanted, ProtobufScanner judge) {
    this(type, wanted, judge, new HashMap<>());
  }

  private ProtobufTable(
      Descriptor type,
      FieldPathNode wanted,
      ProtobufScanner judge,
      Map<Descriptor, ProtobufTable> unwanted) {
    this.judge = judge;
    this.unwanted = unwanted;
    Entry[] entries = new Entry[LARGEST_NUMBER + 1];
    int largest = 0;
    Map<Object, Long> bits = new HashMap<>();
    for (FieldDescriptor field : type.getFields()) {
      if (field.isRequired() || wanted.at(field.getName()) != UNWANTED) {
        bits.putIfAbsent(ownerOfBit(field), 1L << bits.size());
      }
    }
    declinesAll =
        bits.size() > Long.SIZE
            || (wanted.leadsOn()
                && (ProtobufReader.isSchemaless(type) || ProtobufScanner.isWrapper(type)));
    for (FieldDescriptor field : type.getFields()) {
      Entry entry = entry(field, wanted, bits.getOrDefault(ownerOfBit(field), 0L));
      if (field.getNumber() <= LARGEST_NUMBER) {
        entries[field.getNumber()] = entry;
        largest = Math.max(largest, field.getNumber());
      }
    }
    byNumber = Arrays.copyOf(entries, largest + 1);
  }

  private static Object ownerOfBit(FieldDescriptor field) {
    return Objects.<Object>requireNonNullElse(field.getContainingOneof(), field);
  }

  private Entry entry(FieldDescriptor field, FieldPathNode parent, long bit) {
    FieldPathNode member = parent.at(field.getName());
    Entry entry = new Entry();
    entry.field = field;
    entry.type = field.getType();
    entry.wireType = field.getLiteType().getWireType();
    entry.member = member;
    entry.fields = member.fields();
    entry.bit = bit;
    entry.isAbsentAtDefault = ProtobufReader.isAbsentAtDefault(field, parent);
    entry.isRead =
        entry.fields.length > 0
            || (member.leadsOn()
                && entry.wireType == WIRETYPE_LENGTH_DELIMITED
                && entry.type != FieldDescriptor.Type.MESSAGE)
            || (bit != 0 && entry.type == FieldDescriptor.Type.ENUM);
    entry.mustBeUtf8 =
        entry.type == FieldDescriptor.Type.STRING && (entry.isRead || field.needsUtf8Check());
    requiredBits |= field.isRequired() ? bit : 0;
    if (member != UNWANTED && (field.isRepeated() || ProtobufReader.isOfUnknownType(field))) {
      declinesAll = true;
    } else if (member != UNWANTED && ProtobufReader.hasValueIfAbsent(field, parent)) {
      declinesAll |= field.getContainingOneof() != null; // One bit cannot say which has come.
      entry.ifAbsent = ProtobufReader.valueOf(field, field.getDefaultValue());
      defaulted.add(entry);
      defaultedBits |= bit;
    }
    return entry;
  }

  boolean accepts(byte[] buffer, int start, int end, FoundValues into, int depth) {
    if (declinesAll || depth > DEEPEST) {
      return false;
    }
    long seen = 0;
    for (int at = start; at < end; ) {
      int tag = buffer[at++];
      if (tag < 0) {
        tag = (tag & 0x7F) | buffer[at++] << 7; // Still negative, if it is longer.
      }
      int number = tag >> 3;
      int wireType = tag & 7;
      int value = at;
      if (wireType != WIRETYPE_LENGTH_DELIMITED) {
        at = endOfScalar(wireType, buffer, at);
      } else if (buffer[at] >= 0) {
        value = at + 1;
        at = value + buffer[at];
      } else {
        value = Varints.end(buffer, at);
        at = value - at > 4 ? Varints.BAD : value + (int) Varints.value(buffer, at, value);
      }
      if (at > end || number <= 0) {
        return false;
      }
      Entry entry = number < byNumber.length ? byNumber[number] : null;
      if (entry == null) {
        continue;
      } else if (wireType != entry.wireType) {
        if (entry.member != UNWANTED
            || wireType != WIRETYPE_LENGTH_DELIMITED
            || !isPacked(entry, buffer, value, at)) {
          return false;
        }
        continue;
      }
      if ((seen & entry.bit) != 0
          || (entry.mustBeUtf8 && !Utf8.isValid(buffer, value, at))
          || (entry.type == FieldDescriptor.Type.MESSAGE
              && !inner(entry).accepts(buffer, value, at, into, depth + 1))
          || (entry.isRead && !read(entry, buffer, value, at, into))) {
        return false;
      }
      seen |= entry.bit;
    }
    if ((defaultedBits & ~seen) != 0) {
      setDefaults(seen, into);
    }
    return (requiredBits & ~seen) == 0;
  }

  private void setDefaults(long seen, FoundValues into) {
    for (int i = 0; i < defaulted.size(); i++) {
      Entry entry = defaulted.get(i);
      if ((seen & entry.bit) == 0) {
        entry.member.set(entry.ifAbsent, into.objects);
      }
    }
  }

  private static int endOfScalar(int wireType, byte[] buffer, int at) {
    return switch (wireType) {
      case WIRETYPE_VARINT -> Varints.end(buffer, at);
      case WIRETYPE_FIXED64 -> at + Long.BYTES;
      case WIRETYPE_FIXED32 -> at + Integer.BYTES;
      default -> Varints.BAD;
    };
  }

  private static boolean isPacked(Entry entry, byte[] buffer, int start, int end) {
    int at = start;
    while (at < end) {
      at = endOfScalar(entry.wireType, buffer, at);
    }
    return at == end;
  }

  private ProtobufTable inner(Entry entry) {
    if (entry.inner == null) {
      Descriptor type = entry.field.getMessageType();
      entry.inner =
          entry.member == UNWANTED
              ? unwanted.computeIfAbsent(type, t -> new ProtobufTable(t, UNWANTED, judge, unwanted))
              : new ProtobufTable(type, entry.member, judge, unwanted);
    }
    return entry.inner;
  }

  private boolean read(Entry entry, byte[] buffer, int start, int end, FoundValues into) {
    if (entry.type == FieldDescriptor.Type.STRING) {
      if (end > start && !entry.member.leadsOn()) {
        into.setText(entry.fields, buffer, start, end);
      } else {
        String text = new String(buffer, start, end - start, UTF_8);
        entry.member.set(ProtobufReader.valueOf(entry.field, text), into.objects);
      }
      return true;
    }
    if (entry.isAbsentAtDefault && (end == start || (buffer[start] & 0x7F) == 0)) {
      return false; // It may be the default, in any of its encodings.
    }
    long raw = entry.wireType == WIRETYPE_VARINT ? Varints.value(buffer, start, end) : -1;
    boolean is32Bits = raw >>> Integer.SIZE == 0;
    if (entry.type == FieldDescriptor.Type.INT64
        || (entry.type == FieldDescriptor.Type.INT32 && raw == (int) raw)
        || (entry.type == FieldDescriptor.Type.UINT32 && is32Bits)
        || (entry.type == FieldDescriptor.Type.UINT64 && raw >= 0)) {
      into.setInteger(entry.fields, raw);
    } else if (entry.type == FieldDescriptor.Type.SINT64
        || (entry.type == FieldDescriptor.Type.SINT32 && is32Bits)) {
      into.setInteger(entry.fields, Varints.unzigzag(raw));
    } else if (entry.type == FieldDescriptor.Type.ENUM && hasSymbol(entry, raw)) {
      into.setSymbol(entry.fields, entry.symbols[(int) raw]);
    } else {
      return readAsObject(entry, CodedInputStream.newInstance(buffer, start, end - start), into);
    }
    return true;
  }

  private static boolean hasSymbol(Entry entry, long number) {
    if (entry.symbols == null) {
      entry.symbols = new byte[LARGEST_SYMBOL + 1][];
      for (int each = 0; each <= LARGEST_SYMBOL; each++) {
        var listed = entry.field.getEnumType().findValueByNumber(each);
        entry.symbols[each] = listed == null ? null : FoundValues.symbol(listed.getName());
      }
    }
    return number >= 0 && number <= LARGEST_SYMBOL && entry.symbols[(int) number] != null;
  }

  private boolean readAsObject(Entry entry, CodedInputStream in, FoundValues into) {
    try {
      Object value =
          entry.type == FieldDescriptor.Type.MESSAGE
              ? judge.scan(in, entry.field.getMessageType(), UNWANTED)
              : ProtobufScanner.scalar(in, entry.field);
      Object read = value == null ? null : ProtobufReader.valueOf(entry.field, value);
      // What an empty wrapper means depends on the job's format.
      boolean accepts = read != null && !read.equals("");
      if (accepts) {
        entry.member.set(read, into.objects);
      }
      return accepts;
    } catch (IOException malformed) {
      return false;
    }
  }
}
