package dev.weir.gateway.log;

import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.JobHistoryFollower;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives a store every {@link StragglerNotice}. They are few, so each gateway reads them all when it
 * starts, and saved sums need not hold them. For one thread.
 */
final class StragglerNoticeReader implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final ResultStore store;
  private final JobHistoryFollower history;
  private final TopicPartition partition;
  private final Consumer<byte[], byte[]> consumer;

  StragglerNoticeReader(KafkaSettings kafka, ResultStore store, JobHistoryFollower history) {
    this.store = store;
    this.history = history;
    String topic = new TopicNames(store.job().namespace()).inputEnds();
    partition = new TopicPartition(topic, TopicNames.INPUT_LOSSES);
    consumer = kafka.consumer(Map.of("fetch.max.wait.ms", 5000, "request.timeout.ms", 7000));
  }

  /** The first time that the topic exists it reads to the end. After that it does not wait. */
  void takeNews() {
    if (!consumer.assignment().isEmpty()) {
      poll(Duration.ZERO);
    } else if (consumer.partitionsFor(partition.topic(), PATIENCE).size() > partition.partition()) {
      consumer.assign(List.of(partition));
      long end = consumer.endOffsets(List.of(partition), PATIENCE).get(partition);
      while (consumer.position(partition, PATIENCE) < end) {
        poll(Duration.ofMillis(TopicTailer.WAIT_MS));
      }
    }
  }

  private void poll(Duration timeout) {
    for (var record : DamagedBatches.pollPast(consumer, timeout)) {
      StragglerNotice.parse(record.value())
          .filter(any -> !history.covering(record).isForeign(record))
          .ifPresent(store::add);
    }
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}
