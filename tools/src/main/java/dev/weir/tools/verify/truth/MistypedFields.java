package dev.weir.tools.verify.truth;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Finds Protobuf fields with another wire type than their own, which the library calls unknown. */
final class MistypedFields {

  private MistypedFields() {}

  /** Whether a well-formed message has one at any depth. It reads to the end of the message. */
  static boolean areIn(CodedInputStream in, Descriptor type) throws IOException {
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (wireType == WireFormat.WIRETYPE_END_GROUP) {
        return false;
      } else if (field == null
          || (field.isPackable() && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
        in.skipField(tag);
      } else if (wireType != field.getLiteType().getWireType()) {
        return true;
      } else if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
        in.skipField(tag);
      } else if (areIn(bodyOf(in, field), field.getMessageType())) {
        return true;
      }
    }
    return false;
  }

  private static CodedInputStream bodyOf(CodedInputStream in, FieldDescriptor field)
      throws IOException {
    return field.getType() == FieldDescriptor.Type.GROUP ? in : in.readBytes().newCodedInput();
  }

  /**
   * For a message that has kept its unknown fields. A closed enum's other numbers are there too.
   */
  static boolean has(Message message, FieldDescriptor field) {
    var unknown = message.getUnknownFields().getField(field.getNumber());
    return (!unknown.getVarintList().isEmpty() && field.getType() != FieldDescriptor.Type.ENUM)
        || !unknown.getFixed32List().isEmpty()
        || !unknown.getFixed64List().isEmpty()
        || !unknown.getLengthDelimitedList().isEmpty()
        || !unknown.getGroupList().isEmpty();
  }
}
