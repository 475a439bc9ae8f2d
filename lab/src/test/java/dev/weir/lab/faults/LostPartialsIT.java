package dev.weir.lab.faults;

import static dev.weir.lab.faults.WatchedJob.INPUT;
import static dev.weir.lab.faults.WatchedJob.PATIENCE;
import static dev.weir.lab.faults.WatchedJob.WINDOW_MS;
import static dev.weir.lab.faults.WatchedJob.windowOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.core.merge.MergeDecision;
import dev.weir.core.sample.LossNote;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.DecisionsTopicReader;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TopicAdmin;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The partials' log loses records that it had acknowledged. */
class LostPartialsIT {

  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final TopicPartition PARTIALS = new TopicPartition(TOPICS.partials(), 0);

  @TempDir private Path folder;

  @Test
  void aLossIsNotedAndStillCountsOnceItsPartialIsGone() throws Exception {
    try (WatchedJob job = WatchedJob.onALoneBroker(folder, /* isFlushed= */ true)) {
      job.startNode();
      job.awaitResult(job.send());

      job.node.pause();
      long seenByOldMergerMs = noteALoss(job);
      job.broker.kill();
      job.broker.cutLog(PARTIALS, 1);
      job.cluster.startBrokers();
      job.node.resume();
      assertIsLossy(job, seenByOldMergerMs);

      job.node.kill();
      long seenByNewMergerMs = noteALoss(job);
      job.node.start();
      assertIsLossy(job, seenByNewMergerMs);

      job.awaitResult(job.send());
      job.broker.kill();
      job.broker.cutLog(new TopicPartition(INPUT, 0), 0);
      job.cluster.startBrokers();
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  job.read(TOPICS.decisions(), LossNote::parse).stream()
                      .anyMatch(note -> note.partialId() != note.windowMs()));
    }
  }

  /** Leaves what a reader does whose partial is then lost, for a window that is yet to begin. */
  private static long noteALoss(WatchedJob job) {
    long windowMs = windowOf(System.currentTimeMillis()) + 2 * WINDOW_MS;
    var span = new OffsetSpan(0, 0, 0, true, true, true);
    byte[] note = new LossNote(windowMs, windowMs, List.of(span)).toBytes();
    var record = new ProducerRecord<>(TOPICS.decisions(), 0, TopicNames.lossNoteKey(), note);
    String id = JobManifest.read(job.cluster.kafka(), TOPICS).orElseThrow().id();
    try (var producer = job.cluster.kafka().producer(Map.of())) {
      KafkaFutures.await(producer.send(JobIdHeader.mark(record, id)));
    }
    return windowMs;
  }

  private static void assertIsLossy(WatchedJob job, long windowMs) {
    assertThat(job.awaitResult(windowMs).path("reasons").toString()).contains("missing_input");
    List<MergeDecision> decisions = new ArrayList<>();
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              try (var log = new DecisionsTopicReader(job.cluster.kafka(), TOPICS)) {
                log.forEachResult(decisions::add);
              }
              decisions.removeIf(decision -> decision.windowMs() != windowMs);
              return !decisions.isEmpty();
            });
    assertThat(decisions.get(0).used()).singleElement().matches(MergeDecision.Used::lossy);
  }

  @Test
  void aShardGoesOnFromAStaleReplicaWhileTheOneThatHasAllItsPartialsIsDown() throws Exception {
    try (WatchedJob job = new WatchedJob(folder, 3, /* fakeClocks= */ false)) {
      job.startNode();
      job.awaitResult(job.send());
      List<Integer> pair;
      try (TopicAdmin admin = new TopicAdmin(job.cluster.kafka())) {
        pair = admin.replicas(TOPICS.partials()).get(PARTIALS);
      }
      assertThat(pair).hasSize(2);
      FaultableHost stale = job.cluster.brokers().get(pair.get(0));

      stale.kill();
      awaitOnlyInSync(job, pair.get(1));
      job.awaitResult(windowOf(System.currentTimeMillis()) + WINDOW_MS);
      job.cluster.brokers().get(pair.get(1)).kill();
      stale.start();

      awaitOnlyInSync(job, pair.get(0));
      job.awaitResult(windowOf(System.currentTimeMillis()) + WINDOW_MS);
    }
  }

  private static void awaitOnlyInSync(WatchedJob job, int broker) {
    try (Admin admin = job.cluster.kafka().admin()) {
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(
              () ->
                  KafkaFutures.await(
                          admin.describeTopics(List.of(TOPICS.partials())).allTopicNames())
                      .get(TOPICS.partials())
                      .partitions()
                      .get(0)
                      .isr()
                      .stream()
                      .map(Node::id)
                      .toList()
                      .equals(List.of(broker)));
    }
  }
}
