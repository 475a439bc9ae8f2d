package dev.weir.gateway.store;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** One shard's sums by group over some windows that are all of one certainty. Immutable. */
final class Rollup implements Piece {

  private final Totalling totalling;
  private final Certainty certainty;
  private final Set<String> reasons;
  private final boolean hasUnseen;
  private final Unlisted unlisted;

  /** A row holds a group's {@link Sums}, then its peaks, then its {@link #unlistedBeside}. */
  private final Table table;

  private final int peaksColumn;
  private final int besideColumn;

  Rollup(Totalling totalling, Certainty certainty) {
    this(totalling, certainty, Set.of(), false, totalling.noneUnlisted(), Table.EMPTY);
  }

  private Rollup(
      Totalling totalling,
      Certainty certainty,
      Set<String> reasons,
      boolean hasUnseen,
      Unlisted unlisted,
      Table table) {
    this.totalling = totalling;
    this.certainty = certainty;
    this.reasons = reasons;
    this.hasUnseen = hasUnseen;
    this.unlisted = unlisted;
    this.table = table;
    peaksColumn = totalling.zero().length;
    besideColumn = peaksColumn + totalling.slots();
  }

  /** A row while windows are being added to it. */
  private final class Line {
    final Group group;
    final double[] sums = totalling.zero();
    final double[] peaks = totalling.noCeilings();
    Unlisted beside;

    Line(Group group, Unlisted beside) {
      this.group = group;
      this.beside = beside;
    }

    Line owing(Unlisted more) {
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

  Rollup plus(List<Result> results) {
    List<Line> lines = new ArrayList<>();
    for (int row = 0; row < table.size(); row++) {
      Line line = new Line(group(row), unlistedBeside(row));
      addRow(line.sums, line.peaks, row);
      lines.add(line);
    }
    Set<String> allReasons = new HashSet<>(reasons);
    boolean anyUnseen = hasUnseen;
    Unlisted allUnlisted = unlisted();
    for (Result result : results) {
      Piece window = new Single(result, certainty, totalling);
      lines = merge(lines, allUnlisted, window);
      allReasons.addAll(window.reasons());
      anyUnseen |= window.hasUnseen();
      allUnlisted = allUnlisted.plus(window.unlisted());
    }
    Table packed =
        Table.of(
            lines.stream().map(line -> line.group).toList(),
            lines.stream().map(Line::cells).toList());
    return new Rollup(totalling, certainty, allReasons, anyUnseen, allUnlisted, packed);
  }

  /** Both are sorted by group, so one pass pairs them. */
  private List<Line> merge(List<Line> lines, Unlisted unlistedSoFar, Piece window) {
    Unlisted windowUnlisted = window.unlisted();
    List<Line> merged = new ArrayList<>(lines.size());
    int old = 0;
    for (int row : window.select(Filter.ALL)) {
      Group group = window.group(row);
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
  public int[] select(Filter filter) {
    return table.select(filter);
  }

  @Override
  public Group group(int row) {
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
  public Unlisted unlisted() {
    return unlisted;
  }

  @Override
  public Unlisted unlistedBeside(int row) {
    return unlisted.isNone()
        ? unlisted
        : Unlisted.ofCells(totalling.slots(), cell -> table.get(row, besideColumn + cell));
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

  void write(Out out) {
    out.number(reasons.size());
    reasons.forEach(out::text);
    out.flag(hasUnseen);
    unlisted.write(out);
    table.write(out);
  }

  /** Reads what a rollup of the same query and certainty as this one wrote. */
  Rollup read(In in, UnaryOperator<Group> sharing) {
    Set<String> theirReasons = new HashSet<>();
    for (int left = in.count(); left > 0; left--) {
      theirReasons.add(Objects.requireNonNull(in.text()));
    }
    boolean theirUnseen = in.flag();
    Unlisted theirUnlisted = Unlisted.read(in, totalling.slots());
    int fields = totalling.query().groupBy().size();
    Table theirTable = Table.read(in, fields, besideColumn + unlisted.width(), sharing);
    return new Rollup(totalling, certainty, theirReasons, theirUnseen, theirUnlisted, theirTable);
  }
}
