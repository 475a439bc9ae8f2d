package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.JobStatusSnapshot;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.core.loss.BrokerMarks;
import dev.weir.core.loss.InputEnds;
import dev.weir.core.loss.InputGaps;
import dev.weir.engine.bill.TimeRangeRecount;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.loss.InputInspection;
import dev.weir.gateway.health.Trouble;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.query.JobFile;
import dev.weir.tools.generate.InputTopicSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** The pacing job on one node and on brokers of its own, for tests of what is in doubt. */
final class WatchedJob implements AutoCloseable {

  static final Duration PATIENCE = Duration.ofMinutes(2);
  static final long WINDOW_MS = 2000;
  static final String INPUT = "impressions";

  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final byte[] EVENT =
      "{\"type\":\"click\",\"campaign_id\":\"c\",\"region\":\"eu\",\"cost_micros\":1}"
          .getBytes(UTF_8);

  final TestCluster cluster;
  final FaultableHost node;
  final FaultableHost broker;
  private final Path folder;

  /** Starts the brokers and makes the input, with a partition for each, but starts no node. */
  WatchedJob(Path folder, int brokers, boolean fakeClocks)
      throws IOException, InterruptedException {
    this(folder, JobFile.defaultText().replace("'10' SECOND", "'2' SECOND"), brokers, fakeClocks);
  }

  /** The same for another job, which has the same topic and windows. */
  WatchedJob(Path folder, String job, int brokers, boolean fakeClocks)
      throws IOException, InterruptedException {
    this.folder = folder;
    Path file = Files.writeString(folder.resolve("job.yaml"), job);
    cluster =
        new TestCluster(
            new TestCluster.Spec(
                folder, file, 1, 2, false, 0, false, false, false, fakeClocks, Map.of()),
            new TestCluster.Placement(
                brokers,
                folder,
                List.of("-Xmx400m", "-XX:TieredStopAtLevel=1"),
                (number, command) -> command));
    node = cluster.nodes().get(0);
    broker = cluster.brokers().get(0);
    cluster.startBrokers();
    new InputTopicSpec(INPUT, brokers, 0, 0).ensure(cluster.kafka());
  }

  static WatchedJob onALoneBroker(Path folder, boolean isFlushed)
      throws IOException, InterruptedException {
    return new WatchedJob(folder, 1, false).withLog(isFlushed);
  }

  WatchedJob withLog(boolean isFlushed) {
    try (TopicAdmin admin = new TopicAdmin(cluster.kafka())) {
      admin.set(INPUT, Map.of(TopicSpec.FLUSH, Long.toString(isFlushed ? 1 : Long.MAX_VALUE)));
    }
    return this;
  }

  /** Starts the node, and waits until it has saved the input's ends. */
  void startNode() {
    node.start();
    awaitWatchPast(System.currentTimeMillis());
  }

  void awaitWatchPast(long timeMs) {
    awaitWatchPast(0, timeMs);
  }

  /** A node saves a source's ends only after the doubts that it found with them. */
  void awaitWatchPast(int source, long timeMs) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(
            () ->
                read(TOPICS.ofSource(source).inputEnds(), InputEnds::parse).stream()
                    .anyMatch(ends -> ends.watchedMs().orElse(0) > timeMs));
  }

  /** Waits until every broker has been marked, and the input has been watched since. */
  void awaitMarks() {
    await().atMost(PATIENCE).until(() -> !read(TOPICS.inputEnds(), BrokerMarks::parse).isEmpty());
    awaitWatchPast(System.currentTimeMillis());
  }

  /** Sends an event to each partition, and gives the window of the last. */
  long send() {
    try (var producer =
        cluster.kafka().producer(Map.of("max.in.flight.requests.per.connection", 1))) {
      long stampMs = 0;
      for (int partition = 0; partition < cluster.brokers().size(); partition++) {
        var event = new ProducerRecord<byte[], byte[]>(INPUT, partition, null, EVENT);
        stampMs = KafkaFutures.await(producer.send(event)).timestamp();
      }
      return windowOf(stampMs);
    }
  }

  /** How many events a bill has for the windows that start in [fromMs, toMs). */
  long bill(long fromMs, long toMs) {
    JobHistory history = history(cluster.kafka());
    var query = history.jobAt(fromMs).queries().get(0);
    return new TimeRangeRecount(cluster.kafka(), history, query, fromMs, toMs).run().events();
  }

  long bill(long windowMs) {
    return bill(windowMs, windowMs + WINDOW_MS);
  }

  /** Why a window's bill is refused, which it must be. */
  String refusal(long windowMs) {
    Throwable thrown = catchThrowable(() -> bill(windowMs));
    assertThat(thrown).isInstanceOf(TimeRangeRecount.Refusal.class);
    return thrown.getMessage();
  }

  /** Runs the command with which a message ends, word for word. */
  void runCommandIn(String message) {
    assertThat(message).contains("weir accept ");
    Object[] words = message.substring(message.indexOf("accept --")).split(" ", -1);
    try (var accept =
        ChildProcess.start(InstallDirectory.weir(words), folder.resolve("accept.log"))) {
      assertThat(accept.awaitExit(PATIENCE)).as(accept::output).isZero();
      assertThat(accept.output()).contains("Accepted");
    }
  }

  /** Changes the job, with the command. */
  void apply(Path file) {
    Object[] words = {"apply", "--bootstrap", cluster.kafka().bootstrap(), "--job", file};
    try (var apply =
        ChildProcess.start(InstallDirectory.weir(words), folder.resolve("apply.log"))) {
      assertThat(apply.awaitExit(PATIENCE)).as(apply::output).isZero();
    }
  }

  /** The first window of the job's latest version. */
  long latestVersionMs() {
    return history(cluster.kafka()).latest().firstWindowMs();
  }

  void deleteInputEnds() {
    try (Admin admin = cluster.kafka().admin()) {
      var names = List.of(TOPICS.inputEnds());
      Uuid id =
          KafkaFutures.await(admin.describeTopics(names).allTopicNames())
              .get(names.get(0))
              .topicId();
      KafkaFutures.await(admin.deleteTopics(names).all());
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  admin.listTopics().listings().get().stream()
                      .noneMatch(topic -> topic.topicId().equals(id)));
    }
  }

  /** As a node leaves that topic when it has been made again, until it notices. */
  void keepOnlyTheLastEnds() {
    var ends = new TopicPartition(TOPICS.inputEnds(), 0);
    List<ConsumerRecord<byte[], byte[]>> all = new ArrayList<>();
    try (var reader = new TopicReader(cluster.kafka(), IsolationLevel.READ_UNCOMMITTED, PATIENCE)) {
      reader.readRange(ends, 0, reader.end(ends), RecordSink.of(all::add));
    }
    deleteInputEnds();
    try (Admin admin = cluster.kafka().admin();
        var producer = cluster.kafka().producer(Map.of())) {
      KafkaFutures.await(
          admin.createTopics(List.of(new NewTopic(ends.topic(), 2, (short) 1))).all());
      var last = all.get(all.size() - 1);
      KafkaFutures.await(
          producer.send(
              new ProducerRecord<>(ends.topic(), 0, last.key(), last.value(), last.headers())));
    }
  }

  void accept(long fromMs, long toMs) {
    var unused = inspect(cluster.kafka(), input -> input.accept(fromMs, toMs));
  }

  InputGaps gaps() {
    return inspect(cluster.kafka(), input -> input.gaps(0, Long.MAX_VALUE));
  }

  static void acceptAll(KafkaSettings kafka) {
    var unused = inspect(kafka, input -> input.accept(0, Long.MAX_VALUE));
  }

  private static <T> T inspect(KafkaSettings kafka, Function<InputInspection, T> action) {
    var job = history(kafka).latest().job();
    try (Admin admin = kafka.admin();
        var input = new InputInspection(kafka, admin, job, System::currentTimeMillis, PATIENCE)) {
      return action.apply(input);
    }
  }

  /** Waits until {@code weir status} has a trouble with this in its headline. */
  Trouble awaitTrouble(String text) {
    var manifest = history(cluster.kafka()).latest();
    return await()
        .atMost(PATIENCE)
        .until(
            () ->
                JobStatusSnapshot.read(cluster.kafka(), manifest.job(), manifest)
                    .troubles()
                    .stream()
                    .filter(trouble -> trouble.headline().contains(text))
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  JsonNode awaitResult(long windowMs) {
    return awaitWindow(TOPICS.results(), windowMs);
  }

  JsonNode awaitRecount(long windowMs) {
    return awaitWindow(TOPICS.recounts(), windowMs);
  }

  boolean isRecounted(long windowMs) {
    return window(TOPICS.recounts(), windowMs).isPresent();
  }

  private JsonNode awaitWindow(String topic, long windowMs) {
    return await()
        .atMost(PATIENCE)
        .until(() -> window(topic, windowMs), Optional::isPresent)
        .orElseThrow();
  }

  private Optional<JsonNode> window(String topic, long windowMs) {
    return read(topic, value -> RawResultRecord.parse(value, 0)).stream()
        .filter(record -> !record.isRow() && record.windowStart() == windowMs)
        .map(RawResultRecord::json)
        .findFirst();
  }

  <T> List<T> read(String topic, Function<byte[], Optional<T>> parser) {
    List<T> records = new ArrayList<>();
    try (var reader =
        new CommittedRecordReader<>(
            cluster.kafka(), topic, 0, (value, ms) -> parser.apply(value))) {
      while (!reader.isCaughtUp()) {
        records.addAll(reader.poll());
      }
    }
    return records;
  }

  private static JobHistory history(KafkaSettings kafka) {
    return JobHistory.read(kafka, TOPICS).orElseThrow();
  }

  static long windowOf(long timeMs) {
    return timeMs - timeMs % WINDOW_MS;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
