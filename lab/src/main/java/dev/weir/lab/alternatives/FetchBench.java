package dev.weir.lab.alternatives;

import com.sun.management.OperatingSystemMXBean;
import dev.weir.cli.KafkaOptions;
import dev.weir.core.sample.EventBatch;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.BlockingBatchFetcher;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Times Weir's own fetch client against {@code KafkaConsumer}. They take turns to read the same
 * partition in one JVM, and visit every record without decoding it. See journal/fetch-client.md.
 */
@Command(
    name = "fetch",
    description =
        "Time Weir's fetch client against KafkaConsumer, on a partition that is not growing.")
public final class FetchBench implements Callable<Integer> {

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Fetches as large as Weir's, and few polls, so that the consumer is at its best. */
  private static final Map<String, Object> TUNED =
      Map.of(
          "max.partition.fetch.bytes", 4 << 20,
          "receive.buffer.bytes", 4 << 20,
          "max.poll.records", 10_000);

  /** What one pass saw, by which the two clients are known to have read the same. */
  private static final class Seen {
    long events;
    long valueBytes;

    void add(int valueLength) {
      events++;
      valueBytes += valueLength;
    }
  }

  @Mixin private KafkaOptions kafkaOptions;

  @Option(names = "--topic", description = "Its partition 0 is read. Default: ${DEFAULT-VALUE}.")
  private String topic = "impressions";

  @Option(names = "--rounds", description = "Default: ${DEFAULT-VALUE}.")
  private int rounds = 10;

  @Override
  public Integer call() {
    KafkaSettings kafka = kafkaOptions.connect();
    TopicPartition partition = new TopicPartition(topic, 0);
    try (KafkaConsumer<byte[], byte[]> consumer = kafka.consumer(TUNED);
        BlockingBatchFetcher fetcher = new BlockingBatchFetcher(kafka, topic)) {
      consumer.assign(List.of(partition));
      long from = consumer.beginningOffsets(List.of(partition)).get(partition);
      long to = consumer.endOffsets(List.of(partition)).get(partition);
      System.out.println("CPU of the whole process, in ns an event\nround  weir  consumer");
      for (int round = 1; round <= rounds; round++) {
        long startNs = cpuNs();
        Seen own = read(fetcher, from, to);
        long betweenNs = cpuNs();
        Seen stock = read(consumer, partition, from, to);
        long endNs = cpuNs();
        if (own.events == 0 || own.events != stock.events || own.valueBytes != stock.valueBytes) {
          System.err.println("The partition is empty, or the two clients read different events.");
          return 1;
        }
        System.out.printf(
            "%5d %5d %9d%n",
            round, (betweenNs - startNs) / own.events, (endNs - betweenNs) / own.events);
      }
    }
    return 0;
  }

  private static Seen read(BlockingBatchFetcher fetcher, long from, long to) {
    Seen seen = new Seen();
    fetcher.read(
        0,
        from,
        to,
        PATIENCE,
        batch -> {
          if (batch.events() > 0) {
            for (EventBatch.Events at = batch.open(); at.next(); ) {
              seen.add(at.valueLength());
            }
          }
        });
    return seen;
  }

  private static Seen read(
      KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, long from, long to) {
    Seen seen = new Seen();
    consumer.seek(partition, from);
    while (consumer.position(partition) < to) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
        seen.add(Math.max(0, record.serializedValueSize()));
      }
    }
    return seen;
  }

  private static long cpuNs() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
