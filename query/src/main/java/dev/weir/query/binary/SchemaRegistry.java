package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client of Confluent's REST API for schemas, shared by a process's threads.
 *
 * <p>A caller waits for as long as the registry gives no answer. Calling the event invalid would
 * publish an exact answer that leaves it out, and replay would later disagree. While a reader
 * waits, its events are safe in the log and results say that they are missing.
 */
final class SchemaRegistry {

  /** A schema, and by name those that it refers to, each after those that it needs in turn. */
  record Registered(String kind, String text, Map<String, String> references) {}

  private static final Logger LOG = LoggerFactory.getLogger(SchemaRegistry.class);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<String, SchemaRegistry> BY_ADDRESS = new ConcurrentHashMap<>();

  /** Holds user:password, which must stay out of the job file, since that is kept in a topic. */
  private static final String LOGIN_VARIABLE = "WEIR_REGISTRY_LOGIN";

  private static final int TIMEOUT_MS = 2000;
  private static final long RETRY_MS = 250;
  private static final long REMINDER_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MOST_IDS = 1000;

  /** An id that the registry has not given out yet may be given out later. */
  private static final long UNKNOWN_FOR_NANOS = Duration.ofSeconds(1).toNanos();

  /** The registry's own codes for a subject, a version or an id that it does not have. */
  private static final Set<Integer> NOT_FOUND = Set.of(40401, 40402, 40403);

  private final String address;
  private final Map<Integer, Registered> known = new ConcurrentHashMap<>();
  private final Map<Integer, Long> unknownAtNanos = new ConcurrentHashMap<>();
  private volatile long warnedNanos = System.nanoTime() - REMINDER_NANOS;

  private SchemaRegistry(String address) {
    this.address = address.replaceAll("/+$", "");
  }

  static SchemaRegistry at(String address) {
    return BY_ADDRESS.computeIfAbsent(address, SchemaRegistry::new);
  }

  /**
   * The schema with an id, or empty if the registry says that there is none.
   *
   * @throws CancellationException if the thread is interrupted while it waits
   */
  Optional<Registered> find(int id) {
    Registered cached = known.get(id);
    Long askedNanos = unknownAtNanos.get(id);
    if (cached != null
        || (askedNanos != null && System.nanoTime() - askedNanos < UNKNOWN_FOR_NANOS)) {
      return Optional.ofNullable(cached);
    }
    Optional<Registered> found = get("/schemas/ids/" + id).map(this::withReferences);
    if (found.isPresent()) {
      remember(known, id, found.get());
    } else {
      remember(unknownAtNanos, id, System.nanoTime());
    }
    return found;
  }

  private static <T> void remember(Map<Integer, T> byId, int id, T value) {
    if (byId.size() >= MOST_IDS) {
      byId.clear();
    }
    byId.put(id, value);
  }

  private Registered withReferences(JsonNode schema) {
    Map<String, String> references = new LinkedHashMap<>();
    addReferences(schema, references, new HashSet<>());
    return new Registered(
        schema.path("schemaType").asText("AVRO"), schema.path("schema").asText(), references);
  }

  private void addReferences(JsonNode schema, Map<String, String> into, Set<String> begun) {
    for (JsonNode reference : schema.path("references")) {
      String name = reference.path("name").asText();
      String subject =
          URLEncoder.encode(reference.path("subject").asText(), UTF_8).replace("+", "%20");
      String path = "/subjects/" + subject + "/versions/" + reference.path("version").asInt();
      if (begun.add(name)) {
        get(path + "?deleted=true")
            .ifPresent(
                found -> {
                  addReferences(found, into, begun);
                  into.put(name, found.path("schema").asText());
                });
      }
    }
  }

  private Optional<JsonNode> get(String path) {
    while (true) {
      try {
        return ask(path);
      } catch (IOException e) {
        if (System.nanoTime() - warnedNanos >= REMINDER_NANOS) {
          warnedNanos = System.nanoTime();
          LOG.error(
              "Reading waits until the schema registry answers {}{}: {}",
              address,
              path,
              e.toString());
        }
      }
      try {
        Thread.sleep(RETRY_MS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CancellationException("Stopped while waiting for the schema registry");
      }
    }
  }

  private Optional<JsonNode> ask(String path) throws IOException {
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
