package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The partials of one partition and window that a result will use: as many offsets as can be had
 * with none counted twice.
 *
 * <p>Overlaps come from a reader that takes over at the last checkpoint while its predecessor's
 * later partials are, or later become, visible. The choice looks only at offsets, never at sums, so
 * it cannot bias an estimate.
 *
 * @param gaps the offsets between chosen partials
 * @param bounded whether both ends of the window are known
 * @param lossy whether some reader found that input was gone
 */
public record Tiling(List<Partial> partials, long gaps, boolean bounded, boolean lossy) {

  public static final Tiling EMPTY = new Tiling(List.of(), 0, false, false);

  private static final Comparator<Partial> IN_LOG_ORDER =
      Comparator.comparing(
          Partial::span,
          Comparator.comparingLong(Span::from)
              .thenComparingLong(Span::to)
              .thenComparing(Span::closes)
              .thenComparing(span -> !span.opens())
              .thenComparingLong(Span::id));

  /** Weighted interval scheduling; there are about ten candidates, so it is done plainly. */
  public static Tiling of(Collection<Partial> candidates) {
    List<Partial> sorted = candidates.stream().sorted(IN_LOG_ORDER).toList();
    for (Partial partial : sorted) {
      if (partial.span().voidsWindow()) {
        return chosen(List.of(partial), true);
      }
    }
    long[] worth = new long[sorted.size()];
    int[] previous = new int[sorted.size()];
    int best = -1;
    for (int i = 0; i < sorted.size(); i++) {
      Span span = sorted.get(i).span();
      previous[i] = -1;
      for (int j = 0; j < i; j++) {
        boolean fits = follows(sorted.get(j).span(), span);
        if (fits && (previous[i] < 0 || worth[j] > worth[previous[i]])) {
          previous[i] = j;
        }
      }
      worth[i] = worthOf(span) + (previous[i] < 0 ? 0 : worth[previous[i]]);
      best = best < 0 || worth[i] > worth[best] ? i : best;
    }
    List<Partial> chain = new ArrayList<>();
    for (int i = best; i >= 0; i = previous[i]) {
      chain.add(0, sorted.get(i));
    }
    return chosen(chain, sorted.stream().anyMatch(partial -> partial.span().lossy()));
  }

  /** Describes partials that are already chosen and in order. */
  public static Tiling chosen(List<Partial> chain, boolean lossy) {
    if (chain.isEmpty()) {
      return new Tiling(List.of(), 0, false, lossy);
    }
    long gaps = 0;
    for (int i = 1; i < chain.size(); i++) {
      gaps += chain.get(i).span().from() - chain.get(i - 1).span().to();
    }
    boolean bounded = chain.get(0).span().opens() && chain.get(chain.size() - 1).span().closes();
    return new Tiling(chain, gaps, bounded, lossy);
  }

  private static boolean follows(Span earlier, Span later) {
    return earlier.to() <= later.from() && !earlier.closes() && !later.opens();
  }

  /** Offsets first; between equals, the chain that knows the window's ends. */
  private static long worthOf(Span span) {
    return 4 * (span.to() - span.from()) + (span.opens() ? 1 : 0) + (span.closes() ? 1 : 0);
  }

  Extent extent() {
    if (partials.isEmpty()) {
      return Extent.UNKNOWN;
    }
    Span first = partials.get(0).span();
    Span last = partials.get(partials.size() - 1).span();
    return new Extent(
        first.opens() ? first.from() : Extent.UNKNOWN_START, last.to(), last.closes());
  }

  /** The offsets of a partition that lost input may be those of another log. */
  Extent trustedExtent() {
    return lossy ? Extent.UNKNOWN : extent();
  }

  /** Whether waiting could add nothing. */
  public boolean isFinished() {
    return bounded && gaps == 0;
  }
}
