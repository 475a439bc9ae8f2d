package dev.weir.tools.verify.truth;

import dev.weir.core.job.Job;
import dev.weir.tools.generate.AckedRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Places acknowledged events in windows by the producers' record alone, without the log. */
public final class AckedEventsByWindow {

  /** How far from the producer's reading of its clock a broker's may have been at the append. */
  private static final long CLOCK_SLACK_MS = 2000;

  private final Job job;
  private final WindowRange span;
  private final NavigableMap<Long, WindowTruth> windows;

  /** Adds what it is told to those of {@code windows} that are in the span. */
  public AckedEventsByWindow(Job job, WindowRange span, NavigableMap<Long, WindowTruth> windows) {
    this.job = job;
    this.span = span;
    this.windows = windows;
  }

  public void addAll(List<AckedRange> ranges) {
    Map<Integer, AckedRange> latest = new HashMap<>();
    for (AckedRange range :
        ranges.stream().sorted(Comparator.comparingLong(AckedRange::heardMs)).toList()) {
      if (range.stampMs() == AckedRange.NO_STAMP) {
        addUnplaced(range.heardMs());
        continue;
      }
      AckedRange ahead =
          latest.merge(range.partition(), range, (a, b) -> a.stampMs() > b.stampMs() ? a : b);
      // After a clock steps back, records stay in the window that an earlier offset has opened.
      long startMs = job.windowOf((ahead.start() < range.start() ? ahead : range).stampMs());
      if (span.contains(startMs)) {
        window(startMs).addAcknowledged(range.events());
      }
    }
  }

  /** Notes a record with no broker's stamp, whose producer had the acknowledgement at a time. */
  public void addUnplaced(long heardMs) {
    long firstMs = job.windowOf(heardMs - CLOCK_SLACK_MS);
    long lastMs = job.windowOf(heardMs + CLOCK_SLACK_MS);
    for (long start :
        new WindowRange(firstMs, lastMs + 1).intersect(span).windows(job.windowLengthMs())) {
      window(start).noteUnplaced();
    }
    if (span.contains(firstMs)) {
      window(firstMs).noteUnplacedBy(lastMs);
    }
  }

  private WindowTruth window(long startMs) {
    return windows.computeIfAbsent(startMs, start -> new WindowTruth());
  }
}
