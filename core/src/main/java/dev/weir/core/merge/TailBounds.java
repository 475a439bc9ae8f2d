package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.Replicates;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The bounds of {@link TailGroups} on one source. Every event of theirs that was read was decoded,
 * so they are exact unless offsets were skipped or left unread.
 *
 * <p>A small group's own blocks give a variance, but say next to nothing of what may have been
 * skipped. So it borrows its phantom from the head's groups with about as many events, whose reach
 * allows for all that the shard has learned, and scales it by its own prices.
 */
final class TailBounds {
  /** Sizes are classed by powers of 2, and the first class is for no events. */
  private static final int CLASSES = Long.SIZE + 1;

  // Quantiles of a class's reaches: relative to each group's prices, and as they are.
  private static final double USUAL = 0.75;
  private static final double LEAST = 0.25;

  /** A class with fewer groups is joined by those of the next. */
  private static final int ENOUGH_PEERS = 10;

  /** A group's mean event is shrunk towards its peers', which has the weight of this many. */
  private static final double TYPICAL_EVENTS = 1;

  /** An estimate below this is rounded to so many parts of a unit, and any other to whole units. */
  private static final double ESTIMATE_PARTS = 10_000;

  private static final double IN_NO_BLOCK = Replicates.pack(new double[Replicates.COUNT]);

  /**
   * What the head's groups of one class have, as a rule.
   *
   * @param leastReach what nearly all of them allow for, whatever their prices
   * @param reach in a group's own {@link #meanEvent}s, as {@code deviation} is
   */
  private record Peers(double typicalEvent, double leastReach, double reach, double deviation) {
    /** For a class above all of the head's. */
    Peers doubled() {
      return new Peers(typicalEvent, leastReach, 2 * reach, deviation);
    }
  }

  private final TailGroups tail;
  private final TailSkips skips;
  private final int source;
  private final boolean learned;
  private final double mostSkipped;
  private final List<GroupSums> head;

  /** Null unless offsets were skipped that may add to its source. */
  private final SkippedRangeBounds deep;

  /** By group. Null if no offset is unread. */
  private double[] unread;

  /** Null until it is needed, which it never is for a source that only says which groups exist. */
  private Peers[] peersByClass;

  // Of the block in hand, if offsets were skipped.
  private final double[] values = new double[BoundColumns.MOST_ROWS];
  private final double[] eventCounts = new double[BoundColumns.MOST_ROWS];
  private final double[] skippedAmounts = new double[BoundColumns.MOST_ROWS];
  private final double[] deviations = new double[BoundColumns.MOST_ROWS];

  private final int[] oneGroup = new int[1];
  private final BoundColumns oneBound = new BoundColumns();

  TailBounds(
      CompiledJob compiled,
      CompiledJob.Output output,
      int source,
      WindowSums sums,
      TailSkips skips,
      Optional<SkippedRangeBounds> ofHead) {
    this.source = source;
    this.skips = skips;
    tail = sums.tail(output).orElseThrow();
    head = sums.groups(output);
    deep = ofHead.filter(bounds -> bounds.isExtrapolated(source)).orElse(null);
    learned = compiled.job().bounds() == Job.Bounds.LEARNED;
    CompiledJob.Source sum = output.sources().get(source);
    mostSkipped = sums.input(sum).skipped().events() * compiled.cap(sum.channel());
    if (sums.input(sum).unread() > 0) {
      unread =
          tail.expectedUnread(
              source,
              sums.coverage().partitions(),
              home -> unreadPerCovered(compiled.job(), sums, home));
    }
  }

  /** As in {@link UnreadInputEstimator}, but from this window alone. */
  private static double unreadPerCovered(Job job, WindowSums sums, int home) {
    InputCounts input =
        sums.input(job.sources().areSeveral() ? 1L << job.sourceOf(home) : Sources.ALL);
    OffsetCoverage coverage = sums.coverage();
    return sums.homes().areKeysHashed()
        ? (double) coverage.unread(home) / (double) Math.max(1, coverage.covered(home))
        : (double) input.unread() / (double) Math.max(1, input.covered());
  }

  private void borrow() {
    peersByClass = new Peers[CLASSES];
    List<List<GroupSums>> byClass =
        Stream.<List<GroupSums>>generate(ArrayList::new).limit(CLASSES).toList();
    for (GroupSums group : head) {
      // One whose partitions were read in full says nothing of the others.
      if (group.extrapolation(source).exposure() > 0) {
        byClass.get(classOf(group.events(source))).add(group);
      }
    }
    Peers last = new Peers(1, Double.POSITIVE_INFINITY, 0, 0);
    for (int sizeClass = 0; sizeClass < CLASSES; sizeClass++) {
      List<GroupSums> peers = byClass.get(sizeClass);
      for (int next = sizeClass + 1; next < CLASSES && peers.size() < ENOUGH_PEERS; next++) {
        peers.addAll(byClass.get(next));
      }
      last = peers.isEmpty() ? last.doubled() : describe(peers);
      peersByClass[sizeClass] = last;
    }
  }

  private Peers describe(List<GroupSums> peers) {
    double typical =
        quantile(
            peers.stream().mapToDouble(peer -> peer.extrapolation(source).eventWorth()).toArray(),
            0.5);
    double[] reaches = new double[peers.size()];
    double[] inUnits = new double[peers.size()];
    double variances = 0;
    for (int i = 0; i < reaches.length; i++) {
      GroupSums peer = peers.get(i);
      double unit =
          meanEvent(peer.estimator(source).scannedEstimate(), peer.events(source), typical);
      reaches[i] = deep.reach(peer, source);
      inUnits[i] = reaches[i] / unit;
      variances += peer.extrapolation(source).varianceForTotals() / (unit * unit);
    }
    return new Peers(
        typical,
        quantile(reaches, LEAST),
        quantile(inUnits, USUAL),
        Math.sqrt(variances / peers.size()));
  }

  private static double quantile(double[] figures, double share) {
    Arrays.sort(figures);
    return figures[(int) (share * figures.length)];
  }

  private static double meanEvent(double value, double events, double typical) {
    return (value + TYPICAL_EVENTS * typical) / (events + TYPICAL_EVENTS);
  }

  private static int classOf(double events) {
    return Long.SIZE - Long.numberOfLeadingZeros((long) events);
  }

  /** Whether offsets were skipped that may add to its source. */
  boolean isExtrapolated() {
    return deep != null;
  }

  /** Bounds a block of groups. The columns must be clear. */
  void fill(int[] groups, int count, ConfidenceConstants confidence, BoundColumns into) {
    if (deep != null && peersByClass == null) {
      borrow();
    }
    for (int row = 0; row < count; row++) {
      double value = tail.value(groups[row], source);
      into.set(row, value, value, value);
    }
    if (deep != null) {
      gather(groups, count, into);
      for (int row = 0; row < count; row++) {
        if (row > 0 && isAsBefore(row)) {
          into.repeat(row);
        } else {
          extrapolate(confidence, into, row);
        }
      }
    }
    if (unread != null) {
      into.clear(); // The worst case that follows leaves no use for a standard error.
      for (int row = 0; row < count; row++) {
        into.estimates[row] += unread[groups[row]];
      }
    }
  }

  Bound bound(int group, ConfidenceConstants confidence) {
    oneGroup[0] = group;
    oneBound.clear();
    fill(oneGroup, 1, confidence, oneBound);
    return oneBound.get(0);
  }

  /** In a loop this short, the cache misses overlap. Each row has the amount that was read. */
  private void gather(int[] groups, int count, BoundColumns read) {
    System.arraycopy(read.lows, 0, values, 0, count);
    for (int row = 0; row < count; row++) {
      eventCounts[row] = skips.events[source][groups[row]];
      skippedAmounts[row] = skips.amounts[source][groups[row]];
      deviations[row] = skips.deviations[source][groups[row]];
    }
  }

  /** Of a count it mostly is, since rows are in the order of their counts. */
  private boolean isAsBefore(int row) {
    return values[row] == values[row - 1]
        && eventCounts[row] == eventCounts[row - 1]
        && skippedAmounts[row] == skippedAmounts[row - 1]
        && deviations[row] == deviations[row - 1];
  }

  private void extrapolate(ConfidenceConstants confidence, BoundColumns into, int row) {
    double value = values[row];
    double events = eventCounts[row];
    double skipped = skippedAmounts[row];
    double deviation = deviations[row];
    Peers peers = peersByClass[classOf(events)];
    double mean = meanEvent(value, events, peers.typicalEvent());
    double reach = Math.max(peers.leastReach(), learned ? mean * peers.reach() : 0);
    double below = learned ? confidence.arm(deviation * deviation, 0) : skipped;
    // A sum of few events is skewed to the right.
    double above = confidence.arm(deviation * deviation, reach) + reach / 2;

    // As in ErrorMargins.within.
    double most = value + mostSkipped;
    double estimate = Math.min(most, Math.max(value, value + skipped));
    double low = Math.max(value, Math.min(estimate, value + skipped - below));
    double high = Math.min(most, Math.max(estimate, value + skipped + above));
    setWithFewDigits(into, row, estimate, low < high ? low : value, low < high ? high : most);
    if (learned) {
      // Over many windows some events do escape, though no row of theirs shows a variance.
      double error = Math.max(deviation, mean * peers.deviation());
      // Its blocks are not kept apart, so if it is in any, totals must take it to err with all
      // others.
      double replicates = deviation == 0 ? IN_NO_BLOCK : Double.NaN;
      into.setError(row, SkippedRangeBounds.withFewDigits(TailRounding.error(error)), replicates);
    }
  }

  /**
   * Seventeen digits would take most of a row's time and bytes, and such a bound has two that mean
   * anything. Its ends move outwards. Totals add the estimates up, so those keep more digits.
   */
  private static void setWithFewDigits(
      BoundColumns into, int row, double estimate, double low, double high) {
    double parts = estimate < ESTIMATE_PARTS ? ESTIMATE_PARTS : 1;
    double coarse = TailRounding.low(low, estimate);
    double lower = coarse < 100 ? Math.floor(8 * coarse) / 8 : Math.floor(coarse);
    double higher = SkippedRangeBounds.withFewDigits(TailRounding.high(high, estimate));
    double rounded = Math.rint(estimate * parts) / parts;
    into.set(row, Math.max(lower, Math.min(higher, rounded)), lower, higher);
  }
}
