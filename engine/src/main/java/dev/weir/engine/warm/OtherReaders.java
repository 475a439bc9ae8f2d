package dev.weir.engine.warm;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import dev.weir.engine.status.NodeStatus;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Stream;

/** What a node that is warming up learns from the other readers' reports. One thread owns it. */
final class OtherReaders {

  /** A reader whose last report is older has gone. */
  private static final long PRESENT_MS = 5000;

  /** A quota may have been changed since an older report. */
  private static final long REMEMBERED_MS = 120_000;

  private final Map<String, NodeStatus> latest = new HashMap<>();

  /**
   * By broker, the largest sum of readers' shares at one time. Today's sum would not do, since a
   * survivor takes a minute to learn that it may have a dead reader's share.
   */
  private final Map<String, Long> wholeQuotas = new HashMap<>();

  void hear(NodeStatus report, long nowMs) {
    if (report.eventsPerSecond() > 0 && nowMs - report.timeMs() < REMEMBERED_MS) {
      latest.put(report.node(), report);
      if (!report.fetchQuotas().isEmpty()) {
        sharesAt(report.timeMs())
            .forEach((broker, shares) -> wholeQuotas.merge(broker, shares.getSum(), Math::max));
      }
    }
  }

  /** In bytes a second, one more reader's equal share of each quota that holds the others up. */
  Map<String, Long> equalShares(long nowMs) {
    Map<String, Long> equal = new HashMap<>();
    sharesAt(nowMs)
        .forEach(
            (broker, all) -> equal.put(broker, wholeQuotas.get(broker) / (all.getCount() + 1)));
    return equal;
  }

  /** The share of their input that they read; 1 if none has been heard. */
  double shareRead(long nowMs) {
    double arriving = presentAt(nowMs).mapToDouble(NodeStatus::eventsPerSecond).sum();
    double read =
        presentAt(nowMs).mapToDouble(its -> its.eventsPerSecond() * its.openedShare()).sum();
    return arriving > 0 ? read / arriving : 1;
  }

  private Map<String, LongSummaryStatistics> sharesAt(long timeMs) {
    return presentAt(timeMs)
        .flatMap(its -> its.fetchQuotas().entrySet().stream())
        .collect(groupingBy(Map.Entry::getKey, summarizingLong(Map.Entry::getValue)));
  }

  private Stream<NodeStatus> presentAt(long timeMs) {
    return latest.values().stream().filter(its -> timeMs - its.timeMs() < PRESENT_MS);
  }
}
