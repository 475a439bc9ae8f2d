package dev.weir.lab.faults;

import static dev.weir.lab.faults.WatchedJob.PATIENCE;
import static dev.weir.lab.faults.WatchedJob.WINDOW_MS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.core.loss.InputGaps;
import dev.weir.kafka.probe.TopicLeadersProbe;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.lab.faults.rig.Wait;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ElectLeadersOptions;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers that do not flush the input are restarted one at a time. */
class RollingRestartIT {

  @Test
  void noTimeIsInDoubtWhetherTheyAreStoppedOrKilledOrTheNodeIsPausedOrDown(@TempDir Path folder)
      throws Exception {
    try (var job = new WatchedJob(folder, 3, false)) {
      List<FaultableHost> brokers = job.cluster.brokers();
      job.startNode();
      long fromMs = WatchedJob.windowOf(System.currentTimeMillis());
      job.awaitResult(job.send());

      job.awaitMarks();
      job.node.kill();
      brokers.get(0).stop();
      rejoin(job, brokers.get(0));
      electPreferredLeaders(job);
      assertThat(job.gaps()).as("with no node").isEqualTo(InputGaps.NONE);
      job.startNode();

      brokers.get(0).stop();
      rejoin(job, brokers.get(0));
      brokers.get(1).kill();
      rejoin(job, brokers.get(1));
      job.awaitWatchPast(System.currentTimeMillis());
      job.node.pause();
      brokers.get(2).kill();
      rejoin(job, brokers.get(2));
      job.node.resume();
      long toMs = job.send() + WINDOW_MS;
      job.awaitWatchPast(toMs);

      assertThat(job.gaps()).isEqualTo(InputGaps.NONE);
      assertThat(job.bill(fromMs, toMs)).isEqualTo(6);

      job.node.kill();
      brokers.forEach(FaultableHost::kill);
      job.cluster.startBrokers();
      assertThat(job.gaps().doubts()).as("once all have restarted unwatched").isNotEmpty();
    }
  }

  @Test
  void itIsIfTheOneThatRestartsMayHaveBeenAloneInSyncUnseen(@TempDir Path folder) throws Exception {
    try (var job = new WatchedJob(folder, 3, false)) {
      List<FaultableHost> brokers = job.cluster.brokers();
      set(job, "min.insync.replicas", "1");
      job.startNode();
      job.awaitMarks();

      job.node.kill();
      brokers.get(0).stop();
      rejoin(job, brokers.get(0));
      assertThat(job.gaps().doubts()).as("with no node").isNotEmpty();

      set(job, "unclean.leader.election.enable", "true");
      WatchedJob.acceptAll(job.cluster.kafka());
      job.startNode();
      job.awaitWatchPast(System.currentTimeMillis() + WINDOW_MS);
      brokers.forEach(FaultableHost::pause);
      long silentMs = System.currentTimeMillis();
      Wait.untilTime(silentMs + 10_000);
      brokers.get(1).kill();
      brokers.get(0).resume();
      brokers.get(2).resume();
      rejoin(job, brokers.get(1));
      job.awaitWatchPast(System.currentTimeMillis());
      assertThat(job.gaps().isInDoubt(silentMs + 5000, silentMs + 5001))
          .as("with a node that heard nothing")
          .isTrue();
    }
  }

  @Test
  void itIsIfAnElectionWasForcedUnseenThoughNoneRestarted(@TempDir Path folder) throws Exception {
    var first = new TopicPartition(WatchedJob.INPUT, 0);
    try (var job = new WatchedJob(folder, 3, false)) {
      List<FaultableHost> brokers = job.cluster.brokers();
      set(job, "min.insync.replicas", "1");
      try (TopicAdmin admin = new TopicAdmin(job.cluster.kafka())) {
        admin.reassign(Map.of(first, List.of(0, 1)));
      }
      job.startNode();
      job.awaitMarks();
      job.node.kill();

      brokers.get(1).pause();
      await().atMost(PATIENCE).ignoreExceptions().until(() -> firstInSync(job).equals(Set.of(0)));
      long aloneMs = System.currentTimeMillis();
      brokers.get(0).pause();
      brokers.get(1).resume();
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(
              () -> {
                try (Admin admin = job.cluster.kafka().admin()) {
                  var soon = new ElectLeadersOptions().timeoutMs(2000);
                  admin.electLeaders(ElectionType.UNCLEAN, Set.of(first), soon).partitions().get();
                }
                return firstInSync(job).equals(Set.of(1));
              });
      brokers.get(0).resume();
      awaitAllInSync(job);

      assertThat(job.gaps().isInDoubt(aloneMs, aloneMs + 1)).isTrue();
    }
  }

  private static Set<Integer> firstInSync(WatchedJob job) {
    var leaders = TopicLeadersProbe.await(job.cluster.kafka(), WatchedJob.INPUT);
    return leaders.terms().get(0).placement().isr().stream().map(Node::id).collect(toSet());
  }

  private static void set(WatchedJob job, String setting, String value) {
    try (TopicAdmin admin = new TopicAdmin(job.cluster.kafka())) {
      admin.set(WatchedJob.INPUT, Map.of(setting, value));
    }
  }

  private static void electPreferredLeaders(WatchedJob job) throws Exception {
    try (Admin admin = job.cluster.kafka().admin()) {
      admin.electLeaders(ElectionType.PREFERRED, null).partitions().get();
    }
  }

  private static void rejoin(WatchedJob job, FaultableHost broker) {
    broker.start();
    awaitAllInSync(job);
  }

  private static void awaitAllInSync(WatchedJob job) {
    try (Admin admin = job.cluster.kafka().admin()) {
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(
              () ->
                  admin
                      .describeTopics(admin.listTopics().names().get())
                      .allTopicNames()
                      .get()
                      .values()
                      .stream()
                      .flatMap(topic -> topic.partitions().stream())
                      .allMatch(each -> each.isr().size() == each.replicas().size()));
    }
  }
}
