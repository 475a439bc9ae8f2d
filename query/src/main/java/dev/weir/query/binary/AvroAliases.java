package dev.weir.query.binary;

import static dev.weir.query.binary.FieldPathNode.UNWANTED;

import java.util.Arrays;
import java.util.Optional;
import org.apache.avro.Schema;

/**
 * Lets a job go on using a member's old name, once a schema has renamed it and kept an alias. Each
 * type of record is asked by itself, since the branches of a union may differ.
 */
final class AvroAliases {

  private AvroAliases() {}

  /** A name goes before an alias. */
  static Optional<Schema.Field> find(Schema record, String name) {
    return Optional.ofNullable(record.getField(name))
        .or(() -> record.getFields().stream().filter(f -> f.aliases().contains(name)).findFirst());
  }

  /** What is wanted of each of a record's members, by their positions. */
  static FieldPathNode[] membersOf(Schema record, FieldPathNode wanted) {
    FieldPathNode[] members = new FieldPathNode[record.getFields().size()];
    Arrays.fill(members, UNWANTED);
    wanted.inner.forEach(
        (name, node) ->
            find(record, name)
                .filter(field -> !wanted.isStrict() || field.name().equals(name))
                .ifPresent(field -> members[field.pos()] = members[field.pos()].with(node)));
    return members;
  }
}
