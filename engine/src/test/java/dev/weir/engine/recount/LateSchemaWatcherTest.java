package dev.weir.engine.recount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.core.recount.AwaitedSchemas;
import dev.weir.core.recount.SchemaMiss;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.core.wire.WireWriter;
import dev.weir.query.JobFile;
import dev.weir.query.binary.SavedSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LateSchemaWatcherTest {

  private static final long DAY_MS = 86_400_000;
  private static final long WEEK_MS = 7 * DAY_MS;

  /** A process remembers schemas by address. Nothing listens here. */
  private final String address = "http://127.0.0.1:1/" + UUID.randomUUID();

  private final Job job =
      JobFile.parse(
          """
          topic: t
          format: avro
          registry: %s
          fields: {n: {type: integer}}
          queries: {q: {sql: "SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)"}}
          """
              .formatted(address));

  private final AwaitedSchemas awaited = new AwaitedSchemas();
  private long publishedToMs = DAY_MS;
  private long nowMs = DAY_MS;
  private final LateSchemaWatcher watcher =
      new LateSchemaWatcher(awaited, ms -> job, ms -> ms < publishedToMs);

  private void save(int id) {
    save(id, "int");
  }

  private void save(int id, String type) {
    var copy =
        new WireWriter().number(1).text(address).number(id).text("AVRO").text("\"" + type + "\"");
    SavedSchema.follow(job.encoding());
    SavedSchema.parse(copy.number(0).seal()).orElseThrow().restore();
  }

  private List<Long> reopened() {
    List<Long> windows = new ArrayList<>();
    nowMs += 1000;
    watcher.look(nowMs, windows::add);
    return windows;
  }

  @Test
  void aWindowIsReopenedOnceForEachSchemaThatComesAndNeverForJunk() {
    SchemaMiss.of(1000, List.of(7, 8, 99)).forEach(awaited::add);
    awaited.add(new SchemaMiss(2000, 99));
    assertThat(reopened()).isEmpty();

    save(7);
    assertThat(reopened()).containsExactly(1000L);
    assertThat(reopened()).isEmpty();
    assertThat(awaited.takeSpentKeys()).containsExactly(new SchemaMiss(1000, 7).key());

    save(8);
    assertThat(reopened()).containsExactly(1000L);
  }

  @Test
  void itIsReopenedAgainIfItsSecondReadingLackedTheSchemaToo() {
    save(7);
    awaited.add(new SchemaMiss(1000, 7));
    reopened();
    awaited.add(new SchemaMiss(1000, 7));

    assertThat(awaited.takeSpentKeys()).isEmpty();
    assertThat(reopened()).containsExactly(1000L);
  }

  @Test
  void aJunkIdHoldsOnlyItsOwnWindowsRecountAndNotForLong() {
    awaited.add(new SchemaMiss(1000, 99));

    assertThat(watcher.holds(1000, 2000 + Decoder.SCHEMA_WAIT_MS - 1, WEEK_MS)).isTrue();
    assertThat(watcher.holds(2000, 4000, WEEK_MS)).isFalse();
    assertThat(watcher.holds(1000, 2000 + Decoder.SCHEMA_WAIT_MS, WEEK_MS)).isFalse();
  }

  @Test
  void aSchemaThatComesDuringTheWaitCallsForNoCorrectionButAReusedIdDoes() {
    awaited.add(new SchemaMiss(1000, 7));
    SchemaMiss.ofUnconfirmed(2000, List.of(8)).forEach(awaited::add);
    save(7);
    save(8);
    save(8, "long");

    assertThat(watcher.cameInTime(1000, 5000)).isTrue();
    assertThat(watcher.cameInTime(1000, 2000 + Decoder.SCHEMA_WAIT_MS)).isFalse();
    assertThat(watcher.cameInTime(2000, 5000)).isFalse();
  }

  @Test
  void aSilentRegistryHoldsARecountUntilItIsAcceptedOrItsInputIsHalfWayToExpiry() {
    save(7);
    SchemaMiss.ofUnconfirmed(1000, List.of(7)).forEach(awaited::add);

    assertThat(watcher.holds(1000, DAY_MS, WEEK_MS)).isTrue();
    assertThat(watcher.holds(1000, DAY_MS, 1.5 * DAY_MS)).isFalse();
    assertThat(watcher.holds(1000, 4 * DAY_MS, Double.POSITIVE_INFINITY)).isFalse();
    awaited.add(SchemaMiss.accepted(1000));
    assertThat(watcher.holds(1000, DAY_MS, WEEK_MS)).isFalse();

    save(7, "long");
    assertThat(reopened()).as("it is still corrected").containsExactly(1000L);
  }

  @Test
  void itIsNotReopenedBeforeItHasAResult() {
    save(7);
    awaited.add(new SchemaMiss(DAY_MS, 7));
    assertThat(reopened()).isEmpty();

    publishedToMs += 1000;
    assertThat(reopened()).containsExactly(DAY_MS);
  }

  @Test
  void aFloodOfJunkIdsLeavesTheLowestAndAllAreForgottenInTheEnd() {
    awaited.add(new SchemaMiss(0, 500_000));
    IntStream.range(1000, 201_000).forEach(id -> awaited.add(new SchemaMiss(1000, id)));
    awaited.add(new SchemaMiss(1000, 7));

    assertThat(awaited.at(nowMs))
        .hasSize(100_000)
        .startsWith(new SchemaMiss(0, 500_000), new SchemaMiss(1000, 7));
    assertThat(awaited.at(7 * DAY_MS)).isEmpty();
    assertThat(awaited.takeSpentKeys()).hasSize(200_002);
  }

  @Test
  void aSchemaBehindMoreIdsThanAReadingNotesReopensItsWindowOnce() {
    var notes = SchemaMiss.of(1000, IntStream.range(10, 30_000).boxed().toList());
    notes.forEach(awaited::add);
    save(7);
    assertThat(reopened()).isEmpty();

    save(25_000);
    assertThat(reopened()).containsExactly(1000L);
    notes.forEach(awaited::add);
    assertThat(reopened()).isEmpty();

    save(20_000);
    assertThat(reopened()).containsExactly(1000L);
  }

  @Test
  void steadyJunkCrowdsNoSchemaOutOfMemoryNorOutOfTheLedger() {
    List<SchemaMiss> ledger = new ArrayList<>(SchemaMiss.of(0, List.of(7, 8)));
    for (int second = 1; second <= 60_000; second++) {
      ledger.addAll(SchemaMiss.of(second * 1000L, List.of(900_000, 900_001)));
    }
    ledger.forEach(awaited::add);
    Set<String> spent = Set.copyOf(awaited.takeSpentKeys());
    ledger.removeIf(miss -> spent.contains(miss.key()));
    ledger.addAll(awaited.takeUnsaved());
    var ofSuccessor = new AwaitedSchemas();
    ledger.forEach(
        miss -> SchemaMiss.parse(miss.key(), miss.toBytes()).ifPresent(ofSuccessor::add));
    List<Long> bySuccessor = new ArrayList<>();

    save(8);
    new LateSchemaWatcher(ofSuccessor, ms -> job, ms -> true).look(nowMs, bySuccessor::add);

    assertThat(reopened()).containsExactly(0L).isEqualTo(bySuccessor);
  }

  @Test
  void aLateSchemaAndStragglersEachAskForMoreThanTheLastReadingHad() {
    StragglerNotice late =
        new StragglerNotice(1000, 0).withLateSchema(false).answered().corrected();
    StragglerNotice both = StragglerNotice.parse(late.toBytes()).orElseThrow().found(1);

    assertThat(late.offsets()).isOne();
    assertThat(both).isEqualTo(new StragglerNotice(1000, 2, false, false, 1, "", false));
    assertThat(both.withLateSchema(false).offsets()).isEqualTo(3);
  }

  @Test
  void aWindowThatWasReadByACopyIsReopenedOnlyIfItsIdHasBeenReused() {
    save(7);
    save(8);
    SchemaMiss.ofUnconfirmed(1000, List.of(7)).forEach(awaited::add);
    SchemaMiss.ofUnconfirmed(2000, List.of(8)).forEach(awaited::add);
    assertThat(reopened()).isEmpty();

    save(8, "long");

    assertThat(reopened()).containsExactly(2000L);
    assertThat(reopened()).isEmpty();
  }
}
