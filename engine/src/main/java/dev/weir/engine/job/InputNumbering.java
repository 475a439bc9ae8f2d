package dev.weir.engine.job;

import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.TopicNames;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * What a running job's partition numbers stand for. A job with several topics records each addition
 * in its job topic, whose order settles which partition gets the next number. For any thread.
 */
public final class InputNumbering implements Sources.Numbering {

  private record Proposal(int format, InputPartitions inputs) {}

  // Null for a history that was not read from Kafka.
  private final KafkaSettings kafka;
  private final TopicNames topics;

  /** Null until some record has had a table. */
  private volatile InputPartitions table;

  private final RepeatedFailure failures =
      new RepeatedFailure("The input's new partitions cannot be recorded in the job topic");
  private CompletableFuture<Void> proposing = CompletableFuture.completedFuture(null);

  InputNumbering(KafkaSettings kafka, TopicNames topics) {
    this.kafka = kafka;
    this.topics = topics;
  }

  /** Takes a table from the job topic. One that it has had before changes nothing. */
  synchronized void take(InputPartitions proposed) {
    table = table == null ? proposed : table.after(proposed);
  }

  /** Passes over any record of the job topic but an addition. */
  void take(byte[] record) {
    parse(record).ifPresent(this::take);
  }

  static Optional<InputPartitions> parse(byte[] record) {
    return JsonRecords.parse(record, Proposal.class).map(Proposal::inputs);
  }

  void take(InputNumbering other) {
    Optional.ofNullable(other.table).ifPresent(this::take);
  }

  /** The table as far as it has heard. */
  public InputPartitions table(Job job) {
    return table == null ? InputPartitions.of(job.topic()) : table;
  }

  /** Reads the job topic if another node has used a number that this one has not heard of. */
  private InputPartitions having(int number) {
    if (!table.has(number)) {
      refresh();
    }
    if (!table.has(number)) {
      throw new TimeoutException(
          "Topic " + topics.job() + " gives no partition the number " + number);
    }
    return table;
  }

  private void refresh() {
    JobHistory.read(kafka, topics).ifPresent(read -> take(read.numbering()));
  }

  public TopicPartition at(Job job, int number) {
    return (table == null ? table(job) : having(number)).at(number);
  }

  @Override
  public Optional<String> topicOf(int partition) {
    return table == null || table.isOpen()
        ? Optional.empty()
        : Optional.of(having(partition).at(partition).topic());
  }

  @Override
  public OptionalLong joinedMs(int partition) {
    return topicOf(partition).map(topic -> table.joinedMs(topic)).stream()
        .mapToLong(ms -> ms)
        .findAny();
  }

  /** One more than the highest number that any of a version's partitions has. */
  public int count(Job job, Map<String, Integer> partitions) {
    InputPartitions known = table(job);
    return known.count(
        topic ->
            known.isOpen()
                ? partitions.getOrDefault(topic, 0)
                : job.topics().contains(topic) ? Integer.MAX_VALUE : 0);
  }

  public boolean covers(Map<String, Integer> partitions) {
    InputPartitions known = table;
    return known == null || known.isOpen() || known.covering(partitions).equals(known);
  }

  /** Gives numbers to any of so many partitions of each topic that lack one, and waits for that. */
  public void cover(Map<String, Integer> partitions) {
    if (!covers(partitions)) {
      refresh();
    }
    if (!covers(partitions)) {
      try (Producer<byte[], byte[]> producer = kafka.promptProducer()) {
        KafkaFutures.await(producer.send(record(topics, table.covering(partitions))));
      }
      refresh();
    }
    if (!covers(partitions)) {
      throw new TimeoutException("The input's new partitions have no numbers yet");
    }
  }

  /** Says whether they all have numbers. If not, it sees to that without waiting. */
  public synchronized boolean coverSoon(Map<String, Integer> partitions) {
    if (covers(partitions)) {
      return true;
    }
    if (proposing.isDone()) {
      proposing =
          CompletableFuture.runAsync(() -> cover(partitions), new DaemonThreads("numbering"))
              .whenComplete(
                  (none, failure) -> {
                    if (failure == null) {
                      failures.succeeded();
                    } else {
                      failures.failed(failure.getCause());
                    }
                  });
    }
    return false;
  }

  /** A record for the job topic that has a whole table. */
  public static ProducerRecord<byte[], byte[]> record(TopicNames topics, InputPartitions table) {
    byte[] json = JsonRecords.write(new Proposal(JobManifest.FORMAT, table));
    return new ProducerRecord<>(topics.job(), 0, null, json);
  }
}
