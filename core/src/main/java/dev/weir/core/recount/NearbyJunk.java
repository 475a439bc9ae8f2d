package dev.weir.core.recount;

import dev.weir.core.job.Tolerance;
import java.util.Map;
import java.util.TreeMap;

/**
 * Shares out the invalid events that came {@linkplain InvalidTiming#NEARBY near} a bill's range.
 * Other windows take as much of a pane's junk as they have of its events, and the bill takes the
 * rest. If it took all, a long lateness would turn a trickle of junk into a refusal.
 */
final class NearbyJunk {
  private static final class Pane {
    long junk;
    long elsewhere;
    long all;
  }

  private final Map<Long, Pane> panes = new TreeMap<>();
  private Pane inHand = new Pane();

  void beginPane(long startMs) {
    inHand = panes.computeIfAbsent(startMs, any -> new Pane());
  }

  void addJunk() {
    inHand.junk++;
    inHand.all++;
  }

  void add(EventTiming valid) {
    inHand.elsewhere += valid == EventTiming.ELSEWHERE ? 1 : 0;
    inHand.all++;
  }

  void absorb(NearbyJunk other) {
    other.panes.forEach(
        (startMs, theirs) -> {
          beginPane(startMs);
          inHand.junk += theirs.junk;
          inHand.elsewhere += theirs.elsewhere;
          inHand.all += theirs.all;
        });
  }

  /** The bill's part, which is above 0 if there was any junk. */
  double ownEvents() {
    return panes.values().stream()
        .mapToDouble(
            pane -> (double) pane.junk * Tolerance.shareOf(pane.all - pane.elsewhere, pane.all))
        .sum();
  }
}
