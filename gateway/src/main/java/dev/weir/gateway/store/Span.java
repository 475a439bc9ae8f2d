package dev.weir.gateway.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The pieces that together cover a range of windows, each window at most once. They are gathered
 * under the store's lock, and added up outside it.
 *
 * <p>Nothing says which groups went unlisted, so any total may be owed all that they had. But a
 * row's upper bound already allows for every event that was not seen, as if they were its own. So a
 * window's {@code unlisted} is added only to the totals that have no row in it.
 */
public final class Span {

  private final Totalling totalling;
  private final Set<String> reasons = new HashSet<>();

  /** The pieces in each list are in doubt about the same unseen events. */
  private final List<List<Piece>> doubts = new ArrayList<>();

  private int missingWindows;
  private int lateWindows;

  Span(Totalling totalling) {
    this.totalling = totalling;
  }

  /** Adds the shards of one window or period. */
  void add(List<? extends Piece> shards, int late) {
    lateWindows += late;
    shards.forEach(piece -> reasons.addAll(piece.reasons()));
    // A skipped block is unseen by every shard alike. Input can go missing for one shard alone.
    double[] first = shards.get(0).unlisted();
    if (shards.stream()
        .allMatch(
            piece ->
                Arrays.equals(piece.unlisted(), first)
                    && !piece.reasons().contains(Totalling.MISSING_INPUT))) {
      doubts.add(List.copyOf(shards));
    } else {
      shards.forEach(piece -> doubts.add(List.of(piece)));
    }
  }

  void addMissing(int windows) {
    missingWindows += windows;
  }

  /** The windows for which some shard has published nothing. Any one opens every total. */
  public int missingWindows() {
    return missingWindows;
  }

  public int lateWindows() {
    return lateWindows;
  }

  /**
   * Totals over the groups that pass a filter, in no order.
   *
   * @param by the positions of the group fields to keep apart; with none there is exactly one total
   */
  public List<Total> totals(Filter filter, int... by) {
    Map<Group, double[]> sums = new HashMap<>();
    if (by.length == 0) {
      sums.put(new Group(), totalling.zero());
    }
    for (List<Piece> pieces : doubts) {
      for (Piece piece : pieces) {
        for (int row : piece.select(filter)) {
          Group key = piece.group(row).project(by);
          piece.addRow(sums.computeIfAbsent(key, k -> totalling.zero()), row);
        }
      }
    }
    doubts.forEach(pieces -> addUnlisted(pieces, filter, by, sums));
    return totalling.finish(sums, reasons, missingWindows);
  }

  private void addUnlisted(List<Piece> pieces, Filter filter, int[] by, Map<Group, double[]> sums) {
    double[] unlisted = pieces.get(0).unlisted();
    if (Arrays.equals(unlisted, totalling.noCeilings())) {
      return;
    }
    Map<Group, double[]> owed = new HashMap<>();
    for (Piece piece : pieces) {
      for (int row : piece.select(filter)) {
        owed.merge(piece.group(row).project(by), piece.unlistedBeside(row), Sums::least);
      }
    }
    sums.forEach((key, own) -> totalling.addCeilings(own, owed.getOrDefault(key, unlisted)));
  }
}
