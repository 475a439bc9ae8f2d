package dev.weir.gateway.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds up spans: each group over time first, and then the groups, as {@link Sums} requires.
 *
 * <p>Nothing says which groups went unlisted, so any total may be owed all that they had. But a
 * row's bound already allows for the events that were not seen: as if they were all its own or, if
 * it is extrapolated, by standing for groups that were skipped as well as for itself. So a window's
 * {@code unlisted} is added only to the totals that have no row in it.
 *
 * <p>Not thread safe, but what it hands out is immutable.
 */
public final class RunningTotals {

  private final Totalling totalling;
  private final Filter filter;
  private final int[] by;
  private final Map<Group, Parts> byGroup = new HashMap<>();

  /** For each total, its ceilings for unlisted groups. */
  private final Map<Group, double[]> owed = new HashMap<>();

  /** The same for a total that has had no row yet. */
  private final double[] owedWithoutRows;

  private final Set<String> reasons = new HashSet<>();
  private boolean hasUnseen;
  private WindowCounts counts = WindowCounts.NONE;

  /** The sums of a group or a total, with those of open windows kept apart for pacing. */
  private final class Parts {
    final Group key;
    final double[] bounded = totalling.zero();
    final double[] open = totalling.zero();
    final double[] peaks = totalling.noCeilings();

    Parts(Group key) {
      this.key = key;
    }
  }

  RunningTotals(Totalling totalling, Filter filter, int[] by) {
    this.totalling = totalling;
    this.filter = filter;
    this.by = by;
    owedWithoutRows = totalling.noCeilings();
    if (by.length == 0) {
      owed.put(new Group(), totalling.noCeilings());
    }
  }

  RunningTotals copy() {
    RunningTotals copy = new RunningTotals(totalling, filter, by);
    byGroup.forEach(
        (group, parts) -> {
          Parts same = copy.partsOf(group);
          Sums.addAll(same.bounded, parts.bounded);
          Sums.addAll(same.open, parts.open);
          Sums.addAll(same.peaks, parts.peaks);
        });
    owed.forEach((key, ceilings) -> copy.owed.put(key, ceilings.clone()));
    Sums.addAll(copy.owedWithoutRows, owedWithoutRows);
    copy.reasons.addAll(reasons);
    copy.hasUnseen = hasUnseen;
    copy.counts = counts;
    return copy;
  }

  int groups() {
    return byGroup.size();
  }

  /** Adds a span of the same query that shares no window with those so far. */
  public void add(Span span) {
    counts = counts.plus(span.counts());
    span.doubts().forEach(pieces -> pieces.forEach(this::addRows));
    span.doubts().forEach(this::addUnlisted);
  }

  private void addRows(Piece piece) {
    reasons.addAll(piece.reasons());
    hasUnseen |= piece.hasUnseen();
    boolean open = piece.certainty() == Certainty.OPEN;
    for (int row : piece.select(filter)) {
      Parts parts = partsOf(piece.group(row));
      piece.addRow(open ? parts.open : parts.bounded, parts.peaks, row);
    }
  }

  private Parts partsOf(Group group) {
    Parts parts = byGroup.get(group);
    if (parts == null) {
      parts = new Parts(group.project(by));
      byGroup.put(group, parts);
      owed.computeIfAbsent(parts.key, key -> owedWithoutRows.clone());
    }
    return parts;
  }

  private void addUnlisted(List<Piece> pieces) {
    double[] unlisted = pieces.get(0).unlisted();
    if (Arrays.equals(unlisted, totalling.noCeilings())) {
      return;
    }
    Map<Group, double[]> beside = new HashMap<>();
    for (Piece piece : pieces) {
      for (int row : piece.select(filter)) {
        beside.merge(partsOf(piece.group(row)).key, piece.unlistedBeside(row), Sums::least);
      }
    }
    owed.forEach((key, ceilings) -> Sums.addAll(ceilings, beside.getOrDefault(key, unlisted)));
    Sums.addAll(owedWithoutRows, unlisted);
  }

  public WindowCounts counts() {
    return counts;
  }

  /** In no order. With no fields to keep apart there is exactly one. */
  public List<Total> totals() {
    Map<Group, Parts> byKey = new HashMap<>();
    owed.keySet().forEach(key -> byKey.put(key, new Parts(key)));
    for (Parts group : byGroup.values()) {
      Parts total = byKey.get(group.key);
      Sums.addGroup(total.bounded, group.bounded);
      Sums.addGroup(total.open, group.open);
      Sums.addAll(total.peaks, group.peaks);
    }
    return byKey.values().stream().map(this::finish).toList();
  }

  /** The total of a key that has had no row. */
  public Total withoutRows(Group key) {
    return finish(new Parts(key));
  }

  private Total finish(Parts parts) {
    double[] sums = parts.bounded.clone();
    Sums.addAll(sums, parts.open);
    totalling.addCeilings(sums, owed.getOrDefault(parts.key, owedWithoutRows));
    Total total = totalling.finish(parts.key, sums, reasons, hasUnseen, counts.missing());
    return totalling.withPace(total, parts.bounded, parts.open, parts.peaks, counts.open());
  }
}
