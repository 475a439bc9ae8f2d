package dev.weir.cli.export;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.kafka.TopicNames;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Says which of the exports to one topic was started last. Being fenced does not: a coordinator
 * that has lost power, or tired of a transaction, fences too. Each export takes a higher number
 * than the one before, and keeps it among its group's offsets, under a topic that it does not copy.
 */
public final class ExportTurn {
  private final TopicPartition place;
  private long own;

  public ExportTurn(TopicNames topics) {
    place = new TopicPartition(topics.job(), 0);
  }

  /** False if a later export has started. */
  public boolean take(Admin admin, String group) {
    OffsetAndMetadata saved =
        await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()).get(place);
    long latest =
        saved != null && saved.metadata().matches("\\d{1,18}")
            ? Long.parseLong(saved.metadata())
            : 0;
    // The time keeps them in order if Kafka has forgotten the last number.
    own = own > 0 ? own : Math.max(latest + 1, System.currentTimeMillis());
    if (latest < own) {
      var number = new OffsetAndMetadata(0, Long.toString(own));
      await(admin.alterConsumerGroupOffsets(group, Map.of(place, number)).all());
    }
    return latest <= own;
  }
}
