package dev.weir.cli.adhoc;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.ThreadProgress;
import dev.weir.kafka.connect.BrokerTraffic;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * The time that {@code --within} gives a query, from the start of the process. A query has nothing
 * to say before its first round, so it may overrun for that, but only while it gets further.
 */
public final class TimeLimit {
  private static final long STUCK_MS = 4000;

  /** The query looks at the time too, and may know better what it is waiting for. */
  private static final long GRACE_MS = 500;

  private static final Duration LOOK = Duration.ofMillis(100);

  private final long limitMs;
  private final ThreadProgress progress = new ThreadProgress();
  private volatile boolean needsKafka = true;

  public TimeLimit(long limitMs) {
    this.limitMs = limitMs;
  }

  public static long uptimeMs() {
    return ManagementFactory.getRuntimeMXBean().getUptime();
  }

  /** On busy cores, starting takes seconds in which Kafka is asked nothing. */
  private static long classesLoaded() {
    return ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount();
  }

  public boolean isOver() {
    return uptimeMs() >= limitMs;
  }

  /** Says whether the query must still read something before it can answer. */
  public void needsKafka(boolean isReading) {
    needsKafka = isReading;
  }

  /** Runs a query on a thread of its own, and gives it up if it is stuck when the time is over. */
  public <T> T enforceOn(Supplier<T> query) {
    var answer =
        CompletableFuture.supplyAsync(
            () -> {
              progress.adopt();
              return query.get();
            },
            task -> new DaemonThreads("weir-query").newThread(task).start());
    long done = 0;
    long advancedMs = uptimeMs();
    while (!KafkaFutures.isDoneWithin(answer, LOOK)) {
      long before = done;
      done = progress.count() + BrokerTraffic.INPUT.bytes(any -> true) + classesLoaded();
      if (done > before || !needsKafka) {
        advancedMs = uptimeMs();
      } else if (uptimeMs() - GRACE_MS >= limitMs && uptimeMs() - advancedMs > STUCK_MS) {
        throw new SetupException(
            "The log could not be read in time. Is a broker down, or a batch damaged? Without --within, the query waits longer and says what it waited for.");
      }
    }
    try {
      return answer.join();
    } catch (CompletionException failed) {
      if (failed.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) failed.getCause();
    }
  }
}
