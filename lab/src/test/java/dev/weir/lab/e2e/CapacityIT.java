package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.engine.status.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CapacityIT {

  @TempDir private Path folder;

  @Test
  void aNodeWithNoLoadMeasuresItsCapacityOnEventsThatTheLogAlreadyHolds() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(2, "LogAppendTime");
      new Impressions(site.input()).send(producer, 6000, 2);
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());

      List<NodeStatus> nodes =
          await()
              .atMost(Site.PATIENCE)
              .until(
                  () -> site.status().nodes(),
                  all -> all.stream().anyMatch(node -> node.exactCapacity() > 0));

      assertThat(nodes.get(0).eventsPerSecond()).isLessThan(nodes.get(0).exactCapacity() / 100);
    }
  }
}
