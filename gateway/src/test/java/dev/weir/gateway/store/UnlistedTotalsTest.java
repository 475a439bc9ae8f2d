package dev.weir.gateway.store;

import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.merge.Result.Basis;
import dev.weir.gateway.Log;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.totals.GroupTotal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What totals allow for the groups that have no row, and when they may be called exact. */
class UnlistedTotalsTest {

  private static final GroupFilter CAMPAIGN = GroupFilter.ALL.and(0, List.of("c1"));
  private static final GroupFilter GROUP = CAMPAIGN.and(1, List.of("east"));

  private final Log log = new Log(2);
  private final ResultStore store = log.store(Long.MAX_VALUE);

  private GroupTotal total(int windows, GroupFilter filter, int... by) {
    return store.totals().span(PACING, START, START + windows * WINDOW).totals(filter, by).get(0);
  }

  private ServedBound spend(int windows, GroupFilter filter, int... by) {
    return total(windows, filter, by).bounds().get(0);
  }

  @Test
  void aTotalOfSeveralGroupsAllowsForThoseWithoutARowThoughAnotherHasOne() {
    store.add(
        log.window(0, 0)
            .skipping(1e9, 50)
            .row("c1", "east", bound(125, 125, 125.14), 1, 0)
            .commit());
    store.add(log.window(0, 1).skipping(1e9, 40).commit());

    assertThat(
            List.of(total(1, CAMPAIGN), total(1, GroupFilter.ALL, 0), total(1, GroupFilter.ALL, 1)))
        .allSatisfy(
            total -> {
              assertThat(total.bounds().get(0).high()).isBetween(175.0, 176.0);
              assertThat(total.pace()).containsEntry("spend", total.bounds().get(0).high());
              assertThat(total.reasons()).containsExactly("accuracy");
            });
    assertThat(List.of(spend(1, GROUP), spend(1, CAMPAIGN, 1), spend(1, GroupFilter.ALL, 0, 1)))
        .containsOnly(new ServedBound(125, 125, 125.14));
  }

  @Test
  void windowsWithoutARowCostAGroupOneLearnedAllowanceAndNotTheirWorstCases() {
    for (int nth = 0; nth < 100; nth++) {
      Log.Draft draft = log.window(nth, 0).skipping(1e9, nth == 5 ? 70 : 50);
      store.add((nth % 5 > 0 ? draft.row("c1", "east", 10) : draft).commit());
      store.add(log.window(nth, 1).skipping(1e9, 40).commit());
    }

    assertThat(spend(5, GROUP)).isEqualTo(new ServedBound(40, 40, 90));
    assertThat(spend(100, GROUP)).isEqualTo(new ServedBound(800, 800, 870));
  }

  @Test
  void withNoLearnedAllowanceAGroupIsOwedTheWorstCaseOfEachWindowWhereItHasNoRow() {
    for (int nth = 0; nth < 100; nth++) {
      Log.Draft draft = log.window(nth, 0).unlisted(7).row("other", "east", 1);
      if (nth % 5 > 0) {
        draft.row("c1", "east", bound(10, 10, 12), 1, 0, "accuracy");
      }
      store.add(draft.commit());
      store.add(log.window(nth, 1).unlisted(7).commit());
    }

    assertThat(spend(100, GROUP)).isEqualTo(new ServedBound(800, 800, 80 * 12 + 20 * 7));
    assertThat(spend(100, CAMPAIGN)).isEqualTo(new ServedBound(800, 800, 80 * 12 + 100 * 7));
    assertThat(spend(100, GroupFilter.ALL.and(0, List.of("never"))))
        .isEqualTo(new ServedBound(0, 0, 700));
  }

  @Test
  void aRowOfOneShardDoesNotAllowForInputThatAnotherMissed() {
    List<String> missing = List.of("missing_input");
    Log.Draft listed = log.window(0, 0).unlisted(7).with("reasons", missing);
    store.add(listed.row("c1", "east", bound(10, 10, 17), 1, 0, "missing_input").commit());
    store.add(log.window(0, 1).unlisted(7).with("reasons", missing).commit());

    assertThat(spend(1, GroupFilter.ALL).high()).isEqualTo(17 + 7 + 7);
    assertThat(total(1, GroupFilter.ALL).reasons()).containsExactly("accuracy", "missing_input");
    assertThat(spend(1, GROUP).high()).isEqualTo(17);
  }

  @Test
  void allowancesForMissingInputAddUpSinceNoDrawChoseWhatIsMissing() {
    for (int nth = 0; nth < 10; nth++) {
      store.add(
          log.window(nth, 0).skipping(1e9, 50).with("reasons", List.of("missing_input")).commit());
      store.add(log.window(nth, 1).commit());
    }

    assertThat(spend(10, GROUP)).isEqualTo(new ServedBound(0, 0, 500));
  }

  @Test
  void roundingNeverMakesATotalExact() {
    var sliver = bound(2_000_443, Math.nextDown(2_000_443.0), 2_000_443);
    store.add(log.window(0, 0).with("events_unopened", 1).row("c1", "east", sliver, 1, 0).commit());
    store.add(log.window(0, 1).commit());

    assertThat(spend(1, GROUP).low()).isLessThan(spend(1, GROUP).high());
    assertThat(total(1, GROUP).basis()).isEqualTo(Basis.EXTRAPOLATED);
  }
}
