package dev.weir.lab.firehose;

import static dev.weir.kafka.KafkaFutures.await;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Sends the load of some partitions, and writes each window's {@link AckedWindowSums} once it is
 * known.
 */
final class LoadPump implements AutoCloseable {

  /** By then a window's results are due, so adding it up takes no CPU from them. */
  private static final long TELL_AFTER_MS = 2500;

  /** How far a broker's clock may be behind this one. */
  private static final long CLOCK_SLACK_MS = 1000;

  private static final long CHECK_EVERY_MS = 100;

  /** As many as a broker has threads to handle requests. */
  private static final int SENDERS_FOR_A_BROKER = 8;

  private final KafkaSettings kafka;
  private final LoadOptions load;
  private final Admin admin;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<BatchSender> senders = new ArrayList<>();
  private final List<Future<Void>> sending = new ArrayList<>();

  LoadPump(KafkaSettings kafka, LoadOptions load) {
    this.kafka = kafka;
    this.load = load;
    admin = kafka.admin();
  }

  /**
   * Runs the whole load, and prints a line for each window.
   *
   * @param broker if given, only the partitions that it is the preferred leader of are fed
   * @param start if not given, the load starts with the next window once the pool is made
   */
  void run(OptionalInt broker, OptionalLong start, PrintWriter out)
      throws InterruptedException, ExecutionException {
    Map<Integer, PrebuiltBatchPool> pools =
        PrebuiltBatchPool.forPartitions(partitionsOf(broker), load);
    long startMs =
        start.orElse(
            AckedWindowSums.windowOf(System.currentTimeMillis()) + AckedWindowSums.WINDOW_MS);
    long endMs = startMs + load.lengthMs();
    AckedBatches receipts = new AckedBatches();
    var shared = new BatchSender.Shared(load.topic, endMs, receipts, this::leaders);
    List<TopicPartitionInfo> placement = describe();
    pools.entrySet().stream()
        .map(each -> new PartitionSchedule(load, each.getKey(), each.getValue(), startMs))
        .collect(groupingBy(each -> placement.get(each.partition()).replicas().get(0).id()))
        .values()
        .forEach(ofOneBroker -> deal(ofOneBroker, shared));
    senders.forEach(sender -> sending.add(threads.submit(sender)));
    out.printf("Feeding %d partitions from %tT to %tT%n", pools.size(), startMs, endMs);
    try (var producer = kafka.producer(Map.of("compression.type", "lz4"))) {
      for (long fromMs = AckedWindowSums.windowOf(startMs);
          fromMs < endMs;
          fromMs += AckedWindowSums.WINDOW_MS) {
        long toMs = fromMs + AckedWindowSums.WINDOW_MS;
        awaitAnswersBefore(toMs);
        AckedWindowSums truth = receipts.take(fromMs, toMs >= endMs);
        for (byte[] record : truth.toRecords()) {
          producer.send(new ProducerRecord<>(AckedWindowSums.topicFor(load.topic), record)).get();
        }
        out.printf(
            "%tT %,d events, at most %d ms behind%s%n",
            toMs, truth.events(), truth.behindMs(), truth.unsure() ? "; a send failed" : "");
      }
    }
  }

  private void deal(List<PartitionSchedule> partitions, BatchSender.Shared shared) {
    IntStream.range(0, partitions.size())
        .boxed()
        .collect(groupingBy(nth -> nth % SENDERS_FOR_A_BROKER, mapping(partitions::get, toList())))
        .values()
        .forEach(hand -> senders.add(new BatchSender(shared, hand)));
  }

  private void awaitAnswersBefore(long timeMs) throws InterruptedException, ExecutionException {
    while (System.currentTimeMillis() < timeMs + TELL_AFTER_MS
        || senders.stream().anyMatch(s -> s.unansweredSinceMs() < timeMs + CLOCK_SLACK_MS)) {
      Thread.sleep(CHECK_EVERY_MS);
    }
    for (Future<Void> sender : sending) {
      if (sender.isDone()) {
        sender.get(); // Throws what it died of, if anything.
      }
    }
  }

  private List<Integer> partitionsOf(OptionalInt broker) {
    List<TopicPartitionInfo> all = describe();
    if (all.size() != load.partitions) {
      throw new SetupException(
          "%s has %d partitions. Say so with --partitions.".formatted(load.topic, all.size()));
    }
    return all.stream()
        .filter(p -> broker.isEmpty() || p.replicas().get(0).id() == broker.getAsInt())
        .map(TopicPartitionInfo::partition)
        .toList();
  }

  private Map<Integer, Node> leaders() {
    try {
      return describe().stream()
          .filter(each -> each.leader() != null)
          .collect(toMap(TopicPartitionInfo::partition, TopicPartitionInfo::leader));
    } catch (KafkaException unreachable) {
      return Map.of();
    }
  }

  private List<TopicPartitionInfo> describe() {
    return await(admin.describeTopics(List.of(load.topic)).allTopicNames())
        .get(load.topic)
        .partitions();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    admin.close();
  }
}
