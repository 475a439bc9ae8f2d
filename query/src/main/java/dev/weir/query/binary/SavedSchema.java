package dev.weir.query.binary;

import dev.weir.core.job.Encoding;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.query.binary.SchemaRegistry.Registered;
import java.io.IOException;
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

  private static final int VERSION = 2;

  /** It has neither a subject nor rules. */
  private static final int FIRST_VERSION = 1;

  private final String address;
  private final String subject;
  private final int id;
  private final Registered schema;

  SavedSchema(String address, String subject, int id, Registered schema) {
    this.subject = subject;
    this.address = address;
    this.id = id;
    this.schema = schema;
  }

  /** Has what is asked of an id at a registry take in a subject, though no event of it is read. */
  public static void follow(Encoding encoding) {
    SchemaCache.of(encoding);
  }

  private static Stream<SchemaCache> cachesAt(String address) {
    return SubjectCaches.at(address).all().stream();
  }

  /** The schemas that this process has had from a registry, and that it has not seen saved. */
  public static List<SavedSchema> unsavedAt(String address) {
    return cachesAt(address)
        .flatMap(
            schemas ->
                schemas.unsaved().entrySet().stream()
                    .map(
                        each ->
                            new SavedSchema(
                                address, schemas.subject(), each.getKey(), each.getValue())))
        .toList();
  }

  /** Looks for ids that a registry has given to another schema, which then count as unsaved. */
  public static void checkAgainAt(String address) {
    cachesAt(address).forEach(SchemaCache::checkAgain);
  }

  /** Asks in the background about ids that had no schema. One that has come counts as unsaved. */
  public static void lookFor(String address, Set<Integer> ids) {
    cachesAt(address).forEach(schemas -> schemas.lookFor(ids));
  }

  public static boolean isSaved(String address, int id) {
    return cachesAt(address).anyMatch(schemas -> schemas.saved(id).isPresent());
  }

  /** How many ids from this one up have a copy. It never falls. */
  public static int savedIdsFrom(String address, int id) {
    return (int) cachesAt(address).flatMap(schemas -> schemas.savedIdsFrom(id)).distinct().count();
  }

  /** Whether the copies that have been restored show that an id has stood for two schemas. */
  public static boolean isReused(String address, int id) {
    return SubjectCaches.at(address).isReused(id);
  }

  /** The same for one topic's events. */
  public static boolean isReused(Encoding encoding, int id) {
    return !Registered.areAlike(SchemaCache.of(encoding).copiesOf(id));
  }

  /** Whether events are waiting for a registry that does not answer. */
  public static boolean isAwaited(String address) {
    return cachesAt(address).anyMatch(SchemaCache::isFailing);
  }

  public static void setPatience(String address, RegistryPatience patience) {
    SubjectCaches.at(address).setPatience(patience);
  }

  /** From now on this process reads by the copy, if the registry cannot give the schema. */
  public void restore() {
    SubjectCaches.at(address).restore(subject, id, schema);
  }

  /** The copy that has been restored in this process, if it is of the encoding's kind. */
  public static Optional<SavedSchema> restored(Encoding encoding, int id) {
    return SchemaCache.of(encoding)
        .saved(id)
        .filter(schema -> schema.kind().equals(encoding.kind().name()))
        .map(
            schema ->
                new SavedSchema(encoding.registry().orElseThrow(), encoding.subject(), id, schema));
  }

  public boolean isFrom(String registry) {
    return address.equals(registry);
  }

  /** Asks another registry whether this id stands for the same schema there. */
  public boolean hasSameIdAt(String registry) throws IOException {
    return SubjectCaches.at(registry)
        .registry
        .schema(subject, id)
        .filter(found -> Registered.areAlike(List.of(schema, found)))
        .isPresent();
  }

  /** Its {@code ruleSet} and the tags in its {@code metadata}, as a JSON object; or else empty. */
  public String rules() {
    return schema.rules();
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
        .text(subject)
        .text(schema.rules())
        .number(schema.isLinked() ? 1 : 0)
        .seal();
  }

  public static Optional<SavedSchema> parse(byte[] bytes) {
    return WireReader.parse(bytes, SavedSchema::read);
  }

  private static SavedSchema read(WireReader in) {
    long version = in.number();
    if (version != FIRST_VERSION && version != VERSION) {
      return null;
    }
    String address = in.text();
    int id = in.integer();
    var bare = new Registered(in.text(), in.text(), readReferences(in));
    return version == FIRST_VERSION
        ? new SavedSchema(address, "", id, bare)
        : new SavedSchema(
            address,
            in.text(),
            id,
            new Registered(
                bare.kind(), bare.text(), bare.references(), in.text(), in.number() == 1));
  }

  private static Map<String, String> readReferences(WireReader in) {
    Map<String, String> references = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      references.put(in.text(), in.text());
    }
    return references;
  }
}
