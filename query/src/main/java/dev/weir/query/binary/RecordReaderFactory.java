package dev.weir.query.binary;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.query.message.SpellingSuggestions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.avro.Schema;

/** Makes the reader for a binary encoding. */
public final class RecordReaderFactory {

  private RecordReaderFactory() {}

  /**
   * A new reader. It asks a registry nothing until it meets an event.
   *
   * @throws RuntimeException if the job's own schema is ill-formed, or lacks one of its members
   */
  public static RecordReader of(Encoding encoding, List<Field> members) {
    return switch (encoding.kind()) {
      case AVRO -> withRegistry(encoding, members).orElseGet(() -> avro(encoding, members));
      case PROTOBUF -> withRegistry(encoding, members).orElseGet(() -> protobuf(encoding, members));
      case JSON -> throw new IllegalArgumentException("JSON is not a binary format");
    };
  }

  private static Optional<RecordReader> withRegistry(Encoding encoding, List<Field> members) {
    return encoding
        .registry()
        .map(SchemaCache::at)
        .map(
            schemas ->
                new ConfluentFormatReader(encoding.kind(), schemas, FieldPathNode.treeOf(members)));
  }

  private static RecordReader avro(Encoding encoding, List<Field> members) {
    Schema schema = AvroReader.parse(List.of(), encoding.schema().orElseThrow());
    requireAll(members, path -> AvroReader.has(schema, path));
    return new AvroReader(schema, FieldPathNode.treeOf(members));
  }

  private static RecordReader protobuf(Encoding encoding, List<Field> members) {
    FileDescriptor file = ProtoSchemaParser.parse(Map.of(), encoding.schema().orElseThrow());
    Descriptor type = message(file, encoding);
    requireAll(members, path -> ProtobufReader.has(type, path));
    return new ProtobufReader(type, FieldPathNode.treeOf(members), new ProtobufScanner());
  }

  static Descriptor message(FileDescriptor file, Encoding encoding) {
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
