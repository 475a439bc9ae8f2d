package dev.weir.gateway.store;

import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.merge.Result.Basis;
import dev.weir.gateway.Log;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AuditTest {

  private static final int GROUPS = 20;

  private final Log log = new Log(1);
  private final Store store = log.store(Long.MAX_VALUE);
  private int windows;

  private Audit.Score recountAWindowWith(int misses) {
    Log.Draft result = log.window(windows, 0).basis("extrapolated");
    Log.Draft recount = log.window(windows++, 0);
    for (int group = 0; group < GROUPS; group++) {
      result.row("c" + group, "east", bound(100, 90, 110), 1000, 10);
      recount.row("c" + group, "east", group < misses ? 111 : 110);
    }
    store.add(result.commit());
    store.addRecount(recount.recount());
    return store.audit(PACING, START, Long.MAX_VALUE).byBasis().get(Basis.EXTRAPOLATED);
  }

  @Test
  void boundsThatKeepThePromiseRaiseNoAlarmEvenIfTheyMissAllTogether() {
    assertThat(recountAWindowWith(GROUPS)).isEqualTo(new Audit.Score(GROUPS, 0, false));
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
}
