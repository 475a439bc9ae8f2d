package dev.weir.lab.stored;

import static dev.weir.lab.stored.StoredJob.PATIENCE;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.CleanupOnExit;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.stored.StoredJob.Answer;
import dev.weir.lab.stored.StoredJob.Answers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Records a fixture with rollups, a followed table and a doubt. Its arguments are those of {@link
 * StoredJobRecorder}.
 *
 * <p>The answers are for a day's last quarter of an hour, in which the table changes. After
 * midnight the totals are saved in {@link #COPY}. The broker then restarts unwatched, just after it
 * took {@link #EVENTS_IN_DOUBT}.
 */
final class StoredDayRecorder {
  static final String TABLE = "owners";
  static final String COPY = "copy";
  static final int EVENTS_IN_DOUBT = 30;

  private static final long MINUTE_MS = 60_000;

  private StoredDayRecorder() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path fixture = Path.of(arguments[1]);
    Path file = fixture.resolve("job.yaml");
    Path folder = Files.createTempDirectory("weir-stored");
    CleanupOnExit.toDelete(folder);
    long toMs = Instant.now().minus(1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.DAYS).toEpochMilli();
    long fromMs = toMs - 15 * MINUTE_MS;
    long behindMs = System.currentTimeMillis() - fromMs + MINUTE_MS;
    try (StoredJob job = new StoredJob(folder, Path.of(arguments[0]), behindMs)) {
      job.startKafka();
      createTopics(job);
      ChildProcess node = job.startNode(file, "reader,merger,gateway");
      changeOwners(job, fromMs);
      node.stop(PATIENCE);

      job.skipTo(toMs + 20 * MINUTE_MS);
      node = job.startNode(file, "reader,merger,gateway");
      Map<String, Answer> answers = new TreeMap<>();
      for (String query : List.of(arguments).subList(2, arguments.length)) {
        answers.put(query, job.answer(query, fromMs, toMs));
      }
      awaitRollups(job);
      StoredJob.succeed(job.weir("totals", "save", "--to", fixture.resolve(COPY)));
      node.stop(PATIENCE);

      raiseDoubt(job, file);
      job.save(fixture, new Answers(fromMs, toMs, job.nowMs(), answers));
    }
  }

  private static void createTopics(StoredJob job) {
    var unflushed = Map.of("message.timestamp.type", "LogAppendTime", "flush.messages", "1000000");
    var topics =
        List.of(
            new NewTopic(StoredJob.INPUT, 3, (short) 1).configs(unflushed),
            new NewTopic(TABLE, 2, (short) 1).configs(Map.of("cleanup.policy", "compact")));
    try (Admin admin = job.kafka().settings().admin()) {
      KafkaFutures.await(admin.createTopics(topics).all());
    }
    job.send(Stream.of(owner(job, "c0", "ash"), owner(job, "c1", "ash"), owner(job, "c2", "elm")));
  }

  private static ProducerRecord<String, String> owner(
      StoredJob job, String campaign, String advertiser) {
    return new ProducerRecord<>(
        TABLE, null, job.nowMs(), campaign, "{\"advertiser\":\"%s\"}".formatted(advertiser));
  }

  private static void changeOwners(StoredJob job, long fromMs) throws InterruptedException {
    job.sendUntil(fromMs + MINUTE_MS / 3);
    job.send(
        Stream.of(
            owner(job, "c0", "oak"),
            owner(job, "c3", "elm"),
            new ProducerRecord<String, String>(TABLE, null, job.nowMs(), "c2", null)));
    job.sendUntil(fromMs + MINUTE_MS);
  }

  private static void awaitRollups(StoredJob job) {
    var topics = new TopicNames("weir");
    try (var reader = new TopicReader(job.kafka().settings())) {
      for (String topic : List.of(topics.quarterHours(), topics.rollups())) {
        await().atMost(PATIENCE).until(() -> reader.end(new TopicPartition(topic, 0)) > 0);
      }
    }
  }

  private static void raiseDoubt(StoredJob job, Path file) throws InterruptedException {
    job.send(EVENTS_IN_DOUBT);
    job.kafka().broker(0).process().stop(PATIENCE);
    job.startKafka();
    ChildProcess node = job.startNode(file, "reader,merger,gateway");
    await().atMost(PATIENCE).until(() -> node.output().contains("weir accept"));
    Thread.sleep(MINUTE_MS / 2); // The windows in doubt are published.
    node.stop(PATIENCE);
  }
}
