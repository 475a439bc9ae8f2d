package dev.weir.gateway.store;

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
public final class Breakdown {

  private final Totalling ofWholes;
  private final Totalling ofParts;

  /** For each of the whole's group fields, its position among the part's. */
  private final int[] wholePositions;

  private Breakdown(Totalling ofWholes, Totalling ofParts, int[] wholePositions) {
    this.ofWholes = ofWholes;
    this.ofParts = ofParts;
    this.wholePositions = wholePositions;
  }

  /** Empty unless one query divides exactly the other's groups, and adds no measure of its own. */
  public static Optional<Breakdown> of(Job job, Query whole, Query parts) {
    Set<Integer> divided =
        parts.groupBy().stream().filter(job.strata()::contains).collect(Collectors.toSet());
    Totalling ofWholes = new Totalling(job, whole);
    Totalling ofParts = new Totalling(job, parts);
    if (!job.isBreakdown(parts)
        || !divided.equals(Set.copyOf(whole.groupBy()))
        || !whole.where().equals(parts.where())
        || !ofWholes.hasAllOf(ofParts)) {
      return Optional.empty();
    }
    int[] positions = whole.groupBy().stream().mapToInt(parts.groupBy()::indexOf).toArray();
    return Optional.of(new Breakdown(ofWholes, ofParts, positions));
  }

  /** The two queries' results for one window. */
  public record Pair(Window wholes, Window parts) {

    public static List<Pair> match(List<Window> wholes, List<Window> parts) {
      Map<Long, Window> byStart = new HashMap<>();
      wholes.forEach(window -> byStart.put(window.startMs(), window));
      return parts.stream()
          .filter(window -> byStart.containsKey(window.startMs()))
          .map(window -> new Pair(byStart.get(window.startMs()), window))
          .toList();
    }
  }

  /** As {@link Span#totals}, with the filter and positions those of the breakdown query. */
  public List<Total> totals(List<Pair> windows, int missingWindows, Filter filter, int... by) {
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
    final Set<Group> keys = new HashSet<>();
    double[] narrowest;
  }

  /**
   * A total is owed a ceiling for each whole group that could hold a part of it, and is excused
   * from those in which it has a row.
   */
  private final class Adding {

    final Map<Group, double[]> sums = new HashMap<>();
    private final Map<Group, double[]> owedByWholes = new HashMap<>();
    private final Map<Group, double[]> excused = new HashMap<>();
    private final double[] owedByUnlistedWholes = ofParts.noCeilings();
    private final Filter filter;
    private final Filter wholeFilter;
    private final int[] by;

    // The fields that a total's key and a whole group both have, by their positions in each.
    private final int[] commonInKey;
    private final int[] commonInWhole;

    Adding(Filter filter, int[] by) {
      this.filter = filter;
      this.wholeFilter = filter.project(wholePositions);
      this.by = by;
      List<Integer> whole = IntStream.of(wholePositions).boxed().toList();
      commonInKey = IntStream.range(0, by.length).filter(i -> whole.contains(by[i])).toArray();
      commonInWhole = IntStream.of(commonInKey).map(i -> whole.indexOf(by[i])).toArray();
    }

    void add(Pair pair) {
      Map<Group, Siblings> families = new HashMap<>();
      double[] allUnlisted = ofParts.noCeilings();
      for (Result parts : pair.parts.shards()) {
        Sums.addAll(allUnlisted, ofParts.unlisted(parts.summary()).amounts());
        for (int row : parts.rows().select(filter)) {
          addPart(parts, row, families);
        }
      }
      for (Result wholes : pair.wholes.shards()) {
        double[] unlisted = ofWholes.unlisted(wholes.summary()).amounts();
        Sums.addAll(owedByUnlistedWholes, ofWholes.rearrange(unlisted, ofParts));
        for (int row : wholes.rows().select(wholeFilter)) {
          Group whole = wholes.rows().group(row);
          double[] highs = ofWholes.rearrange(ofWholes.highs(wholes.rows(), row), ofParts);
          owe(whole, Sums.least(highs, allUnlisted), families.get(whole));
        }
      }
    }

    private void addPart(Result parts, int row, Map<Group, Siblings> families) {
      Group group = parts.rows().group(row);
      Group key = group.project(by);
      ofParts.addRow(sums.computeIfAbsent(key, k -> ofParts.zero()), parts, row);
      Siblings siblings =
          families.computeIfAbsent(group.project(wholePositions), g -> new Siblings());
      double[] widths = ofParts.widths(parts.rows(), row);
      siblings.narrowest =
          siblings.keys.isEmpty() ? widths : Sums.least(siblings.narrowest, widths);
      siblings.keys.add(key);
    }

    private void owe(Group whole, double[] most, Siblings siblings) {
      double[] ceiling = siblings == null ? most : Sums.least(most, siblings.narrowest);
      Sums.addAll(ceilingsOf(owedByWholes, whole.project(commonInWhole)), ceiling);
      if (siblings != null) {
        siblings.keys.forEach(key -> Sums.addAll(ceilingsOf(excused, key), ceiling));
      }
    }

    double[] owedTo(Group key) {
      double[] owed = ceilingsOf(owedByWholes, key.project(commonInKey));
      double[] less = ceilingsOf(excused, key);
      double[] left = owedByUnlistedWholes.clone();
      for (int slot = 0; slot < left.length; slot++) {
        left[slot] +=
            Double.isInfinite(owed[slot]) ? owed[slot] : Math.max(0, owed[slot] - less[slot]);
      }
      return left;
    }

    private double[] ceilingsOf(Map<Group, double[]> ceilings, Group group) {
      return ceilings.computeIfAbsent(group, g -> ofParts.noCeilings());
    }
  }
}
