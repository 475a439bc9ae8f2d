package dev.weir.lab.sim.study;

import static dev.weir.lab.sim.study.SkippingStudyTraffic.addBoth;
import static dev.weir.lab.sim.study.SkippingStudyTraffic.chance;
import static dev.weir.lab.sim.study.SkippingStudyTraffic.times;

import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.List;

/** The traffic of the {@link UnreadInputStudy}: much of it differs just where it is not read. */
final class UnreadInputStudyTraffic {

  /** The surges and the new campaigns have a window's last second. */
  private static final long LAST_MOMENTS_MS = 1000;

  /** A campaign's number is raised by this, times the window's, to make a new one. */
  private static final int NEW_CAMPAIGNS_FROM = 100;

  private UnreadInputStudyTraffic() {}

  /** Kinds of the generator's traffic, and changes that come slowly or in the last moments. */
  static List<CoverageTraffic> all() {
    List<CoverageTraffic> all = new ArrayList<>();
    SkippingStudyTraffic.tuning().stream()
        .filter(each -> each.name().matches("(reference|spread|no|heavy|rare|clumped|churn).*"))
        .forEach(all::add);
    addBoth(all, "drift", UnreadInputStudyTraffic::drift);
    addBoth(all, "threefold-surge", (event, number, timeMs, partition) -> surge(event, timeMs, 3));
    addBoth(all, "tenfold-surge", (event, number, timeMs, partition) -> surge(event, timeMs, 10));
    addBoth(all, "new-campaigns", UnreadInputStudyTraffic::newCampaign);
    return all;
  }

  /** Each campaign's price triples over a window, or falls to a third. */
  private static long drift(long event, long number, long timeMs, int partition) {
    double elapsed = (double) (timeMs % SimulatedJobs.WINDOW_MS) / SimulatedJobs.WINDOW_MS;
    return times(event, 1 + 2 * (takesPart(event, timeMs, 0.5) ? elapsed : 1 - elapsed));
  }

  /** A fifth of the campaigns bid several times as much. */
  private static long surge(long event, long timeMs, double factor) {
    return isLast(timeMs) && takesPart(event, timeMs, 0.2) ? times(event, factor) : event;
  }

  /** A fifth of the campaigns give way to ones that have never been seen. */
  private static long newCampaign(long event, long number, long timeMs, int partition) {
    long campaign =
        PackedEvent.campaign(event) + NEW_CAMPAIGNS_FROM * (1 + timeMs / SimulatedJobs.WINDOW_MS);
    return isLast(timeMs) && takesPart(event, timeMs, 0.2)
        ? PackedEvent.withGroup(event, campaign, PackedEvent.region(event))
        : event;
  }

  private static boolean isLast(long timeMs) {
    return timeMs % SimulatedJobs.WINDOW_MS >= SimulatedJobs.WINDOW_MS - LAST_MOMENTS_MS;
  }

  /** Other campaigns do in each window. */
  private static boolean takesPart(long event, long timeMs, double share) {
    return chance(600 + PackedEvent.campaign(event), timeMs / SimulatedJobs.WINDOW_MS) < share;
  }
}
