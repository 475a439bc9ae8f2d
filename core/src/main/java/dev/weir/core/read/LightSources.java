package dev.weir.core.read;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Serves a job's light sources before its heaviest. Reading a hundredth of the events in full costs
 * the rest a few hundredths of their keep probability, and makes exact what only those events feed.
 */
final class LightSources {
  /** The most of a reader's time that they may take, so that the heavy source keeps a sample. */
  private static final double MOST_TIME = 0.8;

  /** One is offered this many times the time that it needs, and so keeps its lag small. */
  private static final double HEADROOM = 4;

  /** One that is served first counts as this much lighter, so that two do not swap places. */
  private static final double INERTIA = 0.7;

  private LightSources() {}

  /**
   * Marks the cursors of the light sources and gives them their shares.
   *
   * @param timeNeeded the share of the reader's time in which a cursor could decode all it owes
   * @return the share of the time that is left for the others
   */
  static double serve(List<PartitionCursor> ready, ToDoubleFunction<PartitionCursor> timeNeeded) {
    int first = ready.get(0).timeShare.source;
    if (ready.stream().allMatch(cursor -> cursor.timeShare.source == first)) {
      // The heavy source's cursors may only be waiting, so one that fits stays light.
      boolean fits =
          ready.stream().allMatch(cursor -> cursor.timeShare.isLight)
              && ready.stream().mapToDouble(timeNeeded).sum() <= MOST_TIME;
      ready.forEach(cursor -> cursor.timeShare.isLight = fits);
      ready.stream().filter(any -> fits).forEach(cursor -> offer(cursor, timeNeeded));
      return 1;
    }
    List<List<PartitionCursor>> lightestFirst =
        ready.stream()
            .collect(Collectors.groupingBy(cursor -> cursor.timeShare.source))
            .values()
            .stream()
            .sorted(Comparator.comparingDouble(LightSources::weight))
            .toList();
    double taken = 0;
    for (int place = 0; place < lightestFirst.size(); place++) {
      List<PartitionCursor> source = lightestFirst.get(place);
      double needed = source.stream().mapToDouble(timeNeeded).sum();
      boolean isLight = place < lightestFirst.size() - 1 && taken + needed <= MOST_TIME;
      source.forEach(cursor -> cursor.timeShare.isLight = isLight);
      if (isLight) {
        source.forEach(cursor -> offer(cursor, timeNeeded));
        taken += needed;
      }
    }
    return 1 - taken;
  }

  private static void offer(PartitionCursor cursor, ToDoubleFunction<PartitionCursor> timeNeeded) {
    cursor.timeShare.share =
        Math.max(0.01, Math.min(1, HEADROOM * timeNeeded.applyAsDouble(cursor)));
  }

  private static double weight(List<PartitionCursor> source) {
    return source.stream()
        .mapToDouble(
            c ->
                (c.eventsPerSecond() + (double) c.backlog() / 10)
                    * (c.timeShare.isLight ? INERTIA : 1))
        .sum();
  }
}
