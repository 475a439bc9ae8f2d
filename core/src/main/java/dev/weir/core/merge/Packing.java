package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Partials of one window, no two of which share an offset or disagree about an edge. */
final class Packing {

  private record Claim(Partial partial, Span span) {}

  private final Set<Integer> lossy;
  private final Set<Partial> partials = new LinkedHashSet<>();
  private final Map<Integer, List<Span>> spans = new HashMap<>();
  private long offsets;
  private long skipped;
  private long edges;

  /** In the lossy partitions, edges mean nothing, and only offsets can clash. */
  Packing(Set<Integer> lossy) {
    this.lossy = lossy;
  }

  /** The partials that clash with some other. */
  static Set<Partial> contested(List<Partial> partials, Set<Integer> lossy) {
    Map<Integer, List<Claim>> claims = new HashMap<>();
    Set<Partial> contested = new HashSet<>();
    for (Partial partial : partials) {
      for (Span span : partial.spans()) {
        List<Claim> earlier = claims.computeIfAbsent(span.partition(), p -> new ArrayList<>());
        for (Claim claim : earlier) {
          if (clash(claim.span(), span, lossy)) {
            contested.add(claim.partial());
            contested.add(partial);
          }
        }
        earlier.add(new Claim(partial, span));
      }
    }
    return contested;
  }

  private static boolean clash(Span one, Span other, Set<Integer> lossy) {
    return Math.max(one.from(), other.from()) < Math.min(one.to(), other.to())
        || ((excludes(one, other) || excludes(other, one)) && !lossy.contains(one.partition()));
  }

  private static boolean excludes(Span edge, Span other) {
    return (edge.opens() && other.from() < edge.from())
        || (edge.closes() && other.to() > edge.to());
  }

  /** Adds a partial if it fits, and says whether it did. */
  boolean add(Partial partial) {
    for (Span span : partial.spans()) {
      for (Span taken : spansOf(span.partition())) {
        if (clash(taken, span, lossy)) {
          return false;
        }
      }
    }
    partials.add(partial);
    skipped += partial.counts().unopened().events();
    for (Span span : partial.spans()) {
      spans.computeIfAbsent(span.partition(), p -> new ArrayList<>()).add(span);
      offsets += span.length();
      edges += (span.opens() ? 1 : 0) + (span.closes() ? 1 : 0);
    }
    return true;
  }

  boolean has(Partial partial) {
    return partials.contains(partial);
  }

  private List<Span> spansOf(int partition) {
    return spans.getOrDefault(partition, List.of());
  }

  long offsets() {
    return offsets;
  }

  long offsetsRead() {
    return offsets - skipped;
  }

  long edges() {
    return edges;
  }

  Extent extent(int partition) {
    long first = Long.MAX_VALUE;
    long to = 0;
    boolean opened = false;
    boolean closed = false;
    for (Span span : spansOf(partition)) {
      first = Math.min(first, span.from());
      to = Math.max(to, span.to());
      opened |= span.opens();
      closed |= span.closes();
    }
    return new Extent(opened ? first : Extent.UNKNOWN_START, to, closed);
  }

  /** The first offset of a partition that any span has, or the largest there is if none. */
  long firstOffset(int partition) {
    return spansOf(partition).stream().mapToLong(Span::from).min().orElse(Long.MAX_VALUE);
  }

  boolean isWhole(int partition) {
    Extent extent = extent(partition);
    long covered = 0;
    for (Span span : spansOf(partition)) {
      covered += span.length();
    }
    return extent.isBounded() && covered == extent.to() - extent.from();
  }
}
