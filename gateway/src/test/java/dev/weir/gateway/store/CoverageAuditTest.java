package dev.weir.gateway.store;

import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.merge.Result.Basis;
import dev.weir.gateway.Log;
import dev.weir.gateway.store.CoverageAudit.Slice;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CoverageAuditTest {

  private static final int GROUPS = 20;

  private final Log log = new Log(1);
  private final ResultStore store = log.store(Long.MAX_VALUE);
  private int windows;

  private CoverageAudit.Score recountAWindowWith(int misses) {
    Log.Draft result = log.window(windows, 0).basis("extrapolated");
    Log.Draft recount = log.window(windows++, 0);
    for (int group = 0; group < GROUPS; group++) {
      result.row("c" + group, "east", bound(100, 90, 110), 1000, 10);
      recount.row("c" + group, "east", group < misses ? 111 : 110);
    }
    store.add(result.commit());
    store.addRecount(recount.recount());
    return store.totals().audit(PACING, START, Long.MAX_VALUE).byBasis().get(Basis.EXTRAPOLATED);
  }

  @Test
  void boundsThatKeepThePromiseRaiseNoAlarmEvenIfTheyMissAllTogether() {
    assertThat(recountAWindowWith(GROUPS)).isEqualTo(new CoverageAudit.Score(GROUPS, 0, false));
    Random random = new Random(1);
    for (int nth = 0; nth < 500; nth++) {
      assertThat(recountAWindowWith(random.nextInt(20) == 0 ? GROUPS : 0).alarm()).isFalse();
    }
  }

  @Test
  void aFifthMissingInEveryWindowRaisesTheAlarmAtTheNinth() {
    for (int nth = 1; nth <= 9; nth++) {
      assertThat(recountAWindowWith(GROUPS / 5).alarm()).isEqualTo(nth == 9);
    }
  }

  /** A window of 100 groups whose counts all hold, and in which one group's spend may miss. */
  private CoverageAudit recountAWindowWhereOneGroupSpent(long spend, String... reasonsOfTheRest) {
    Log.Draft result = log.window(windows, 0).basis("extrapolated");
    Log.Draft recount = log.window(windows++, 0);
    result.row("odd", "east", bound(100, 90, 110), 1000, 10);
    recount.row("odd", "east", spend);
    for (int group = 1; group < 100; group++) {
      result.row("c" + group, "east", bound(100, 90, 110), 1000, 10, reasonsOfTheRest);
      recount.row("c" + group, "east", 100);
    }
    store.add(result.commit());
    store.addRecount(recount.recount());
    return store.totals().audit(PACING, START, Long.MAX_VALUE);
  }

  private static List<Slice> alarms(Map<Slice, CoverageAudit.Score> scores) {
    return scores.keySet().stream().filter(slice -> scores.get(slice).alarm()).toList();
  }

  @Test
  void aFewMissesThatHoldMuchOfTheAmountRaiseTheAlarm() {
    CoverageAudit audit = null;
    for (int nth = 0; nth < 10; nth++) {
      audit = recountAWindowWhereOneGroupSpent(9900);
    }

    assertThat(audit.overall().alarm()).isTrue();
    assertThat(audit.byMeasure().get("spend").get(Slice.ROWS).share()).isEqualTo(0.99);
    assertThat(audit.byMeasure().get("spend").get(Slice.AMOUNT).share()).isEqualTo(0.5);
    assertThat(alarms(audit.byMeasure().get("spend"))).containsExactly(Slice.AMOUNT);
    assertThat(alarms(audit.byMeasure().get("clicks"))).isEmpty();
  }

  @Test
  void flaggedRowsThatHoldDoNotHideUnflaggedOnesThatMiss() {
    CoverageAudit audit = null;
    for (int nth = 0; nth < 5; nth++) {
      audit = recountAWindowWhereOneGroupSpent(111, "accuracy");
    }

    assertThat(audit.overall().alarm()).isTrue();
    assertThat(alarms(audit.byMeasure().get("spend"))).containsExactly(Slice.UNFLAGGED);
  }

  @Test
  void manyGoodWindowsDoNotHideANewFault() {
    for (int nth = 0; nth < 200; nth++) {
      recountAWindowWith(0);
    }
    for (int nth = 0; nth < CoverageAudit.RECENT_WINDOWS; nth++) {
      recountAWindowWith(GROUPS / 5);
    }
    CoverageAudit audit = store.totals().audit(PACING, START, Long.MAX_VALUE);

    assertThat(audit.overall().alarm()).isTrue();
    assertThat(alarms(audit.byMeasure().get("spend"))).isEmpty();
    assertThat(alarms(audit.recent().get("spend"))).contains(Slice.ROWS);
  }

  @Test
  void rowsOverUnreadInputAreCountedApartAndThoseOverLostInputCannotFlatterThem() {
    for (int nth = 0; nth < 2; nth++) {
      Log.Draft result = log.window(nth, 0).basis("extrapolated").missingInput();
      result.with("events_missing", 5 + nth).with("events_unread", 5);
      result.row("c1", "east", bound(100, 90, nth == 0 ? 110 : 1e6), 1000, 10, "missing_input");
      store.add(result.commit());
      store.addRecount(log.window(nth, 0).row("c1", "east", 111).recount());
    }
    var spend = store.totals().audit(PACING, START, Long.MAX_VALUE).byMeasure().get("spend");

    assertThat(spend.get(Slice.UNREAD)).isEqualTo(new CoverageAudit.Score(1, 0, false));
    assertThat(spend.get(Slice.ROWS).checked()).isZero();
  }
}
