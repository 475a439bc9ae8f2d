package dev.weir.kafka;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failures of something that is tried again and again. One is routine. If they go on, it warns,
 * once a minute, and can say what is wrong. For any thread.
 */
public final class RepeatedFailure {
  private static final Logger LOG = LoggerFactory.getLogger(RepeatedFailure.class);

  /** About what a stock Kafka needs to get over a dead broker. */
  private static final long LASTING_MS = 10_000;

  /**
   * Longer than an attempt and the pause after it. After this long with no failure, all is well.
   */
  private static final long FORGOTTEN_MS = 30_000;

  private static final long WARN_EVERY_MS = 60_000;

  private final String what;
  private final LongSupplier clockMs;
  private Throwable last;
  private long firstMs;
  private long lastMs;
  private long warnsAtMs;

  /** Takes a sentence such as "Shard 3 cannot be published". */
  public RepeatedFailure(String what) {
    this(what, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  RepeatedFailure(String what, LongSupplier clockMs) {
    this.what = what;
    this.clockMs = clockMs;
  }

  public synchronized void failed(Throwable cause) {
    long nowMs = clockMs.getAsLong();
    if (!isRecent()) {
      firstMs = nowMs;
      warnsAtMs = nowMs + LASTING_MS;
    }
    last = cause;
    lastMs = nowMs;
    if (nowMs >= warnsAtMs) {
      warnsAtMs = nowMs + WARN_EVERY_MS;
      LOG.warn("{}", describe());
    } else {
      LOG.debug("{}", what, cause);
    }
  }

  public synchronized void succeeded() {
    last = null;
  }

  /** What is wrong, if it has been failing for a while and still is. */
  public synchronized Optional<String> lasting() {
    return isRecent() && lastMs - firstMs >= LASTING_MS
        ? Optional.of(describe())
        : Optional.empty();
  }

  private boolean isRecent() {
    return last != null && clockMs.getAsLong() - lastMs < FORGOTTEN_MS;
  }

  /** Kafka often gives the reason only in the innermost cause. */
  private String describe() {
    return Stream.iterate(last, Objects::nonNull, Throwable::getCause)
        .map(cause -> Objects.toString(cause.getMessage(), cause.getClass().getSimpleName()))
        .collect(Collectors.joining(": ", what + ": ", ""));
  }
}
