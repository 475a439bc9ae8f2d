package dev.weir.core.recount;

import static dev.weir.core.Toy.WINDOW_MS;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every window needs a recount, and input is kept for 1,000 windows. */
class ExpiryEdgeTest {

  private static final int KEPT = 1000;

  private final RecountBacklog backlog =
      new RecountBacklog(any -> Toy.COMPILED.job(), 1, window(0), "id");
  private final ExpiryEdge edge = new ExpiryEdge();
  private final Map<Long, Integer> effort = new HashMap<>();
  private final List<Long> recounted = new ArrayList<>();
  private final List<Long> expired = new ArrayList<>();
  private int now;

  @Test
  void nodesThatCanRecountOneWindowInFortyGoOnFinishingThatMany() {
    run(2000, 1);
    recounted.clear();
    run(4000, 1);

    assertThat(recounted).hasSizeGreaterThanOrEqualTo(90);
    assertThat(backlog.oldestWaitingMs().orElseThrow()).isGreaterThan(window(now - 2 * KEPT));
  }

  @Test
  void nodesThatGetCpuAgainTurnBackToTheOldestAtOnce() {
    run(2000, 1);
    long oldestKeptMs = window(now - KEPT);
    run(1000, 400);

    assertThat(expired).allMatch(windowMs -> windowMs <= oldestKeptMs + WINDOW_MS);
    assertThat(backlog.oldestWaitingMs()).isEmpty();
  }

  /** A recount takes forty steps. */
  private void run(int windows, int stepsInEach) {
    for (int end = now + windows; now < end; now++) {
      backlog.saw(window(now), 0, RecountBacklog.Need.SAMPLED, now);
      for (int steps = 0; steps < stepsInEach && backlog.oldestWaitingMs().isPresent(); ) {
        long windowMs = edge.next(backlog, 4, any -> true, window(now)).get(0);
        if (windowMs < window(now - KEPT)) {
          edge.foundDeleted(windowMs, window(now));
          backlog.settle(windowMs, 0);
          expired.add(windowMs);
          continue;
        }
        steps++;
        if (effort.merge(windowMs, 1, Integer::sum) == 40) {
          edge.recounted(windowMs, window(now));
          backlog.settle(windowMs, 0);
          recounted.add(windowMs);
        }
      }
    }
  }
}
