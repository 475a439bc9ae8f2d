package dev.weir.gateway.store;

import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.merge.Result.Basis;
import dev.weir.gateway.Log;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Totals with recounts in them, over times whose rows have left memory, and from snapshots. */
class RecountTest {

  private static final int HOUR = 360;

  private final Log log = new Log(2);
  private final Map<ResultLocation, ShardResult> kafka = new ConcurrentHashMap<>();

  private ResultStore gateway(long budgetBytes) {
    ResultStore store = log.store(budgetBytes);
    store.readOldRowsFrom(
        (wanted, found) -> wanted.stream().map(kafka::get).filter(Objects::nonNull).forEach(found));
    return store;
  }

  private ShardResult saved(ShardResult result) {
    kafka.put(result.location(), result);
    return result;
  }

  private static <T> T patiently(Supplier<T> question) {
    for (int reads = 0; ; reads++) {
      try {
        return question.get();
      } catch (UnanswerableException notYet) {
        assertThat(reads).isLessThan(3);
        if (!notYet.needsRead()) {
          throw notYet;
        }
        assertThat(notYet.read()).isEmpty();
      }
    }
  }

  private static void recount(ResultStore store, ShardResult recount) {
    patiently(
        () -> {
          store.addRecount(recount);
          return store;
        });
  }

  private static RangeContributions span(ResultStore store, int from, int to) {
    return patiently(() -> store.totals().span(PACING, START + from * WINDOW, START + to * WINDOW));
  }

  private static GroupTotal total(ResultStore store, int from, int to) {
    return span(store, from, to).totals(GroupFilter.ALL).get(0);
  }

  private static long truth(int nth, int shard) {
    return 1_000_000_007L + 31L * nth + shard;
  }

  private static double truth(int from, int to, int shards) {
    return IntStream.range(from * shards, to * shards)
        .mapToDouble(each -> (double) truth(each / shards, each % shards))
        .sum();
  }

  /** A third are exact, a third sampled, and the others open or have a huge worst case. */
  private List<ShardResult> publish(ResultStore store, int from, int to) {
    List<ShardResult> recounts = new ArrayList<>();
    for (int nth = from; nth < to; nth++) {
      for (int shard = 0; shard < 2; shard++) {
        long spend = truth(nth, shard);
        Log.Draft draft = log.window(nth, shard);
        String name = "c\ud800" + shard;
        switch (nth % 6) {
          case 0, 1 -> draft.row(name, "east", spend);
          case 2, 3 ->
              draft.row(name, "east", bound(spend + 0.3, 0.99 * spend, 1.01 * spend), 1000, 10);
          case 4 -> draft.missingInput().row(name, "east", bound(7.1, 7, null), 1000, 10);
          default -> draft.with("events_unopened", 5).unlisted(1.1e15);
        }
        store.add(saved(draft.commit()));
        if (nth % 6 > 1) {
          recounts.add(saved(log.window(nth, shard).row(name, "east", spend).recount()));
        }
      }
    }
    return recounts;
  }

  @Test
  void aBotsRepeatedTotalIsWhatAFreshOneWouldBeThroughRecountsOfAnyAge() {
    ResultStore store = gateway(Long.MAX_VALUE);
    GroupFilter one = GroupFilter.ALL.and(0, List.of("c1"));
    Random random = new Random(1);
    for (int nth = 0; nth < 4 * HOUR; nth++) {
      for (int shard = 0; shard < 2; shard++) {
        Log.Draft window = log.window(nth, shard).unlisted(nth % 50 == 0 ? 64 : 0);
        var spend = nth % 10 == 0 ? Log.bound(1024, 1000, 1100) : Log.exact(nth);
        String campaign = nth % 100 == 0 ? "c2" : "c1";
        store.add(saved(window.row(campaign, "r" + shard, spend, 10, 1).commit()));
      }
      if (nth % 20 == 0) {
        int old = random.nextInt(nth / 10 + 1) * 10;
        int shard = random.nextInt(2);
        recount(store, saved(log.window(old, shard).row("c1", "r" + shard, 1050).recount()));
      }
      long toMs = START + (nth + 1) * WINDOW;
      int[] by = nth % 3 == 0 ? new int[] {1} : new int[0];
      RangeTotals.Sum repeated =
          patiently(() -> store.totals().sum(PACING, START, toMs, one, by, false));

      RangeContributions fresh = span(store, 0, nth + 1);
      assertThat(repeated.totals()).containsExactlyInAnyOrderElementsOf(fresh.totals(one, by));
      assertThat(repeated.counts()).isEqualTo(fresh.counts());
    }
  }

  @Test
  void anyRangeIsBoundedWhileRecountsArriveInAnyOrderAndExactOnceTheyAllHave() {
    ResultStore store = gateway(2_000_000);
    List<ShardResult> recounts = publish(store, 0, 3 * HOUR);
    recounts.addAll(List.copyOf(recounts));
    Random random = new Random(1);
    Collections.shuffle(recounts, random);

    for (ShardResult recount : recounts) {
      recount(store, recount);
      int from = random.nextInt(3 * HOUR);
      int to = random.nextInt(from, 3 * HOUR) + 1;
      ServedBound spend = total(store, from, to).bounds().get(0);
      assertThat(truth(from, to, 2)).isBetween(spend.low(), spend.high());
    }

    for (int from = 0; from < 2 * HOUR; from += 7) {
      double exact = truth(from, from + 301, 2);
      GroupTotal total = total(store, from, from + 301);
      assertThat(total.bounds().get(0)).isEqualTo(new ServedBound(exact, exact, exact));
      assertThat(total.reasons()).isEmpty();
    }
    assertThat(span(store, 0, 3 * HOUR).counts())
        .isEqualTo(new WindowCountsByCertainty(HOUR, 2 * HOUR, 0, 0, 0, 0, 0));
  }

  @Test
  void aStoreRestoredFromASnapshotAndToldTheRestAgreesWithOneThatSawItAll() {
    ResultStore first = gateway(Long.MAX_VALUE);
    List<ShardResult> recounts = publish(first, 0, 2 * HOUR + 40);
    recounts.subList(0, 201).forEach(recount -> recount(first, recount));
    DaySumsSnapshot taken = first.snapshot();
    List<ShardQuarterHourSums> reread =
        taken.sums().stream()
            .map(
                sums ->
                    ShardQuarterHourSums.parse(
                            sums.toBytes(),
                            new ResultStore(Log.JOB, 1, 0, 0).versions()::rulesOfSaved,
                            PageSpace.HEAP)
                        .get())
            .toList();
    publish(first, 2 * HOUR + 40, 2 * HOUR + 50);

    ResultStore second = gateway(Long.MAX_VALUE);
    second.restore(new DaySumsSnapshot(taken.results(), taken.recounts(), reread));
    kafka.values().stream()
        .filter(result -> !result.location().recount())
        .filter(result -> result.positionMs() >= START + (2 * HOUR + 30) * WINDOW)
        .forEach(second::add);
    for (ResultStore store : List.of(first, second)) {
      recounts.subList(190, 700).forEach(recount -> recount(store, recount));
    }

    for (int from = 0; from < 2 * HOUR; from += 45) {
      assertThat(total(second, from, 2 * HOUR + 50)).isEqualTo(total(first, from, 2 * HOUR + 50));
    }
    assertThat(second.totals().audit(PACING, START, Long.MAX_VALUE))
        .isEqualTo(first.totals().audit(PACING, START, Long.MAX_VALUE));
  }

  @Test
  void aWindowThatCannotBeRecountedKeepsItsBound() {
    ResultStore store = gateway(Long.MAX_VALUE);
    publish(store, 2, 3);
    GroupTotal before = total(store, 2, 3);

    recount(store, log.window(2, 0).missingInput().recount());

    assertThat(total(store, 2, 3)).isEqualTo(before);
    assertThat(store.totals().audit(PACING, START, Long.MAX_VALUE).windows()).isZero();
  }

  @Test
  void anExactAnswerThatDiffersRaisesTheAlarmAndTotalsTakeTheRecount() {
    ResultStore store = gateway(Long.MAX_VALUE);
    publish(store, 0, 2);

    recount(store, log.window(0, 0).row("c\ud8000", "east", truth(0, 0)).recount());
    CoverageAudit agreed = store.totals().audit(PACING, START, Long.MAX_VALUE);
    recount(store, log.window(1, 0).row("c\ud8000", "east", truth(1, 0) + 1).recount());

    assertThat(agreed.byBasis().get(Basis.EXACT)).isEqualTo(new CoverageAudit.Score(7, 7, false));
    assertThat(store.totals().audit(PACING, START, Long.MAX_VALUE).byBasis().get(Basis.EXACT))
        .isEqualTo(new CoverageAudit.Score(14, 13, true));
    assertThat(total(store, 0, 2).bounds().get(0).high()).isEqualTo(truth(0, 2, 2) + 1);
  }

  @Test
  void aGroupThatAnExactResultLeftOutOrMadeUpRaisesTheAlarm() {
    for (Log.Draft recount :
        List.of(log.window(0, 0), log.window(0, 0).row("c1", "east", 1).row("c2", "east", 1))) {
      ResultStore store = gateway(Long.MAX_VALUE);
      store.add(log.window(0, 0).row("c1", "east", 1).commit());

      recount(store, recount.recount());

      assertThat(store.totals().audit(PACING, START, Long.MAX_VALUE).overall().alarm()).isTrue();
    }
  }

  @Test
  void aWorstCaseLeavesSomethingToPaceOnAndWithoutOneThatIsTheUpperBound() {
    ResultStore store = gateway(Long.MAX_VALUE);
    publish(store, 0, 6);

    GroupTotal sampled = total(store, 0, 4);
    GroupTotal open = total(store, 0, 5);

    assertThat(sampled.pace().get("spend")).isEqualTo(sampled.bounds().get(0).high());
    assertThat(open.bounds().get(0).high()).isInfinite();
    assertThat(open.pace().get("spend")).isBetween(truth(0, 5, 2), 1.01 * truth(0, 5, 2));
  }
}
