package dev.weir.lab.faults;

import static dev.weir.lab.faults.WatchedJob.INPUT;
import static dev.weir.lab.faults.WatchedJob.WINDOW_MS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import dev.weir.lab.faults.rig.Wait;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The input's only broker restarts, with a node watching or without. */
class UnwatchedTimeIT {

  @TempDir private Path folder;

  @Test
  void aTailThatCameAndWentUnwatchedIsFlaggedUntilAcceptedAndThenRecounted() throws Exception {
    try (var job = WatchedJob.onALoneBroker(folder, false)) {
      job.startNode();
      job.node.kill();
      long windowMs = job.send();
      job.send();
      job.broker.kill();
      job.broker.cutLog(new TopicPartition(INPUT, 0), 1);
      job.cluster.startBrokers();
      job.startNode();

      JsonNode result = job.awaitResult(windowMs);
      assertThat(result.path("reasons").toString()).contains("missing_input");
      assertThat(result.at("/unlisted/spend/high").isNull()).isTrue();
      assertThat(job.refusal(windowMs)).contains("in doubt", "weir accept");
      awaitALaterRecount(job);
      assertThat(job.isRecounted(windowMs)).isFalse();

      job.runCommandIn(job.awaitTrouble("is in doubt").advice());

      JsonNode recount = job.awaitRecount(windowMs);
      assertThat(recount.path("reasons")).isEmpty();
      assertThat(recount.path("events").asLong()).isEqualTo(1);
      assertThat(job.bill(windowMs)).isEqualTo(1);
    }
  }

  /** A second restart leaves a second doubt, and only that one is accepted. */
  private static void awaitALaterRecount(WatchedJob job) {
    job.awaitWatchPast(System.currentTimeMillis() + WINDOW_MS);
    job.broker.kill();
    long laterMs = WatchedJob.windowOf(System.currentTimeMillis());
    job.cluster.startBrokers();
    assertThat(job.awaitResult(laterMs).path("reasons").toString()).contains("missing_input");
    job.runCommandIn(job.refusal(laterMs));
    job.awaitRecount(laterMs);
  }

  @Test
  void withNoNodeOnlyTheTimeBetweenTheEventsAroundARestartIsInDoubt() throws Exception {
    try (var job = WatchedJob.onALoneBroker(folder, false)) {
      job.startNode();
      job.node.stop();
      long earlyMs = job.send();
      assertThat(job.bill(earlyMs)).isEqualTo(1); // A stop of Weir alone leaves no doubt.
      long lastMs = job.send();
      job.broker.kill();
      job.cluster.startBrokers();
      Wait.untilTime(lastMs + 2 * WINDOW_MS);
      Wait.untilTime(job.send() + WINDOW_MS);
      long lateMs = job.send();

      assertThat(job.bill(earlyMs)).isEqualTo(1);
      assertThat(job.bill(lateMs)).isEqualTo(1);
      assertThat(job.awaitTrouble("is in doubt").advice()).contains("weir accept");
      job.runCommandIn(job.refusal(lastMs));
      assertThat(job.bill(lastMs)).isEqualTo(1);
      job.startNode();
      assertThat(job.gaps()).isEqualTo(InputGaps.NONE);
    }
  }

  @Test
  void aRestartOfWeirAloneLeavesNoDoubt() throws Exception {
    try (var job = WatchedJob.onALoneBroker(folder, false)) {
      job.startNode();
      job.node.kill();
      job.node.wipeDisk();
      long windowMs = job.send();
      job.startNode();

      assertThat(job.awaitResult(windowMs).path("reasons")).isEmpty();
      assertThat(job.gaps()).isEqualTo(InputGaps.NONE);
      assertThat(job.bill(windowMs)).isEqualTo(1);
    }
  }

  @Test
  void aRestartBeforeTheJobOrOfAWatchedBrokerThatFlushesLeavesNoDoubt() throws Exception {
    try (var job = WatchedJob.onALoneBroker(folder, true)) {
      long firstMs = job.send();
      job.broker.kill();
      job.cluster.startBrokers();
      job.startNode();
      job.send();
      job.broker.kill();
      job.cluster.startBrokers();
      long lastMs = job.send();
      job.awaitWatchPast(lastMs + WINDOW_MS);

      assertThat(job.gaps()).isEqualTo(InputGaps.NONE);
      assertThat(job.bill(firstMs, lastMs + WINDOW_MS)).isEqualTo(3);
    }
  }

  @Test
  void aDoubtOutlivesItsTopicWhetherOrNotANodeKnowsIt() throws Exception {
    try (var job = WatchedJob.onALoneBroker(folder, false)) {
      long windowMs = restartUnwatched(job);
      InputGaps recorded = job.gaps();

      job.deleteInputEnds();
      await().atMost(WatchedJob.PATIENCE).ignoreExceptions().until(job::gaps, recorded::equals);
      job.node.kill();
      job.deleteInputEnds();
      assertThat(job.refusal(windowMs)).contains("in doubt");
      job.startNode();
      job.runCommandIn(job.refusal(windowMs));
      assertThat(job.bill(windowMs)).isEqualTo(1);
    }
  }

  @Test
  void endsThatComeBeforeTheirDoubtsInANewTopicLetNoBillPass() throws Exception {
    try (var job = WatchedJob.onALoneBroker(folder, false)) {
      long windowMs = restartUnwatched(job);
      job.awaitWatchPast(System.currentTimeMillis());
      job.node.kill();
      job.keepOnlyTheLastEnds();

      assertThat(job.refusal(windowMs)).contains("in doubt");

      // Accepting some other time leaves this one in doubt.
      job.accept(windowMs - 5000, windowMs);
      assertThat(job.gaps().isInDoubt(windowMs - 5000, windowMs)).isFalse();
      job.runCommandIn(job.refusal(windowMs));
      assertThat(job.bill(windowMs)).isEqualTo(1);
      assertThat(job.gaps().doubts()).containsExactly(new InputDoubt(0, windowMs - 5001));
    }
  }

  @Test
  void aDoubtThatIsDamagedOnEveryReplicaStopsBillsUntilItIsAccepted() throws Exception {
    try (var job = WatchedJob.onALoneBroker(folder, false)) {
      long windowMs = restartUnwatched(job);
      job.node.kill();

      try (var files =
          Files.find(
              folder,
              9,
              (path, any) -> path.endsWith("weir.input-ends-1/" + "0".repeat(20) + ".log"))) {
        Path log = files.findAny().orElseThrow();
        Files.writeString(
            log,
            Files.readString(log, ISO_8859_1).replace("doubt", "d?ubt"),
            ISO_8859_1,
            StandardOpenOption.WRITE);
      }

      job.runCommandIn(job.refusal(windowMs));
      assertThat(job.bill(windowMs)).isEqualTo(1);
    }
  }

  /** Gives a window that is in a recorded doubt. */
  private static long restartUnwatched(WatchedJob job) {
    job.startNode();
    job.node.kill();
    long windowMs = job.send();
    job.broker.kill();
    job.cluster.startBrokers();
    job.startNode();
    job.awaitResult(windowMs);
    return windowMs;
  }
}
