package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node has room for the cuts of about 400 windows. */
class LongBacklogIT {

  private static final int WINDOWS = 600;
  private static final int WINDOWS_CHECKED = 10;
  private static final String EVENT =
      """
      {"region":"eu","cost_micros":7,"type":"impression","campaign_id":"c"}""";

  @Test
  void windowsWhoseCutsAreForgottenHaveExactResults(@TempDir Path folder) throws Exception {
    try (Site site = new Site(folder, "60s", JobFile.defaultText() + "\nshards: 1\n");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(300, "CreateTime");
      long nowMs = JobFile.parse(site.jobText()).windowOf(System.currentTimeMillis());
      long fromMs = nowMs - WINDOWS * Site.WINDOW_MS;
      long toMs = fromMs + WINDOWS_CHECKED * Site.WINDOW_MS;
      for (long atMs = fromMs; atMs < nowMs; atMs += Site.WINDOW_MS) {
        var unused = producer.send(new ProducerRecord<>(site.input(), 0, atMs, null, EVENT));
      }
      producer.flush();
      site.limitHeap("128m");
      site.startNode("--exact", "--roles", "reader,merger", "--start", fromMs);

      var windows =
          site.awaitWindows(
              all -> all.stream().filter(it -> it.windowStart() < toMs).count() == WINDOWS_CHECKED);

      assertThat(windows)
          .filteredOn(window -> window.windowStart() < toMs)
          .allMatch(window -> window.reasons().isEmpty() && window.events() == 1);
    }
  }
}
