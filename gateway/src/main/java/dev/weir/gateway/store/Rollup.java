package dev.weir.gateway.store;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.Replicates;
import dev.weir.core.sketch.Sketch;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.row.RowSelection;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.table.Blobs;
import dev.weir.gateway.table.ColumnarTable;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.table.TableMerge;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.ShardContribution;
import dev.weir.gateway.totals.SketchSlots;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.UnlistedAllowance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Sums by group over some windows that are all of one certainty, and unless they are exact, of one
 * shard. Immutable.
 *
 * <p>Adding to it only notes a term. The terms are {@link #merged} when nobody is waiting, and
 * until then a total merges just the rows that it wants, with the same outcome.
 */
final class Rollup implements ShardContribution {
  /** With fewer, a merge takes only some milliseconds. */
  static final int MANY_ROWS = 10_000;

  /** Each costs every total a search. */
  private static final int MOST_WAITING_TERMS = 8;

  /** Reads a table of some fields and columns. */
  interface TableReader {
    ColumnarTable read(WireReader in, int fields, int width, PageSpace space);
  }

  /**
   * Each has the same groups, or is empty.
   *
   * @param sums a group's {@link BoundAccumulator}, then its peaks, then its {@link
   *     #unlistedBeside}
   * @param replicates its {@link Replicates}, if any group has some
   * @param extremes its {@code ExtremeColumns}, if all windows were exact and those were kept
   * @param handles those of its {@link SketchSlots} among the sketches
   */
  private record Tables(
      ColumnarTable sums,
      ColumnarTable replicates,
      ColumnarTable extremes,
      ColumnarTable handles,
      Blobs sketches) {
    static final Tables NONE =
        new Tables(
            ColumnarTable.EMPTY,
            ColumnarTable.EMPTY,
            ColumnarTable.EMPTY,
            ColumnarTable.EMPTY,
            Blobs.NONE);
  }

  /** What holds for all of its rows. */
  private record Heading(Set<String> reasons, boolean hasUnseen, UnlistedAllowance unlisted) {}

  private final TotalsRules rules;
  private final Certainty certainty;
  private final Heading heading;

  /** What it is the sum of, until that is merged into the tables. */
  private final List<ShardContribution> unmerged;

  private final Tables tables;

  private final int peaksColumn;
  private final int besideColumn;

  private Rollup(
      TotalsRules rules,
      Certainty certainty,
      Heading heading,
      List<ShardContribution> unmerged,
      Tables tables) {
    this.rules = rules;
    this.certainty = certainty;
    this.heading = heading;
    this.unmerged = unmerged;
    this.tables = tables;
    peaksColumn = rules.zero().length;
    besideColumn = peaksColumn + rules.slots();
  }

  static Rollup sumOf(
      TotalsRules rules, Certainty certainty, List<? extends ShardContribution> terms) {
    Set<String> reasons = new HashSet<>();
    boolean hasUnseen = false;
    UnlistedAllowance unlisted = rules.noneUnlisted();
    for (ShardContribution term : terms) {
      reasons.addAll(term.reasons());
      hasUnseen |= term.hasUnseen();
      unlisted = unlisted.plus(term.unlisted());
    }
    Heading heading = new Heading(reasons, hasUnseen, unlisted);
    List<ShardContribution> telling =
        terms.stream()
            .flatMap(term -> term.terms().stream())
            .filter(term -> term.table().size() > 0 || !term.unlisted().isNone())
            .toList();
    return telling.size() == 1 && telling.get(0) instanceof Rollup only
        ? new Rollup(rules, certainty, heading, List.of(), only.tables)
        : new Rollup(rules, certainty, heading, telling, Tables.NONE);
  }

  static Rollup none(TotalsRules rules, Certainty certainty) {
    return sumOf(rules, certainty, List.of());
  }

  Rollup plus(List<ShardResult> results) {
    List<ShardContribution> terms = new ArrayList<>(List.of(this));
    results.forEach(result -> terms.add(new Single(result, certainty, rules)));
    return sumOf(rules, certainty, terms);
  }

  int unmergedTerms() {
    return unmerged.size();
  }

  @Override
  public List<ShardContribution> terms() {
    return unmerged.isEmpty() ? List.of(this) : unmerged;
  }

  Rollup merged(PageSpace space) {
    return merged(RowSelection.ALL, space);
  }

  @Override
  public ShardContribution withRowsOf(RowSelection selection) {
    return selection.isSearch() && !unmerged.isEmpty() && !hasSketches()
        ? new PickedRows(this, rules, selection)
        : merged(selection, PageSpace.HEAP);
  }

  private Rollup merged(RowSelection selection, PageSpace space) {
    if (unmerged.isEmpty()) {
      return this;
    }
    Blobs.Appender sketches = new Blobs.Appender(space);
    return new Rollup(
        rules,
        certainty,
        heading,
        List.of(),
        new Tables(
            mergeSums(selection, space),
            hasReplicates() ? mergeReplicates(selection, space) : ColumnarTable.EMPTY,
            keepsExtremes() ? mergeExtremes(selection, space) : ColumnarTable.EMPTY,
            hasSketches() ? mergeSketches(selection, space, sketches) : ColumnarTable.EMPTY,
            sketches.finish()));
  }

  private List<TableMerge.Source> sourcesIn(TableMerge merge, RowSelection selection) {
    return unmerged.stream()
        .map(term -> merge.add(term.table(), selection.rowsOf(term.table())))
        .toList();
  }

  private ColumnarTable mergeSums(RowSelection selection, PageSpace space) {
    TableMerge merge = new TableMerge(rules.groupFields(), width(), space);
    List<TableMerge.Source> sources = sourcesIn(merge, selection);
    return merge.run(
        () -> {
          for (int term = 0; term < unmerged.size(); term++) {
            addRows(unmerged.get(term), sources.get(term));
          }
          if (!heading.unlisted.isNone()) {
            putBeside(merge, sources);
          }
        });
  }

  /** Another rollup has the same columns as this one, where a window's must be worked out. */
  private void addRows(ShardContribution term, TableMerge.Source rows) {
    if (term instanceof Rollup) {
      rows.combine(0, peaksColumn, TableMerge.Combine.ADD);
      rows.combine(peaksColumn, besideColumn, TableMerge.Combine.RAISE);
      return;
    }
    double[] cells = new double[besideColumn];
    double[] peaks = rules.noCeilings();
    rows.combine(
        row -> {
          Arrays.fill(cells, 0);
          Arrays.fill(peaks, 0);
          term.addRow(cells, peaks, row);
          System.arraycopy(peaks, 0, cells, peaksColumn, peaks.length);
          return cells;
        },
        peaksColumn);
  }

  private void putBeside(TableMerge merge, List<TableMerge.Source> sources) {
    UnlistedAllowance[] beside = new UnlistedAllowance[merge.size()];
    Arrays.fill(beside, rules.noneUnlisted());
    for (int index = 0; index < unmerged.size(); index++) {
      ShardContribution term = unmerged.get(index);
      UnlistedAllowance all = term.unlisted();
      int[] rows = sources.get(index).rowsByPlace();
      Arrays.setAll(
          beside,
          at ->
              beside[at].plus(rows[at] == TableMerge.ABSENT ? all : term.unlistedBeside(rows[at])));
    }
    double[] cells = new double[heading.unlisted.width()];
    for (int place = 0; place < beside.length; place++) {
      Arrays.fill(cells, 0);
      beside[place].copyTo(cells, 0);
      for (int cell = 0; cell < cells.length; cell++) {
        merge.column(besideColumn + cell)[place] = cells[cell];
      }
    }
  }

  private ColumnarTable mergeReplicates(RowSelection selection, PageSpace space) {
    double[] sums = Replicates.zero(rules.slots());
    TableMerge merge = new TableMerge(rules.groupFields(), sums.length, space);
    List<TableMerge.Source> sources = sourcesIn(merge, selection);
    return merge.run(
        () -> {
          for (int index = 0; index < unmerged.size(); index++) {
            ShardContribution term = unmerged.get(index);
            IntFunction<double[]> ofRow =
                row -> {
                  Arrays.fill(sums, 0);
                  return term.addReplicates(sums, row);
                };
            sources.get(index).combine(ofRow, sums.length);
          }
        });
  }

  private boolean keepsExtremes() {
    return certainty == Certainty.EXACT && rules.extremes().size() > 0;
  }

  private ColumnarTable mergeExtremes(RowSelection selection, PageSpace space) {
    double[] marks = new double[rules.extremes().size()];
    TableMerge merge = new TableMerge(rules.groupFields(), marks.length, space);
    List<TableMerge.Source> sources = sourcesIn(merge, selection);
    return merge.run(
        () -> {
          for (int index = 0; index < unmerged.size(); index++) {
            ShardContribution term = unmerged.get(index);
            IntFunction<double[]> ofRow =
                row -> {
                  Arrays.setAll(marks, extreme -> term.extremeMark(row, extreme));
                  return marks;
                };
            sources.get(index).combine(ofRow, 0);
          }
        });
  }

  private boolean hasSketches() {
    return rules.sketches().size() > 0;
  }

  private ColumnarTable mergeSketches(RowSelection selection, PageSpace space, Blobs.Appender out) {
    TableMerge merge = new TableMerge(rules.groupFields(), rules.sketches().size(), space);
    List<TableMerge.Source> sources = sourcesIn(merge, selection);
    return merge.run(
        () -> {
          List<int[]> rows = sources.stream().map(TableMerge.Source::rowsByPlace).toList();
          for (int place = 0; place < merge.size(); place++) {
            SketchSlots.Merged merged = rules.sketches().none();
            for (int term = 0; term < unmerged.size(); term++) {
              if (rows.get(term)[place] != TableMerge.ABSENT) {
                merged.add(unmerged.get(term), rows.get(term)[place]);
              }
            }
            for (int number = 0; number < rules.sketches().size(); number++) {
              merge.column(number)[place] = out.add(merged.toBytes(number));
            }
          }
        });
  }

  @Override
  public Optional<Sketch> sketch(int row, int slot) {
    double handle = tables.handles.get(row, rules.sketches().numberOf(slot));
    return Optional.of(Sketch.fromBytes(tables.sketches.get(handle)));
  }

  @Override
  public double extremeMark(int row, int index) {
    return tables.extremes.size() == 0 ? Double.POSITIVE_INFINITY : tables.extremes.get(row, index);
  }

  private int width() {
    return besideColumn + heading.unlisted.width();
  }

  @Override
  public ColumnarTable table() {
    if (!unmerged.isEmpty()) {
      throw new IllegalStateException("Its terms must be merged first");
    }
    return tables.sums;
  }

  @Override
  public void addRow(double[] sums, double[] peaks, int row) {
    tables.sums.addTo(sums, row);
    for (int slot = 0; slot < peaks.length; slot++) {
      double peak = tables.sums.get(row, peaksColumn + slot);
      peaks[slot] = peak > peaks[slot] ? peak : peaks[slot];
    }
  }

  @Override
  public double estimate(int row, int slot) {
    return BoundAccumulator.estimateOrNaN(column -> tables.sums.get(row, column), slot);
  }

  @Override
  public boolean hasReplicates() {
    return tables.replicates.size() > 0
        || unmerged.stream().anyMatch(ShardContribution::hasReplicates);
  }

  @Override
  public double[] addReplicates(double[] sums, int row) {
    if (tables.replicates.size() == 0) {
      return sums;
    }
    double[] all = sums == null ? Replicates.zero(rules.slots()) : sums;
    tables.replicates.addTo(all, row);
    return all;
  }

  @Override
  public UnlistedAllowance unlisted() {
    return heading.unlisted;
  }

  @Override
  public UnlistedAllowance unlistedBeside(int row) {
    return heading.unlisted.isNone()
        ? heading.unlisted
        : UnlistedAllowance.ofCells(
            rules.slots(), cell -> tables.sums.get(row, besideColumn + cell));
  }

  @Override
  public Set<String> reasons() {
    return heading.reasons;
  }

  @Override
  public Certainty certainty() {
    return certainty;
  }

  @Override
  public boolean hasUnseen() {
    return heading.hasUnseen;
  }

  /**
   * Whether it is better left unmerged for now. An inexact row takes four times the room in a
   * rollup that it does in its window, and a recount will probably soon replace it.
   */
  boolean awaitsRecounts() {
    return certainty != Certainty.EXACT
        && unmerged.size() <= MOST_WAITING_TERMS
        && unmerged.stream().anyMatch(term -> term.table().size() >= MANY_ROWS);
  }

  /** Those of the windows that are not merged yet. */
  long windowBytes() {
    long bytes = 0;
    for (ShardContribution term : unmerged) {
      bytes += term instanceof Single window ? window.result().bytes() : 0;
    }
    return bytes;
  }

  /** Without its {@link #windowBytes}. */
  long bytes() {
    long bytes = tables.sums.bytes() + tables.replicates.bytes() + tables.extremes.bytes() + 256;
    bytes += tables.handles.bytes() + tables.sketches.bytes();
    for (ShardContribution term : unmerged) {
      bytes += term instanceof Rollup earlier ? earlier.bytes() : 0;
    }
    return bytes;
  }

  void write(WireWriter out) {
    Rollup whole = merged(PageSpace.HEAP);
    out.list(List.copyOf(heading.reasons), (reason, to) -> to.text(reason)).flag(heading.hasUnseen);
    heading.unlisted.write(out);
    whole.tables.sums.write(out);
    whole.tables.replicates.write(out);
    if (keepsExtremes()) {
      whole.tables.extremes.write(out);
    }
    if (hasSketches()) {
      whole.tables.handles.write(out);
      whole.tables.sketches.write(out);
    }
  }

  /** Reads what a rollup of the same query and certainty as this one wrote. */
  Rollup read(WireReader in, PageSpace space) {
    return read(in, space, ColumnarTable::read, ColumnarTable::read);
  }

  /** The same for one that has no replicates, extremes or sketches. */
  Rollup readOneTable(WireReader in, PageSpace space, TableReader sums) {
    return read(in, space, sums, (from, fields, width, to) -> ColumnarTable.EMPTY);
  }

  private Rollup read(WireReader in, PageSpace space, TableReader sums, TableReader others) {
    Heading theirs =
        new Heading(
            Set.copyOf(in.list(WireReader::text)),
            in.flag(),
            UnlistedAllowance.read(in, rules.slots()));
    return new Rollup(
        rules,
        certainty,
        theirs,
        List.of(),
        new Tables(
            sums.read(in, rules.groupFields(), width(), space),
            others.read(in, rules.groupFields(), Replicates.WIDTH * rules.slots(), space),
            keepsExtremes()
                ? others.read(in, rules.groupFields(), rules.extremes().size(), space)
                : ColumnarTable.EMPTY,
            hasSketches()
                ? others.read(in, rules.groupFields(), rules.sketches().size(), space)
                : ColumnarTable.EMPTY,
            hasSketches() ? Blobs.read(in, space) : Blobs.NONE));
  }
}
