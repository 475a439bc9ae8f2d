package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.faults.rig.Wait;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class LateMarkIT {

  private static final long DEADLINE_MS = 5000;

  @TempDir private Path folder;

  /** The composer writes to the first shard's partition, in transactions of its own. */
  @Test
  @ExpectedToFail(
      value = "Known issue: COMPOSE-15 and PUBLISH-2c, a result waits unmarked behind the composer",
      withExceptions = AssertionError.class)
  void aResultThatAnotherTransactionHeldBackPastItsDeadlineIsFollowedByALateMark()
      throws Exception {
    try (Site site = new Site(folder, DEADLINE_MS + "ms");
        var composer = Impressions.producer(Map.of("transactional.id", site.input()))) {
      site.createInput(1, "LogAppendTime");
      site.startNode();
      site.awaitWindows(windows -> windows.size() > 2);
      String results = site.topics().results();

      composer.initTransactions();
      composer.beginTransaction();
      composer.send(new ProducerRecord<>(results, 0, null, "{}")).get();
      Wait.millis(DEADLINE_MS + 3 * Site.WINDOW_MS);
      composer.abortTransaction();
      site.awaitWindowsPast(System.currentTimeMillis() + Site.WINDOW_MS);

      assertThat(site.results(results))
          .extracting(record -> record.json().path("kind").asText())
          .contains("late");
    }
  }
}
