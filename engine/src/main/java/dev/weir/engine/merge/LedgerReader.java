package dev.weir.engine.merge;

import dev.weir.core.merge.PublicationLedger;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Reads the ledger topic once. */
public final class LedgerReader {

  private LedgerReader() {}

  /** The last ledger of each shard that has one. */
  public static Map<Integer, PublicationLedger> latest(KafkaSettings kafka, TopicNames topics) {
    Map<Integer, PublicationLedger> latest = new HashMap<>();
    try (var consumer = kafka.consumer(Map.of("fetch.max.wait.ms", 50))) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topics.ledger()).stream()
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        for (var record : DamagedBatches.pollPast(consumer, Duration.ofMillis(100))) {
          PublicationLedger.parse(record.value())
              .ifPresent(ledger -> latest.put(record.partition(), ledger));
        }
      }
    }
    return latest;
  }
}
