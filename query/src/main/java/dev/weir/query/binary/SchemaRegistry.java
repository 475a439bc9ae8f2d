package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A client of Confluent's REST API for schemas. */
final class SchemaRegistry {

  /**
   * A schema.
   *
   * @param references by name, those that it refers to, each after those that it needs in turn
   * @param rules as {@link ReadingRules#keptOf} gives them
   * @param isLinked whether it was found in another context than the address itself leads to
   */
  record Registered(
      String kind, String text, Map<String, String> references, String rules, boolean isLinked) {

    Registered(String kind, String text, Map<String, String> references) {
      this(kind, text, references, "", false);
    }

    /** Whether they differ only in layout, comments and the like, as they may after a migration. */
    static boolean areAlike(Collection<Registered> schemas) {
      return schemas.size() < 2
          || schemas.stream().map(Registered::meaning).distinct().count() == 1;
    }

    private Object meaning() {
      try {
        return kind.equals("AVRO")
            ? AvroReader.parse(references.values(), text)
            : List.of(ProtoSchemaParser.parse(references, text).toProto(), references);
      } catch (RuntimeException unreadable) {
        return this;
      }
    }
  }

  /** The registry has several answers, which is as good as none. */
  static final class AmbiguousIdException extends IOException {
    private static final long serialVersionUID = 1;

    AmbiguousIdException(String message) {
      super(message);
    }
  }

  /** A reference further down a chain than this counts as not found, so that no stack overflows. */
  private static final int LONGEST_CHAIN = 500;

  private final String address;
  private final RegistryServers servers;

  SchemaRegistry(String address) {
    this.address = address;
    servers = new RegistryServers(address);
  }

  String address() {
    return address;
  }

  /**
   * The schema with an id, or empty if the registry says that there is none. Each context numbers
   * its own schemas, and a registry looks beyond the default one only if it is given a subject.
   *
   * @throws IOException if it says neither
   */
  Optional<Registered> schema(String subject, int id) throws IOException {
    String path = "/schemas/ids/" + id;
    Optional<JsonNode> found = servers.get(path + "?subject=" + encoded(subject));
    if (found.isEmpty()) { // It may be under its record's name, where not every server looks.
      found = servers.get(path);
    }
    return found.isEmpty() ? Optional.empty() : withReferences(found.get());
  }

  boolean isSilent() {
    return servers.isSilent();
  }

  /**
   * Throws if another context has another schema with this id, and neither the address nor the
   * subject says which is meant. An event names no context.
   */
  void requireOneContext(String subject, int id, Registered found) throws IOException {
    List<String> contexts = address.contains("/contexts/") ? List.of() : servers.names("/contexts");
    List<String> rivals = new ArrayList<>();
    for (String context : contexts.size() > 1 ? contexts : List.<String>of()) {
      String inContext = "?subject=" + encoded(":" + context + ":");
      List<String> users = servers.names("/schemas/ids/" + id + "/subjects" + inContext);
      if (users.stream().anyMatch(user -> user.equals(contextOf(user) + subject))) {
        return;
      }
      Optional<JsonNode> its =
          users.isEmpty() ? Optional.empty() : servers.get("/schemas/ids/" + id + inContext);
      Optional<Registered> rival = its.isEmpty() ? Optional.empty() : withReferences(its.get());
      if (rival.filter(other -> !Registered.areAlike(List.of(found, other))).isPresent()) {
        rivals.add(context);
      }
    }
    if (!rivals.isEmpty()) {
      throw new AmbiguousIdException(
          ("its id stands for another schema in the contexts %s, and the subject %s has it in none."
                  + " End the registry's address with /contexts/:.NAME:, or /contexts/:.: for the default")
              .formatted(rivals, subject));
    }
  }

  /** Empty if one is not found, which may not last any more than it does for an id. */
  private Optional<Registered> withReferences(JsonNode schema) throws IOException {
    Map<String, String> references = new LinkedHashMap<>();
    Set<String> named = new HashSet<>();
    String context = contextOf(schema.path("subject").asText());
    addReferences(schema, context, references, named, 0);
    named.removeIf(name -> references.containsKey(name) || ProtoSchemaParser.isAtHand(name));
    return named.isEmpty()
        ? Optional.of(
            new Registered(
                schema.path("schemaType").asText("AVRO"),
                schema.path("schema").asText(),
                references,
                ReadingRules.keptOf(schema),
                !context.isEmpty() && !address.contains("/contexts/")))
        : Optional.empty();
  }

  /** How a subject such as {@code :.east:wins-value} begins. It is empty in the default context. */
  private static String contextOf(String subject) {
    return subject.startsWith(":.") ? subject.substring(0, subject.indexOf(':', 1) + 1) : "";
  }

  /** A reference that names no context is in that of the schema which makes it. */
  private void addReferences(
      JsonNode schema, String context, Map<String, String> into, Set<String> begun, int depth)
      throws IOException {
    for (JsonNode reference : schema.path("references")) {
      String name = reference.path("name").asText();
      String written = reference.path("subject").asText();
      String subject = contextOf(written).isEmpty() ? context + written : written;
      String path =
          "/subjects/%s/versions/%d?deleted=true"
              .formatted(encoded(subject), reference.path("version").asInt());
      boolean isWanted = begun.add(name) && depth < LONGEST_CHAIN;
      Optional<JsonNode> found = isWanted ? servers.get(path) : Optional.empty();
      if (found.isPresent()) {
        addReferences(found.get(), contextOf(subject), into, begun, depth + 1);
        into.put(name, found.get().path("schema").asText());
      }
    }
  }

  private static String encoded(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }
}
