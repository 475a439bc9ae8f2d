package dev.weir.query.binary;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.weir.core.job.Encoding;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Compares the schemas that two versions of a job give one source. */
public final class SchemaComparison {
  private SchemaComparison() {}

  /**
   * Whether each member that both schemas name or number has the same value, in any record that was
   * written with the first. Both are of one format. A record that names its schema is read with
   * that.
   */
  public static boolean readsAlike(Encoding written, Encoding read) {
    if (written.schema().equals(read.schema()) && written.message().equals(read.message())) {
      return true;
    } else if (written.schema().isEmpty() || read.schema().isEmpty()) {
      return false;
    }
    if (written.kind() == Encoding.Kind.AVRO) { // Its bytes do not say where a member is.
      return AvroReader.parse(List.of(), written.schema().get())
          .equals(AvroReader.parse(List.of(), read.schema().get()));
    }
    return agree(messageOf(written), messageOf(read), new HashSet<>());
  }

  private static Descriptor messageOf(Encoding encoding) {
    String text = encoding.schema().orElseThrow();
    return RecordReaderFactory.message(ProtoSchemaParser.parse(Map.of(), text), encoding);
  }

  private static boolean agree(Descriptor written, Descriptor read, Set<List<Descriptor>> met) {
    return !met.add(List.of(written, read))
        || written.getFields().stream()
            .allMatch(
                field ->
                    Stream.of(
                            read.findFieldByName(field.getName()),
                            read.findFieldByNumber(field.getNumber()))
                        .filter(Objects::nonNull)
                        .allMatch(heir -> agree(field, heir, met)));
  }

  private static boolean agree(
      FieldDescriptor written, FieldDescriptor read, Set<List<Descriptor>> met) {
    return written.getNumber() == read.getNumber()
        && written.getType() == read.getType()
        && written.isRepeated() == read.isRepeated()
        && written.hasPresence() == read.hasPresence()
        && switch (written.getJavaType()) {
          case MESSAGE -> agree(written.getMessageType(), read.getMessageType(), met);
          case ENUM ->
              namesOf(read.getEnumType()).containsAll(namesOf(written.getEnumType()))
                  && defaultOf(written).equals(defaultOf(read));
          default -> defaultOf(written).equals(defaultOf(read));
        };
  }

  /** What a record that leaves the field out is read as having. */
  private static Optional<Object> defaultOf(FieldDescriptor field) {
    return field.isRepeated() || (field.hasPresence() && !field.hasDefaultValue())
        ? Optional.empty()
        : Optional.ofNullable(ProtobufReader.valueOf(field, field.getDefaultValue()));
  }

  /** A number that has several names is read as the first. */
  private static List<Map.Entry<Integer, String>> namesOf(EnumDescriptor type) {
    return type.getValues().stream()
        .map(value -> type.findValueByNumber(value.getNumber()))
        .map(value -> Map.entry(value.getNumber(), value.getName()))
        .toList();
  }
}
