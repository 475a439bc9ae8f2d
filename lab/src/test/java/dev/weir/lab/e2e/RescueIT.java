package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.Child;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.lab.faults.rig.Wait;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds nodes to the real deadline of 2 s, on a load so light that a small machine keeps up. */
class RescueIT {

  private static final long DEADLINE_MS = 2000;
  private static final int WARM_WINDOWS = 3;

  @TempDir private Path folder;

  /** The consumer group needs 1.5 s to notice the death, so only a rescue can pass this. */
  @Test
  void aPublisherThatDiesAtACloseWithEventsUnreportedCostsNoAnswer() throws Exception {
    try (Site site = new Site(folder, "2s");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(4, "LogAppendTime");
      Impressions sent = new Impressions(site.input());
      // Being alone at first, this node is the publisher as well as a reader.
      Child doomed = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      Child survivor = site.startNode();
      site.awaitWindows(
          windows ->
              site.status().nodes().stream().filter(n -> !n.partitions().isEmpty()).count() == 2);
      long warmMs = System.currentTimeMillis() + WARM_WINDOWS * Site.WINDOW_MS;
      site.awaitWindows(
          windows -> {
            sent.send(producer, 100, 4);
            return System.currentTimeMillis() > warmMs;
          });

      long closeMs = (System.currentTimeMillis() / Site.WINDOW_MS + 2) * Site.WINDOW_MS;
      Wait.untilTime(closeMs - 600);
      sent.send(producer, 200, 4);
      Wait.untilTime(closeMs - 200);
      doomed.kill();
      Wait.untilTime(closeMs + DEADLINE_MS);

      List<WindowSummary> windows = site.awaitWindowsPast(closeMs);
      assertThat(windows)
          .filteredOn(window -> window.windowStart() == closeMs - Site.WINDOW_MS)
          .singleElement()
          .satisfies(
              struck -> {
                assertThat(struck.events()).isEqualTo(200);
                assertThat(struck.reasons()).isEmpty();
                assertThat(struck.late()).isFalse();
                assertThat(struck.delayMs()).isLessThan(DEADLINE_MS);
              });
      assertThat(survivor.output()).contains("Rescuing partitions");
      site.verify();
    }
  }
}
