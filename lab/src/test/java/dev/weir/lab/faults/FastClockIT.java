package dev.weir.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.read.InputSourceFactory;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.SkewableHostClock;
import dev.weir.query.JobFile;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FastClockIT {
  @Test
  void byArrivalANewProcessDoesNotTakeTheTimeFromOneFastBroker(@TempDir Path folder)
      throws Exception {
    assumeTrue(SkewableHostClock.isPossible(), "libfaketime is not installed");
    try (var job = new WatchedJob(folder, 3, true);
        Admin admin = job.cluster.kafka().admin()) {
      putStatusOnBrokerOne(admin);

      advance(job.cluster.brokers().get(1));
      assertThat(aheadMs(job, admin)).isCloseTo(0, within(10_000L));

      advance(job.cluster.brokers().get(2));
      assertThat(aheadMs(job, admin))
          .as("once most brokers agree")
          .isCloseTo(40_000, within(10_000L));
    }
  }

  @Test
  void norFromOneThatIsAsSlowAsItsOwnMachine(@TempDir Path folder) throws Exception {
    assumeTrue(SkewableHostClock.isPossible(), "libfaketime is not installed");
    try (var job = new WatchedJob(folder, 3, true);
        Admin admin = job.cluster.kafka().admin()) {
      putStatusOnBrokerOne(admin);

      advance(job.cluster.brokers().get(0));
      advance(job.cluster.brokers().get(2));
      assertThat(aheadMs(job, admin)).isCloseTo(40_000, within(10_000L));
    }
  }

  @Test
  void theBrokersStillVoteAfterARebalancerHasMovedTheirClockTopics(@TempDir Path folder)
      throws Exception {
    assumeTrue(SkewableHostClock.isPossible(), "libfaketime is not installed");
    try (var job = new WatchedJob(folder, 3, true);
        Admin admin = job.cluster.kafka().admin()) {
      putStatusOnBrokerOne(admin);
      for (int broker = 0; broker < 3; broker++) {
        TopicSpec clock = TopicSpec.ofClock(new TopicNames("weir").clockOf(broker));
        var moved = new NewTopic(clock.name(), Map.of(0, List.of((broker + 1) % 3)));
        admin.createTopics(List.of(moved.configs(clock.settings()))).all().get();
      }

      job.cluster.brokers().forEach(FastClockIT::advance);
      assertThat(aheadMs(job, admin)).isCloseTo(40_000, within(10_000L));
    }
  }

  @Test
  void ifKafkaRefusesTheVoteABrokerThatIsFarFromTheMachineIsDisputed(@TempDir Path folder)
      throws Exception {
    assumeTrue(SkewableHostClock.isPossible(), "libfaketime is not installed");
    try (var job = new WatchedJob(folder, 3, true);
        Admin admin = job.cluster.kafka().admin()) {
      putStatusOnBrokerOne(admin);
      advance(job.cluster.brokers().get(1));
      LogClock clock =
          InputSourceFactory.clock(
              job.cluster.kafka(),
              refusingTopics(admin),
              JobFile.parse(JobFile.defaultText()),
              true);
      var ticking = new WorkerThread("clock", clock, new CompletableFuture<>());
      try {
        clock.awaitFirstReading();
        assertThat(clock.isDisputed()).isTrue();

        job.cluster.brokers().get(1).clock().shift(0);
        await().atMost(WatchedJob.PATIENCE).until(() -> !clock.isDisputed());
      } finally {
        ticking.abandon();
      }
    }
  }

  /** Kafka has no such broker, so it refuses each new topic. */
  private static Admin refusingTopics(Admin admin) {
    var impossible = List.of(new NewTopic("impossible", Map.of(0, List.of(99))));
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (proxy, method, arguments) ->
                method.getName().equals("createTopics")
                    ? admin.createTopics(impossible)
                    : method.invoke(admin, arguments));
  }

  private static void putStatusOnBrokerOne(Admin admin) throws Exception {
    var status = new NewTopic(new TopicNames("weir").status(), Map.of(0, List.of(1)));
    admin
        .createTopics(List.of(status.configs(Map.of("message.timestamp.type", "LogAppendTime"))))
        .all()
        .get();
  }

  private static void advance(FaultableHost broker) {
    broker.clock().shift(40);
    await()
        .atMost(WatchedJob.PATIENCE)
        .until(() -> broker.readClockMs() > System.currentTimeMillis() + 20_000);
  }

  private static long aheadMs(WatchedJob job, Admin admin) {
    LogClock clock =
        InputSourceFactory.clock(
            job.cluster.kafka(), admin, JobFile.parse(JobFile.defaultText()), true);
    var ticking = new WorkerThread("clock", clock, new CompletableFuture<>());
    try {
      clock.awaitFirstReading();
      return clock.nowMs() - System.currentTimeMillis();
    } finally {
      ticking.abandon();
    }
  }
}
