package dev.weir.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.SetupException;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.TopicNames;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A node comes back to a restored log, whose input ends have grown back and been compacted. The
 * watcher reads the real clock, so these tests call its parts with times of their own.
 */
class RestoreWatcherTest {
  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final long DAY_NS = Duration.ofDays(1).toNanos();

  private final List<ListOffsetsResultInfo> ends =
      new ArrayList<>(List.of(stored(0, 1000, 0), stored(1, 2000, 0), stored(2, 3000, 0)));
  private final List<ListOffsetsResultInfo> status = new ArrayList<>(List.of(stored(0, 500, 0)));
  private final List<ListOffsetsResultInfo> decisions = new ArrayList<>(List.of(stored(0, 600, 0)));
  private long firstEpochEnd = 3;
  private final RestoreWatcher watcher =
      new RestoreWatcher(node(), epoch -> epoch == 0 ? firstEpochEnd : 6);

  @BeforeEach
  void watchAndLoseTouch() throws ReflectiveOperationException {
    assertThat(stopsTheNode()).as("as it learns the topic's id").isFalse();
    assertThat(stopsTheNode()).as("as it sees the end").isFalse();
    noteStatus();
    status.add(stored(1, 1500, 0));
    decisions.add(stored(1, 1600, 0));
    for (int second = 0; second < 30; second++) {
      noteStatus();
    }
    Field checkedNs = RestoreWatcher.class.getDeclaredField("checkedNs");
    checkedNs.setAccessible(true);
    checkedNs.setLong(watcher, System.nanoTime() - DAY_NS);
  }

  private void noteStatus() {
    call(watcher, "noteStatus", System.nanoTime() + DAY_NS);
  }

  @Test
  void aBackupThatLacksTheLastStatusThatItSawIsNoticed() {
    restoreTo(1000);

    assertThat(stopsTheNode()).isTrue();
  }

  @Test
  void soIsOneThatHasItButLacksTheLastEnd() {
    restoreTo(2000);

    assertThat(stopsTheNode()).as("the restore stops the node").isTrue();
  }

  @Test
  void soIsOneThatUsesAnEpochAgainWhichTheNodeHadJustSeenBegin() {
    ends.add(stored(3, 4000, 1));
    assertThat(stopsTheNode()).as("as it sees a new leader").isFalse();
    noteStatus();

    restoreTo(3000);

    assertThat(stopsTheNode()).isTrue();
  }

  @Test
  void aNewLeaderAndCompactionAloneAreNoRestore() {
    restoreTo(3000);

    assertThat(stopsTheNode()).isFalse();
  }

  @Test
  void norIsAnAbsenceThatOutlastsTheStatus() {
    restoreTo(3000);
    status.removeIf(record -> record.timestamp() < 60_000);

    assertThat(stopsTheNode()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: K-48, a node exits if Kafka has no record left that it saw",
      withExceptions = AssertionError.class)
  void norIsOneThatOutlastsTheDecisionsToo() {
    restoreTo(3000);
    status.removeIf(record -> record.timestamp() < 60_000);
    decisions.clear();
    decisions.add(stored(2, 60_000, 1));

    assertThat(stopsTheNode()).isFalse();
  }

  @Test
  void theDecisionsDoNotVouchForALogThatHasOlderStatusAndLacksTheLast() {
    restoreTo(3000);
    status.removeIf(record -> record.timestamp() == 1500);

    assertThat(stopsTheNode()).isTrue();
  }

  private void restoreTo(long backupMs) {
    decisions.removeIf(record -> record.timestamp() > backupMs);
    firstEpochEnd = ends.stream().filter(record -> record.timestamp() <= backupMs).count();
    status.removeIf(record -> record.timestamp() > backupMs);
    status.add(stored(status.size(), 60_000, 1));
    ends.clear();
    ends.add(stored(5, 63_000, 1));
  }

  private boolean stopsTheNode() {
    try {
      return (boolean) call(watcher, "hasGoneBack", List.of(), System.nanoTime() + DAY_NS);
    } catch (SetupException stop) {
      return true;
    }
  }

  private static Object call(Object target, String name, Object... arguments) {
    Method method =
        Stream.of(target.getClass().getDeclaredMethods())
            .filter(each -> each.getName().equals(name))
            .findAny()
            .orElseThrow();
    return ReflectionSupport.invokeMethod(method, target, arguments);
  }

  private static ListOffsetsResultInfo stored(long offset, long stampMs, int leaderEpoch) {
    return new ListOffsetsResultInfo(offset, stampMs, Optional.of(leaderEpoch));
  }

  private static ListOffsetsResultInfo search(List<ListOffsetsResultInfo> log, Object spec) {
    ListOffsetsResultInfo last = log.get(log.size() - 1);
    if (spec instanceof OffsetSpec.TimestampSpec) {
      long leastMs = (long) call(spec, "timestamp");
      return log.stream()
          .filter(record -> record.timestamp() >= leastMs)
          .findFirst()
          .orElse(new ListOffsetsResultInfo(-1, -1, Optional.empty()));
    }
    return spec instanceof OffsetSpec.LatestSpec
        ? new ListOffsetsResultInfo(last.offset() + 1, -1, last.leaderEpoch())
        : last;
  }

  private ListOffsetsResult listOffsets(Map<?, ?> asked) {
    var partition = (TopicPartition) asked.keySet().iterator().next();
    var log =
        Map.of(TOPICS.status(), status, TOPICS.decisions(), decisions)
            .getOrDefault(partition.topic(), ends);
    return new ListOffsetsResult(
        Map.of(partition, KafkaFuture.completedFuture(search(log, asked.get(partition)))));
  }

  private static DescribeTopicsResult describeEnds() {
    var topic =
        new TopicDescription(TOPICS.inputEnds(), false, List.of(), Set.of(), new Uuid(7, 7));
    return new DescribeTopicsResult(
        null, Map.of(topic.name(), KafkaFuture.completedFuture(topic))) {};
  }

  private NodeContext node() {
    var admin =
        (Admin)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Admin.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "listOffsets" -> listOffsets((Map<?, ?>) arguments[0]);
                      case "describeTopics" -> describeEnds();
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    return new NodeContext(
        "node", null, null, null, false, null, 0, null, null, TOPICS, admin, null, null, null, null,
        null, null, null, null);
  }
}
