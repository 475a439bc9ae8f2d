package dev.weir.query.binary;

import dev.weir.core.job.Field;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;

/** Lets a job go on using a member's old name, once a schema has renamed it and kept an alias. */
final class AvroAliases {

  private AvroAliases() {}

  static List<Field> resolve(Schema schema, List<Field> members) {
    return members.stream()
        .map(
            field -> field.reading().strict() ? field : field.at(resolvePath(schema, field.path())))
        .toList();
  }

  /** The same path in the schema's own names. A name goes before an alias. */
  static List<String> resolvePath(Schema schema, List<String> path) {
    List<String> resolved = new ArrayList<>();
    for (String step : path) {
      List<Schema.Field> members =
          AvroReader.typesAt(schema, resolved).stream()
              .filter(type -> type.getType() == Schema.Type.RECORD)
              .flatMap(type -> type.getFields().stream())
              .toList();
      boolean isName = members.stream().anyMatch(member -> member.name().equals(step));
      resolved.add(
          members.stream()
              .filter(member -> !isName && member.aliases().contains(step))
              .map(Schema.Field::name)
              .findFirst()
              .orElse(step));
    }
    return resolved;
  }
}
