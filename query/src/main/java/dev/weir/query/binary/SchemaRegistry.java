package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A client of Confluent's REST API for schemas. */
final class SchemaRegistry {

  /** A schema, and by name those that it refers to, each after those that it needs in turn. */
  record Registered(String kind, String text, Map<String, String> references) {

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

  private static final ObjectMapper JSON = new ObjectMapper();

  /** Holds user:password, which must stay out of the job file, since that is kept in a topic. */
  private static final String LOGIN_VARIABLE = "WEIR_REGISTRY_LOGIN";

  private static final int TIMEOUT_MS = 2000;

  /** A reference further down a chain than this counts as not found, so that no stack overflows. */
  private static final int LONGEST_CHAIN = 500;

  /** The registry's own codes for a subject, a version or an id that it does not have. */
  private static final Set<Integer> NOT_FOUND = Set.of(40401, 40402, 40403);

  private final String address;

  SchemaRegistry(String address) {
    this.address = address.replaceAll("/+$", "");
  }

  String address() {
    return address;
  }

  /**
   * The schema with an id, or empty if the registry says that there is none.
   *
   * @throws IOException if it says neither
   */
  Optional<Registered> schema(int id) throws IOException {
    Optional<JsonNode> found = get("/schemas/ids/" + id);
    return found.isEmpty() ? Optional.empty() : withReferences(found.get());
  }

  /** Empty if one is not found, which may not last any more than it does for an id. */
  private Optional<Registered> withReferences(JsonNode schema) throws IOException {
    Map<String, String> references = new LinkedHashMap<>();
    Set<String> named = new HashSet<>();
    addReferences(schema, references, named, 0);
    // Readers bring Google's well-known types with them.
    named.removeIf(name -> references.containsKey(name) || name.startsWith("google/protobuf/"));
    String kind = schema.path("schemaType").asText("AVRO");
    return named.isEmpty()
        ? Optional.of(new Registered(kind, schema.path("schema").asText(), references))
        : Optional.empty();
  }

  private void addReferences(
      JsonNode schema, Map<String, String> into, Set<String> begun, int depth) throws IOException {
    for (JsonNode reference : schema.path("references")) {
      String name = reference.path("name").asText();
      String subject =
          URLEncoder.encode(reference.path("subject").asText(), UTF_8).replace("+", "%20");
      String path = "/subjects/" + subject + "/versions/" + reference.path("version").asInt();
      boolean isWanted = begun.add(name) && depth < LONGEST_CHAIN;
      Optional<JsonNode> found = isWanted ? get(path + "?deleted=true") : Optional.empty();
      if (found.isPresent()) {
        addReferences(found.get(), into, begun, depth + 1);
        into.put(name, found.get().path("schema").asText());
      }
    }
  }

  private Optional<JsonNode> get(String path) throws IOException {
    var request = (HttpURLConnection) URI.create(address + path).toURL().openConnection();
    request.setConnectTimeout(TIMEOUT_MS);
    request.setReadTimeout(TIMEOUT_MS);
    request.setInstanceFollowRedirects(false);
    request.setRequestProperty(
        "Accept", "application/vnd.schemaregistry.v1+json, application/json");
    String login = System.getenv(LOGIN_VARIABLE);
    if (login != null) {
      String encoded = Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
      request.setRequestProperty("Authorization", "Basic " + encoded);
    }
    int status = request.getResponseCode();
    try (InputStream body = status < 400 ? request.getInputStream() : request.getErrorStream()) {
      boolean mayBeAnswer = body != null && (status == 200 || status == 404);
      JsonNode answer = mayBeAnswer ? JSON.readTree(body) : JSON.missingNode();
      if (answer.path("schema").isTextual()) {
        return Optional.of(answer);
      }
      // Any other 404 is from a proxy or a wrong address, and says nothing about the schema.
      if (NOT_FOUND.contains(answer.path("error_code").asInt())) {
        return Optional.empty();
      }
    }
    boolean refused = status == 401 || status == 403;
    throw new IOException("status " + status + (refused ? ". Check " + LOGIN_VARIABLE : ""));
  }
}
