package dev.weir.core.recount;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The invalid events that came {@linkplain InvalidTiming#NEARBY near} a bill's range. All may be
 * its own. But other windows take a steady trickle that is within their own tolerance, since a long
 * lateness would otherwise turn that into a refusal.
 */
final class NearbyJunk {
  private static final class Pane {
    long junk;
    long elsewhere;
  }

  private final Map<Long, Pane> panes = new TreeMap<>();
  private Pane inHand = new Pane();

  void beginPane(long startMs) {
    inHand = panes.computeIfAbsent(startMs, any -> new Pane());
  }

  void addJunk(int events) {
    inHand.junk += events;
  }

  void add(EventTiming valid) {
    inHand.elsewhere += valid == EventTiming.ELSEWHERE ? 1 : 0;
  }

  void absorb(NearbyJunk other) {
    other.panes.forEach(
        (startMs, theirs) -> {
          beginPane(startMs);
          inHand.junk += theirs.junk;
          inHand.elsewhere += theirs.elsewhere;
        });
  }

  /** The bill's part. */
  long ownEvents(double tolerance) {
    long junk = sum(pane -> pane.junk);
    long elsewhere = sum(pane -> pane.elsewhere);
    long steady =
        sum(
            pane -> {
              double inOtherPanes =
                  LackingEvents.shareOf(junk - pane.junk, elsewhere - pane.elsewhere);
              double expected = Math.min(tolerance, inOtherPanes) * (double) pane.elsewhere;
              return Math.min(pane.junk, (long) Math.ceil(withChance(expected)));
            });
    return junk - Math.min(steady, (long) (tolerance * (double) elsewhere));
  }

  /** Three standard deviations above a count of independent events. */
  private static double withChance(double events) {
    return events + 3 * Math.sqrt(events);
  }

  private long sum(ToLongFunction<Pane> count) {
    return panes.values().stream().mapToLong(count).sum();
  }
}
