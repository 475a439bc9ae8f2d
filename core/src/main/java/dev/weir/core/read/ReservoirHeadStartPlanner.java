package dev.weir.core.read;

import java.util.function.DoubleUnaryOperator;

/**
 * Chooses the head start of an overloaded reader's {@linkplain dev.weir.core.sample.PpsReservoir
 * reservoirs}: the number of the window's events that they assume to have come already, which
 * raises their thresholds. That is how a reader saves decodes before it skips any offset, since
 * skipping costs every group its exact counts.
 *
 * <p>Call the events that have been read, or are assumed, the <i>level</i>. Thresholds rise with
 * the level, so the share of events that is decoded is about C/level, where C is measured. The
 * planner takes the lowest level whose decodes fit in the time that scanning leaves. For a window
 * that will have N events, a level of:
 *
 * <ul>
 *   <li>N/6 halves the decodes, and meets the target even if a fivefold burst ends at once;
 *   <li>up to 3N/4 meets the target if the load lasts;
 *   <li>up to 4N widens every bound in proportion. It is used only if decodes are a large part of
 *       the work, and keys are not hashed. With hashed keys it is better to skip in the heaviest
 *       partitions, and so keep the others' groups within the target.
 * </ul>
 */
final class ReservoirHeadStartPlanner {

  /**
   * A window as it stands.
   *
   * @param read the events that have been read
   * @param left those that have yet to be passed, whether or not they have come
   * @param leftMs the time in which to pass them
   */
  record Outlook(double read, double left, double leftMs, boolean keysAreHashed) {}

  // Levels, as shares of the events that the window will have read.
  private static final double SAFE = 1 / 6.0;
  private static final double WITHIN_TARGET = 0.75;
  private static final double MOST = 4;

  /** Once decodes take only this share of the work, skipping saves more for the same width. */
  private static final double DECODING_WORTH_KEEPING = 0.15;

  /** No head start is used if the window can be finished without one in this share of the time. */
  private static final double NEARLY_ALL = 0.95;

  /** The rest of the spare time is for a pause or a wrong forecast. */
  private static final double SPARE_USED = 0.85;

  private static final int BISECTIONS = 12;

  private final ThroughputEstimator throughput;

  ReservoirHeadStartPlanner(ThroughputEstimator throughput) {
    this.throughput = throughput;
  }

  /** The level to assume, which has no effect if it is below the events read. */
  double level(Outlook window) {
    double all = window.read() + window.left();
    double spare = throughput.spareDecodes(window.left(), window.leftMs());
    double withRoom = throughput.spareDecodes(window.left(), NEARLY_ALL * window.leftMs());
    if (decodes(window.read(), window.left(), 0) <= withRoom) {
      return 0;
    }
    DoubleUnaryOperator decodesAt = level -> decodes(window.read(), window.left(), level);
    double keptShare = throughput.shareDecodedAt(DECODING_WORTH_KEEPING);
    double wanted = SPARE_USED * spare;
    if (decodesAt.applyAsDouble(WITHIN_TARGET * all) <= spare) {
      return lowestLevel(decodesAt, wanted, SAFE * all, WITHIN_TARGET * all);
    }
    double toRead = Math.min(window.left(), throughput.speedAt(keptShare) * window.leftMs());
    double allRead = window.read() + toRead;
    if (!window.keysAreHashed() && throughput.isLongTailed()) {
      // Any more would cost the largest groups their bounds, and save a few percent of the work.
      return WITHIN_TARGET * allRead;
    }
    // Skipping would lose the exact counts. So before it skips, a reader goes down to half the
    // decodes at which skipping would give narrower bounds.
    boolean mayMissTarget = !window.keysAreHashed() && spare >= keptShare * window.left() / 2;
    if (mayMissTarget && decodesAt.applyAsDouble(MOST * all) <= spare) {
      return lowestLevel(decodesAt, wanted, WITHIN_TARGET * all, MOST * all);
    }
    return window.keysAreHashed()
        ? SAFE * allRead
        : lowestLevel(
            level -> decodes(window.read(), toRead, level),
            keptShare * toRead,
            SAFE * allRead,
            MOST * allRead);
  }

  /**
   * The expected decodes among {@code more} further events. Each is decoded with probability
   * C/level, and the level stays at the assumed one until the events read have passed it.
   */
  private double decodes(double read, double more, double assumed) {
    double capacity = throughput.reservoirCapacity();
    double from = Math.max(Math.max(1, capacity), Math.max(read, assumed));
    double flat = Math.min(more, from - read);
    return capacity * (flat / from + StrictMath.log1p((more - flat) / from));
  }

  private static double lowestLevel(
      DoubleUnaryOperator decodesAt, double most, double lowest, double highest) {
    double low = lowest;
    double high = highest;
    for (int i = 0; i < BISECTIONS; i++) {
      double middle = Math.sqrt(low * high);
      if (decodesAt.applyAsDouble(middle) <= most) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }
}
