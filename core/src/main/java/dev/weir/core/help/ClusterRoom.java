package dev.weir.core.help;

import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.ReaderLoad;
import java.util.List;

/**
 * Whether all readers together can keep up, and can work off their backlogs by the next close. If
 * not, some offsets will be skipped in any case, and lending would only add to the work. The same
 * holds if several lag for want of input, since a broker is then too slow for helpers too, and if
 * partials are slow to save.
 */
final class ClusterRoom {

  // The load below which the cluster comes to have room, and above which it ceases to.
  private static final double ROOM_BELOW = 0.78;
  private static final double NO_ROOM_ABOVE = 0.85;

  /** While one reader still starves after several did, helpers try again only this seldom. */
  private static final long SLOW_BROKER_MS = 120_000;

  /** Among dozens of readers, a few lag for want of input at any moment, each on its own link. */
  private static final int READERS_FOR_EACH_STARVED = 4;

  /** A reader that skips for want of input can seem well for seconds at a time. */
  private static final long STARVING_LASTS_MS = 15_000;

  private final HelpSchedule times;
  private boolean hasTime;
  private boolean hasRoom;
  private long brokerSlowMs;
  private long starvedMs;
  private long skippedWindowMs;

  ClusterRoom(HelpSchedule times) {
    this.times = times;
  }

  boolean judge(List<ReaderLoad> workloads, boolean isSlowToSave, long nowMs) {
    ReaderLoad all = ReaderLoad.total(workloads);
    int few = Math.max(1, workloads.size() / READERS_FOR_EACH_STARVED);
    brokerSlowMs = all.starved() > few ? nowMs : all.starved() == few ? brokerSlowMs : 0;
    starvedMs = all.starved() > 0 ? nowMs : starvedMs;
    long window = times.schedule().windowOf(nowMs);
    double usable = (hasTime ? NO_ROOM_ABOVE : ROOM_BELOW) * all.eventsPerMs();
    double left =
        all.backlog() + all.arrivingPerMs() * (double) (times.schedule().endMs(window) - nowMs);
    hasTime =
        all.cpus() > 0
            && !isSlowToSave
            && Math.abs(nowMs - brokerSlowMs) > SLOW_BROKER_MS
            && all.arrivingPerMs() <= usable
            && left <= usable * (double) (times.dueMs(window) - nowMs);
    hasRoom = hasTime && (workloads.size() > 1 || all.cpus() > 1);
    skippedWindowMs = hasRoom ? 0 : all.skippedWindowMs();
    return hasRoom;
  }

  /** The last window in which a reader skipped, or 0 while others have room to read that again. */
  long skippedWindowMs() {
    return skippedWindowMs;
  }

  /** Whether a rescue may begin before the close. A lone thread cannot lend, but may have time. */
  boolean hasTime() {
    return hasTime;
  }

  /**
   * Whether offsets may be read twice. If a broker or link is the limit, that only slows the rest.
   */
  boolean allowsSecondReadings(long nowMs) {
    return hasRoom && Math.abs(nowMs - starvedMs) > STARVING_LASTS_MS;
  }
}
