package dev.weir.query.binary;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * An older client's reading of a Protobuf event whose count of message indexes is even. The
 * standard reading takes only half of those indexes, and the next for a field's tag.
 */
final class PlainIndexes {

  /** No smaller index can pass for a tag. */
  private static final int LEAST_TAG = 8;

  private PlainIndexes() {}

  /** Whether an event with the same standard indexes can have such a reading. That is rare. */
  static boolean mayBeIn(FileDescriptor file, CodedInputStream in) {
    try {
      int count = in.readRawVarint32();
      return count > 0
          && count % 2 == 0
          && typesAt(file, in, count / 2).stream()
              .anyMatch(outer -> outer.getNestedTypes().size() > LEAST_TAG);
    } catch (IOException noIndexes) {
      return false;
    }
  }

  /** The type that this reading gives, if the rest of the event is such a message and no more. */
  static Optional<Descriptor> messageOf(FileDescriptor file, CodedInputStream in) {
    try {
      List<Descriptor> types = typesAt(file, in, in.readRawVarint32());
      byte[] message = in.readRawBytes(types.isEmpty() ? 0 : in.getBytesUntilLimit());
      return types.stream().filter(type -> fits(type, message)).findFirst();
    } catch (IOException noIndexes) {
      return Optional.empty();
    }
  }

  private static boolean fits(Descriptor type, byte[] message) {
    try {
      return DynamicMessage.parseFrom(type, message).getUnknownFields().asMap().isEmpty();
    } catch (IOException malformed) {
      return false;
    }
  }

  private static List<Descriptor> typesAt(FileDescriptor file, CodedInputStream in, int indexes)
      throws IOException {
    int first = in.readRawVarint32();
    return first < 0 || first >= file.getMessageTypes().size()
        ? List.of()
        : ConfluentFormatReader.nestedTypes(
            file.getMessageTypes().get(first), in, indexes - 1, /* isPlain= */ true);
  }
}
