package dev.weir.gateway.totals;

import dev.weir.gateway.row.GroupFilter;
import java.util.ArrayList;
import java.util.List;

/** A range cut into steps, for drawing a total as it grew. Immutable. */
public final class CumulativeSeries {

  /** The total from the start of the range up to a time, and the windows that are in it. */
  public record Point(
      long toMs, GroupTotal total, WindowCountsByCertainty counts, UnusedEvents unused) {}

  private final List<Long> endsMs;
  private final List<RangeContributions> steps;

  public CumulativeSeries(List<Long> endsMs, List<RangeContributions> steps) {

    this.endsMs = endsMs;
    this.steps = steps;
  }

  /** One point for each step, in one pass. There is at least one. */
  public List<Point> cumulative(GroupFilter filter) {
    TotalsAccumulator running = new TotalsAccumulator(steps.get(0).rules(), filter, new int[0]);
    List<Point> points = new ArrayList<>();
    for (int step = 0; step < steps.size(); step++) {
      running.add(steps.get(step));
      points.add(
          new Point(endsMs.get(step), running.totals().get(0), running.counts(), running.unused()));
    }
    return points;
  }
}
