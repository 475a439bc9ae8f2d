package dev.weir.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.CompiledJob;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.LogClock;
import dev.weir.engine.NodeContext;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.Proposals;
import dev.weir.kafka.InputPartitions;
import dev.weir.query.JobFile;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Cluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PartitionPlacerTest {
  private static final CompiledJob COMPILED = new CompiledJob(JobFile.parse(JobFile.defaultText()));
  private static final String TOPIC = COMPILED.job().topic();
  private static final InputPartitions FIRST =
      InputPartitions.of(TOPIC).covering(Map.of(TOPIC, 1, "other", 1));

  private final List<String> requests = new ArrayList<>();
  private final NodeContext node = node();
  private final PartitionPlacer placer = new PartitionPlacer(node, "", () -> null, requests::add);

  @BeforeEach
  void aPartitionGetsItsNumberJustAfterAPlacement() {
    placer.partitionCount(Cluster.empty());
    placer.placeAddedPartitions();
    assertThat(requests).isEmpty();
    Proposals.deliver(FIRST.covering(Map.of(TOPIC, 2)), node.numbering());
  }

  /** Kafka's consumer forgets a request that is made during a rebalance. */
  @Test
  void itAsksUntilItHasPlacedAnAddedPartition() {
    placer.placeAddedPartitions();
    placer.placeAddedPartitions();
    assertThat(requests).hasSize(2);

    assertThat(placer.partitionCount(Cluster.empty())).isEqualTo(3);
    placer.placeAddedPartitions();
    assertThat(requests).hasSize(2);
  }

  @Test
  void itStopsAskingOnceAnotherNodeLeads() {
    placer.placeAddedPartitions();
    placer.rebalanceEnded();
    placer.placeAddedPartitions();

    assertThat(requests).hasSize(1);
  }

  private static NodeContext node() {
    var manifest = new JobManifest(JobFile.defaultText(), 0, 1, 1, "id").withInputs(FIRST);
    var clock =
        (LogClock)
            Proxy.newProxyInstance(
                LogClock.class.getClassLoader(),
                new Class<?>[] {LogClock.class},
                (proxy, method, arguments) -> 0L);
    return new NodeContext(
        "node",
        COMPILED,
        manifest,
        new JobHistoryFollower(null, null, JobHistory.of(manifest, COMPILED.job())),
        false,
        null,
        0,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        new InputSettingsWatcher(null, null, TOPIC, manifest, clock),
        null,
        null,
        null,
        null);
  }
}
