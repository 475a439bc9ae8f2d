package dev.weir.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.security.cert.CertificateException;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.security.oauthbearer.internals.secured.UnretryableException;

/** What one login knows of its token and of its provider's last answer. For any thread. */
final class TokenSupply {
  enum State {
    USABLE,
    /** There is no usable token, and the provider has not refused one. */
    AWAITED,
    REFUSED
  }

  private static final int MOST_CAUSES = 10;

  /** A token must not expire on its way, or by a broker's clock that is a little ahead. */
  private static final long LONGEST_MARGIN_MS = 30_000;

  private static final int LIVES_PER_MARGIN = 20;

  /**
   * A connection signs in again after 85% of what its token has left. A broker fails it for good if
   * that is within a second of the last time.
   */
  private static final long SHORTEST_MARGIN_MS = 1500;

  /** The statuses of RFC 6749, 5.2. A proxy whose provider is gone may say 404 instead. */
  private static final Pattern OWN_REFUSAL = Pattern.compile("response code 40[013] ");

  private final InstantSource clock;
  private boolean hasHadToken;
  private long usableUntilMs = Long.MIN_VALUE;
  private boolean isRefused;

  TokenSupply(InstantSource clock) {
    this.clock = clock;
  }

  /** If it seems to have expired already, this machine's clock is wrong, and brokers must judge. */
  synchronized void received(long expiresAtMs) {
    long lifeMs = expiresAtMs - clock.millis();
    long marginMs =
        Math.max(SHORTEST_MARGIN_MS, Math.min(LONGEST_MARGIN_MS, lifeMs / LIVES_PER_MARGIN));
    usableUntilMs = lifeMs <= 0 ? Long.MAX_VALUE : expiresAtMs - marginMs;
    hasHadToken = true;
    isRefused = false;
  }

  synchronized void refused() {
    isRefused = true;
  }

  /** Until settings have once given a token, a failure that waiting cannot mend is theirs. */
  synchronized void failed(Exception failure) {
    List<Throwable> causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .limit(MOST_CAUSES)
            .toList();
    isRefused =
        hasHadToken
            ? causes.stream().anyMatch(TokenSupply::isOwnRefusal)
            : causes.stream().noneMatch(IOException.class::isInstance)
                || causes.stream().anyMatch(TokenSupply::isMistake);
  }

  private static boolean isOwnRefusal(Throwable cause) {
    return cause instanceof UnretryableException && OWN_REFUSAL.matcher(cause.toString()).find();
  }

  private static boolean isMistake(Throwable cause) {
    return cause instanceof UnretryableException
        || cause instanceof CertificateException
        || cause instanceof FileSystemException
        || cause instanceof JsonProcessingException;
  }

  synchronized State state() {
    if (clock.millis() < usableUntilMs) {
      return State.USABLE;
    }
    return isRefused ? State.REFUSED : State.AWAITED;
  }
}
