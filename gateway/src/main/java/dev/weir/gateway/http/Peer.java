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
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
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

  /** A gateway answers its health check at once, however busy it is. */
  private static final long FROZEN_AFTER_MS = 1000;

  private final String name;
  private final URI url;
  private final RepeatedFailure failures;

  /** When it first failed to answer. Empty if it answered last time. */
  private volatile OptionalLong silentSinceNs = OptionalLong.empty();

  /** Since when its health check is unanswered. That is asked only after a question timed out. */
  private final AtomicReference<OptionalLong> probedSinceNs =
      new AtomicReference<>(OptionalLong.empty());

  private Peer(String name, URI url) {
    this.name = name;
    this.url = url;
    failures = RepeatedFailure.tolerated("The peer " + name + " does not answer");
    if (!mayGetTokens()) {
      LOG.warn(whyNoTokens());
    }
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
        return new Peer(parts.group(1), url);
      }
    } catch (URISyntaxException malformed) {
      LOG.debug("Not a URL", malformed);
    }
    throw new SetupException(
        "Write --peer as a name and a gateway's address, such as eu=https://weir.eu.example.com.");
  }

  private boolean mayGetTokens() {
    return url.getScheme().equals("https") || LOOPBACK.matcher(url.getHost()).matches();
  }

  private String whyNoTokens() {
    return ("Tokens would travel unencrypted to the peer '%s', so regions=all is refused to whoever has"
            + " one. Give --peer an https address, or that of a tunnel on 127.0.0.1.")
        .formatted(name);
  }

  /** Call it before a token is passed on. */
  void requireFitForTokens() {
    if (!mayGetTokens()) {
      throw ApiError.forbidden(whyNoTokens());
    }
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
    if (isFrozen()) {
      return CompletableFuture.completedFuture(silence(new TimeoutException("It is frozen")));
    }
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + question));
    Optional.ofNullable(authorization).ifPresent(it -> request.header("Authorization", it));
    var exchange = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    return exchange
        .copy()
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
        .handle(
            (response, failure) -> {
              exchange.cancel(true);
              if (failure instanceof TimeoutException
                  && probedSinceNs.compareAndSet(
                      OptionalLong.empty(), OptionalLong.of(System.nanoTime()))) {
                probe(http);
              }
              return failure == null ? bodyOf(response) : silence(failure);
            });
  }

  /** One slow question does not make it so, or one caller could leave all others without it. */
  private boolean isFrozen() {
    OptionalLong sinceNs = probedSinceNs.get();
    return sinceNs.isPresent()
        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNs.getAsLong()) > FROZEN_AFTER_MS;
  }

  /** Asks until it gets any answer, or the connection fails, as a question's then would at once. */
  private void probe(HttpClient http) {
    var request =
        HttpRequest.newBuilder(URI.create(url + "/healthz"))
            .timeout(Duration.ofMillis(PATIENCE_MS));
    var unused =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
            .orTimeout(2 * PATIENCE_MS, TimeUnit.MILLISECONDS)
            .whenComplete(
                (response, failure) -> {
                  if (failure != null && failure.getCause() instanceof HttpTimeoutException) {
                    probe(http);
                  } else {
                    probedSinceNs.set(OptionalLong.empty());
                  }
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
    // A proxy may answer in these ways for a gateway that is down. Weir's own refusals have a code.
    boolean isProxys = code.isEmpty() && (status == 404 || status / 100 == 3);
    if (status == 429 || status >= 500 || isProxys || code.equals("no_results_yet")) {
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
