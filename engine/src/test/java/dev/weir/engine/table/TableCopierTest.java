package dev.weir.engine.table;

import static dev.weir.engine.table.TableSimulation.NO_ROW;
import static dev.weir.engine.table.TableSimulation.PANE_MS;
import static dev.weir.engine.table.TableSimulation.UNKNOWN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TableCopierTest {

  private final TableSimulation site =
      new TableSimulation(new StepComposer.Sizes(400, 1000, 20_000));

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void ofTwoKeysWithOneJoinKeyTheLastWrittenWinsEvenWithAnUnchangedValue(long pauseMs) {
    for (String key : List.of("A", "B", "A")) {
      site.put(key, "a", key);
      site.run(pauseMs);
    }

    assertThat(site.ownersOf("a")).containsExactly("A");
  }

  @Test
  void aRowThatIsDisplacedWhileAChapterIsWrittenStaysSo() {
    fill(300, "older");
    site.run(30_000);
    long chapter = site.history.chapter().offset();
    for (int row = 299; row >= 0; row--) {
      site.put("rival" + row, "c" + row, "later");
      site.run(100);
    }

    assertThat(site.ownersOf(ids(300))).containsOnly("later");
    assertThat(site.history.chapter().offset()).isGreaterThan(chapter);
  }

  @Test
  void aRowWhoseRecordHasExpiredOutlastsOutagesAndNewColumns() {
    site.put("a", "a", "acme");
    site.topic.trim(site.settle());
    site.stop(20_000);
    assertThat(site.ownersOf("a")).containsExactly("acme");

    site.stop(20_000);
    site.put("b", "b", "lost");
    site.put("b", "b", "zeta");
    site.topic.compact(site.nowMs);
    assertThat(site.ownersOf("a", "b")).containsExactly("acme", "zeta");

    site.changeColumns();
    assertThat(site.ownersOf("a", "b", "c")).containsExactly("acme", "zeta", NO_ROW);
    assertThat(site.history.rows().badRows()).as("rows whose new column is unknown").isOne();
  }

  @Test
  void afterRecordsExpireUnreadTheRowsThatTheyMayHaveBeenStayUnknownUntilWritten() {
    site.put("a", "a", "acme");
    site.settle();
    site.stop(5000);
    site.put("b", "b", "zeta");
    site.topic.trim(site.nowMs + 1);
    assertThat(site.ownersOf("a", "b")).containsOnly(UNKNOWN);

    site.put("a", "a", "acme");
    site.delete("weir-lost-rows");
    assertThat(site.ownersOf("a", "b")).containsExactly("acme", NO_ROW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowWhoseTombstoneWasCompactedAwayUnreadIsUnknownForTheOutageAndThenDeleted(
      boolean isOnlyPaused) {
    fill(2, "acme");
    long paneMs = site.settle();
    site.delete("c0");
    site.put("brief", "brief", "zeta");
    site.delete("brief");
    if (!isOnlyPaused) {
      site.stop(0);
    }
    site.nowMs += 2 * MemoryTableTopic.TOMBSTONE_LIFE_MS;
    site.topic.compact(site.nowMs);

    assertThat(site.ownersOf("c0", "c1", "brief")).containsExactly(NO_ROW, "acme", NO_ROW);
    assertThat(List.of("c0", "brief"))
        .map(id -> site.ownerOf(id, paneMs + 10_000))
        .containsOnly(UNKNOWN);
  }

  @Test
  void aNewColumnDoesNotReviveTheValueBeforeAnUnreadableOne() {
    site.put("a", "a", "acme");
    site.settle();
    site.topic.write("a", "{'id':'a','owner':'bolt',}", site.nowMs);
    site.settle();
    site.changeColumns();

    assertThat(site.ownersOf("a")).containsExactly(UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({
    "LOG_APPEND_TIME, false, old",
    "LOG_APPEND_TIME, true, old",
    "CREATE_TIME, false, unknown",
    "CREATE_TIME, true, unknown"
  })
  void aLateFirstCopyOfNewColumnsGivesNoPaneARowThatWasWrittenAfterItBegan(
      TimestampType stamps, boolean oldHistoryHasIt, String owner) {
    site.topic.stamps = stamps;
    site.put("a", "a", "old");
    site.put("idle", "idle", "old");
    long paneMs = site.settle() + PANE_MS;
    site.nowMs = paneMs + 900;
    site.put("a", "a", "new");
    site.nowMs += PANE_MS;
    if (oldHistoryHasIt) {
      site.settle();
    }
    site.changeColumnsFrom(paneMs, () -> {});

    assertThat(site.ownersOf("a")).containsExactly("new");
    assertThat(site.ownerOf("a", paneMs)).isEqualTo(owner);
    assertThat(site.ownerOf("idle", paneMs)).isEqualTo("old");
  }

  @Test
  void norIfTheOldHistoryHasNoRowsOfThatTime() {
    long paneMs = site.nowMs - 5 * PANE_MS;
    site.settle();
    site.put("a", "a", "new");
    site.changeColumnsFrom(paneMs, () -> {});
    site.changeColumnsFrom(paneMs + PANE_MS, () -> {});

    assertThat(site.ownersOf("a")).containsExactly("new");
    assertThat(site.ownerOf("a", paneMs + PANE_MS)).isEqualTo(UNKNOWN);
  }

  @Test
  void aNewColumnDoesNotReviveARowThatWasDeletedInAnotherPartition() {
    site.put("a", "a", "acme");
    site.settle();
    site.topic.addPartition();
    site.delete("a");
    site.run(2 * MemoryTableTopic.TOMBSTONE_LIFE_MS);
    site.topic.compact(site.nowMs);
    site.changeColumns();

    assertThat(site.ownersOf("a")).containsExactly(NO_ROW);
  }

  @Test
  void aRowIsNotBelievedIfItsTombstoneInAnotherPartitionExpiredUnread() {
    site.put("a", "a", "acme");
    site.topic.addPartition();
    site.settle();
    site.delete("a");
    site.stop(2 * MemoryTableTopic.TOMBSTONE_LIFE_MS);
    site.topic.compact(site.nowMs);

    assertThat(site.ownersOf("a")).doesNotContain("acme");
  }

  @Test
  void aRowIsNotBelievedIfALaterRecordInAnotherPartitionExpiredUnread() {
    site.put("a", "a", "old");
    site.topic.addPartition();
    site.settle();
    site.stop(1000);
    site.put("a", "a", "new");
    site.topic.trim(1, Long.MAX_VALUE);

    assertThat(site.ownersOf("a")).containsExactly(UNKNOWN);
  }

  @Test
  void ofKeysThatKafkaPlacesOnlyThoseThatHaveMovedAreDoubted() {
    site.topic.hash = MemoryTableTopic.MURMUR2;
    site.topic.addPartition();
    fill(100, "acme");
    site.topic.addPartition();
    site.settle();
    List<String> moved =
        Stream.of(ids(100)).filter(id -> site.topic.hash.applyAsInt(id) % 3 == 2).toList();
    site.delete(moved.get(0));
    site.stop(2 * MemoryTableTopic.TOMBSTONE_LIFE_MS);
    site.topic.compact(site.nowMs);

    assertThat(site.ownersOf(ids(100)))
        .isEqualTo(Stream.of(ids(100)).map(id -> moved.contains(id) ? UNKNOWN : "acme").toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readingAgainRestoresNothingThatAnExpiredRecordInAnotherPartitionReplaced(boolean isUpgrade) {
    site.put("a", "a", "old");
    site.put("c1", "c", "loser");
    site.delete("e");
    site.settle();
    site.topic.addPartition();
    site.put("a", "a", "new");
    site.put("c2", "c", "winner");
    site.put("e", "e", "back");
    site.topic.trim(1, site.settle());
    if (isUpgrade) {
      site.writeAsOlderBuild(List.of());
    } else {
      site.changeColumns();
    }

    assertThat(site.ownersOf("a", "c", "e")).containsExactly("new", "winner", "back");
  }

  @ParameterizedTest
  @CsvSource({"running, true", "stopped, true", "stopped, false", "paused, false"})
  void aChangeAtTheOffsetOfALostRecordIsCopied(String node, boolean isInNewEpoch) {
    site.put("a", "a", "alice");
    site.put("z", "z", "zoe");
    site.settle();
    switch (node) {
      case "stopped" -> site.stop(10_000);
      case "paused" -> site.nowMs += 10_000;
      default -> {}
    }
    site.topic.cutBack(1);
    if (isInNewEpoch) {
      site.topic.electLeaders();
    }
    site.put("a", "a", "bob");
    site.settle();

    assertThat(site.ownersOf("a")).containsExactly("bob");
  }

  @Test
  void aLostTailIsNoticedByItsEpochIfItsLastOffsetHasBeenCompacted() {
    loseATailAndCompactItsLastOffset(site.topic::electLeaders);

    assertThat(site.ownersOf("a", "c")).containsExactly("bob", "dave");
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: TABLE-TAIL, a lost tail is missed if it is compacted in the same epoch",
      withExceptions = AssertionError.class)
  void soIsOneWhoseEpochIsUsedAgain() {
    loseATailAndCompactItsLastOffset(() -> {});

    assertThat(site.ownersOf("a", "c")).containsExactly("bob", "dave");
  }

  private void loseATailAndCompactItsLastOffset(Runnable afterTheLoss) {
    site.put("a", "a", "alice");
    site.put("y", "y", "yan");
    site.put("z", "z", "zoe");
    site.settle();
    site.stop(10_000);
    site.topic.cutBack(2);
    afterTheLoss.run();
    site.put("a", "a", "bob");
    site.put("c", "c", "carol");
    site.put("c", "c", "dave");
    site.topic.compact(site.nowMs);
    site.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000, 40_000})
  void aLostTailLeavesRowsWhoseRecordsHadExpiredUnknownAndNotDeleted(int outageMs) {
    site.put("a", "a", "alice");
    site.topic.trim(site.settle());
    site.put("b", "b", "bob");
    site.put("z", "z", "zoe");
    site.settle();
    site.stop(outageMs);
    site.topic.cutBack(1);
    site.put("y", "y", "yan");
    site.run(20_000);
    assertThat(site.ownersOf("a", "b", "y", "never"))
        .containsExactly(UNKNOWN, "bob", "yan", UNKNOWN);

    site.put("a", "a", "alice");
    site.delete("weir-lost-rows");
    assertThat(site.ownersOf("a", "never")).containsExactly("alice", NO_ROW);
  }

  @Test
  void aCleanElectionAfterTheLastRecordHasExpiredLosesNoRow() {
    site.put("a", "a", "alice");
    site.topic.trim(site.settle());
    site.stop(10_000);
    site.topic.electLeaders();
    site.settle();

    assertThat(site.ownersOf("a")).containsExactly("alice");
  }

  @Test
  void aKeyThatStaysInItsPartitionGetsItsNewColumnAndKeepsItsPlaceBehindARival() {
    site.topic.hash = MemoryTableTopic.MURMUR2;
    site.topic.addPartition();
    var byExpiry =
        Stream.of(ids(60)).collect(partitioningBy(id -> site.topic.hash.applyAsInt(id) % 2 == 0));
    byExpiry.get(false).forEach(key -> site.put(key, "c", "loser"));
    site.settle();
    byExpiry.get(true).forEach(key -> site.put(key, "c", "winner"));
    site.topic.trim(0, site.settle());
    site.changeColumns();

    assertThat(site.ownersOf("c")).containsExactly("winner");
    assertThat(site.history.rows().badRows()).isEqualTo(byExpiry.get(true).size());
  }

  static IntStream delaysMs() {
    return IntStream.range(0, 40).map(quarter -> 8000 + 250 * quarter);
  }

  @ParameterizedTest
  @MethodSource("delaysMs")
  void aTopicThatIsMadeAgainLeavesNoOldRowWheneverAChapterEnds(int delayMs) {
    fill(300, "old");
    site.settle();
    fill(200, "newer");
    site.run(delayMs);
    site.topic.makeAgain();
    fill(10, "new");
    site.run(20_000);

    assertThat(site.history.rows().rows()).isEqualTo(10);
  }

  @Test
  void aDeletedTopicThatIsFilledInAnOutageLeavesTheRowsThatItLacksInDoubt() {
    fill(2, "old");
    site.settle();
    site.topic.setDenied(true);
    long paneMs = site.settle();
    site.stop(1000);
    site.topic.makeAgain();
    fill(1, "new");
    site.stop(100_000);
    site.run(10_000);

    assertThat(List.of("c0", "c1"))
        .map(id -> site.ownerOf(id, paneMs + 80_000))
        .containsExactly("new", UNKNOWN);
    assertThat(site.ownersOf("c0", "c1")).containsExactly("new", NO_ROW);
  }

  @Test
  void aTopicThatBrokersDenyForAMomentGetsItsRowsBack() {
    fill(1, "acme");
    site.settle();
    site.stop(1000);
    site.topic.setDenied(true);
    site.run(2000);
    site.topic.setDenied(false);

    assertThat(site.ownersOf("c0", "c1")).containsExactly("acme", NO_ROW);
  }

  @Test
  void rowsThatAnOlderBuildMisreadAreMadeAgain() {
    site.put("1", "7", "acme");
    site.topic.write("7", "{'id':null,'owner':'zeta'}", site.nowMs);
    site.topic.write("8", "{'id':8,'owner':'zeta','__deleted':true}", site.nowMs);
    site.settle();
    site.writeAsOlderBuild(List.of(rowOfKey("7"), rowOfKey("8")));

    assertThat(site.ownersOf("7", "8")).containsExactly("acme", NO_ROW);
    assertThat(site.history.source().rereads()).isFalse();
  }

  @Test
  void soAreThoseInWhichFormat5TookDebeziumsMarkForAValue() {
    site.put("7", "7", "__debezium_unavailable_value");
    site.settle();
    site.writeAsFormat5(rowOfKey("7"));

    assertThat(site.ownersOf("7")).containsExactly(UNKNOWN);
  }

  @Test
  void theHistoryStillShowsThatItHadSuchAMarkSoThatNoBillBelievesIt() {
    site.put("7", "7", "zeta");
    site.settle();
    assertThat(site.history.rows().hasHadMark()).isFalse();
    RowChange row = rowOfKey("7");
    String cells =
        new String(row.cells(), ISO_8859_1).replace("zeta", "__debezium_unavailable_value");

    site.writeAsFormat5(new RowChange(row.recordKey(), cells.getBytes(ISO_8859_1), 0));

    assertThat(site.ownersOf("7")).containsExactly("zeta");
    assertThat(site.history.rows().hasHadMark()).isTrue();
  }

  @Test
  void theChangesOfALongOutageNeedNotFitInMemoryTogether() {
    List<String> seen = ownersInBusyOutage(0);

    assertThat(seen)
        .startsWith(IntStream.range(0, 300).mapToObj(n -> "o" + n).toArray(String[]::new));
  }

  @Test
  void changesThatNeitherFitNorComeInOrderAreFlagged() {
    List<String> seen = ownersInBusyOutage(100_000);

    assertThat(seen.subList(0, 300)).containsOnly(UNKNOWN);
    assertThat(seen).endsWith("o299");
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: TABLES-28, changes out of order are dated only if they fit the heap",
      withExceptions = AssertionError.class)
  void changesThatNeitherFitNorComeInOrderAreStillDated() {
    assertThat(ownersInBusyOutage(100_000)).doesNotContain(UNKNOWN);
  }

  private List<String> ownersInBusyOutage(long skewMs) {
    site.roomBytes = 400_000;
    fill(50, "first");
    long firstMs = site.settle() + 3 * PANE_MS;
    site.stop(0);
    for (int pane = 0; pane < 300; pane++) {
      site.nowMs = firstMs + pane * PANE_MS - 500;
      fill(50, "passing");
      site.topic.write("fast", "{'owner':'fast'}", site.nowMs + skewMs);
      site.nowMs++;
      fill(50, "o" + pane);
    }
    List<String> seen = new ArrayList<>();
    site.onPane =
        paneMs -> {
          if (paneMs >= firstMs) {
            seen.add(site.ownerOf("c7", paneMs));
          }
        };
    site.settle();
    assertThat(site.mostBytes).isLessThan(site.roomBytes);
    return seen;
  }

  @ParameterizedTest
  @ValueSource(longs = {-100_000, -5000, 0, 100_000})
  void aRowThatChangesInAnOutageIsUnknownThroughoutItUnlessBrokersStampTheTopic(long skewMs) {
    site.topic.stamps = TimestampType.CREATE_TIME;
    List<String> ids = List.of("changed", "deleted", "left", "entered", "same", "idle", "never");
    List.of("changed", "deleted", "left", "same", "idle").forEach(id -> site.put(id, id, "old"));
    long beforeMs = site.settle();
    site.stop(10_000);
    long stampMs = site.nowMs + skewMs;
    site.topic.write("changed", "{'owner':'new'}", stampMs);
    site.topic.write("deleted", null, stampMs);
    site.topic.write("left", "{'id':'entered','owner':'new'}", stampMs);
    site.topic.write("same", "{'owner':'old'}", stampMs);
    site.nowMs += 10_000;
    Set<List<String>> inOutage = new HashSet<>();
    long backMs = site.nowMs;
    site.onPane =
        paneMs -> {
          if (paneMs > beforeMs + 3 * PANE_MS && paneMs < backMs) {
            inOutage.add(ids.stream().map(id -> site.ownerOf(id, paneMs)).toList());
          }
        };

    assertThat(site.ownersOf(ids.toArray(String[]::new)))
        .containsExactly("new", NO_ROW, NO_ROW, "new", "old", "old", NO_ROW);
    assertThat(inOutage)
        .containsExactly(List.of(UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN, "old", "old", NO_ROW));
  }

  @Test
  void aChangeIsInDoubtOnlyForAsLongAsItsLeaderDidNotAnswerAndWasNotReplaced() {
    site.topic.stamps = TimestampType.CREATE_TIME;
    site.put("a", "a", "old");
    site.settle();
    site.stall(5000, /* leadersAnswer= */ true);
    site.put("a", "a", "new");
    site.stall(5000, /* leadersAnswer= */ false);
    site.stall(5000, /* leadersAnswer= */ true);
    List<String> seen = new ArrayList<>();
    site.onPane = paneMs -> seen.add(site.ownerOf("a", paneMs));

    site.settle();

    assertThat(seen).startsWith("old", "old", "old").endsWith("new");
    assertThat(seen).filteredOn(UNKNOWN::equals).hasSizeBetween(4, 5);
  }

  @Test
  void compactionCastsNoDoubtOnWhatCameAfterItWasFoundNorOnPanesAfterTheLastValue() {
    fill(300, "old");
    site.settle();
    site.stop(10_000);
    site.put("c0", "c0", "lost");
    site.put("c0", "c0", "new");
    long replacedMs = site.nowMs;
    site.topic.compact(site.nowMs);
    site.nowMs += 10_000;
    Set<String> before = new HashSet<>();
    Set<String> after = new HashSet<>();
    Set<String> ofLaterWrite = new HashSet<>();
    site.onPane =
        paneMs -> {
          (paneMs < replacedMs ? before : after).add(site.ownerOf("c0", paneMs));
          ofLaterWrite.add(site.ownerOf("c1", paneMs));
        };
    site.run(500);

    assertThat(site.history.settledMs()).as("still catching up").isLessThan(replacedMs);
    site.put("c1", "c1", "new");
    site.settle();

    assertThat(before).containsExactly(UNKNOWN);
    assertThat(after).containsExactly("new");
    assertThat(ofLaterWrite).containsExactlyInAnyOrder("old", "new");
  }

  @Test
  void aChangeThatANodeSeesInTimeIsInNoDoubtWhoeverStampsIt() {
    site.topic.stamps = TimestampType.CREATE_TIME;
    site.put("a", "a", "old");
    site.settle();
    Set<String> seen = new HashSet<>();
    site.onPane = paneMs -> seen.add(site.ownerOf("a", paneMs));
    site.run(3000);

    site.topic.write("a", "{'owner':'new'}", 0);
    site.settle();

    assertThat(seen).containsExactlyInAnyOrder("old", "new");
  }

  @Test
  void junkWithoutAKeyIsNoRowOfATopicWhoseRowsHaveKeys() {
    site.topic.write(null, "junk", site.nowMs);
    fill(1, "acme");

    assertThat(site.ownersOf("c0", "c1")).containsExactly("acme", NO_ROW);
  }

  @Test
  void amongRowsWithoutKeysItMayBeAnyRowUntilATombstoneWithoutAKey() {
    site.put(null, "a", "acme");
    site.topic.write(null, "junk", site.nowMs);
    assertThat(site.ownersOf("a", "b")).containsExactly("acme", UNKNOWN);

    site.delete(null);
    assertThat(site.ownersOf("a", "b")).containsExactly("acme", NO_ROW);
  }

  private RowChange rowOfKey(String key) {
    return new RowParser(site.table)
        .parse(key.getBytes(UTF_8), "{\"owner\":\"zeta\"}".getBytes(UTF_8), 0, any -> null);
  }

  private void fill(int rows, String owner) {
    List.of(ids(rows)).forEach(id -> site.put(id, id, owner));
  }

  private static String[] ids(int count) {
    return IntStream.range(0, count).mapToObj(id -> "c" + id).toArray(String[]::new);
  }
}
