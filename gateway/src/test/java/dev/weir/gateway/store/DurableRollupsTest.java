package dev.weir.gateway.store;

import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.merge.SubsetCounts;
import dev.weir.gateway.Log;
import dev.weir.gateway.MemoryRollupLog;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.totals.UnusedEvents;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import dev.weir.query.JobFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Totals over days that a gateway no longer holds, or never saw. */
class DurableRollupsTest {

  private static final long MIDNIGHT = Log.START - 8 * 3_600_000;
  private static final int QUARTER = 90;
  private static final int DAY = 96 * QUARTER;
  private static final int END = 2 * DAY + 8 * QUARTER;
  private static final int ODD = 1000;

  private final Log log = new Log(2, MIDNIGHT);
  private final MemoryRollupLog rollups = new MemoryRollupLog();
  private final Map<ResultLocation, ShardResult> kafka = new HashMap<>();
  private final ResultStore writer = gateway();

  @Test
  void aNewGatewayTotalsAnyRangeUntilWhatDividesItHasExpired() {
    publish(0, END, draft -> draft);

    for (ResultStore store : List.of(writer, gateway())) {
      for (int from : List.of(0, 20 * QUARTER, ODD)) {
        assertThat(spend(store, from, DAY + from)).isEqualTo(exactly(from, DAY + from));
      }
    }
    kafka.clear();
    assertThatThrownBy(() -> spend(gateway(), ODD, DAY)).hasMessageContaining("on a quarter");
    rollups.expire(SavedPart.Tier.QUARTERS);
    assertThatThrownBy(() -> spend(gateway(), QUARTER, DAY)).hasMessageContaining("midnight UTC");
    assertThat(spend(gateway(), 0, 2 * DAY)).isEqualTo(exactly(0, 2 * DAY));
  }

  @Test
  void aRecountThatComesDaysLateIsTakenOnceHoweverOftenItIsReadAndWhoeverWritesLast() {
    publish(0, END, draft -> draft.missingInput().row("lost", "east", bound(1, 1, null), 1, 0));
    assertThat(spend(gateway(), 0, DAY).high()).isInfinite();
    ShardResult recount = draft(ODD, 0).recount();

    for (ResultStore store : List.of(writer, gateway(), writer)) {
      store.advanceTo(timeOf(END));
      patiently(
          () -> {
            store.addRecount(recount);
            return store;
          });
      assertThat(spend(store, 0, DAY)).isEqualTo(exactly(0, DAY));
      rollups.save(store);
    }
    rollups.repeatIndexBackward();
    rollups.expire(SavedPart.Tier.QUARTERS);

    RangeTotals.Sum sum = sum(gateway(), 0, DAY, GroupFilter.ALL);
    assertThat(sum.totals().get(0).bounds().get(0)).isEqualTo(exactly(0, DAY));
    assertThat(sum.counts()).isEqualTo(new WindowCountsByCertainty(DAY - 1, 1, 0, 0, 0, 0, 0));
  }

  @Test
  void anOldDayIsOpenUntilItsLastResultComes() {
    publish(0, ODD, draft -> draft);
    publish(ODD + 1, END, draft -> draft);
    assertThat(sum(gateway(), 0, DAY, GroupFilter.ALL).counts().missing()).isEqualTo(1);
    assertThat(spend(gateway(), 0, DAY).high()).isInfinite();

    publish(ODD, ODD + 1, draft -> draft);

    assertThat(spend(gateway(), 0, DAY)).isEqualTo(exactly(0, DAY));
  }

  @Test
  void anOldDayIsOpenUntilACorrectionHasItsStragglers() {
    publish(0, END, draft -> draft.with("stragglers_before", 3));
    assertThat(sum(gateway(), 0, DAY, GroupFilter.ALL).counts().open()).isEqualTo(1);
    assertThat(spend(gateway(), 0, DAY).high()).isInfinite();

    for (int shard = 0; shard < 2; shard++) {
      ShardResult correction = draft(ODD - 1, shard).with("stragglers_included", 3).correction();
      patiently(
          () -> {
            writer.addRecount(correction);
            return writer;
          });
    }
    rollups.save(writer);

    assertThat(spend(gateway(), 0, DAY)).isEqualTo(exactly(0, DAY));
  }

  @Test
  void aDaysBoundsFlagsAndCountsAreTheSameWhenItIsOld() {
    var doubt = Map.of("before", 2, "after", 1);
    UnaryOperator<Log.Draft> troubled =
        draft ->
            draft
                .with("events_invalid", 4_000_000)
                .with("reasons", List.of("invalid_input"))
                .unlisted(64)
                .row("rare", "east", bound(1024, 1000, 1100), 1, 0);
    for (int shard = 0; shard < 2; shard++) {
      writer.add(
          draft(0, shard).with("start_doubt", doubt).with("end_doubt", doubt).commitAfter(9000));
    }
    publish(1, DAY, troubled);
    List<GroupFilter> readers =
        List.of(GroupFilter.ALL, GroupFilter.ALL.and(0, List.of("c1")).hidingUnlisted());
    List<RangeTotals.Sum> fresh = readers.stream().map(each -> sum(writer, 0, DAY, each)).toList();
    assertThat(fresh.get(0).totals().get(0).reasons()).contains("invalid_input", "uncertain_cut");

    publish(DAY, END, troubled);
    rollups.expire(SavedPart.Tier.QUARTERS);

    assertThat(readers.stream().map(each -> sum(gateway(), 0, DAY, each))).isEqualTo(fresh);
  }

  @Test
  void copiesInDoubtInsideADayWidenItStillWhenItIsOld() {
    var none = Map.of("before", 0, "after", 0);
    publish(
        0,
        DAY,
        draft ->
            draft.with("start_doubt", none).with("end_doubt", none).with("copies_in_doubt", 3));
    double mostOfThree = 3 * 1_000_000;
    assertThat(spend(writer, 0, DAY).high()).isEqualTo(exactly(0, DAY).high() + mostOfThree);
    assertThat(spend(writer, ODD + 1, DAY)).isEqualTo(exactly(ODD + 1, DAY));

    publish(DAY, END, draft -> draft);
    rollups.expire(SavedPart.Tier.QUARTERS);

    assertThat(spend(gateway(), 0, DAY).high()).isEqualTo(exactly(0, DAY).high() + mostOfThree);
    assertThat(spend(gateway(), DAY, 2 * DAY).isExact()).isTrue();
  }

  @Test
  void anOldDayIsTotalledAcrossAChangeOfJob() {
    publish(0, ODD + 7, draft -> draft);
    log.change(writer, ODD + 7, Log::withDeviceInKey);
    publish(ODD + 7, END, draft -> draft);
    rollups.expire(SavedPart.Tier.QUARTERS);
    ResultStore store = log.store(Long.MAX_VALUE);
    store.addJobVersion(2, writer.job(), timeOf(ODD + 7));

    assertThat(spend(rollups.attach(store), 0, DAY)).isEqualTo(exactly(0, DAY));
  }

  @Test
  void aRunServesLongerRangesAndOutlastsTheWindowsOfABacklog() {
    int end = 20 * QUARTER + 5;
    publish(0, end, draft -> draft);
    writer.advanceTo(timeOf(end + 2 * QUARTER));
    sum(writer, 2 * QUARTER, end, GroupFilter.ALL);
    assertThat(writer.totals().mergeNextRun()).isTrue();

    publish(end, end + 1, draft -> draft);

    // The run, the two quarters before it and the one in progress.
    assertThat(writer.totals().span(PACING, MIDNIGHT, timeOf(end + 1)).stretches()).hasSize(4);
    assertThat(spend(writer, 0, end + 1)).isEqualTo(exactly(0, end + 1));
  }

  @Test
  void aMergedRunChangesNoAnswerAndGivesWayToACorrection() {
    int end = 20 * QUARTER + 5;
    publish(0, end, draft -> draft.row("rare", "east", bound(1024, 1000, 1100), 1, 0));
    RangeTotals.Sum before = sum(writer, 0, end, GroupFilter.ALL);

    assertThat(writer.totals().mergeNextRun()).isTrue();

    assertThat(writer.totals().span(PACING, MIDNIGHT, timeOf(end)).stretches()).hasSizeLessThan(6);
    assertThat(sum(writer, 0, end, GroupFilter.ALL)).isEqualTo(before);
    ShardResult more =
        draft(3, 0).with("stragglers_included", 1).row("new", "east", 5).correction();
    patiently(
        () -> {
          writer.addRecount(more);
          return writer;
        });
    assertThat(spend(writer, 0, end).estimate())
        .isEqualTo(before.totals().get(0).bounds().get(0).estimate() + 5);
  }

  @Test
  void aNewGatewayKnowsWhichSourceAnOldRangesInvalidEventsWereOf() throws Exception {
    String sources = Files.readString(Path.of("..", "examples", "pacing-sources.yaml"));
    log.change(writer, QUARTER, any -> sources);
    var counts =
        Map.of(
            "impressions", new SubsetCounts(4996, 1, 0, 0), "clicks", new SubsetCounts(4, 3, 0, 0));
    publish(QUARTER, END, draft -> draft.with("events_invalid", 4).with("by_source", counts));
    ResultStore fresh = log.store(Long.MAX_VALUE);
    fresh.addJobVersion(2, JobFile.parse(sources), timeOf(QUARTER));
    var query = rollups.attach(fresh).versions().publisherOf("pacing", timeOf(ODD)).orElseThrow();

    for (int from : List.of(QUARTER, ODD)) {
      UnusedEvents unused =
          patiently(() -> fresh.totals().unused(query, timeOf(from), timeOf(DAY)));
      assertThat(unused.bySource()).isEqualTo(counts);
    }
  }

  private ResultStore gateway() {
    ResultStore store = rollups.attach(log.store(Long.MAX_VALUE));
    store.readOldRowsFrom(
        (wanted, found) -> wanted.stream().map(kafka::get).filter(Objects::nonNull).forEach(found));
    return store;
  }

  private Log.Draft draft(int nth, int shard) {
    return log.window(nth, shard).row("c" + shard, "east", 1_000_003L + nth);
  }

  /** The odd window's first shard is altered. */
  private void publish(int from, int to, UnaryOperator<Log.Draft> alter) {
    for (int nth = from; nth < to; nth++) {
      for (int shard = 0; shard < 2; shard++) {
        Log.Draft draft = draft(nth, shard);
        ShardResult result = (nth == ODD && shard == 0 ? alter.apply(draft) : draft).commit();
        kafka.put(result.location(), result);
        patiently(() -> writer.add(result));
      }
    }
    rollups.save(writer);
    writer.advanceTo(timeOf(to));
  }

  private static long timeOf(int nth) {
    return MIDNIGHT + nth * WINDOW;
  }

  private static ServedBound exactly(int from, int to) {
    double spend = 2.0 * (double) LongStream.range(from, to).map(nth -> 1_000_003L + nth).sum();
    return new ServedBound(spend, spend, spend);
  }

  static ServedBound spend(ResultStore store, int from, int to) {
    return sum(store, from, to, GroupFilter.ALL).totals().get(0).bounds().get(0);
  }

  private static RangeTotals.Sum sum(ResultStore store, int from, int to, GroupFilter filter) {
    return patiently(
        () -> store.totals().sum(PACING, timeOf(from), timeOf(to), filter, new int[0], false));
  }

  private static <T> T patiently(Supplier<T> question) {
    for (int reads = 0; ; reads++) {
      try {
        return question.get();
      } catch (UnanswerableException notYet) {
        assertThat(reads).isLessThan(8);
        notYet
            .read()
            .ifPresent(
                refusal -> {
                  throw refusal;
                });
      }
    }
  }
}
