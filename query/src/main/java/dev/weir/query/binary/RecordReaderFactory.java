package dev.weir.query.binary;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.FieldValues;
import dev.weir.query.message.SpellingSuggestions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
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
    return of(encoding, members, members.size());
  }

  /** The same, where the job's own schema needs only so many of the first members. */
  public static RecordReader of(Encoding encoding, List<Field> members, int needed) {
    return switch (encoding.kind()) {
      case AVRO -> withRegistry(encoding, members).orElseGet(() -> avro(encoding, members, needed));
      case PROTOBUF ->
          withRegistry(encoding, members).orElseGet(() -> protobuf(encoding, members, needed));
      case JSON -> throw new IllegalArgumentException("JSON is not a binary format");
    };
  }

  /**
   * Checks a job's own schema, which {@link #of} has accepted.
   *
   * @throws IllegalArgumentException if no value of some member is legal for its field
   */
  public static void requireFittingTypes(Encoding encoding, List<Field> members) {
    Function<List<String>, List<Object>> examples = examples(encoding);
    for (Field field : members) {
      List<Object> values = field.isInHeader() ? List.of() : examples.apply(field.path());
      if (!values.isEmpty()
          && values.stream().noneMatch(value -> FieldValues.mayFit(value, field))) {
        throw new IllegalArgumentException(
            "its member %s is %s, so every event that has it would be invalid. Check the `type` and `path` of field %s"
                .formatted(FieldPaths.spell(field.path()), kindOf(values.get(0)), field.name()));
      }
    }
  }

  /** For a path, one value of each kind that its member may have, other than null. */
  private static Function<List<String>, List<Object>> examples(Encoding encoding) {
    String text = encoding.schema().orElseThrow();
    if (encoding.kind() == Encoding.Kind.PROTOBUF) {
      Descriptor type = message(ProtoSchemaParser.parse(Map.of(), text), encoding);
      return path -> List.of(ProtobufReader.exampleAt(type, path, true));
    }
    Schema schema = AvroReader.parse(List.of(), text);
    return path ->
        AvroReader.typesAt(schema, path).stream()
            .filter(type -> type.getType() != Schema.Type.NULL)
            .map(AvroReader::exampleOf)
            .toList();
  }

  private static String kindOf(Object value) {
    return Map.<Class<?>, String>of(
            String.class, "text",
            Boolean.class, "a boolean",
            Long.class, "a number",
            Instant.class, "a timestamp")
        .getOrDefault(value.getClass(), value.toString());
  }

  private static Optional<RecordReader> withRegistry(Encoding encoding, List<Field> members) {
    return encoding
        .registry()
        .map(any -> SchemaCache.of(encoding))
        .map(schemas -> new ConfluentFormatReader(encoding.kind(), schemas, members));
  }

  private static RecordReader avro(Encoding encoding, List<Field> members, int needed) {
    Schema schema = AvroReader.parse(List.of(), encoding.schema().orElseThrow());
    requireAll(members.subList(0, needed), field -> AvroReader.has(schema, field.path()));
    return new AvroReader(schema, FieldPathNode.treeOf(members));
  }

  private static RecordReader protobuf(Encoding encoding, List<Field> members, int needed) {
    FileDescriptor file = ProtoSchemaParser.parse(Map.of(), encoding.schema().orElseThrow());
    Descriptor type = message(file, encoding);
    requireAll(members.subList(0, needed), field -> ProtobufReader.has(type, field));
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

  private static void requireAll(List<Field> members, Predicate<Field> isInSchema) {
    for (Field field : members) {
      if (!field.isInHeader() && !field.path().isEmpty() && !isInSchema.test(field)) {
        throw new IllegalArgumentException(
            ("it has no member %s. Check the name and `path` of field %s. A path needs an index at each"
                    + " array, as in bids[0].price, and cannot lead into a Protobuf map")
                .formatted(FieldPaths.spell(field.path()), field.name()));
      }
    }
  }
}
