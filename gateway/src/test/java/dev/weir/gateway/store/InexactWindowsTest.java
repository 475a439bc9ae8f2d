package dev.weir.gateway.store;

import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.gateway.Log;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.RangeContributions;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Inexact windows have wide rows, and wider rollups. */
class InexactWindowsTest {
  private final Random random = new Random(1);
  private final Log log = new Log(2);

  @Test
  void windowsThatWaitToBeMergedCountAgainstTheBudget() {
    long budgetBytes = 10 * skipped(0, 0, 1000).commit().bytes();
    ResultStore store = log.store(budgetBytes);
    List<WeakReference<ShardResult>> added = new ArrayList<>();
    for (int nth = 0; nth < 30; nth++) {
      ShardResult result = skipped(nth / 2, nth % 2, 1000).commit();
      added.add(new WeakReference<>(result));
      store.add(result);
    }

    await()
        .untilAsserted(
            () -> {
              System.gc();
              var held = added.stream().map(WeakReference::get).filter(Objects::nonNull);
              assertThat(held.mapToLong(ShardResult::bytes).sum()).isLessThan(budgetBytes);
            });
    assertThat(store.bytes()).isLessThanOrEqualTo(budgetBytes);
  }

  @Test
  void noPageInTheHeapIsSoLargeThatTheCollectorGivesItWholeRegions() {
    ResultStore store = log.store(Long.MAX_VALUE);
    var rules = store.versions().rulesOfSaved(PACING.name());
    List<Integer> pageBytes = new ArrayList<>();

    Rollup.none(rules, Certainty.ESTIMATED)
        .plus(List.of(skipped(0, 0, 9000).commit(), skipped(1, 0, 9000).commit()))
        .merged(
            page -> {
              pageBytes.add(page.length);
              return PageSpace.HEAP.keep(page);
            });

    assertThat(pageBytes).isNotEmpty().allMatch(bytes -> bytes < 512 << 10);
  }

  @Test
  void aTotalHasTheSameDigitsWhetherOrNotItsWindowsAreMerged() {
    ResultStore lazy = log.store(Long.MAX_VALUE);
    ResultStore tidy = log.store(Long.MAX_VALUE);
    for (int nth = 0; nth < 12; nth++) {
      for (int shard = 0; shard < 2; shard++) {
        Log.Draft draft = skipped(nth, shard, 40);
        ShardResult result = (nth % 5 == 4 ? draft.missingInput() : draft).commit();
        lazy.add(result);
        tidy.add(result);
      }
      tidy.tidy();
      if (nth == 2) {
        lazy.tidy();
      }
    }

    assertThat(span(lazy, 12).terms()).hasSizeGreaterThan(span(tidy, 12).terms().size());
    for (int campaign = 0; campaign < 14; campaign++) {
      var filter = GroupFilter.ALL.and(0, List.of("c" + campaign, "c" + campaign / 2));
      for (int[] by : new int[][] {{}, {0}, {0, 1}}) {
        assertThat(span(lazy, 12).totals(filter, by))
            .containsExactlyInAnyOrderElementsOf(span(tidy, 12).totals(filter, by));
      }
    }
  }

  @Test
  void largeInexactWindowsAreNotMergedWhileRecountsMayReplaceThem() {
    ResultStore store = log.store(Long.MAX_VALUE);
    for (int nth = 0; nth < 2; nth++) {
      store.add(skipped(nth, 0, 2 * Rollup.MANY_ROWS).commit());
      store.add(log.window(nth, 1).commit());
    }
    store.tidy();
    assertThat(store.awaitsRecounts()).isTrue();

    store.addRecount(log.window(0, 0).row("c1", "east", 5).recount());
    store.addRecount(log.window(1, 0).row("c1", "east", 7).recount());
    store.tidy();

    assertThat(store.awaitsRecounts()).isFalse();
    GroupTotal total = span(store, 2).totals(GroupFilter.ALL.and(0, List.of("c1"))).get(0);
    assertThat(List.of(total.bounds().get(0).low(), total.bounds().get(0).high()))
        .containsOnly(12.0);
  }

  private static RangeContributions span(ResultStore store, int windows) {
    return store.totals().span(PACING, START, START + windows * WINDOW);
  }

  /** Four of five of so many groups have a row. */
  private Log.Draft skipped(int nth, int shard, int groups) {
    Log.Draft draft = log.window(nth, shard).skipping(5000, 70).basis("extrapolated");
    IntStream.range(0, groups)
        .filter(any -> random.nextInt(5) > 0)
        .forEach(
            group ->
                draft.row(
                    Map.of("campaign_id", "c" + group / 3, "region", shard + "-" + group % 3),
                    Map.of(
                        "spend",
                        bound(),
                        "impressions",
                        bound(),
                        "clicks",
                        bound(),
                        "ctr",
                        bound())));
    return draft;
  }

  private Map<String, Object> bound() {
    double estimate = random.nextDouble(100, 1000);
    Map<String, Object> bound = Log.bound(estimate, 0.9 * estimate, 1.2 * estimate);
    bound.put("std_error", estimate / 30);
    bound.put("replicates", random.nextLong(1_000_000_000_000_000L, 8_000_000_000_000_000L));
    return bound;
  }
}
