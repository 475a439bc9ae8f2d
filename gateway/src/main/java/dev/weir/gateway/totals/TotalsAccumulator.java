package dev.weir.gateway.totals;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.SumTotals;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.SumOverGroups;
import dev.weir.core.job.RecordLimits;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.RowSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Adds up spans: each group over time first, and then the groups, as {@link BoundAccumulator}
 * requires.
 *
 * <p>Nothing says which groups went unlisted, so a total that can have several groups must always
 * allow for them, whatever rows it has. The total of a single group need do so only for the windows
 * in which that group has no row.
 *
 * <p>Not thread safe, but what it hands out is immutable.
 */
public final class TotalsAccumulator {

  private final TotalsRules rules;
  private final GroupFilter filter;
  private final RowSelection selection;
  private final int[] by;

  private final Map<GroupKeyValues, Integer> numbers = new HashMap<>();

  // By group, the columns of its Parts. The first three have a place for each slot.
  private final SumTotals boundedByGroup = new SumTotals();
  private final SumTotals openByGroup = new SumTotals();
  private double[] peaksByGroup = {};
  private final List<UnlistedAllowance> owedByGroup = new ArrayList<>();
  private final List<GroupKeyValues> keyByGroup = new ArrayList<>();

  /** Null for a group without replicates, and for all if no total has several groups. */
  private final List<double[]> replicatesByGroup = new ArrayList<>();

  /** By the key of a total, since sketches merge alike over time and over groups. */
  private final Map<GroupKeyValues, SketchSlots.Merged> sketchesByKey = new HashMap<>();

  /** By group and sketch, the longest run that any of its windows may hide. */
  private double[] hiddenByGroup = {};

  /** Whether the filter and the kept fields leave each total just one group. */
  private final boolean isByGroup;

  /**
   * The allowance for unlisted groups. It applies to every total, except that of a single group
   * which has had a row.
   */
  private UnlistedAllowance unlisted;

  /**
   * The part of that which is for groups that were read, but that a table or a breakdown's sample
   * had no room for.
   */
  private UnlistedAllowance crowdedOut;

  private final Set<String> reasons = new HashSet<>();
  private final BitSet unboundedSlots = new BitSet();
  private boolean hasUnseen;
  private IntConsumer onGrowth = groups -> {};
  private boolean hasBreakdown;
  private Optional<WindowEdges> edges = Optional.empty();
  private WindowCountsByCertainty counts = WindowCountsByCertainty.NONE;
  private RangeEvents events = RangeEvents.NONE;
  private UnusedEvents unused = UnusedEvents.NONE;
  private TotalShortfalls.OfTotals lacking;

  /** The sums of a total, with those of open windows kept apart for pacing. */
  private static final class Parts {
    final GroupKeyValues key;
    final SumOverGroups bounded;
    final double[] open;
    final double[] peaks;
    final double[] hidden;
    final SketchSlots.Merged sketches;
    UnlistedAllowance owed;

    Parts(TotalsRules rules, GroupKeyValues key, UnlistedAllowance owed) {
      this.key = key;
      this.owed = owed;
      bounded = new SumOverGroups(rules.slots());
      open = rules.zero();
      sketches = rules.sketches().none();
      peaks = rules.noCeilings();
      hidden = new double[rules.sketches().size()];
    }
  }

  public TotalsAccumulator(TotalsRules rules, GroupFilter filter, int[] by) {
    this(rules, filter, new RowSelection(filter), by);
  }

  private TotalsAccumulator(
      TotalsRules rules, GroupFilter filter, RowSelection selection, int[] by) {
    this.selection = selection;
    this.rules = rules;
    this.filter = filter;
    this.by = by;
    unlisted = rules.noneUnlisted();
    crowdedOut = unlisted;
    lacking = rules.finisher().shortfalls().of(unused, filter, by);
    isByGroup =
        IntStream.range(0, rules.query().stated().groupBy().size())
            .allMatch(position -> filter.fixes(position, by));
  }

  /** It will tell its number of groups to a listener, which may throw, before it adds each. */
  public TotalsAccumulator watchedBy(IntConsumer listener) {
    onGrowth = listener;
    return this;
  }

  public TotalsAccumulator copy() {
    TotalsAccumulator copy = new TotalsAccumulator(rules, filter, by);
    copy.numbers.putAll(numbers);
    copy.reserve();
    copy.boundedByGroup.addAll(0, boundedByGroup.copyOf(0, numbers.size() * rules.slots()));
    copy.openByGroup.addAll(0, openByGroup.copyOf(0, numbers.size() * rules.slots()));
    copy.peaksByGroup = peaksByGroup.clone();
    copy.hiddenByGroup = hiddenByGroup.clone();
    copy.owedByGroup.addAll(owedByGroup);
    copy.keyByGroup.addAll(keyByGroup);
    replicatesByGroup.forEach(its -> copy.replicatesByGroup.add(its == null ? null : its.clone()));
    sketchesByKey.forEach((key, its) -> copy.sketchesOf(key).add(its));
    copy.unlisted = unlisted;
    copy.crowdedOut = crowdedOut;
    copy.reasons.addAll(reasons);
    copy.unboundedSlots.or(unboundedSlots);
    copy.hasUnseen = hasUnseen;
    copy.edges = edges;
    copy.hasBreakdown = hasBreakdown;
    copy.counts = counts;
    copy.events = events;
    copy.unused = unused;
    copy.lacking = lacking;
    return copy;
  }

  public RecordLimits limits() {
    return rules.limits();
  }

  public GroupFilter filter() {
    return filter;
  }

  public List<Integer> by() {
    return IntStream.of(by).boxed().toList();
  }

  public int groups() {
    return numbers.size();
  }

  /** Adds a span of the same query that follows those so far. */
  public void add(RangeContributions span) {
    counts = counts.plus(span.counts());
    events = events.plus(span.events());
    unused = span.unusedSoFar();
    lacking = rules.finisher().shortfalls().of(unused, filter, by);
    hasBreakdown |= span.hasBreakdown();
    span.edges().ifPresent(next -> edges = next.following(edges));
    List<List<ShardContribution>> stretches =
        span.stretches().stream()
            .map(pieces -> pieces.stream().map(piece -> piece.withRowsOf(selection)).toList())
            .toList();
    stretches.forEach(pieces -> pieces.forEach(this::addRows));
    stretches.forEach(this::addUnlisted);
  }

  private void addRows(ShardContribution piece) {
    reasons.addAll(piece.reasons());
    hasUnseen |= piece.hasUnseen();
    for (int slot = 0; slot < rules.slots(); slot++) {
      if (!piece.bounds(slot)) {
        unboundedSlots.set(slot);
      }
    }
    int[] rows = piece.select(selection);
    if (rows.length == 0) {
      return;
    }
    SumTotals totals = piece.certainty() == Certainty.OPEN ? openByGroup : boundedByGroup;
    double[] sums = rules.zero();
    double[] peaks = rules.noCeilings();
    for (int row : rows) {
      int group = numberOf(piece.group(row));
      if (!isByGroup) {
        replicatesByGroup.set(group, piece.addReplicates(replicatesByGroup.get(group), row));
      }
      int first = group * rules.slots();
      Arrays.fill(sums, 0);
      System.arraycopy(peaksByGroup, first, peaks, 0, peaks.length);
      piece.addRow(sums, peaks, row);
      System.arraycopy(peaks, 0, peaksByGroup, first, peaks.length);
      totals.addAll(first, sums);
      if (rules.sketches().size() > 0) {
        sketchesOf(keyByGroup.get(group))
            .add(piece, row, hiddenByGroup, group * rules.sketches().size());
      }
    }
  }

  private SketchSlots.Merged sketchesOf(GroupKeyValues key) {
    return sketchesByKey.computeIfAbsent(key, first -> rules.sketches().none());
  }

  private int numberOf(GroupKeyValues group) {
    Integer number = numbers.get(group);
    if (number == null) {
      number = numbers.size();
      onGrowth.accept(number + 1);
      numbers.put(group, number);
      keyByGroup.add(group.project(by));
      owedByGroup.add(unlisted);
      replicatesByGroup.add(null);
      reserve();
    }
    return number;
  }

  private void reserve() {
    int places = numbers.size() * rules.slots();
    boundedByGroup.reserve(places);
    openByGroup.reserve(places);
    peaksByGroup = FlatArrays.reserve(peaksByGroup, places);
    hiddenByGroup = FlatArrays.reserve(hiddenByGroup, numbers.size() * rules.sketches().size());
  }

  private void addUnlisted(List<ShardContribution> shards) {
    UnlistedAllowance more = unlistedIn(shards);
    if (more.isNone()) {
      return;
    }
    unlisted = unlisted.plus(more);
    if (shards.stream().noneMatch(piece -> piece.certainty() == Certainty.OPEN)) {
      crowdedOut = crowdedOut.plus(more.finiteCeilings());
    }
    if (isByGroup) {
      Map<GroupKeyValues, UnlistedAllowance> beside = new HashMap<>();
      for (ShardContribution piece : shards) {
        for (int row : piece.select(selection)) {
          beside.put(piece.group(row), piece.unlistedBeside(row));
        }
      }
      numbers.forEach(
          (group, n) ->
              owedByGroup.set(n, owedByGroup.get(n).plus(beside.getOrDefault(group, more))));
    }
  }

  /**
   * The allowance for one window's unlisted groups. Skipped ranges affect every shard alike, but
   * input can be missing for one shard only, and what a breakdown or a full table leaves out is
   * each shard's own. A single group is in only one shard.
   */
  private UnlistedAllowance unlistedIn(List<ShardContribution> shards) {
    UnlistedAllowance first = shards.get(0).unlisted();
    boolean alike =
        !hasBreakdown
            && shards.stream()
                .allMatch(
                    piece ->
                        piece.unlisted().hasCeilingsOf(first)
                            && !piece.reasons().contains(TotalsRules.MISSING_INPUT)
                            && !piece.reasons().contains("too_many_groups"));
    return shards.stream()
        .map(ShardContribution::unlisted)
        .reduce(alike || isByGroup ? UnlistedAllowance::max : UnlistedAllowance::plus)
        .orElseThrow();
  }

  public WindowCountsByCertainty counts() {
    return counts;
  }

  public UnusedEvents unused() {
    return unused;
  }

  /** In no order. With no fields to keep apart there is exactly one. */
  public List<GroupTotal> totals() {
    Map<GroupKeyValues, Parts> byKey = new HashMap<>();
    addGroupsTo(byKey);
    return finish(byKey);
  }

  /**
   * The totals of a span, with only one slice of its groups in memory at a time.
   *
   * @param onKeys is told how many totals there are after each slice, and may throw
   */
  public static List<GroupTotal> totalsInSlices(
      TotalsRules rules,
      RangeContributions span,
      GroupFilter filter,
      int[] by,
      IntConsumer onKeys) {
    Map<GroupKeyValues, Parts> byKey = new HashMap<>();
    TotalsAccumulator slice = null;
    for (RowSelection rows : span.slices(filter)) {
      slice = new TotalsAccumulator(rules, filter, rows, by);
      slice.add(span);
      slice.addGroupsTo(byKey);
      onKeys.accept(byKey.size());
    }
    return slice.finish(byKey);
  }

  private List<GroupTotal> finish(Map<GroupKeyValues, Parts> byKey) {
    lacking
        .keys()
        .forEach(key -> byKey.computeIfAbsent(key, any -> new Parts(rules, key, unlisted)));
    return by.length == 0 && byKey.isEmpty()
        ? List.of(withoutRows(new GroupKeyValues()))
        : byKey.values().stream().map(this::finish).toList();
  }

  private void addGroupsTo(Map<GroupKeyValues, Parts> byKey) {
    int slots = rules.slots();
    for (int group : numbers.values()) {
      int first = group * slots;
      Parts total =
          byKey.computeIfAbsent(keyByGroup.get(group), key -> new Parts(rules, key, unlisted));
      total.owed = isByGroup ? owedByGroup.get(group) : unlisted;
      total.bounded.add(boundedByGroup.copyOf(first, slots), replicatesByGroup.get(group));
      BoundAccumulator.addGroup(total.open, openByGroup.copyOf(first, slots));
      BoundAccumulator.addAll(total.peaks, Arrays.copyOfRange(peaksByGroup, first, first + slots));
      Arrays.setAll(
          total.hidden, n -> total.hidden[n] + hiddenByGroup[group * total.hidden.length + n]);
    }
    sketchesByKey.forEach((key, its) -> byKey.get(key).sketches.add(its));
  }

  /** As {@link RangeContributions#forEachGroup}. */
  static GroupTotal forEachGroup(
      TotalsRules rules, RangeContributions span, Consumer<GroupTotal> receiver) {
    int[] by = IntStream.range(0, rules.groupFields()).toArray();
    Set<GroupKeyValues> withoutRows = new HashSet<>(span.keysLackingEvents(by));
    if (by.length == 0) {
      withoutRows.add(new GroupKeyValues());
    }
    TotalsAccumulator slice = null;
    for (RowSelection rows : span.slices(GroupFilter.ALL)) {
      slice = new TotalsAccumulator(rules, GroupFilter.ALL, rows, by);
      slice.add(span);
      Map<GroupKeyValues, Parts> byKey = new HashMap<>();
      slice.addGroupsTo(byKey);
      byKey.values().stream().map(slice::finish).forEach(receiver);
      withoutRows.removeAll(byKey.keySet());
    }
    withoutRows.stream().map(slice::withoutRows).forEach(receiver);
    return slice.withoutRows(new GroupKeyValues(new String[by.length]));
  }

  /** The total of a key that has had no row. */
  public GroupTotal withoutRows(GroupKeyValues key) {
    return finish(new Parts(rules, key, unlisted));
  }

  private GroupTotal finish(Parts parts) {
    parts.sketches.allowForHiddenInEachGroup(parts.hidden);
    double[] sums = parts.bounded.sums();
    BoundAccumulator.addAll(sums, parts.open);
    UnlistedAllowance owed = disclosed(parts.owed);
    owed.addTo(sums);
    var shortfalls = lacking.allowFor(parts.key, sums);
    GroupTotal total =
        rules
            .finisher()
            .finish(
                parts.key, sums, parts.sketches, reasons, shortfalls, hasUnseen, counts.missing());
    return UncertainCutTotal.of(
        rules,
        rules.finisher().withPace(total, toPaceOn(parts, owed, sums)),
        edges.orElse(WindowEdges.SOUND));
  }

  /** In place of the real amounts that a breakdown left out, every event of its inexact windows. */
  private UnlistedAllowance disclosed(UnlistedAllowance owed) {
    double mostEvents = Math.max(1, counts.estimated() + counts.open()) * events.mostInAWindow();
    return hasBreakdown && filter.hidesUnlisted()
        ? owed.withCeilingsRaisedTo(slot -> mostEvents * rules.cap(slot))
        : owed;
  }

  /**
   * What a bot can pace on while a worst case makes the upper bound useless. It is the upper bound
   * of the rows of the other windows, plus what was seen in the open ones, plus for each open one
   * as much again as each group had in its busiest window. That is an assumption and not a promise.
   */
  private double[] toPaceOn(Parts parts, UnlistedAllowance owed, double[] sums) {
    double[] bounded = parts.bounded.sums();
    owed.addAllowancesTo(bounded);
    disclosed(crowdedOut).addTo(bounded);
    lacking.assumeFor(parts.key, sums, bounded);
    for (int slot = 0; slot < rules.slots(); slot++) {
      double assumed =
          BoundAccumulator.estimate(parts.open, slot) + counts.open() * parts.peaks[slot];
      BoundAccumulator.addCeiling(bounded, slot, assumed + eventsAtWorst(slot) * rules.cap(slot));
    }
    return bounded;
  }

  /** The events of which nothing can be assumed, so that a pace takes each at its most. */
  private double eventsAtWorst(int slot) {
    return unboundedSlots.get(slot) ? mostEvents() : events.missingWithoutPrecedent();
  }

  /** In event time a window's count is of those that came during it, and not of its own. */
  private double mostEvents() {
    return rules.query().isInEventTime()
        ? Double.POSITIVE_INFINITY
        : counts.all() * events.mostInAWindow();
  }
}
