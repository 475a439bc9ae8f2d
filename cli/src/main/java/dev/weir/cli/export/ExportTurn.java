package dev.weir.cli.export;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.kafka.TopicNames;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Says which of the exports to one topic was started last. Being fenced does not: a coordinator
 * that has lost power, or tired of a transaction, fences too. Each export takes a higher number
 * than the one before, and keeps it among its group's offsets, under a topic that it does not copy.
 */
public final class ExportTurn {

  /** The offset that goes with the number, if every one of those exports has named its query. */
  private static final long ALL_NAMED = 1;

  private static final long RENEW_NS = TimeUnit.HOURS.toNanos(1);

  private final TopicPartition place;
  private final boolean namesQuery;
  private long own;
  private OffsetAndMetadata taken;
  private long takenNs;

  public ExportTurn(TopicNames topics, boolean namesQuery) {
    place = new TopicPartition(topics.job(), 0);
    this.namesQuery = namesQuery;
  }

  /** Whether a group's offsets show that no export without {@code --query} has used it. */
  public boolean wasAlwaysNamed(Map<TopicPartition, OffsetAndMetadata> offsets) {
    return offsets.get(place) != null && offsets.get(place).offset() == ALL_NAMED;
  }

  /** False if a later export has started. */
  public boolean take(Admin admin, String group) {
    return take(
        await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()),
        number -> await(admin.alterConsumerGroupOffsets(group, number).all()));
  }

  boolean take(
      Map<TopicPartition, OffsetAndMetadata> offsets,
      Consumer<Map<TopicPartition, OffsetAndMetadata>> save) {
    OffsetAndMetadata saved = offsets.get(place);
    long latest =
        saved != null && saved.metadata().matches("\\d{1,18}")
            ? Long.parseLong(saved.metadata())
            : 0;
    // The time keeps them in order if Kafka has forgotten the last number.
    own = own > 0 ? own : Math.max(latest + 1, System.currentTimeMillis());
    boolean allNamed = namesQuery && (offsets.isEmpty() || wasAlwaysNamed(offsets));
    taken = new OffsetAndMetadata(allNamed ? ALL_NAMED : 0, Long.toString(own));
    if (latest < own) {
      takenNs = System.nanoTime();
      save.accept(Map.of(place, taken));
    }
    return latest <= own;
  }

  /**
   * What to add to a commit, since Kafka forgets an offset that is left alone. That is seldom
   * anything, since it would overwrite the number of an export that is just starting.
   */
  Map<TopicPartition, OffsetAndMetadata> renewal() {
    if (System.nanoTime() - takenNs < RENEW_NS) {
      return Map.of();
    }
    takenNs = System.nanoTime();
    return Map.of(place, taken);
  }
}
