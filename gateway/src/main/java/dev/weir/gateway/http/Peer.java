package dev.weir.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.RepeatedFailure;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway of the same job in another region. Thread safe. */
public final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
  private static final Pattern FLAG = Pattern.compile("([\\w-]{1,64})=(https?://.*?)/*");
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127\\.[0-9.]+|\\[::1]");
  private static final long PATIENCE_MS = 5000;

  private final String name;
  private final URI url;
  private final RepeatedFailure failures;

  /** When it first failed to answer. Empty if it answered last time. */
  private volatile OptionalLong silentSinceNs = OptionalLong.empty();

  private Peer(String name, URI url) {
    this.name = name;
    this.url = url;
    failures = RepeatedFailure.tolerated("The peer " + name + " does not answer");
  }

  /** Takes the value of {@code --peer}. */
  public static Peer parse(String flag) {
    Matcher parts = FLAG.matcher(flag);
    try {
      URI url = new URI(parts.matches() ? parts.group(2) : "");
      if (url.getHost() != null
          && url.getPort() <= 65_535
          && url.getRawUserInfo() == null
          && url.getRawQuery() == null
          && url.getRawFragment() == null) {
        if (url.getScheme().equals("http") && !LOOPBACK.matcher(url.getHost()).matches()) {
          LOG.warn("Tokens will travel unencrypted to {}, unless a proxy provides TLS.", url);
        }
        return new Peer(parts.group(1), url);
      }
    } catch (URISyntaxException malformed) {
      LOG.debug("Not a URL", malformed);
    }
    throw new SetupException(
        "Write --peer as a name and a gateway's address, such as eu=https://weir.eu.example.com.");
  }

  String name() {
    return name;
  }

  /** At least 1. */
  long silentMs() {
    long nowNs = System.nanoTime();
    return Math.max(1, TimeUnit.NANOSECONDS.toMillis(nowNs - silentSinceNs.orElse(nowNs)));
  }

  /**
   * Gives the answer's body, or nothing if the peer is silent or cannot answer yet. It fails with
   * an {@link ApiError} if the peer refuses.
   *
   * @param authorization the caller's own header, or null
   */
  CompletableFuture<Optional<byte[]>> ask(HttpClient http, String question, String authorization) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + question));
    Optional.ofNullable(authorization).ifPresent(it -> request.header("Authorization", it));
    var exchange = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    return exchange
        .copy()
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
        .handle(
            (response, failure) -> {
              exchange.cancel(true);
              return failure == null ? bodyOf(response) : silence(failure);
            });
  }

  private Optional<byte[]> bodyOf(HttpResponse<byte[]> response) {
    int status = response.statusCode();
    if (status == 200) {
      silentSinceNs = OptionalLong.empty();
      failures.succeeded();
      return Optional.of(response.body());
    }
    Optional<JsonNode> problem = JsonRecords.parse(response.body(), JsonNode.class);
    String code = problem.map(it -> it.path("error").asText()).orElse("");
    String why = problem.map(it -> it.path("message").asText()).orElse("");
    if (status == 429 || status >= 500 || code.equals("no_results_yet")) {
      return silence(new IOException(status + " " + why));
    }
    String refusal = "The peer '%s' answers %d. %s".formatted(name, status, why).strip();
    throw switch (status) {
      case 401, 403 -> ApiError.forbidden(refusal);
      case 410 -> new ApiError(410, "too_old", refusal);
      default -> mismatch(refusal);
    };
  }

  private Optional<byte[]> silence(Throwable why) {
    silentSinceNs = OptionalLong.of(silentSinceNs.orElse(System.nanoTime()));
    failures.failed(why);
    return Optional.empty();
  }

  static ApiError mismatch(String message) {
    return new ApiError(409, "peer_mismatch", message);
  }
}
