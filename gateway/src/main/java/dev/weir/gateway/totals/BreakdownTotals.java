package dev.weir.gateway.totals;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.WindowResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Totals of a breakdown query, whose rows are the <em>parts</em> of another query's groups.
 *
 * <p>A breakdown's own {@code unlisted} is everything that its sample left out, in all groups, and
 * would swamp any one campaign. The groups themselves are all known, though, from the other query.
 * A part that has no row is no more than its whole group. Nor is it more than the width of a
 * sibling's bound, since that width allows for what could have escaped the same sample.
 *
 * <p>That is enough for a total with one part in each group. One that has several may lack some
 * although it has rows, and may have events that are in no part at all, since a value of theirs is
 * too long to be a name. It allows for whatever each group's rows leave of the whole.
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
      List<Pair> windows, int missingWindows, UnusedEvents unused, GroupFilter filter, int... by) {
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
    var lacking = ofParts.finisher().shortfalls().of(unused, filter, by);
    lacking
        .keys()
        .forEach(
            key -> {
              adding.sums.putIfAbsent(key, ofParts.zero());
              adding.sketches.putIfAbsent(key, ofParts.sketches().none());
            });
    adding.sums.forEach((key, sums) -> ofParts.addCeilings(sums, adding.owedTo(key)));

    return adding.sums.entrySet().stream()
        .map(
            own -> {
              var shortfalls = lacking.allowFor(own.getKey(), own.getValue());
              GroupTotal total =
                  ofParts
                      .finisher()
                      .finish(
                          own.getKey(),
                          own.getValue(),
                          adding.sketches.get(own.getKey()),
                          reasons,
                          shortfalls,
                          hasUnseen,
                          missingWindows);
              return ofParts.finisher().withPace(total, own.getValue());
            })
        .toList();
  }

  /** One whole group's parts in one window. */
  private static final class Siblings {
    final Set<GroupKeyValues> keys = new HashSet<>();
    double[] narrowest;

    /** The least that all of the group's rows add up to, whether or not they pass the filter. */
    final double[] listed;

    Siblings(double[] narrowest, double[] listed) {
      this.narrowest = narrowest;
      this.listed = listed;
    }
  }

  /**
   * Adds up the totals. Each gets a ceiling for every whole group that could hold a part of it,
   * except those in which its only part has a row.
   */
  private final class Adding {

    final Map<GroupKeyValues, double[]> sums = new HashMap<>();
    final Map<GroupKeyValues, SketchSlots.Merged> sketches = new HashMap<>();
    private final Map<GroupKeyValues, double[]> owedByWholes = new HashMap<>();
    private final Map<GroupKeyValues, double[]> excused = new HashMap<>();
    private final double[] owedByUnlistedWholes = ofParts.noCeilings();
    private final GroupFilter filter;
    private final GroupFilter wholeFilter;
    private final GroupFilter familyFilter;
    private final int[] by;
    private final boolean hasOnePartOfEachWhole;

    // The fields that a total's key and a whole group both have, by their positions in each.
    private final int[] commonInKey;
    private final int[] commonInWhole;

    Adding(GroupFilter filter, int[] by) {
      this.filter = filter;
      this.wholeFilter = filter.project(wholePositions);
      this.by = by;
      List<Integer> whole = IntStream.of(wholePositions).boxed().toList();
      familyFilter = filter.onlyAt(whole::contains);
      hasOnePartOfEachWhole =
          IntStream.range(0, ofParts.query().groupBy().size())
              .allMatch(position -> whole.contains(position) || filter.fixes(position, by));
      commonInKey = IntStream.range(0, by.length).filter(i -> whole.contains(by[i])).toArray();
      commonInWhole = IntStream.of(commonInKey).map(i -> whole.indexOf(by[i])).toArray();
    }

    void add(Pair pair) {
      Map<GroupKeyValues, Siblings> families = new HashMap<>();
      double[] allUnlisted = ofParts.noCeilings();
      for (ShardResult parts : pair.parts.shards()) {
        BoundAccumulator.addAll(
            allUnlisted, ofParts.unlisted(parts.summary()).disclosedTo(filter).amounts());
        for (int row : parts.rows().select(hasOnePartOfEachWhole ? filter : familyFilter)) {
          addPart(parts, row, families);
        }
      }
      double[] nameless =
          DoubleStream.of(ofParts.eachUnlisted(pair.parts)).map(filter::disclose).toArray();
      for (ShardResult wholes : pair.wholes.shards()) {
        double[] unlisted = ofWholes.unlisted(wholes.summary()).amounts();
        BoundAccumulator.addAll(owedByUnlistedWholes, ofWholes.rearrange(unlisted, ofParts));
        for (int row : wholes.rows().select(wholeFilter)) {
          GroupKeyValues whole = wholes.rows().group(row);
          double[] highs = ofWholes.rearrange(ofWholes.highs(wholes.rows(), row), ofParts);
          Siblings siblings = families.get(whole);
          double[] most = siblings == null ? highs : mostWithoutRow(highs, siblings, nameless);
          owe(whole, BoundAccumulator.least(most, allUnlisted), siblings);
        }
      }
    }

    private void addPart(ShardResult parts, int row, Map<GroupKeyValues, Siblings> families) {
      GroupKeyValues group = parts.rows().group(row);
      double[] widths = ofParts.widths(parts.rows(), row);
      Siblings siblings =
          families.computeIfAbsent(
              group.project(wholePositions), g -> new Siblings(widths, ofParts.noCeilings()));
      siblings.narrowest = BoundAccumulator.least(siblings.narrowest, widths);
      BoundAccumulator.addAll(siblings.listed, ofParts.lows(parts.rows(), row));
      if (filter.test(group)) {
        GroupKeyValues key = group.project(by);
        ofParts.addRow(sums.computeIfAbsent(key, k -> ofParts.zero()), parts, row);
        sketches
            .computeIfAbsent(key, k -> ofParts.sketches().none())
            .add(slot -> Optional.of(ofParts.sketchOf(parts.rows(), row, slot)));
        siblings.keys.add(key);
      }
    }

    /** The most that one total can lack of a whole group that has rows. */
    private double[] mostWithoutRow(double[] highs, Siblings siblings, double[] nameless) {
      if (hasOnePartOfEachWhole) {
        return BoundAccumulator.least(highs, siblings.narrowest);
      }
      double[] most = ofParts.noCeilings();
      for (int slot = 0; slot < most.length; slot++) {
        double left = Math.max(0, highs[slot] - siblings.listed[slot]);
        most[slot] = Math.min(left, siblings.narrowest[slot] + nameless[slot]);
      }
      return most;
    }

    private void owe(GroupKeyValues whole, double[] ceiling, Siblings siblings) {
      BoundAccumulator.addAll(ceilingsOf(owedByWholes, whole.project(commonInWhole)), ceiling);
      if (siblings != null && hasOnePartOfEachWhole) {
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
