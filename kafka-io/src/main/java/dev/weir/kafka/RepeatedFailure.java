package dev.weir.kafka;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failures of something that is tried again and again. One is routine. If they go on, it warns,
 * once a minute, and the node is not ready. For any thread.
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

  private static final Set<RepeatedFailure> FAILING = ConcurrentHashMap.newKeySet();

  private final String what;
  private final boolean isVital;
  private final LongSupplier clockMs;
  private Throwable last;
  private long firstMs;
  private long lastMs;
  private long warnsAtMs;

  /** Takes a sentence such as "Shard 3 cannot be published". */
  public RepeatedFailure(String what) {
    this(what, true, RepeatedFailure::steadyMs);
  }

  RepeatedFailure(String what, boolean isVital, LongSupplier clockMs) {
    this.isVital = isVital;
    this.what = what;
    this.clockMs = clockMs;
  }

  /** For work that a node can do without: it warns, and the node stays ready. */
  public static RepeatedFailure tolerated(String what) {
    return new RepeatedFailure(what, false, RepeatedFailure::steadyMs);
  }

  /** Why this process is not ready. Usually empty. */
  public static List<String> obstacles() {
    FAILING.removeIf(each -> !each.isRecent());
    return FAILING.stream().flatMap(each -> each.lasting().stream()).sorted().toList();
  }

  private static long steadyMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  public synchronized void failed(Throwable cause) {
    long nowMs = clockMs.getAsLong();
    if (!isRecent()) {
      firstMs = nowMs;
      warnsAtMs = nowMs + LASTING_MS;
    }
    last = cause;
    lastMs = nowMs;
    if (isVital) {
      FAILING.add(this);
    }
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
  synchronized Optional<String> lasting() {
    return isRecent() && lastMs - firstMs >= LASTING_MS
        ? Optional.of(describe())
        : Optional.empty();
  }

  private synchronized boolean isRecent() {
    return last != null && clockMs.getAsLong() - lastMs < FORGOTTEN_MS;
  }

  /** Kafka often gives the reason only in the innermost cause. */
  private String describe() {
    return Stream.iterate(last, Objects::nonNull, Throwable::getCause)
        .map(cause -> Objects.toString(cause.getMessage(), cause.getClass().getSimpleName()))
        .collect(Collectors.joining(": ", what + ": ", ""));
  }
}
