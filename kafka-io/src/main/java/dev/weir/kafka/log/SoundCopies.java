package dev.weir.kafka.log;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls a consumer of committed records, and takes a batch that is damaged on its leader's disk
 * from another replica. It is for the topics in which no later record stands in for an earlier one.
 */
public final class SoundCopies {
  private static final Logger LOG = LoggerFactory.getLogger(SoundCopies.class);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private record Copy(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {}

  private final KafkaSettings kafka;
  private final ObjLongConsumer<TopicPartition> lost;

  /** One that throws at a batch of which every replica is damaged. */
  public SoundCopies(KafkaSettings kafka) {
    this(
        kafka,
        (partition, offset) -> {
          throw new KafkaException(
              "Offset %d of %s is damaged on every replica, and cannot be done without. Restore that partition from a backup."
                  .formatted(offset, partition));
        });
  }

  /** One that reports each offset of such a batch, and passes over it. */
  public SoundCopies(KafkaSettings kafka, ObjLongConsumer<TopicPartition> lost) {
    this.kafka = kafka;
    this.lost = lost;
  }

  /** As {@link Consumer#poll}. It throws if a replica that may be sound does not answer. */
  public List<ConsumerRecord<byte[], byte[]>> poll(
      Consumer<byte[], byte[]> consumer, Duration timeout) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    try {
      consumer.poll(timeout).forEach(records::add);
    } catch (KafkaException e) {
      return mend(consumer, DamagedBatches.blamedBy(e, consumer));
    }
    return records;
  }

  /** Gives the records of the batch at which a poll has failed, and moves the consumer past it. */
  public List<ConsumerRecord<byte[], byte[]>> mend(
      Consumer<byte[], byte[]> consumer, TopicPartition damaged) {
    long offset = consumer.position(damaged);
    Optional<Copy> copy = find(damaged, offset);
    if (copy.isPresent()) {
      LOG.warn(
          "Offset {} of {} is damaged on its leader, and is read from a replica", offset, damaged);

    } else {
      lost.accept(damaged, offset);
      LOG.error("Offset {} of {} is damaged on every replica, and is passed over", offset, damaged);
    }
    consumer.seek(damaged, copy.map(Copy::nextOffset).orElse(offset + 1));
    return copy.map(Copy::records).orElse(List.of());
  }

  private Optional<Copy> find(TopicPartition partition, long offset) {
    try (BrokerClient brokers = new BrokerClient(kafka, partition.topic())) {
      Search search = new Search(new Fetcher(brokers), partition, offset);
      long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
      while (System.nanoTime() - giveUpNs < 0) {
        Optional<BrokerClient.Leader> leader = brokers.leaderOf(partition);
        if (leader.isPresent()) {
          List<Node> replicas =
              brokers.partitionsOf(partition.topic()).stream()
                  .filter(info -> info.partition() == partition.partition())
                  .flatMap(info -> List.of(info.replicas()).stream())
                  .toList();
          if (search.copy.isPresent() || search.damaged.containsAll(replicas)) {
            return search.copy;
          }
          replicas.forEach(replica -> search.ask(replica, leader.get().epoch()));
        }
        brokers.poll(50);
      }
      throw new TimeoutException(
          "Offset %d of %s is damaged, and a replica that may have it does not answer."
              .formatted(offset, partition));
    }
  }

  /** A follower answers a consumer's fetch as a leader does, up to what it knows to be settled. */
  private static final class Search {
    private static final int WAIT_MS = 200;

    private final Fetcher fetcher;
    private final TopicPartition partition;
    private final long offset;
    private final Set<Node> asking = new HashSet<>();
    private final Set<Node> damaged = new HashSet<>();
    private Optional<Copy> copy = Optional.empty();

    Search(Fetcher fetcher, TopicPartition partition, long offset) {
      this.fetcher = fetcher;
      this.partition = partition;
      this.offset = offset;
    }

    void ask(Node replica, int leaderEpoch) {
      if (!replica.isEmpty() && !damaged.contains(replica) && asking.add(replica)) {
        var want = new Want(partition.partition(), leaderEpoch, offset, Optional.empty()).upTo(1);
        fetcher.fetch(
            replica,
            List.of(want),
            WAIT_MS,
            answers -> hear(replica, answers.get(want.partition())));
      }
    }

    private void hear(Node replica, Fetched<FetchedBatch> answer) {
      asking.remove(replica);
      if (answer != null && !answer.batches().isEmpty()) {
        FetchedBatch batch = answer.batches().get(0);
        var records = batch.records(partition).stream().filter(each -> each.offset() >= offset);
        copy = Optional.of(new Copy(records.toList(), batch.nextOffset()));
      } else if (answer != null && answer.endsInCorruption()) {
        damaged.add(replica);
      }
    }
  }
}
