package dev.weir.query.binary;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.query.message.SpellingSuggestions;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.avro.Schema;

/** Makes the reader for a binary encoding. */
public final class RecordReaders {

  private RecordReaders() {}

  /**
   * A new reader. It asks a registry nothing until it meets an event.
   *
   * @throws RuntimeException if the job's own schema is ill-formed, or lacks one of its members
   */
  public static RecordReader of(Encoding encoding, List<Field> members) {
    FieldPathNode top = FieldPathNode.treeOf(members);
    if (encoding.registry().isPresent()) {
      return new ConfluentFormatReader(
          encoding.kind(), SchemaRegistry.at(encoding.registry().get()), top);
    }
    String text = encoding.schema().orElseThrow();
    if (encoding.kind() == Encoding.Kind.AVRO) {
      Schema schema = AvroReader.parse(List.of(), text);
      requireAll(members, path -> AvroReader.has(schema, path));
      return new AvroReader(schema, top);
    }
    Descriptor type = message(ProtoSchemaParser.parse(Map.of(), text), encoding);
    requireAll(members, path -> ProtobufReader.has(type, path));
    return new ProtobufReader(type, top);
  }

  private static Descriptor message(FileDescriptor file, Encoding encoding) {
    List<String> names = file.getMessageTypes().stream().map(Descriptor::getName).toList();
    if (encoding.message().isEmpty() && names.size() != 1) {
      throw new IllegalArgumentException(
          "it has the messages " + names + ". Say which is an event, with `message:`");
    }
    String wanted = encoding.message().orElseGet(() -> names.get(0));
    return file.getMessageTypes().stream()
        .filter(type -> type.getName().equals(wanted) || type.getFullName().equals(wanted))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "it has no message "
                        + wanted
                        + ". "
                        + SpellingSuggestions.hint(wanted, names)));
  }

  private static void requireAll(List<Field> members, Predicate<List<String>> isInSchema) {
    for (Field field : members) {
      if (!isInSchema.test(field.path())) {
        throw new IllegalArgumentException(
            "it has no member %s. Check the name and `path` of field %s"
                .formatted(String.join(".", field.path()), field.name()));
      }
    }
  }
}
