package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * The Keycloak that {@code scripts/test-integrations} has unpacked, with its database in memory.
 */
final class Keycloak implements AutoCloseable {

  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private final int port = freePort();
  private final String url = "http://127.0.0.1:" + port;
  private final Process process;

  Keycloak() throws IOException {
    var builder =
        new ProcessBuilder(
            "../.weir/tools/keycloak/bin/kc.sh",
            "start-dev",
            "--db=dev-mem",
            "--http-host=127.0.0.1",
            "--http-port=" + port);
    builder
        .environment()
        .putAll(
            Map.of("KC_BOOTSTRAP_ADMIN_USERNAME", "admin", "KC_BOOTSTRAP_ADMIN_PASSWORD", "admin"));
    process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "keycloak.log").toFile())
            .start();
  }

  static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }

  void awaitReady() {
    await().atMost(Duration.ofMinutes(4)).ignoreExceptions().until(() -> !adminToken().isEmpty());
  }

  URI issuer(String realm) {
    return URI.create(url + "/realms/" + realm);
  }

  /** An access token, for the grant that a form describes. */
  String token(String realm, String form) throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(issuer(realm) + "/protocol/openid-connect/token"))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(BodyPublishers.ofString(form));
    return send(request).get("access_token").asText();
  }

  private String adminToken() throws IOException, InterruptedException {
    return token("master", "grant_type=password&client_id=admin-cli&username=admin&password=admin");
  }

  JsonNode admin(String method, String path, String json) throws IOException, InterruptedException {
    return send(
        HttpRequest.newBuilder(URI.create(url + "/admin/realms" + path))
            .header("Authorization", "Bearer " + adminToken())
            .header("Content-Type", "application/json")
            .method(method, BodyPublishers.ofString(json)));
  }

  private static JsonNode send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    var response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isLessThan(300);
    return Served.parse(response.body().isEmpty() ? "{}" : response.body());
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly();
  }
}
