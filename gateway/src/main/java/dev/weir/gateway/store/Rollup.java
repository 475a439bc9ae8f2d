package dev.weir.gateway.store;

import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;

/** One shard's sums by group over the windows that start in one quarter of an hour. Immutable. */
final class Rollup {

  /** Every time zone's midnight falls on a multiple of this. */
  static final long PERIOD_MS = 15 * 60_000;

  final Table sums;
  final double[] unlisted;

  /** Which of the period's windows are in the sums, and which of those were late. */
  final BitSet published;

  final BitSet late;

  Rollup(Totalling totalling) {
    this(Table.EMPTY, totalling.zero(), new BitSet(), new BitSet());
  }

  private Rollup(Table sums, double[] unlisted, BitSet published, BitSet late) {
    this.sums = sums;
    this.unlisted = unlisted;
    this.published = published;
    this.late = late;
  }

  static long periodOf(long timeMs) {
    return Math.floorDiv(timeMs, PERIOD_MS) * PERIOD_MS;
  }

  /** A result's place among the windows of its period. */
  static int indexOf(Summary summary) {
    long intoPeriodMs = summary.startMs() - periodOf(summary.startMs());
    return (int) (intoPeriodMs / (summary.endMs() - summary.startMs()));
  }

  Rollup plus(Result result, boolean isLate, Totalling totalling) {
    SortedMap<Group, double[]> merged = new TreeMap<>();
    for (int row = 0; row < sums.size(); row++) {
      merged.put(sums.group(row), sums.cells(row));
    }
    for (int row = 0; row < result.rows().size(); row++) {
      double[] cells = merged.computeIfAbsent(result.rows().group(row), g -> totalling.zero());
      totalling.addRow(cells, result, row);
    }
    Rollup next =
        new Rollup(
            Table.of(merged), unlisted.clone(), (BitSet) published.clone(), (BitSet) late.clone());
    totalling.addUnlisted(next.unlisted, result.summary());
    next.published.set(indexOf(result.summary()));
    next.late.set(indexOf(result.summary()), isLate);
    return next;
  }

  long bytes() {
    return sums.bytes() + 512;
  }
}
