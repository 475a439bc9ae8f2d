package dev.weir.core.compose;

import dev.weir.core.compose.HavingAndTopNSelector.Selected;
import dev.weir.core.compose.TopNSortPosition.End;
import dev.weir.core.job.TopN;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The rows of one partition that may be in its top N. It lets go of a row once N others surely
 * precede it. A row's best rank counts the rows that surely precede it, and its worst rank those
 * that may.
 */
final class TopNContenders {

  private record Contender(Selected selected, TopNSortPosition first, TopNSortPosition last) {}

  private record Placed(Contender row, TopNSortPosition estimated) {}

  private final List<TopN.SortKey> keys;
  private final int limit;
  private final List<Contender> rows = new ArrayList<>();
  private long weedAt;

  /** N rows are surely no later than this; null until it has so many. */
  private TopNSortPosition cutoff;

  /** The earliest that any row which it let go may be; null if there is none. */
  private TopNSortPosition firstLetGo;

  // Set by close: the rows' last positions in order, and how many rows may lie just before each.
  private List<TopNSortPosition> lasts;
  private int[] rivals;
  private boolean needsAllRivals;

  TopNContenders(List<TopN.SortKey> keys, int limit) {
    this.keys = keys;
    this.limit = limit;
    weedAt = 2L * limit;
  }

  void offer(Selected row) {
    TopNSortPosition first = TopNSortPosition.of(row.row(), keys, End.FIRST);
    if (!letsGo(first)) {
      rows.add(new Contender(row, first, TopNSortPosition.of(row.row(), keys, End.LAST)));
      if (rows.size() >= weedAt) {
        weed();
        weedAt = 2L * rows.size();
      }
    }
  }

  private boolean letsGo(TopNSortPosition first) {
    boolean isOut = cutoff != null && cutoff.compareTo(first) < 0;
    if (isOut && (firstLetGo == null || first.compareTo(firstLetGo) < 0)) {
      firstLetGo = first;
    }
    return isOut;
  }

  private void weed() {
    cutoff =
        rows.stream()
            .filter(row -> !row.selected().uncertain())
            .map(Contender::last)
            .sorted()
            .skip(limit - 1L)
            .findFirst()
            .orElse(null);
    rows.removeIf(row -> letsGo(row.first()));
  }

  /**
   * Ends the offers.
   *
   * @return whether a row that it let go may precede one that it kept. All the rows must then be
   *     shown to {@link #countRival}.
   */
  boolean close() {
    weed();
    lasts = rows.stream().map(Contender::last).sorted().toList();
    rivals = new int[lasts.size() + 1];
    needsAllRivals = firstLetGo != null && firstLetGo.compareTo(lasts.get(lasts.size() - 1)) < 0;
    if (!needsAllRivals) {
      rows.forEach(row -> count(row.first()));
    }
    return needsAllRivals;
  }

  void countRival(Selected row) {
    if (needsAllRivals) {
      count(TopNSortPosition.of(row.row(), keys, End.FIRST));
    }
  }

  /** No two rows share a position, so a first that equals a last is that row's own. */
  private void count(TopNSortPosition first) {
    int found = Collections.binarySearch(lasts, first);
    rivals[found >= 0 ? found + 1 : -found - 1]++;
  }

  /** Its rows with their ranks, in the order of their estimates. */
  List<Selected> ranked(Optional<TopNSortPosition> firstUnseen, boolean isExact) {
    int[] before = rivals.clone();
    Arrays.setAll(before, i -> rivals[i] + (i == 0 ? 0 : before[i - 1]));
    List<TopNSortPosition> sureLasts =
        rows.stream()
            .filter(row -> !row.selected().uncertain())
            .map(Contender::last)
            .sorted()
            .toList();
    List<Contender> inOrder =
        rows.stream()
            .map(
                row ->
                    new Placed(row, TopNSortPosition.of(row.selected().row(), keys, End.ESTIMATED)))
            .sorted(Comparator.comparing(Placed::estimated))
            .map(Placed::row)
            .toList();
    List<Selected> ranked = new ArrayList<>();
    for (Contender row : inOrder) {
      int best = 1 + countBefore(sureLasts, row.first());
      int itself = row.first().compareTo(row.last()) < 0 ? 1 : 0;
      double worst =
          firstUnseen.filter(unseen -> unseen.compareTo(row.last()) <= 0).isPresent()
              ? Double.POSITIVE_INFINITY
              : 1 + before[countBefore(lasts, row.last())] - itself;
      ExactOrIntervalNumber rank =
          isExact
              ? ExactOrIntervalNumber.of(BigDecimal.valueOf(best))
              : new ExactOrIntervalNumber(null, ranked.size() + 1, best, worst, false);
      ranked.add(
          new Selected(
              row.selected().candidate(), rank, row.selected().uncertain() || worst > limit));
    }
    return ranked;
  }

  private static int countBefore(List<TopNSortPosition> sorted, TopNSortPosition position) {
    int found = Collections.binarySearch(sorted, position);
    return found >= 0 ? found : -found - 1;
  }
}
