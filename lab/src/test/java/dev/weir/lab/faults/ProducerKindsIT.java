package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.Inbox;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicFollower;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.produce.Producers;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.PowerCutEmulator;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.lab.faults.rig.Wait;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each kind of producer and follower, on three brokers that are slow to give one another up. */
class ProducerKindsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final TopicPartition PARTITION = new TopicPartition("written", 0);
  private static final int LEADER = 1;
  private static final int FOLLOWER = 2;

  /** Twice the request timeout of a patient client, and more. */
  private static final long SLOW_MS = 12_000;

  private static final Map<String, ProducerKind> KINDS =
      Map.of(
          "in order", ProducerKind.IN_ORDER,
          "bulk", ProducerKind.BULK,
          "control", ProducerKind.CONTROL,
          "prompt", ProducerKind.prompt(PATIENCE),
          "once", ProducerKind.once(PATIENCE));

  private record Writer(String name, Producer<byte[], byte[]> producer) {}

  @TempDir private Path folder;
  private TestCluster cluster;
  private KafkaSettings kafka;
  private List<Writer> writers = List.of();
  private List<Inbox> followers = List.of();

  private void start(int sessionMs) throws Exception {
    var settings = Map.of("broker.session.timeout.ms", Integer.toString(sessionMs));
    cluster =
        new TestCluster(
            new TestCluster.Spec(
                folder, folder, 0, 1, false, 0, false, true, false, false, settings));
    cluster.startBrokers();
    kafka = cluster.kafka().patient();
    try (Admin admin = kafka.admin()) {
      var topic = new NewTopic(PARTITION.topic(), Map.of(0, List.of(LEADER, FOLLOWER, 0)));
      admin.createTopics(List.of(topic)).all().get();
    }
    writers =
        KINDS.keySet().stream()
            .map(name -> new Writer(name, Producers.open(kafka, KINDS.get(name))))
            .toList();
    followers =
        Stream.of(TopicFollower.Lane.values())
            .map(lane -> new Inbox(kafka, lane, PARTITION, FollowFrom.BEGINNING))
            .toList();
    awaitAll(send("before"));
    followersHear("before");
  }

  @AfterEach
  void stop() {
    writers.forEach(writer -> writer.producer.close(Duration.ZERO));
    followers.forEach(Inbox::close);
    cluster.close();
  }

  @Test
  void aWriteThatIsSlowToBeReplicatedIsAppendedOnce() throws Exception {
    start(120_000);
    FaultableHost follower = cluster.brokers().get(FOLLOWER);

    follower.pause();
    List<Future<?>> sent = send("slow");
    Wait.millis(SLOW_MS);
    assertThat(sent).noneMatch(Future::isDone);
    follower.resume();

    awaitAll(sent);
    followersHear("slow");
    assertThat(inLog())
        .filteredOn(text -> text.startsWith("slow"))
        .containsExactlyInAnyOrderElementsOf(ofAll("slow"));
  }

  @Test
  void allLeaveAFrozenLeader() throws Exception {
    start(9000);

    cluster.brokers().get(LEADER).pause();

    awaitAll(send("frozen"));
    followersHear("frozen");
  }

  @Test
  void allGoOnAfterAPowerCutThatLosesTheirLastWrites() throws Exception {
    start(9000);
    try (TopicAdmin admin = new TopicAdmin(kafka)) {
      PowerCutEmulator power = new PowerCutEmulator(cluster, admin);
      power.writeBack();
      awaitAll(send("lost"));

      assertThat(power.cut(0).get(PARTITION.topic())).isPositive();
    }

    awaitAll(send("after"));
    assertThat(inLog()).containsAll(ofAll("after")).doesNotContainAnyElementsOf(ofAll("lost"));
    awaitAll(send("later"));
    followersHear("later");
  }

  private List<Future<?>> send(String word) {
    List<Future<?>> sent = new ArrayList<>();
    for (Writer writer : writers) {
      byte[] value = (word + " " + writer.name).getBytes(UTF_8);
      sent.add(writer.producer.send(new ProducerRecord<>(PARTITION.topic(), 0, null, value)));
    }
    return sent;
  }

  private static List<String> ofAll(String word) {
    return KINDS.keySet().stream().map(name -> word + " " + name).toList();
  }

  private static void awaitAll(List<Future<?>> sent) throws Exception {
    for (Future<?> each : sent) {
      each.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private void followersHear(String word) {
    for (Inbox follower : followers) {
      Set<String> heard = new HashSet<>();
      await()
          .atMost(PATIENCE)
          .until(
              () -> {
                follower.take(0).forEach(record -> heard.add(new String(record.value(), UTF_8)));
                return heard.containsAll(ofAll(word));
              });
    }
  }

  private List<String> inLog() {
    List<String> all = new ArrayList<>();
    try (TopicReader reader = new TopicReader(kafka)) {
      reader.readAll(
          PARTITION.topic(), RecordSink.of(record -> all.add(new String(record.value(), UTF_8))));
    }
    return all;
  }
}
