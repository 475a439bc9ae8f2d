package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableRows;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    copyAsRow7();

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

  @ParameterizedTest
  @CsvSource({"false, acme, no row", "true, unknown, unknown"})
  void aDroppedRowComesBackUnlessALaterRecordMayHaveDeletedIt(
      boolean isTrimmedAgain, String ofA, String ofB) {
    site.put("a", "a", "acme");
    site.put("b", "b", "bolt");
    site.topic.trim(site.settle());
    site.writeAsOlderBuild(
        Stream.of("a", "b")
            .map(key -> new RowChange(key.getBytes(UTF_8), null, site.nowMs))
            .toList());
    site.delete("b");
    site.writeAsOlderBuild(List.of());
    site.topic.trim(isTrimmedAgain ? site.nowMs + 1 : 0);

    assertThat(site.ownersOf("a", "b")).containsExactly(ofA, ofB);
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

  @Test
  void onlyAMisreadRowIsSuspectAndOnlyUntilItIsWrittenAgain() {
    site.put("1", "a", "acme");
    site.settle();
    misreadRow7();
    long wrongMs = site.settle();
    site.put("7", "7", "zeta");
    site.put("2", "b", "bolt");
    long mendedMs = site.settle();

    assertThat(suspectsAt(wrongMs)).containsExactly("7");
    assertThat(suspectsAt(mendedMs)).isEmpty();
  }

  @Test
  void afterAMisreadRowSoIsOneWhoseRecordIsGone() {
    site.settle();
    misreadRow7();
    site.put("a", "a", "acme");
    long paneMs = site.settle();
    site.put("a", "a", "bolt");
    site.settle();
    site.topic.compact(site.nowMs);

    assertThat(suspectsAt(paneMs)).containsExactly("a", "7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewColumnThatRevivedOneRowAndLostAnotherIsFoundOut(boolean inherits) {
    site.inherits = inherits;
    site.put("b", "b", "bolt");
    long expiredMs = site.settle();
    site.run(2000);
    site.put("a", "a", "acme");
    site.put("7", "7", "zeta");
    site.settle();
    site.topic.addPartition();
    site.delete("a");
    site.settle();
    site.topic.compact(site.nowMs + 2 * MemoryTableTopic.TOMBSTONE_LIFE_MS);
    site.topic.trim(0, expiredMs);
    site.delete("7");
    site.changeColumns();
    long paneMs = site.settle();

    assertThat(site.auditAsOlderBuilds()).hasSize(inherits ? 0 : 1);
    assertThat(suspectsAt(paneMs)).isEqualTo(inherits ? List.of() : List.of("a", "b"));
    site.writeAsOlderBuild(List.of());
    assertThat(site.ownersOf("a", "b")).containsExactly(TableSimulation.NO_ROW, "bolt");
  }

  @Test
  void aChangeThatMissedTheSecondOfShorterPanesSpoilsOnlyThoseThatWereSettled() {
    site.put("a", "a", "acme");
    site.settle();
    long changedMs = site.nowMs;
    long settledMs = site.history.settledMs();
    site.put("a", "a", "zeta");
    site.settle();

    assertThat(site.auditAsOlderBuilds()).isEmpty();
    assertThat(site.auditAsOlderBuilds(10).spans())
        .singleElement()
        .matches(span -> span.fromMs() <= changedMs + 20 && span.toMs() == settledMs + 1);
  }

  /** The two sites have the same history and the same topic, so no audit can tell them apart. */
  @ParameterizedTest
  @ValueSource(strings = {"{'id':null,'owner':'zeta'}", "{'id':'7','owner':'zeta'}"})
  void aMisreadRecordThatIsGoneLooksLikeOneThatWasReadRightly(String value) {
    site.settle();
    site.topic.write("7", value, site.nowMs);
    copyAsRow7();
    site.settle();
    site.put("7", "7", "acme");
    site.settle();
    site.topic.compact(site.nowMs);

    assertThat(site.auditAsOlderBuilds()).isEmpty();
  }

  private void misreadRow7() {
    site.topic.write("7", "{'id':null,'owner':'zeta'}", site.nowMs);
    copyAsRow7();
  }

  private void copyAsRow7() {
    byte[] value = "{\"owner\":\"zeta\"}".getBytes(UTF_8);
    long fromMs = site.history.settledMs() + 1;
    site.writeAsOlderBuild(
        List.of(new RowParser(site.table).parse("7".getBytes(UTF_8), value, fromMs, any -> null)));
  }

  private List<String> suspectsAt(long paneMs) {
    TableRows suspects = site.auditAsOlderBuilds(TableSimulation.PANE_MS).suspects();
    return Stream.of("a", "b", "7")
        .filter(id -> !site.ownerIn(suspects, id, paneMs).equals(TableSimulation.NO_ROW))
        .toList();
  }

  private void assertWrongFrom(long fromMs) {
    assertThat(site.auditAsOlderBuilds())
        .containsExactly(new HistoryAudit.Span(fromMs, Long.MAX_VALUE));
  }
}
