package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.auth.TokenVerifier;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringPortTest {

  @TempDir private Path folder;

  @Test
  void servesHealthAndMetricsWithoutATokenAndNothingElse() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    TokenVerifier tokens =
        TokenVerifier.signedWith(secret, new TokenVerifier.Parties(Optional.empty(), "weir"));
    try (Served served = new Served(Served.options(tokens, null))) {
      int port = served.gateway.openMonitoringPort("127.0.0.1", 0);

      assertThat(get(port, "/healthz").statusCode()).isEqualTo(200);
      assertThat(get(port, "/readyz").statusCode()).isEqualTo(503);
      assertThat(get(port, "/metrics").body()).contains("weir_gateway_connections");
      for (String path : List.of("/", "/api/job", "/api/cluster", "/metrics/../api/cluster")) {
        assertThat(get(port, path).body()).as(path).contains("This port has only");
      }
      assertThat(served.get("/metrics").error()).isEqualTo("401 unauthorized");
    }
  }

  private static HttpResponse<String> get(int port, String path) throws Exception {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
    return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
  }
}
