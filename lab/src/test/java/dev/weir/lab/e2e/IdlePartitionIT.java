package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdlePartitionIT {

  private static final String JOB =
      """
      topic: impressions
      fields:
        cost: {type: integer, min: 0, max: 9999}
      queries:
        spend:
          sql: SELECT SUM(cost) AS spend FROM impressions GROUP BY TUMBLE(INTERVAL '10' SECOND)
      """;

  @TempDir private Path folder;

  @Test
  void anOutageIsRecountedThoughAnIdlePartitionsEventsHaveAllExpired() throws Exception {
    try (Site site = new Site(folder, "2s", JOB);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(2, "LogAppendTime");
      producer.send(new ProducerRecord<>(site.input(), 1, null, "{\"cost\":1}")).get();
      site.startNode("--roles", "merger");
      ChildProcess reader = site.startNode("--roles", "reader");
      site.awaitWindows(windows -> windows.stream().anyMatch(window -> window.reasons().isEmpty()));
      site.expire(site.input());
      reader.kill();
      site.awaitWindowsPast(System.currentTimeMillis() + 2 * Site.WINDOW_MS);
      long sentMs =
          producer
              .send(new ProducerRecord<>(site.input(), 0, null, "{\"cost\":7654}"))
              .get()
              .timestamp();
      long fromMs = sentMs - sentMs % Site.WINDOW_MS;
      site.awaitWindowsPast(fromMs + Site.WINDOW_MS);

      assertThat(site.run("recount", "--from", fromMs, "--to", fromMs + Site.WINDOW_MS))
          .contains("7654");

      site.startNode("--roles", "reader");
      await()
          .atMost(Site.PATIENCE)
          .until(() -> Impressions.total(site.results(site.topics().recounts()), "spend") == 7654);
    }
  }
}
