package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.BrokerProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search for a torn commit is dear, and is made only if Kafka may have forgotten something. */
class ClaimAfterFailoverIT {

  private static final String NAME = "output";
  private static final AtomicInteger CONSUMERS = new AtomicInteger();

  /** After this a claim no longer trusts the last survey. */
  private static final Duration STALE = Duration.ofMillis(5100);

  @Test
  void oneBrokersDeathCallsForNoSearchAndThatOfAllDoes(@TempDir Path folder) {
    try (LocalKafka cluster = LocalKafka.in(folder).brokers(3).heap("400m").start()) {
      var kafka =
          new KafkaSettings(
              cluster.bootstrap(), Map.of("interceptor.classes", Counter.class.getName()));
      try (Admin admin = ProvenAdmin.of(kafka)) {
        KafkaFutures.await(admin.createTopics(List.of(new NewTopic(NAME, 2, (short) 3))).all());
        var id = new TransactionalId(kafka, admin, NAME, TransactionalId.partitionsOf(2, NAME));
        try (var writer =
            new FencedWriter(cluster.settings(), id, () -> WriterTimeouts.OF_RESULTS)) {
          claim(writer);
          assertThat(searchesInAClaim(writer)).isZero();

          var described = admin.describeTransactions(List.of(NAME)).description(NAME);
          cluster.broker(KafkaFutures.await(described).coordinatorId()).kill();
          assertThat(searchesInAClaim(writer)).isZero();

          cluster.brokers().forEach(BrokerProcess::kill);
          cluster.brokers().forEach(BrokerProcess::start);
          assertThat(searchesInAClaim(writer)).isPositive();
        }
      }
    }
  }

  private static int searchesInAClaim(FencedWriter writer) {
    CONSUMERS.set(0);
    await().pollDelay(STALE).atMost(Site.PATIENCE).until(() -> true);
    claim(writer);
    return CONSUMERS.get();
  }

  private static void claim(FencedWriter writer) {
    var record = new ProducerRecord<byte[], byte[]>(NAME, 0, null, new byte[1]);
    await().atMost(Site.PATIENCE).ignoreExceptions().until(() -> writer.claim(record) >= 0);
  }

  /** Counts consumers. */
  public static final class Counter implements ConsumerInterceptor<byte[], byte[]> {
    @Override
    public void configure(Map<String, ?> settings) {
      CONSUMERS.incrementAndGet();
    }

    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void close() {}
  }
}
