package dev.weir.query.binary;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.query.binary.SchemaRegistry.Registered;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A copy of a registry's schema, for keeping beyond this process. A registry that has lost a schema
 * says the same of it as of junk, so without a copy its events would be taken for invalid.
 */
public final class SavedSchema {

  private static final int VERSION = 1;

  private final String address;
  private final int id;
  private final Registered schema;

  SavedSchema(String address, int id, Registered schema) {
    this.address = address;
    this.id = id;
    this.schema = schema;
  }

  /** The schemas that this process has had from a registry, and that it has not seen saved. */
  public static List<SavedSchema> unsavedAt(String address) {
    return SchemaCache.at(address).unsaved().entrySet().stream()
        .map(each -> new SavedSchema(address, each.getKey(), each.getValue()))
        .toList();
  }

  /** Looks for ids that a registry has given to another schema, which then count as unsaved. */
  public static void checkAgainAt(String address) {
    SchemaCache.at(address).checkAgain();
  }

  /** Asks in the background about ids that had no schema. One that has come counts as unsaved. */
  public static void lookFor(String address, Set<Integer> ids) {
    SchemaCache.at(address).lookFor(ids);
  }

  /** The texts of all the copies that have been restored, and of those that they refer to. */
  public static Stream<String> restoredTextsAt(String address) {
    return SchemaCache.at(address)
        .copies()
        .flatMap(
            copy -> Stream.concat(Stream.of(copy.text()), copy.references().values().stream()));
  }

  public static boolean isSaved(String address, int id) {
    return SchemaCache.at(address).saved(id).isPresent();
  }

  /** How many ids from this one up have a copy. It never falls. */
  public static int savedIdsFrom(String address, int id) {
    return SchemaCache.at(address).savedIdsFrom(id);
  }

  /** Whether the copies that have been restored show that an id has stood for two schemas. */
  public static boolean isReused(String address, int id) {
    return !Registered.areAlike(SchemaCache.at(address).copiesOf(id));
  }

  /** Whether events are waiting for a registry that does not answer. */
  public static boolean isAwaited(String address) {
    return SchemaCache.at(address).isFailing();
  }

  public static void setPatience(String address, RegistryPatience patience) {
    SchemaCache.at(address).setPatience(patience);
  }

  /** From now on this process reads by the copy, if the registry cannot give the schema. */
  public void restore() {
    SchemaCache.at(address).noteSaved(id, schema);
  }

  /** The copy that has been restored in this process, if it is of this kind. */
  public static Optional<SavedSchema> restored(String address, int id, String kind) {
    return SchemaCache.at(address)
        .saved(id)
        .filter(schema -> schema.kind().equals(kind))
        .map(schema -> new SavedSchema(address, id, schema));
  }

  /** The texts that it refers to by their names, and last its own by the name given. */
  public Map<String, String> texts(String ownName) {
    Map<String, String> texts = new LinkedHashMap<>(schema.references());
    texts.put(ownName, schema.text());
    return texts;
  }

  /** Two schemas that have had the same id get different names, so that both are kept. */
  public String name() {
    return id + "@" + address + "#" + UUID.nameUUIDFromBytes(toBytes());
  }

  public byte[] toBytes() {
    return new WireWriter()
        .number(VERSION)
        .text(address)
        .number(id)
        .text(schema.kind())
        .text(schema.text())
        .list(
            List.copyOf(schema.references().entrySet()),
            (reference, out) -> out.text(reference.getKey()).text(reference.getValue()))
        .seal();
  }

  public static Optional<SavedSchema> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static SavedSchema read(WireReader in) {
    return new SavedSchema(
        in.text(), in.integer(), new Registered(in.text(), in.text(), readReferences(in)));
  }

  private static Map<String, String> readReferences(WireReader in) {
    Map<String, String> references = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      references.put(in.text(), in.text());
    }
    return references;
  }
}
