package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The servers of one schema registry, listed with commas as in {@code schema.registry.url}. A
 * question goes to the one that last answered, and then to each of the others. For any thread.
 */
public final class RegistryServers {

  private static final ObjectMapper JSON = new ObjectMapper();

  /** Holds user:password, which must stay out of the job file, since that is kept in a topic. */
  private static final String LOGIN_VARIABLE = "WEIR_REGISTRY_LOGIN";

  private static final int TIMEOUT_MS = 2000;
  private static final int LAST_PORT = 65_535;

  /** The registry's own codes for a subject, a version or an id that it does not have. */
  private static final Set<Integer> NOT_FOUND = Set.of(40401, 40402, 40403);

  private final List<String> servers;
  private volatile int answering;
  private volatile boolean isSilent;

  RegistryServers(String address) {
    servers =
        Stream.of(address.split(",", -1)).map(each -> each.strip().replaceAll("/+$", "")).toList();
  }

  /** Throws an {@link IllegalArgumentException} with a remedy, unless each could be asked. */
  public static void check(String address) {
    for (String server : new RegistryServers(address).servers) {
      URL url = urlOf(server).orElseThrow(RegistryServers::notAnAddress);
      if (url.getAuthority().contains("@")) {
        throw new IllegalArgumentException(
            "a job file is kept in a topic, so give the login in " + LOGIN_VARIABLE + " instead.");
      }
      if (url.getQuery() != null || url.getRef() != null) {
        throw notAnAddress();
      }
    }
  }

  private static IllegalArgumentException notAnAddress() {
    return new IllegalArgumentException(
        "give an address such as http://localhost:8081, or several with commas between them.");
  }

  private static Optional<URL> urlOf(String text) {
    try {
      return Optional.of(new URI(text).toURL())
          .filter(url -> url.getProtocol().matches("https?") && !url.getHost().isEmpty())
          .filter(url -> url.getPort() != 0 && url.getPort() <= LAST_PORT);
    } catch (URISyntaxException | MalformedURLException | IllegalArgumentException illFormed) {
      return Optional.empty();
    }
  }

  /**
   * The schema at a path, or empty if the registry says that there is none.
   *
   * @throws IOException if no server says either
   */
  Optional<JsonNode> get(String path) throws IOException {
    int first = answering;
    for (int tried = 0; ; tried++) {
      int server = (first + tried) % servers.size();
      try {
        Optional<JsonNode> answer = ask(servers.get(server) + path);
        answering = server;
        isSilent = false;
        return answer;
      } catch (IOException noAnswer) {
        if (tried == servers.size() - 1) {
          isSilent = true;
          throw noAnswer;
        }
      }
    }
  }

  /** Whether no server answered the last {@link #get}. */
  boolean isSilent() {
    return isSilent;
  }

  /** The names at a path. There are none if it gives no list, which not every registry does. */
  List<String> names(String path) {
    try {
      HttpURLConnection request = request(servers.get(answering) + path);
      try (InputStream body = request.getInputStream()) {
        JsonNode answer = JSON.readTree(body);
        return answer.isArray() ? answer.valueStream().map(JsonNode::asText).toList() : List.of();
      }
    } catch (IOException noList) {
      return List.of();
    }
  }

  private static HttpURLConnection request(String address) throws IOException {
    URL url = urlOf(address).orElseThrow(() -> new MalformedURLException(address));
    var request = (HttpURLConnection) url.openConnection();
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
    return request;
  }

  private static Optional<JsonNode> ask(String address) throws IOException {
    HttpURLConnection request = request(address);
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
