package dev.weir.lab.faults.slowness;

import dev.weir.lab.firehose.WindowReport;
import java.util.Locale;

/**
 * One thing that was done to the cluster.
 *
 * @param endMs when it was over, and every node that it struck had work again
 * @param fired whether the evidence shows that it had the intended effect on the machine
 * @param readers how many readers the cluster had, each with a core
 */
record DisturbanceEpisode(
    Kind kind, long startMs, long endMs, boolean fired, String evidence, int readers) {

  /** What was done. */
  enum Kind {
    PAUSE(ExperimentKind.NODES),
    BUSY_NEIGHBOUR(ExperimentKind.NODES),
    SLOW_LINK(ExperimentKind.NODES),
    KILL(ExperimentKind.NODES),
    CUT_OFF(ExperimentKind.NODES),
    SLOW_BROKER(ExperimentKind.BROKER),
    ROLLING_RESTART(ExperimentKind.ROLLING),
    TENTH_KILLED(ExperimentKind.TENTH),
    /** The cluster ran undisturbed, with so many readers. */
    RUNG(ExperimentKind.LADDER);

    final ExperimentKind experiment;

    Kind(ExperimentKind experiment) {
      this.experiment = experiment;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /** Whether it overlaps the time from a window's start to its deadline. */
  boolean touches(WindowReport window) {
    return startMs < window.endMs() + WindowReport.DEADLINE_MS
        && endMs > window.endMs() - WindowReport.WINDOW_MS;
  }

  /** Whether it lasts all that time. */
  boolean covers(WindowReport window) {
    return startMs <= window.endMs() - WindowReport.WINDOW_MS
        && endMs >= window.endMs() + WindowReport.DEADLINE_MS;
  }

  String toText() {
    long half = WindowReport.WINDOW_MS / 2;
    return String.format(
        Locale.ROOT,
        "%s at %tT (close %+.1f s), over in %.1f s: %s%s",
        kind,
        startMs,
        (Math.floorMod(startMs + half, WindowReport.WINDOW_MS) - half) / 1e3,
        (endMs - startMs) / 1e3,
        fired ? "" : "DID NOT FIRE: ",
        evidence);
  }
}
