package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryAuditTest {

  private final TableSimulation site =
      new TableSimulation(new StepComposer.Sizes(400, 1000, 20_000));

  @Test
  void aHistoryThatIsRightIsBelievedWhateverItsTopicHasLostSince() {
    var random = new SplittableRandom(1);
    site.topic.addPartition();
    for (int turn = 0; turn < 500; turn++) {
      String key = "k" + random.nextInt(20);
      if (random.nextInt(4) == 0) {
        site.delete(key);
      } else {
        site.put(key, "c" + random.nextInt(8), "o" + random.nextInt(3));
      }
      site.run(1 + random.nextInt(500));
    }
    site.settle();

    assertThat(site.auditAsOlderBuilds()).isEmpty();
    site.topic.compact(site.nowMs);
    assertThat(site.auditAsOlderBuilds()).isEmpty();
    site.topic.trim(1, site.nowMs);
    assertThat(site.auditAsOlderBuilds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'id':null,'owner':'zeta'}", "{'owner':'zeta','__deleted':true}"})
  void aRecordThatWasMisreadSpoilsOnlyLaterPanes(String value) {
    site.put("1", "7", "acme");
    site.settle();
    long fromMs = site.history.settledMs() + 1;
    site.topic.write("7", value, site.nowMs);
    site.writeAsOlderBuild(
        List.of(
            new RowParser(site.table)
                .parse(
                    "7".getBytes(UTF_8),
                    "{\"owner\":\"zeta\"}".getBytes(UTF_8),
                    fromMs,
                    any -> null)));

    assertWrongFrom(fromMs);
  }

  @Test
  void soDoesARowThatWasWrittenAgainAndStayedBehindItsRival() {
    site.put("A", "a", "acme");
    site.put("B", "a", "zeta");
    site.settle();
    site.put("A", "a", "acme");
    site.writeAsOlderBuild(List.of());

    assertWrongFrom(site.history.settledMs() + 1);
  }

  @Test
  void soDoesARowThatWasDroppedWhenItsRecordExpired() {
    site.put("a", "a", "acme");
    site.topic.trim(site.settle());
    site.writeAsOlderBuild(List.of(new RowChange("a".getBytes(UTF_8), null, site.nowMs)));

    assertWrongFrom(site.history.settledMs() + 1);
  }

  @Test
  void anOutageInWhichRecordsWereLostSpoilsOnlyItsOwnPanes() {
    site.put("a", "a", "acme");
    site.settle();
    long fromMs = site.history.settledMs() + 1;
    site.stop(30_000);
    site.put("a", "a", "lost");
    site.put("a", "a", "zeta");
    site.topic.compact(site.nowMs);
    long laterMs = site.settle();

    assertThat(site.auditAsOlderBuilds())
        .singleElement()
        .matches(span -> span.fromMs() == fromMs && span.toMs() < laterMs);
  }

  private void assertWrongFrom(long fromMs) {
    assertThat(site.auditAsOlderBuilds())
        .containsExactly(new HistoryAudit.Span(fromMs, Long.MAX_VALUE));
  }
}
