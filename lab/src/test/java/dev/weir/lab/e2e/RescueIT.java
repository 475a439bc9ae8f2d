package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.lab.faults.rig.Wait;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds nodes to the real deadline of 2 s, on a load so light that a small machine keeps up. */
@Tag("real-deadline")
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
      ChildProcess doomed = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      ChildProcess survivor = site.startNode();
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

  @Test
  void anOpenTransactionCostsOnlyItsOwnEventsAndANewPartitionNone() throws Exception {
    try (Site site = new Site(folder, "2s");
        Admin admin = site.kafka().admin();
        var plain = Impressions.producer(Map.of());
        var lingering = Impressions.producer(Map.of("transactional.id", site.input()))) {
      site.createInput(2, "LogAppendTime");
      lingering.initTransactions();
      Impressions sent = new Impressions(site.input());
      site.startNode();
      site.awaitWindows(
          windows -> {
            sent.send(plain, 100, 2);
            return windows.size() > 2 * WARM_WINDOWS;
          });

      // The transaction is in two windows' way, and nothing follows the second to close it.
      long startMs = startOfNextWindow();
      lingering.beginTransaction();
      sent.send(plain, 100, 2);
      sent.send(lingering, 5, 1);
      sent.send(plain, 100, 2);
      Wait.untilTime(startMs + Site.WINDOW_MS + 100);
      sent.send(lingering, 3, 1);
      sent.send(plain, 100, 2);
      site.awaitWindowsPast(startMs);
      lingering.commitTransaction();
      assertThat(counts(site, startMs)).containsExactly(205L, 5L);
      assertThat(counts(site, startMs + Site.WINDOW_MS)).containsExactly(103L, 3L);

      // The group looks for new partitions only every five seconds.
      long widenedMs = startOfNextWindow();
      admin.createPartitions(Map.of(site.input(), NewPartitions.increaseTo(3))).all().get();
      try (var informed = Impressions.producer(Map.of())) {
        sent.send(informed, 90, 3);
      }
      assertThat(site.awaitWindowsPast(System.currentTimeMillis() + Site.WINDOW_MS))
          .filteredOn(window -> window.windowStart() >= widenedMs)
          .allMatch(window -> window.reasons().isEmpty() && !window.late());
      site.verify();
    }
  }

  private static long startOfNextWindow() {
    long startMs = (System.currentTimeMillis() / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
    Wait.untilTime(startMs + 50);
    return startMs;
  }

  /** A window's events, and how many of them are missing; -1 if that is unknown. */
  private static List<Long> counts(Site site, long windowMs) {
    return site.results(site.topics().results()).stream()
        .filter(result -> !result.isRow())
        .map(RawResultRecord::json)
        .filter(json -> json.path("window_start").asLong() == windowMs)
        .map(json -> List.of(json.path("events").asLong(), json.path("events_missing").asLong(-1)))
        .findFirst()
        .orElseThrow();
  }
}
