package dev.weir.engine.table;

import static dev.weir.engine.table.TableSimulation.NO_ROW;
import static dev.weir.engine.table.TableSimulation.PANE_MS;
import static dev.weir.engine.table.TableSimulation.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows a loaded job joins its events to, before and after the load. */
class TableAtMoveTest {
  private static final long GAP_MS = 60_000;

  private final TableSimulation site = new TableSimulation(StepComposer.Sizes.USUAL);

  private long untilMs;
  private Optional<List<byte[]>> copy;

  private void saveAliceAndBob() {
    site.put("a", "a", "alice");
    site.put("b", "b", "bob");
    site.settle();
    save();
  }

  private void save() {
    untilMs = site.nowMs - site.nowMs % PANE_MS;
    copy = site.save(untilMs);
    assertThat(copy).isPresent();
    site.nowMs += GAP_MS;
  }

  /** Gives the warnings. Nodes start a while after the load. */
  private List<String> load() {
    site.nowMs += GAP_MS;
    List<String> warnings = site.load(copy, untilMs);
    site.nowMs += 5 * PANE_MS;
    site.settle();
    return warnings;
  }

  private List<String> ownersAfterTheSave(String... ids) {
    return Stream.of(ids).map(id -> site.ownerOf(id, untilMs + GAP_MS / 2)).toList();
  }

  @Test
  void onTheSameTopicEventsJoinTheRowsOfTheirTime() {
    saveAliceAndBob();
    site.put("a", "a", "carol");
    site.delete("b");
    site.put("c", "c", "dave");

    assertThat(load()).isEmpty();

    assertThat(ownersAfterTheSave("a", "b", "c")).containsExactly("alice", "bob", NO_ROW);
    assertThat(site.ownersOf("a", "b", "c")).containsExactly("carol", NO_ROW, "dave");
  }

  @Test
  void ifProducersStampItAChangedRowIsUnknownUntilNodesStart() {
    site.topic.stamps = TimestampType.CREATE_TIME;
    saveAliceAndBob();
    site.put("a", "a", "carol");

    load();

    assertThat(ownersAfterTheSave("a", "b")).containsExactly(UNKNOWN, "bob");
    assertThat(site.ownersOf("a", "b")).containsExactly("carol", "bob");
  }

  @Test
  void aChangeThatTheJobHadSeenAfterTheSavesTimeIsNotInTheCopy() {
    site.put("a", "a", "alice");
    site.settle();
    untilMs = site.nowMs - site.nowMs % PANE_MS;
    site.run(GAP_MS);
    site.put("a", "a", "carol");
    site.settle();
    copy = site.save(untilMs);

    load();

    assertThat(ownersAfterTheSave("a")).containsExactly("alice");
    assertThat(site.ownersOf("a")).containsExactly("carol");
  }

  @Test
  void aRestoredTopicThatHasGrownBackIsTakenForAnother() {
    saveAliceAndBob();
    site.topic.cutBack(1);
    site.put("a", "a", "carol");

    assertThat(load()).singleElement().asString().contains("lacks 1 of the rows");

    assertThat(site.ownersOf("a", "b")).containsExactly("carol", UNKNOWN);
  }

  @Test
  void aRowWhoseRecordHadExpiredIsKept() {
    saveAliceAndBob();
    site.topic.trim(site.nowMs);

    assertThat(load()).isEmpty();

    assertThat(site.ownersOf("a", "c")).containsExactly("alice", NO_ROW);
  }

  @ParameterizedTest
  @EnumSource(names = {"CREATE_TIME", "LOG_APPEND_TIME"})
  void onAnotherTopicOnlyRowsThatAreAsTheyWereSavedAreKnownBeforeTheLoad(TimestampType stamps) {
    site.topic.stamps = stamps;
    site.put("back", "back", "erin");
    site.put("gone", "gone", "fay");
    saveAliceAndBob();
    site.topic.makeAgain();
    site.put("a", "a", "carol");
    site.put("b", "b", "bob");
    site.put("c", "c", "dave");
    site.put("back", "back", "gus");
    site.put("back", "back", "erin");
    site.delete("gone");

    assertThat(load()).isEmpty();

    assertThat(ownersAfterTheSave("a", "b", "c", "back", "gone", "never"))
        .containsExactly(UNKNOWN, "bob", UNKNOWN, UNKNOWN, UNKNOWN, NO_ROW);
    assertThat(site.ownersOf("a", "b", "c", "back", "gone"))
        .containsExactly("carol", "bob", "dave", "erin", NO_ROW);
  }

  @Test
  void aRowThatTookAnotherJoinKeyLeavesBothUnknown() {
    site.put("1", "a", "alice");
    site.put("2", "b", "bob");
    site.settle();
    save();
    site.topic.makeAgain();
    site.put("1", "c", "alice");
    site.put("2", "b", "bob");

    load();

    assertThat(ownersAfterTheSave("a", "b", "c")).containsExactly(UNKNOWN, "bob", UNKNOWN);
    assertThat(site.ownersOf("a", "c")).containsExactly(NO_ROW, "alice");
  }

  @Test
  void aSavedRowThatAnotherTopicLacksIsUnknownUntilItIsWritten() {
    site.put("c", "c", "carol");
    saveAliceAndBob();
    site.topic.makeAgain();
    site.put("b", "b", "bob");

    assertThat(load()).singleElement().asString().contains("lacks 2 of the rows");

    assertThat(site.ownersOf("a", "b", "c", "d")).containsExactly(UNKNOWN, "bob", UNKNOWN, NO_ROW);
    site.put("a", "a", "alice");
    site.delete("c");
    assertThat(site.ownersOf("a", "c")).containsExactly("alice", NO_ROW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutSavedRowsBrokersStampsShowWhichHaveNotChanged(boolean isCompacted) {
    site.put("gone", "gone", "fay");
    saveAliceAndBob();
    copy = Optional.empty();
    site.put("a", "a", "carol");
    site.delete("gone");
    if (isCompacted) {
      site.topic.compact(site.nowMs + 2 * MemoryTableTopic.TOMBSTONE_LIFE_MS);
    }

    assertThat(load()).singleElement().asString().contains("lacks the rows of table t");

    assertThat(ownersAfterTheSave("a", "b", "gone")).containsExactly(UNKNOWN, "bob", UNKNOWN);
    assertThat(site.ownersOf("a", "b", "gone")).containsExactly("carol", "bob", NO_ROW);
  }

  @Test
  void producersStampsShowNothing() {
    site.topic.stamps = TimestampType.CREATE_TIME;
    saveAliceAndBob();
    copy = Optional.empty();
    site.skewMs = -10 * GAP_MS;
    site.put("a", "a", "carol");

    load();

    assertThat(ownersAfterTheSave("a", "b")).containsOnly(UNKNOWN);
    assertThat(site.ownersOf("a", "b")).containsExactly("carol", "bob");
  }

  @Test
  void withoutSavedRowsATopicThatHasExpiredMayLackAnyRow() {
    saveAliceAndBob();
    copy = Optional.empty();
    site.topic.trim(site.nowMs);
    site.put("b", "b", "bob");

    assertThat(load()).last().asString().contains(LostRecords.TRIMMED_ROWS_KEY);

    assertThat(site.ownersOf("a", "b")).containsExactly(UNKNOWN, "bob");
    site.delete(LostRecords.TRIMMED_ROWS_KEY);
    assertThat(site.ownersOf("a")).containsExactly(NO_ROW);
  }

  @Test
  void aTableOfManyStepsIsCarriedWhole() {
    String owner = "x".repeat(1000);
    for (int row = 0; row < 1000; row++) {
      site.put("k" + row, "k" + row, owner + row);
    }
    site.settle();
    save();
    assertThat(copy.orElseThrow()).hasSizeGreaterThan(2);

    load();

    assertThat(site.ownersOf("k0", "k999")).containsExactly(owner + 0, owner + 999);
  }
}
