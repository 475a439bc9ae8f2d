package dev.weir.gateway.log;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BlockingBatchFetcher;
import dev.weir.kafka.probe.TopicEnds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the committed changes of a table that lie behind another producer's open transaction. A
 * long transaction alone hides none, since its own changes have not been made yet. For one thread.
 */
final class HiddenChanges implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final KafkaSettings kafka;
  private final String topic;

  // By partition: the end of the last such change, and how far they have been looked for.
  private final Map<Integer, Long> foundTo = new HashMap<>();
  private final Map<Integer, Long> searchedTo = new HashMap<>();

  /** Null before the first. */
  private TopicEnds last;

  /** Null until a transaction is open. */
  private BlockingBatchFetcher fetcher;

  HiddenChanges(KafkaSettings kafka, String topic) {
    this.kafka = kafka;
    this.topic = topic;
  }

  /** By partition, how far a reader must come to have every committed change. */
  List<Long> committedEnds(TopicEnds ends) {
    // A new leader, or a new topic of the same name, may lack what was found.
    if (last != null
        && !(last.topicId().equals(ends.topicId()) && last.leaders().equals(ends.leaders()))) {
      close();
      foundTo.clear();
      searchedTo.clear();
    }
    last = ends;
    List<Long> committed = new ArrayList<>();
    for (int partition = 0; partition < ends.offsets().size(); partition++) {
      long stable = ends.offsets().get(partition);
      long written = ends.written().get(partition);
      long from = Math.max(stable, searchedTo.getOrDefault(partition, 0L));
      if (from < written) {
        search(partition, from, written);
      }
      committed.add(Math.max(stable, Math.min(written, foundTo.getOrDefault(partition, 0L))));
    }
    return committed;
  }

  private void search(int partition, long from, long to) {
    if (fetcher == null) {
      fetcher = BlockingBatchFetcher.ofUncommitted(kafka, InputPartitions.of(topic));
    }
    fetcher.read(
        partition,
        from,
        to,
        PATIENCE,
        batch -> {
          if (batch.isMarker() ? !batch.isAbortMarker() : !batch.isTransactional()) {
            foundTo.put(partition, batch.baseOffset() + 1);
          }
        });
    searchedTo.put(partition, to);
  }

  @Override
  public void close() {
    if (fetcher != null) {
      fetcher.close();
      fetcher = null;
    }
  }
}
