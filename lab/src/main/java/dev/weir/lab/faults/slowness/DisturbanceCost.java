package dev.weir.lab.faults.slowness;

import dev.weir.lab.firehose.WindowReport;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one episode cost. It counts as its worst window, so that the windows which it only grazed
 * cannot dilute a share.
 *
 * @param windows those that it touched
 * @param usualBound the mean, over the nearest quiet window on each side, of the median spend bound
 */
record DisturbanceCost(DisturbanceEpisode episode, List<WindowReport> windows, double usualBound) {

  private static final double NARROW = 0.02;
  private static final double TIMES_USUAL = 1.5;

  static DisturbanceCost of(DisturbanceEpisode episode, SlownessRunObservations run) {
    Comparator<WindowReport> byTime = Comparator.comparingLong(WindowReport::endMs);
    // A window that went wrong by itself is no measure of what is usual.
    List<WindowReport> quiet =
        run.windows(
            w ->
                run.isQuiet(w)
                    && !w.missesInput()
                    && !w.open()
                    && w.accuracy().spendMedian() <= SlownessVerdict.WIDEST_BOUND);
    double usualBound =
        Stream.of(
                quiet.stream().filter(w -> w.endMs() < episode.startMs()).max(byTime),
                quiet.stream().filter(w -> w.endMs() > episode.endMs()).min(byTime))
            .flatMap(Optional::stream)
            .mapToDouble(window -> window.accuracy().spendMedian())
            .average()
            .orElse(0);
    return new DisturbanceCost(episode, run.windows(episode::touches), usualBound);
  }

  /** False too if no window was judged, as are the tests below. */
  boolean onTime() {
    return !windows.isEmpty() && windows.stream().allMatch(WindowReport::onTime);
  }

  boolean hasAllInput() {
    return !windows.isEmpty() && windows.stream().noneMatch(WindowReport::missesInput);
  }

  boolean isFinite() {
    return !windows.isEmpty() && windows.stream().noneMatch(WindowReport::open);
  }

  /** Unread input has room for the worst case, so no goal of width applies to it. */
  boolean leftInputUnread() {
    return isFinite() && !hasAllInput();
  }

  /** The widest of its windows' median bounds on spend. */
  double bound() {
    return windows.stream()
        .mapToDouble(window -> window.accuracy().spendMedian())
        .max()
        .orElse(Double.POSITIVE_INFINITY);
  }

  boolean isNearUsual() {
    return bound() <= Math.max(NARROW, TIMES_USUAL * usualBound);
  }
}
