package dev.weir.gateway.totals;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.Measure;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.RowSelection;
import dev.weir.gateway.table.Prefixes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The pieces that together cover a range of windows, each window at most once. They are gathered
 * under the store's lock, and added up outside it. Once handed out it never changes.
 */
public final class RangeContributions {

  private static final int MOST_GROUPS_TO_MERGE = 15_000;
  private static final int ROWS_PER_SAMPLE = 128;
  private static final int SAMPLES_PER_SLICE = 64;

  private final TotalsRules rules;

  /** Each list has the shards of one window or period. */
  private final List<List<ShardContribution>> stretches = new ArrayList<>();

  private WindowCountsByCertainty counts = WindowCountsByCertainty.NONE;
  private RangeEvents events = RangeEvents.NONE;

  private Optional<WindowEdges> edges = Optional.empty();
  private UnusedEvents unusedSoFar = UnusedEvents.NONE;
  private long edition;
  private boolean hasBreakdown;

  public RangeContributions(TotalsRules rules) {
    this.rules = rules;
  }

  /** Adds the shards of one window or period. */
  public void add(List<? extends ShardContribution> shards) {
    if (!shards.isEmpty()) {
      stretches.add(List.copyOf(shards));
      hasBreakdown |= rules.isBreakdown();
    }
  }

  /** Adds another range, whose pieces may have to be converted. */
  public void addAll(RangeContributions other, UnaryOperator<ShardContribution> convert) {
    other.stretches.forEach(shards -> stretches.add(shards.stream().map(convert).toList()));
    count(other.counts);
    count(other.events);
    hasBreakdown |= other.hasBreakdown;
    edition = Math.max(edition, other.edition);
    other.edges.ifPresent(this::extendBy);
  }

  /**
   * The same for many totals. If its groups are few, it merges once the terms that each total would
   * otherwise merge for itself.
   */
  public RangeContributions forManyTotals() {
    if (leastGroups() > MOST_GROUPS_TO_MERGE) {
      return this;
    }
    RangeContributions merged = new RangeContributions(rules);
    merged.addAll(this, piece -> piece.withRowsOf(RowSelection.ALL));
    merged.unusedSoFar = unusedSoFar;
    return merged;
  }

  /** Notes the edges of windows that follow those so far. */
  public void extendBy(WindowEdges next) {
    edges = next.following(edges);
  }

  /** Whether it begins or ends at one. */
  public boolean hasUncertainCut() {
    return !edges.orElse(WindowEdges.SOUND).isSound();
  }

  /** Empty if it has no window. */
  Optional<WindowEdges> edges() {
    return edges;
  }

  public void drawsOn(long periodEdition) {
    edition = Math.max(edition, periodEdition);
  }

  /**
   * A version number. Two instances for the same range and store have the same sums if it is equal.
   */
  public long edition() {
    return edition;
  }

  /** Whether the query was a breakdown in any of it, which a change of the job's key can alter. */
  boolean hasBreakdown() {
    return hasBreakdown;
  }

  public void count(WindowCountsByCertainty more) {
    counts = counts.plus(more);
  }

  public void count(RangeEvents more) {
    events = events.plus(more);
  }

  RangeEvents events() {
    return events;
  }

  /**
   * The unused events of a total that ends with this span. Those of adjoining spans overlap, and so
   * cannot be added up.
   */
  public UnusedEvents unusedSoFar() {
    return unusedSoFar;
  }

  public void setUnusedSoFar(UnusedEvents unused) {
    unusedSoFar = unused;
  }

  public WindowCountsByCertainty counts() {
    return counts;
  }

  public List<List<ShardContribution>> stretches() {
    return stretches;
  }

  /**
   * Totals over the groups that pass a filter, in no order.
   *
   * @param by the positions of the group fields to keep apart; with none there is exactly one total
   */
  public List<GroupTotal> totals(GroupFilter filter, int... by) {
    return running(filter, by).totals();
  }

  /**
   * The estimate of a sum or a count for each of some values of the first group fields, in one walk
   * through each table. They are {@code SortableName}s, in order.
   */
  public double[] estimatesOf(Measure measure, List<byte[]> prefixes) {
    int slot = rules.slotOf(measure.numerator());
    double[] sums = new double[prefixes.size()];
    Prefixes wanted = new Prefixes(prefixes);
    for (ShardContribution term : terms()) {
      wanted.findIn(
          term.table(),
          0,
          term.table().size(),
          (key, row) -> {
            double units = term.estimate(row, slot);
            sums[key] += Double.isNaN(units) ? 0 : units;
          });
    }
    Arrays.setAll(sums, key -> measure.factor().apply(sums[key], 1));
    return sums;
  }

  /** The totals whose groups had late or invalid events of their own. */
  public Set<GroupKeyValues> keysLackingEvents(int[] by) {
    return rules.finisher().shortfalls().of(unusedSoFar, GroupFilter.ALL, by).keys();
  }

  /** The memory that {@link #totals} needs. It stops counting once that is over a limit. */
  public long bytesToTotal(GroupFilter filter, int[] by, long limit) {
    Set<GroupKeyValues> groups = new HashSet<>();
    Set<GroupKeyValues> keys = new HashSet<>();
    RowSelection selection = new RowSelection(filter);
    long bytes = 0;
    for (ShardContribution term : terms()) {
      for (var rows = selection.rowsOf(term.table()).iterator();
          bytes <= limit && rows.hasNext(); ) {
        GroupKeyValues group = term.group(rows.nextInt());
        if (groups.add(group)) {
          keys.add(group.project(by));
          bytes = TotalsMemory.bytesFor(rules, groups.size(), keys.size());
        }
      }
    }
    return bytes;
  }

  public TotalsRules rules() {
    return rules;
  }

  /** Every table that it adds up. */
  public List<ShardContribution> terms() {
    return stretches.stream()
        .flatMap(List::stream)
        .flatMap(piece -> piece.terms().stream())
        .toList();
  }

  /** No more than the groups that it has. */
  public long leastGroups() {
    return stretches.stream()
        .mapToLong(
            shards ->
                shards.stream()
                    .mapToLong(
                        piece ->
                            piece.terms().stream()
                                .mapToInt(term -> term.table().size())
                                .max()
                                .orElse(0))
                    .sum())
        .max()
        .orElse(0);
  }

  /**
   * Divides the groups by their names, into slices of a few thousand rows. There is at least one.
   */
  List<RowSelection> slices(GroupFilter filter) {
    List<byte[]> samples = new ArrayList<>();
    RowSelection candidates = new RowSelection(filter.onlyAt(position -> position == 0));
    long seen = 0;
    for (ShardContribution term : terms()) {
      for (var rows = candidates.rowsOf(term.table()).iterator(); rows.hasNext(); ) {
        int row = rows.nextInt();
        if (++seen % ROWS_PER_SAMPLE == 0) {
          samples.add(term.table().name(row));
        }
      }
    }
    samples.sort(Arrays::compareUnsigned);
    List<RowSelection> slices = new ArrayList<>();
    byte[] from = null;
    for (int index = SAMPLES_PER_SLICE; index < samples.size(); index += SAMPLES_PER_SLICE) {
      slices.add(new RowSelection(filter, from, samples.get(index)));
      from = samples.get(index);
    }
    slices.add(new RowSelection(filter, from, null));
    return slices;
  }

  /**
   * Hands over each group's total, with only a slice of them in memory at a time.
   *
   * @return the total of any one group that is not among those
   */
  public GroupTotal forEachGroup(Consumer<GroupTotal> receiver) {
    return TotalsAccumulator.forEachGroup(rules, this, receiver);
  }

  /** The totals, in a form to which later spans can be added. */
  public TotalsAccumulator running(GroupFilter filter, int... by) {
    TotalsAccumulator running = new TotalsAccumulator(rules, filter, by);
    running.add(this);
    return running;
  }
}
