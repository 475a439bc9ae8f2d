package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.core.job.Job;
import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.e2e.SharedKafka;
import dev.weir.query.JobFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class InputTransactionWatcherIT {
  private static final String TOPIC = "first_transaction";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final KafkaSettings kafka = SharedKafka.get().settings();

  @Test
  void leadersTellOfATransactionThatNobodyHasRead() throws Exception {
    String example = Files.readString(Path.of("../examples/pacing.yaml"));
    Job job = JobFile.parse(example.replaceAll("(topic:|FROM|TABLE) impressions", "$1 " + TOPIC));
    try (Admin admin = kafka.admin();
        var plain = kafka.producer(Map.of());
        var transactional = kafka.producer(Map.of("transactional.id", TOPIC))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 2, (short) 1))).all().get();
      var event = new ProducerRecord<byte[], byte[]>(TOPIC, 1, null, new byte[1]);
      plain.send(event).get();
      assertThat(seesAnySince(0, job)).isFalse();

      transactional.initTransactions();
      transactional.beginTransaction();
      transactional.send(event).get();
      await("an open one").atMost(PATIENCE).until(() -> seesAnySince(Long.MAX_VALUE, job));

      transactional.abortTransaction();
      await("none that is old").atMost(PATIENCE).until(() -> !seesAnySince(Long.MAX_VALUE, job));
      await("one that has ended").atMost(PATIENCE).until(() -> seesAnySince(0, job));
    }
  }

  private boolean seesAnySince(long sinceMs, Job job) {
    var watcher = new InputTransactionWatcher(kafka, job, sinceMs, System::currentTimeMillis);
    watcher.step();
    watcher.finish();
    return watcher.hasSeenAny();
  }
}
