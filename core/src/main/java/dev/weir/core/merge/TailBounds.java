package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.DoubleList;
import dev.weir.core.estimate.ErrorMargins;
import dev.weir.core.estimate.Replicates;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The bounds of {@link TailGroups} on one source. Every event of theirs that was read was decoded,
 * so they are exact unless offsets were skipped or left unread.
 *
 * <p>A small group's own blocks give a variance, but say next to nothing of what may have been
 * skipped. So it borrows its phantom from the head's groups with about as many events, whose reach
 * allows for all that the shard has learned, and enlarges it if its own events are dearer.
 */
final class TailBounds {
  /** Sizes are classed by powers of 2, and the first class is for no events. */
  private static final int CLASSES = Long.SIZE + 1;

  /** The quantile of a class's reaches that is borrowed. */
  private static final double BORROWED = 0.9;

  /** A class with fewer groups is joined by those of the next. */
  private static final int ENOUGH_PEERS = 10;

  /** A group's mean event is shrunk towards its peers', which has the weight of this many. */
  private static final double TYPICAL_EVENTS = 1;

  private static final double IN_NO_BLOCK = Replicates.pack(new double[Replicates.COUNT]);

  /** What the head's groups of one class have, as a rule. */
  private record Peers(double reach, double meanEvent, double deviation) {}

  private final TailGroups tail;
  private final int source;
  private final boolean learned;
  private final double mostSkipped;

  // By group. The first is null if no offset is unread, and the others if none was skipped.
  private double[] unread;
  private double[] events;
  private double[] skipped;
  private double[] deviations;

  private final Peers[] peersByClass = new Peers[CLASSES];

  TailBounds(
      CompiledJob compiled,
      CompiledJob.Output output,
      int source,
      WindowSums sums,
      Optional<SkippedRangeBounds> ofHead) {
    this.source = source;
    tail = sums.tail(output).orElseThrow();
    learned = compiled.job().bounds() == Job.Bounds.LEARNED;
    mostSkipped = sums.unopened().events() * compiled.cap(output.sources().get(source).channel());
    WindowStrata strata = sums.table();
    if (ofHead.isPresent()) {
      events = tail.total(source, (stratum, term) -> strata.plain.events(stratum));
      skipped = tail.total(source, strata.blocks::amount);
      // A group's strata may share their blocks, so their errors are taken to go together.
      deviations =
          tail.total(source, (stratum, term) -> Math.sqrt(strata.blocks.variance(stratum, term)));
      borrow(sums.groups(output), ofHead.get());
    }
    if (sums.coverage().unread() > 0) {
      unread =
          tail.total(
              source,
              (stratum, term) ->
                  strata.estimatedWorth(stratum, term)
                      * unreadPerCovered(sums, strata.plain.home(stratum)));
    }
  }

  /** As in {@link UnreadInputEstimator}, but from this window alone. */
  private static double unreadPerCovered(WindowSums sums, int home) {
    OffsetCoverage coverage = sums.coverage();
    return sums.homes().areKeysHashed()
        ? (double) coverage.unread(home) / (double) Math.max(1, coverage.covered(home))
        : (double) coverage.unread() / (double) Math.max(1, coverage.covered());
  }

  private void borrow(List<GroupSums> head, SkippedRangeBounds bounds) {
    List<List<GroupSums>> byClass =
        Stream.<List<GroupSums>>generate(ArrayList::new).limit(CLASSES).toList();
    for (GroupSums group : head) {
      // One whose partitions were read in full says nothing of the others.
      if (group.extrapolation(source).exposure() > 0) {
        byClass.get(classOf(group.events(source))).add(group);
      }
    }
    Peers last = new Peers(Double.POSITIVE_INFINITY, 1, 0);
    for (int sizeClass = 0; sizeClass < CLASSES; sizeClass++) {
      List<GroupSums> peers = byClass.get(sizeClass);
      for (int next = sizeClass + 1; next < CLASSES && peers.size() < ENOUGH_PEERS; next++) {
        peers.addAll(byClass.get(next));
      }
      last =
          peers.isEmpty()
              ? new Peers(2 * last.reach(), last.meanEvent(), last.deviation())
              : describe(peers, bounds);
      peersByClass[sizeClass] = last;
    }
  }

  private Peers describe(List<GroupSums> peers, SkippedRangeBounds bounds) {
    DoubleList reaches = new DoubleList();
    DoubleList meanEvents = new DoubleList();
    double variances = 0;
    for (GroupSums peer : peers) {
      reaches.add(bounds.reach(peer, source));
      meanEvents.add(peer.extrapolation(source).eventWorth());
      variances += peer.extrapolation(source).varianceForTotals();
    }
    return new Peers(
        reaches.sorted()[(int) (BORROWED * peers.size())],
        meanEvents.sorted()[peers.size() / 2],
        Math.sqrt(variances / peers.size()));
  }

  private static int classOf(double events) {
    return Long.SIZE - Long.numberOfLeadingZeros((long) events);
  }

  Bound bound(int group, ConfidenceConstants confidence) {
    Bound covered =
        skipped == null ? Bound.exact(tail.value(group, source)) : extrapolated(group, confidence);
    return unread == null ? covered : UnreadInputEstimator.plus(covered, unread[group]);
  }

  private Bound extrapolated(int group, ConfidenceConstants confidence) {
    double value = tail.value(group, source);
    Peers peers = peersByClass[classOf(events[group])];
    double dearness =
        (value / peers.meanEvent() + TYPICAL_EVENTS) / (events[group] + TYPICAL_EVENTS);
    double reach = peers.reach() * (learned ? Math.max(1, dearness) : 1);
    double variance = deviations[group] * deviations[group];
    double below = learned ? confidence.arm(variance, 0) : skipped[group];
    // A sum of few events is skewed to the right.
    double above = confidence.arm(variance, reach) + reach / 2;
    Bound bound =
        new ErrorMargins(value + skipped[group], below, above).within(value, value + mostSkipped);
    // Over many windows some events do escape, though no row of theirs shows a variance.
    double error = Math.max(deviations[group], dearness * peers.deviation());
    // Its blocks are not kept apart, so if it is in any, totals must take it to err with all
    // others.
    double replicates = deviations[group] == 0 ? IN_NO_BLOCK : Double.NaN;
    return learned ? bound.withError(SkippedRangeBounds.withFewDigits(error), replicates) : bound;
  }
}
