package dev.weir.core.recount;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * For a window whose result did not know its own end, finds the first later result that knew an
 * edge. While a leader is away no result does, so it remembers each partition's latest run of such
 * results, or every window of the run would look through all the rest. One thread owns an instance.
 */
public final class LaterEdgeFinder {

  /** The windows that start in [fromMs, toMs). */
  private record Run(long fromMs, long toMs) {
    static final Run NONE = new Run(0, 0);

    long passFrom(long windowMs) {
      return windowMs >= fromMs ? Math.max(windowMs, toMs) : windowMs;
    }
  }

  private final LongFunction<PublishedOffsetRanges> resultsOf;
  private final Map<Integer, Run> withoutEdges = new HashMap<>();

  /** {@code resultsOf} looks up the one window that starts at a time. */
  public LaterEdgeFinder(LongFunction<PublishedOffsetRanges> resultsOf) {
    this.resultsOf = resultsOf;
  }

  /** Tells a window what it finds, and gives the one at which it stopped for want of a result. */
  public OptionalLong complete(PublishedOffsetRanges known) {
    long nextMs = known.toMs();
    for (var lacking = known.lackingEnd(); !lacking.isEmpty(); lacking = known.lackingEnd()) {
      nextMs = passKnownRuns(lacking, nextMs);
      PublishedOffsetRanges later = resultsOf.apply(nextMs);
      if (!later.has(nextMs)) {
        return OptionalLong.of(nextMs);
      }
      known.meetLater(later);
      nextMs = later.toMs();
      for (int partition : known.lackingEnd()) {
        withoutEdges.put(partition, new Run(known.toMs(), runOf(partition).passFrom(nextMs)));
      }
    }
    return OptionalLong.empty();
  }

  private long passKnownRuns(List<Integer> partitions, long windowMs) {
    return partitions.stream().mapToLong(p -> runOf(p).passFrom(windowMs)).min().orElseThrow();
  }

  private Run runOf(int partition) {
    return withoutEdges.getOrDefault(partition, Run.NONE);
  }
}
