package dev.weir.gateway.store;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** One shard's sums by group over some windows that are all of one certainty. Immutable. */
final class Rollup implements ShardContribution {

  private final TotalsRules rules;
  private final Certainty certainty;
  private final Set<String> reasons;
  private final boolean hasUnseen;
  private final UnlistedAllowance unlisted;

  /**
   * A row holds a group's {@link BoundAccumulator}, then its peaks, then its {@link
   * #unlistedBeside}.
   */
  private final ColumnarTable table;

  private final int peaksColumn;
  private final int besideColumn;

  Rollup(TotalsRules rules, Certainty certainty) {
    this(rules, certainty, Set.of(), false, rules.noneUnlisted(), ColumnarTable.EMPTY);
  }

  private Rollup(
      TotalsRules rules,
      Certainty certainty,
      Set<String> reasons,
      boolean hasUnseen,
      UnlistedAllowance unlisted,
      ColumnarTable table) {
    this.rules = rules;
    this.certainty = certainty;
    this.reasons = reasons;
    this.hasUnseen = hasUnseen;
    this.unlisted = unlisted;
    this.table = table;
    peaksColumn = rules.zero().length;
    besideColumn = peaksColumn + rules.slots();
  }

  /** A row while windows are being added to it. */
  private final class Line {
    final GroupKeyValues group;
    final double[] sums = rules.zero();
    final double[] peaks = rules.noCeilings();
    UnlistedAllowance beside;

    Line(GroupKeyValues group, UnlistedAllowance beside) {
      this.group = group;
      this.beside = beside;
    }

    Line owing(UnlistedAllowance more) {
      beside = beside.plus(more);
      return this;
    }

    double[] cells() {
      double[] cells = Arrays.copyOf(sums, besideColumn + beside.width());
      System.arraycopy(peaks, 0, cells, peaksColumn, peaks.length);
      beside.copyTo(cells, besideColumn);
      return cells;
    }
  }

  Rollup plus(List<ShardResult> results) {
    List<Line> lines = new ArrayList<>();
    for (int row = 0; row < table.size(); row++) {
      Line line = new Line(group(row), unlistedBeside(row));
      addRow(line.sums, line.peaks, row);
      lines.add(line);
    }
    Set<String> allReasons = new HashSet<>(reasons);
    boolean anyUnseen = hasUnseen;
    UnlistedAllowance allUnlisted = unlisted();
    for (ShardResult result : results) {
      ShardContribution window = new Single(result, certainty, rules);
      lines = merge(lines, allUnlisted, window);
      allReasons.addAll(window.reasons());
      anyUnseen |= window.hasUnseen();
      allUnlisted = allUnlisted.plus(window.unlisted());
    }
    ColumnarTable packed =
        ColumnarTable.of(
            lines.stream().map(line -> line.group).toList(),
            lines.stream().map(Line::cells).toList());
    return new Rollup(rules, certainty, allReasons, anyUnseen, allUnlisted, packed);
  }

  /** Both are sorted by group, so one pass pairs them. */
  private List<Line> merge(
      List<Line> lines, UnlistedAllowance unlistedSoFar, ShardContribution window) {
    UnlistedAllowance windowUnlisted = window.unlisted();
    List<Line> merged = new ArrayList<>(lines.size());
    int old = 0;
    for (int row : window.select(GroupFilter.ALL)) {
      GroupKeyValues group = window.group(row);
      for (; old < lines.size() && lines.get(old).group.compareTo(group) < 0; old++) {
        merged.add(lines.get(old).owing(windowUnlisted));
      }
      boolean known = old < lines.size() && lines.get(old).group.compareTo(group) == 0;
      Line line = known ? lines.get(old++) : new Line(group, unlistedSoFar);
      window.addRow(line.sums, line.peaks, row);
      merged.add(line.owing(window.unlistedBeside(row)));
    }
    for (; old < lines.size(); old++) {
      merged.add(lines.get(old).owing(windowUnlisted));
    }
    return merged;
  }

  @Override
  public int[] select(GroupFilter filter) {
    return table.select(filter);
  }

  @Override
  public GroupKeyValues group(int row) {
    return table.group(row);
  }

  @Override
  public void addRow(double[] sums, double[] peaks, int row) {
    table.addTo(sums, row);
    for (int slot = 0; slot < peaks.length; slot++) {
      peaks[slot] = Math.max(peaks[slot], table.get(row, peaksColumn + slot));
    }
  }

  @Override
  public UnlistedAllowance unlisted() {
    return unlisted;
  }

  @Override
  public UnlistedAllowance unlistedBeside(int row) {
    return unlisted.isNone()
        ? unlisted
        : UnlistedAllowance.ofCells(rules.slots(), cell -> table.get(row, besideColumn + cell));
  }

  @Override
  public Set<String> reasons() {
    return reasons;
  }

  @Override
  public Certainty certainty() {
    return certainty;
  }

  @Override
  public boolean hasUnseen() {
    return hasUnseen;
  }

  long bytes() {
    return table.bytes() + 256;
  }

  void write(WireWriter out) {
    out.number(reasons.size());
    reasons.forEach(out::text);
    out.flag(hasUnseen);
    unlisted.write(out);
    table.write(out);
  }

  /** Reads what a rollup of the same query and certainty as this one wrote. */
  Rollup read(WireReader in, UnaryOperator<GroupKeyValues> sharing) {
    Set<String> theirReasons = new HashSet<>();
    for (int left = in.count(); left > 0; left--) {
      theirReasons.add(Objects.requireNonNull(in.text()));
    }
    boolean theirUnseen = in.flag();
    UnlistedAllowance theirUnlisted = UnlistedAllowance.read(in, rules.slots());
    int fields = rules.query().stated().groupBy().size();
    ColumnarTable theirTable =
        ColumnarTable.read(in, fields, besideColumn + unlisted.width(), sharing);
    return new Rollup(rules, certainty, theirReasons, theirUnseen, theirUnlisted, theirTable);
  }
}
