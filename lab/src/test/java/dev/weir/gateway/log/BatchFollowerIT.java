package dev.weir.gateway.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.follow.BatchFollower;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It is in the lab because it needs a broker. */
class BatchFollowerIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String TOPIC = "results";

  @Test
  void aFollowerThatSleptThroughATruncationNoticesThoughTheLogHasGrownAgain(@TempDir Path folder)
      throws Exception {
    long[] position = {0};
    try (LocalKafka kafka = LocalKafka.in(folder).heap("400m").start();
        Admin admin = kafka.settings().admin();
        var follower =
            new BatchFollower(kafka.settings(), TOPIC, position, (batch, partition) -> {})) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
      write(kafka, 2);
      readTo(follower, position, 2);

      kafka.broker(0).kill();
      Path log = kafka.broker(0).dataDir().resolve(TOPIC + "-0/" + "0".repeat(20) + ".log");
      Files.write(log, new byte[0]);
      kafka.broker(0).start();
      kafka.awaitReady();
      write(kafka, 3);

      assertThatThrownBy(() -> readTo(follower, position, 3))
          .isInstanceOf(OffsetOutOfRangeException.class);
    }
  }

  private static void write(LocalKafka kafka, int batches) {
    try (var producer = kafka.settings().producer(Map.of())) {
      for (int i = 0; i < batches; i++) {
        KafkaFutures.await(producer.send(new ProducerRecord<>(TOPIC, new byte[1])));
      }
    }
  }

  private static void readTo(BatchFollower follower, long[] position, long offset) {
    await()
        .atMost(PATIENCE)
        .pollInSameThread()
        .until(
            () -> {
              follower.poll(any -> true, BatchFollower.WAIT_MS);
              return position[0] >= offset;
            });
  }
}
