package dev.weir.core.recount;

import dev.weir.core.recount.InputEnds.End;
import dev.weir.core.recount.TailChecksums.Tail;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Finds a tail that was lost within one leader epoch, as when a lone process of Kafka 3.9 comes
 * back from a power cut. Once such a log has grown again, only its contents show the loss. So this
 * notes the checksum of each partition's last batch, and looks at that batch again whenever the
 * leader has been out of sight for long enough to restart. One thread owns an instance.
 */
public final class ReplacedTailDetector {

  /** Stands for a batch that retention, compaction or damage has taken, which proves nothing. */
  public static final long NO_BATCH = 0;

  /** No broker restarts as quickly. */
  private static final long OUT_OF_SIGHT_MS = 1000;

  /** Short enough for the next look to come while the leaders are still in sight. */
  private static final long COMPARING_MS = 200;

  private static final long RENEW_MS = 500;
  private static final long RENEWING_MS = 100;

  /** It rests this many times as long as it took to renew, so as to spare a slow link. */
  private static final int REST_FACTOR = 10;

  /** Fetches one batch, and waits for it. */
  public interface Checksums {
    /** That of the batch which holds an offset, or {@link #NO_BATCH}; empty if none answered. */
    Optional<Long> at(int partition, long offset);
  }

  /**
   * What one look found.
   *
   * @param isComplete whether every partition that was looked at has been compared
   */
  public record Finding(TailChecksums tails, Optional<InputLoss> loss, boolean isComplete) {}

  private final Checksums log;
  private final LongSupplier clock;

  /** When each partition was last known to hold its newest tail. */
  private final Map<Integer, Long> inSightMs = new HashMap<>();

  private long renewAtMs;

  /**
   * Whether comparing took so long that it put the leaders out of sight itself. The next round is
   * then spread over several looks, or there would be no end to it.
   */
  private boolean isSpreading;

  public ReplacedTailDetector(Checksums log, LongSupplier clock) {
    this.log = log;
    this.clock = clock;
  }

  /**
   * Compares the log with the tails that were noted.
   *
   * @param ends those that the leaders gave after the tails were noted
   */
  public Finding look(TailChecksums noted, InputEnds ends) {
    TailChecksums tails =
        noted.topicId().equals(ends.topicId())
            ? noted
            : new TailChecksums(ends.topicId(), Map.of());
    long lostFromMs = Long.MAX_VALUE;
    boolean isComplete = true;
    long beganMs = clock.getAsLong();
    for (var entry : longestOutOfSightFirst(ends)) {
      int partition = entry.getKey();
      List<Tail> had = tails.of(partition);
      int kept = had.size();
      if (needsComparing(tails, partition, entry.getValue())) {
        boolean isPutOff =
            isSpreading
                && lostFromMs == Long.MAX_VALUE
                && clock.getAsLong() - beganMs > COMPARING_MS;
        kept = isComplete && !isPutOff ? countKept(partition, had, entry.getValue()) : -1;
      }
      if (kept < 0) {
        isComplete = false;
      } else if (kept < had.size()) {
        lostFromMs = Math.min(lostFromMs, kept == 0 ? 0 : had.get(kept - 1).seenMs());
        tails = tails.with(partition, had.subList(0, kept));
      } else {
        inSightMs.put(partition, entry.getValue().seenMs());
      }
    }
    if (isComplete) {
      isSpreading = clock.getAsLong() - beganMs > COMPARING_MS;
    }
    return new Finding(
        tails,
        Optional.of(new InputLoss(lostFromMs, lostFromMs, clock.getAsLong()))
            .filter(loss -> loss.fromMs() < Long.MAX_VALUE),
        isComplete);
  }

  private List<Map.Entry<Integer, End>> longestOutOfSightFirst(InputEnds ends) {
    return ends.byPartition().entrySet().stream()
        .sorted(Comparator.comparingLong(each -> inSightMs.getOrDefault(each.getKey(), 0L)))
        .toList();
  }

  /** A later leader knows where the epoch ended, which dates a loss far better. */
  private boolean needsComparing(TailChecksums tails, int partition, End end) {
    return !isInSight(partition, end.seenMs())
        && tails.newest(partition).filter(t -> t.leaderEpoch() == end.leaderEpoch()).isPresent();
  }

  private boolean isInSight(int partition, long nowMs) {
    return Math.abs(nowMs - inSightMs.getOrDefault(partition, 0L)) < OUT_OF_SIGHT_MS;
  }

  /** How many of a partition's tails are still in the log, or -1 if its leader does not say. */
  private int countKept(int partition, List<Tail> tails, End end) {
    for (int count = tails.size(); count > 0; count--) {
      Tail tail = tails.get(count - 1);
      if (tail.end() <= end.offset()) {
        Optional<Long> found = checksumBefore(partition, tail.end());
        if (found.isEmpty()) {
          return -1;
        } else if (found.get() == tail.checksum()
            || found.get() == NO_BATCH
            || tail.checksum() == NO_BATCH) {
          return count;
        }
      }
    }
    return 0;
  }

  private Optional<Long> checksumBefore(int partition, long end) {
    return end == 0 ? Optional.of(NO_BATCH) : log.at(partition, end - 1);
  }

  /** Notes newer tails of some of these partitions, those that have waited longest first. */
  public TailChecksums renew(TailChecksums noted, Map<Integer, End> ends) {
    long beganMs = clock.getAsLong();
    if (beganMs < renewAtMs) {
      return noted;
    }
    List<Integer> due =
        ends.keySet().stream()
            .filter(p -> beganMs - notedMs(noted, p) >= RENEW_MS)
            .sorted(Comparator.comparingLong(p -> notedMs(noted, p)))
            .toList();
    TailChecksums tails = noted;
    for (int partition : due) {
      if (clock.getAsLong() - beganMs > RENEWING_MS) {
        break;
      } else if (isInSight(partition, clock.getAsLong())) {
        tails = renew(tails, partition, ends.get(partition));
      }
    }
    renewAtMs = beganMs + REST_FACTOR * Math.min(OUT_OF_SIGHT_MS, clock.getAsLong() - beganMs);
    return tails;
  }

  private TailChecksums renew(TailChecksums tails, int partition, End end) {
    return tails
        .newest(partition)
        .filter(tail -> tail.end() == end.offset() && tail.leaderEpoch() == end.leaderEpoch())
        .map(Tail::checksum)
        .or(() -> checksumBefore(partition, end.offset()))
        .map(
            sum ->
                tails.plus(partition, new Tail(end.leaderEpoch(), end.offset(), sum, end.seenMs())))
        .orElse(tails);
  }

  private static long notedMs(TailChecksums tails, int partition) {
    return tails.newest(partition).map(Tail::seenMs).orElse(0L);
  }
}
