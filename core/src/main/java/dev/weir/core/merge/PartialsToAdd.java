package dev.weir.core.merge;

import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which of a window's partials to add before the close. Adding can be undone only by starting
 * again, and a large window has no time for that near its close. So a partial waits until it is
 * chosen if it has a <i>rival</i>: a helper has sent some of the same offsets, or has been told to.
 */
final class PartialsToAdd {

  /** A partial, and when it came. */
  record Arrived(Partial partial, long atMs) {}

  private final List<Arrived> waiting = new ArrayList<>();
  private final List<Partial> sure = new ArrayList<>();

  // The rivals, by partition.
  private final Map<Integer, List<OffsetSpan>> sent = new HashMap<>();
  private Map<Integer, List<Gap>> ordered = Map.of();

  /** The sources whose readers have lived to read some partition to the window's end. */
  private final Set<Long> ended = new HashSet<>();

  private long firstEndedMs;
  private List<Gap> lastOrders = List.of();

  void add(Partial partial, long nowMs) {
    if (partial.spans().stream().anyMatch(OffsetSpan::closes)) {
      firstEndedMs = ended.isEmpty() ? nowMs : firstEndedMs;
      ended.add(partial.header().source());
    }
    if (partial.spans().stream().anyMatch(OffsetSpan::isContested)) {
      for (OffsetSpan span : partial.spans()) {
        sent.computeIfAbsent(span.partition(), p -> new ArrayList<>()).add(span);
      }
    } else {
      waiting.add(new Arrived(partial, nowMs));
    }
  }

  void remove(Partial partial) {
    waiting.removeIf(each -> each.partial().equals(partial));
    sure.remove(partial);
  }

  /** Takes all the gaps that helpers are to read as others' rivals, and says if that is news. */
  boolean expect(List<Gap> contested, long windowMs) {
    if (contested.equals(lastOrders)) {
      return false;
    }
    lastOrders = contested;
    ordered =
        contested.stream()
            .filter(gap -> gap.windowMs() == windowMs)
            .collect(Collectors.groupingBy(Gap::partition));
    return true;
  }

  boolean hasReaderEnded(Partial partial) {
    return ended.contains(partial.header().source());
  }

  /** When the first partial came that ended the window in some partition; 0 if none has. */
  long firstEndedMs() {
    return firstEndedMs;
  }

  boolean hasHelpersPartial() {
    return !sent.isEmpty();
  }

  /** Takes back those that have come to have a rival, and says whether there were any. */
  boolean takeBackRivalled() {
    sure.stream().filter(this::hasRival).forEach(each -> waiting.add(new Arrived(each, 0)));
    return sure.removeIf(this::hasRival);
  }

  /** Those to add, in order. It adds to them the ones that pass a test and have no rival. */
  List<Partial> sure(Predicate<Arrived> hasWaited) {
    waiting.removeIf(
        each -> hasWaited.test(each) && !hasRival(each.partial()) && sure.add(each.partial()));
    return sure;
  }

  private boolean hasRival(Partial partial) {
    return !(sent.isEmpty() && ordered.isEmpty())
        && partial.spans().stream().anyMatch(this::hasRival);
  }

  private boolean hasRival(OffsetSpan span) {
    return sent.getOrDefault(span.partition(), List.of()).stream()
            .anyMatch(other -> overlap(span, other.from(), other.to()))
        || ordered.getOrDefault(span.partition(), List.of()).stream()
            .anyMatch(gap -> overlap(span, gap.start(), gap.to()));
  }

  private static boolean overlap(OffsetSpan span, long from, long to) {
    return Math.max(span.from(), from) < Math.min(span.to(), to);
  }
}
