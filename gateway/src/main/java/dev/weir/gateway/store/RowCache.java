package dev.weir.gateway.store;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of recounts, and of old results that the edge of a total needs. What is absent is read
 * from the {@link Archive} on one thread of its own, while the caller is told to come back. Thread
 * safe.
 */
final class RowCache {

  private static final Logger LOG = LoggerFactory.getLogger(RowCache.class);

  private static final int MOST_READS_WAITING = 16;

  private final long budgetBytes;
  private final int mostAtOnce;
  private final Map<Location, Result> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<List<Location>, CompletableFuture<Void>> reads = new HashMap<>();
  private final Executor reader =
      new ThreadPoolExecutor(
          0, 1, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), RowCache::daemon);

  private volatile Archive archive = Archive.NONE;
  private long bytes;

  /** What the last read was for. It stays even beyond the budget, or its caller would go round. */
  private Set<Location> pinned = Set.of();

  RowCache(long budgetBytes, int mostAtOnce) {
    this.budgetBytes = budgetBytes;
    this.mostAtOnce = mostAtOnce;
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "weir-archive");
    thread.setDaemon(true);
    return thread;
  }

  void readFrom(Archive source) {
    archive = source;
  }

  synchronized void put(Result result) {
    Result before = leastRecentFirst.put(result.location(), result);
    bytes += result.bytes() - (before == null ? 0 : before.bytes());
    var oldest = leastRecentFirst.values().iterator();
    while (bytes > budgetBytes && oldest.hasNext()) {
      Result candidate = oldest.next();
      if (!pinned.contains(candidate.location())) {
        bytes -= candidate.bytes();
        oldest.remove();
      }
    }
  }

  /** All of them, in order, or an {@link Unanswerable} that says when to ask again. */
  synchronized List<Result> get(List<Location> wanted) {
    if (absent(wanted).isEmpty()) {
      return wanted.stream().map(leastRecentFirst::get).toList();
    }
    if (archive == Archive.NONE || wanted.size() > mostAtOnce) {
      throw tooMuch();
    }
    if (!reads.containsKey(wanted) && reads.size() < MOST_READS_WAITING) {
      reads.put(wanted, CompletableFuture.runAsync(() -> read(wanted), reader));
    }
    throw new Unanswerable(
        Unanswerable.Why.CATCHING_UP,
        "This gateway is reading old windows from Kafka. Try again soon. A range that begins and"
            + " ends on a quarter of an hour needs none.",
        reads.get(wanted));
  }

  private synchronized List<Location> absent(List<Location> wanted) {
    return wanted.stream().filter(location -> !leastRecentFirst.containsKey(location)).toList();
  }

  private void read(List<Location> wanted) {
    try {
      pin(wanted);
      archive.read(absent(wanted), this::putWithinReason);
      if (!absent(wanted).isEmpty()) {
        throw new Unanswerable(
            Unanswerable.Why.FORGOTTEN,
            "Kafka no longer has the rows at the edge of that range. Begin and end it on a quarter"
                + " of an hour.");
      }
    } catch (Unanswerable refusal) {
      throw refusal;
    } catch (RuntimeException e) {
      LOG.warn("Cannot read old windows from Kafka", e);
      throw e;
    } finally {
      finish(wanted);
    }
  }

  private synchronized void pin(List<Location> wanted) {
    pinned = Set.copyOf(wanted);
  }

  private synchronized void putWithinReason(Result result) {
    put(result);
    if (bytes / 4 > budgetBytes) {
      pinned = Set.of();
      put(result);
      throw tooMuch();
    }
  }

  private synchronized void finish(List<Location> wanted) {
    reads.remove(wanted);
  }

  private static Unanswerable tooMuch() {
    return new Unanswerable(
        Unanswerable.Why.FORGOTTEN,
        "That needs more single windows than this gateway can hold. Use quarters of an hour for"
            + " the range and any step, or start later, or raise --history-mb.");
  }
}
