package dev.weir.kafka.follow;

import dev.weir.kafka.batch.FetchedBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The leader epoch of the last batch that was read from each partition. By that a broker can tell
 * that the batch is gone, even if the log has grown past it again. For one thread.
 */
public final class LastEpochs {
  private record Tip(long nextOffset, int epoch) {}

  private final Map<Integer, Tip> tips = new HashMap<>();

  void read(int partition, FetchedBatch batch) {
    tips.put(partition, new Tip(batch.nextOffset(), batch.leaderEpoch()));
  }

  /** Empty unless the last batch ended at this offset. */
  Optional<Integer> before(int partition, long offset) {
    return Optional.ofNullable(tips.get(partition))
        .filter(tip -> tip.nextOffset() == offset && tip.epoch() >= 0)
        .map(Tip::epoch);
  }

  void forget(int partition) {
    tips.remove(partition);
  }
}
