package dev.weir.gateway.store;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Totals of a breakdown query, whose rows are the <em>parts</em> of another query's groups.
 *
 * <p>A breakdown's own {@code unlisted} is everything that its sample left out, in all groups, and
 * would swamp any one campaign. The groups themselves are all known, though, from the other query.
 * A part that has no row is no more than its whole group. Nor is it more than the width of a
 * sibling's bound, since that width allows for what could have escaped the same sample.
 */
public final class BreakdownTotals {

  private final TotalsRules ofWholes;
  private final TotalsRules ofParts;

  /** For each of the whole's group fields, its position among the part's. */
  private final int[] wholePositions;

  private BreakdownTotals(TotalsRules ofWholes, TotalsRules ofParts, int[] wholePositions) {
    this.ofWholes = ofWholes;
    this.ofParts = ofParts;
    this.wholePositions = wholePositions;
  }

  /** Empty unless one query divides exactly the other's groups, and adds no measure of its own. */
  public static Optional<BreakdownTotals> of(Job job, Query whole, Query parts) {
    if (whole.composition().isPresent() || parts.composition().isPresent()) {
      return Optional.empty();
    }
    Set<Integer> divided =
        parts.groupBy().stream().filter(job.strata()::contains).collect(Collectors.toSet());
    TotalsRules ofWholes = new TotalsRules(job, whole);
    TotalsRules ofParts = new TotalsRules(job, parts);
    if (!job.isBreakdown(parts)
        || !divided.equals(Set.copyOf(whole.groupBy()))
        || !whole.where().equals(parts.where())
        || !ofWholes.hasAllOf(ofParts)) {
      return Optional.empty();
    }
    int[] positions = whole.groupBy().stream().mapToInt(parts.groupBy()::indexOf).toArray();
    return Optional.of(new BreakdownTotals(ofWholes, ofParts, positions));
  }

  /** The two queries' results for one window. */
  public record Pair(WindowResult wholes, WindowResult parts) {

    public static List<Pair> match(List<WindowResult> wholes, List<WindowResult> parts) {
      Map<Long, WindowResult> byStart = new HashMap<>();
      wholes.forEach(window -> byStart.put(window.startMs(), window));
      return parts.stream()
          .filter(window -> byStart.containsKey(window.startMs()))
          .map(window -> new Pair(byStart.get(window.startMs()), window))
          .toList();
    }
  }

  /**
   * As {@link RangeContributions#totals}, with the filter and positions those of the breakdown
   * query.
   */
  public List<GroupTotal> totals(
      List<Pair> windows, int missingWindows, GroupFilter filter, int... by) {
    Adding adding = new Adding(filter, by);
    Set<String> reasons = new HashSet<>();
    boolean hasUnseen =
        windows.stream()
            .flatMap(pair -> pair.parts.shards().stream())
            .anyMatch(result -> result.summary().hasUnseen());
    for (Pair pair : windows) {
      reasons.addAll(pair.parts.reasons());
      adding.add(pair);
    }
    adding.sums.forEach((key, sums) -> ofParts.addCeilings(sums, adding.owedTo(key)));
    return adding.sums.entrySet().stream()
        .map(
            own -> ofParts.finish(own.getKey(), own.getValue(), reasons, hasUnseen, missingWindows))
        .toList();
  }

  /** One whole group's parts in one window. */
  private static final class Siblings {
    final Set<GroupKeyValues> keys = new HashSet<>();
    double[] narrowest;
  }

  /**
   * Adds up the totals. Each gets a ceiling for every whole group that could hold a part of it,
   * except the groups in which it has a row.
   */
  private final class Adding {

    final Map<GroupKeyValues, double[]> sums = new HashMap<>();
    private final Map<GroupKeyValues, double[]> owedByWholes = new HashMap<>();
    private final Map<GroupKeyValues, double[]> excused = new HashMap<>();
    private final double[] owedByUnlistedWholes = ofParts.noCeilings();
    private final GroupFilter filter;
    private final GroupFilter wholeFilter;
    private final int[] by;

    // The fields that a total's key and a whole group both have, by their positions in each.
    private final int[] commonInKey;
    private final int[] commonInWhole;

    Adding(GroupFilter filter, int[] by) {
      this.filter = filter;
      this.wholeFilter = filter.project(wholePositions);
      this.by = by;
      List<Integer> whole = IntStream.of(wholePositions).boxed().toList();
      commonInKey = IntStream.range(0, by.length).filter(i -> whole.contains(by[i])).toArray();
      commonInWhole = IntStream.of(commonInKey).map(i -> whole.indexOf(by[i])).toArray();
    }

    void add(Pair pair) {
      Map<GroupKeyValues, Siblings> families = new HashMap<>();
      double[] allUnlisted = ofParts.noCeilings();
      for (ShardResult parts : pair.parts.shards()) {
        BoundAccumulator.addAll(allUnlisted, ofParts.unlisted(parts.summary()).amounts());
        for (int row : parts.rows().select(filter)) {
          addPart(parts, row, families);
        }
      }
      for (ShardResult wholes : pair.wholes.shards()) {
        double[] unlisted = ofWholes.unlisted(wholes.summary()).amounts();
        BoundAccumulator.addAll(owedByUnlistedWholes, ofWholes.rearrange(unlisted, ofParts));
        for (int row : wholes.rows().select(wholeFilter)) {
          GroupKeyValues whole = wholes.rows().group(row);
          double[] highs = ofWholes.rearrange(ofWholes.highs(wholes.rows(), row), ofParts);
          owe(whole, BoundAccumulator.least(highs, allUnlisted), families.get(whole));
        }
      }
    }

    private void addPart(ShardResult parts, int row, Map<GroupKeyValues, Siblings> families) {
      GroupKeyValues group = parts.rows().group(row);
      GroupKeyValues key = group.project(by);
      ofParts.addRow(sums.computeIfAbsent(key, k -> ofParts.zero()), parts, row);
      Siblings siblings =
          families.computeIfAbsent(group.project(wholePositions), g -> new Siblings());
      double[] widths = ofParts.widths(parts.rows(), row);
      siblings.narrowest =
          siblings.keys.isEmpty() ? widths : BoundAccumulator.least(siblings.narrowest, widths);
      siblings.keys.add(key);
    }

    private void owe(GroupKeyValues whole, double[] most, Siblings siblings) {
      double[] ceiling = siblings == null ? most : BoundAccumulator.least(most, siblings.narrowest);
      BoundAccumulator.addAll(ceilingsOf(owedByWholes, whole.project(commonInWhole)), ceiling);
      if (siblings != null) {
        siblings.keys.forEach(key -> BoundAccumulator.addAll(ceilingsOf(excused, key), ceiling));
      }
    }

    double[] owedTo(GroupKeyValues key) {
      double[] owed = ceilingsOf(owedByWholes, key.project(commonInKey));
      double[] less = ceilingsOf(excused, key);
      double[] left = owedByUnlistedWholes.clone();
      for (int slot = 0; slot < left.length; slot++) {
        left[slot] +=
            Double.isInfinite(owed[slot]) ? owed[slot] : Math.max(0, owed[slot] - less[slot]);
      }
      return left;
    }

    private double[] ceilingsOf(Map<GroupKeyValues, double[]> ceilings, GroupKeyValues group) {
      return ceilings.computeIfAbsent(group, g -> ofParts.noCeilings());
    }
  }
}
