package dev.weir.gateway.store;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.Replicates;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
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

  /** The same groups' {@link Replicates}. Empty if none has any. */
  private final ColumnarTable replicates;

  private final int peaksColumn;
  private final int besideColumn;

  Rollup(TotalsRules rules, Certainty certainty) {
    this(
        rules,
        certainty,
        Set.of(),
        false,
        rules.noneUnlisted(),
        ColumnarTable.EMPTY,
        ColumnarTable.EMPTY);
  }

  private Rollup(
      TotalsRules rules,
      Certainty certainty,
      Set<String> reasons,
      boolean hasUnseen,
      UnlistedAllowance unlisted,
      ColumnarTable table,
      ColumnarTable replicates) {
    this.rules = rules;
    this.certainty = certainty;
    this.reasons = reasons;
    this.hasUnseen = hasUnseen;
    this.unlisted = unlisted;
    this.table = table;
    this.replicates = replicates;
    peaksColumn = rules.zero().length;
    besideColumn = peaksColumn + rules.slots();
  }

  /** A piece's rows, which are sorted by group, while they are being added to a new rollup's. */
  private static final class Source {
    final ShardContribution piece;
    final UnlistedAllowance unlisted;
    final int rows;
    int next;

    Source(ShardContribution piece) {
      this.piece = piece;
      unlisted = piece.unlisted();
      rows = piece.select(GroupFilter.ALL).length;
    }

    boolean isAt(GroupKeyValues group) {
      return next < rows && piece.group(next).compareTo(group) == 0;
    }
  }

  Rollup plus(List<ShardResult> results) {
    List<Source> sources = new ArrayList<>(List.of(new Source(this)));
    results.forEach(result -> sources.add(new Source(new Single(result, certainty, rules))));
    List<GroupKeyValues> groups = List.of();
    Set<String> allReasons = new HashSet<>();
    boolean anyUnseen = false;
    UnlistedAllowance allUnlisted = rules.noneUnlisted();
    for (Source source : sources) {
      groups = union(groups, source);
      allReasons.addAll(source.piece.reasons());
      anyUnseen |= source.piece.hasUnseen();
      allUnlisted = allUnlisted.plus(source.unlisted);
    }
    // One row at a time, since a quarter of an hour can have far more groups than any window.
    Iterator<double[]> rows = groups.stream().map(group -> takeRow(group, sources)).iterator();
    ColumnarTable sums = ColumnarTable.of(groups, rows);
    return new Rollup(
        rules,
        certainty,
        allReasons,
        anyUnseen,
        allUnlisted,
        sums,
        anyUnseen ? replicatesOf(groups, sources) : ColumnarTable.EMPTY);
  }

  private ColumnarTable replicatesOf(List<GroupKeyValues> groups, List<Source> sources) {
    sources.forEach(source -> source.next = 0);
    return ColumnarTable.of(
            groups, groups.stream().map(group -> takeReplicates(group, sources)).iterator())
        .unlessAllZero();
  }

  private double[] takeReplicates(GroupKeyValues group, List<Source> sources) {
    double[] sums = Replicates.zero(rules.slots());
    for (Source source : sources) {
      if (source.isAt(group)) {
        source.piece.addReplicates(sums, source.next++);
      }
    }
    return sums;
  }

  /** Both are sorted by group, so one pass pairs them. */
  private static List<GroupKeyValues> union(List<GroupKeyValues> groups, Source source) {
    List<GroupKeyValues> both = new ArrayList<>(Math.max(groups.size(), source.rows));
    int old = 0;
    for (int row = 0; row < source.rows; row++) {
      GroupKeyValues group = source.piece.group(row);
      while (old < groups.size() && groups.get(old).compareTo(group) < 0) {
        both.add(groups.get(old++));
      }
      boolean known = old < groups.size() && groups.get(old).compareTo(group) == 0;
      both.add(known ? groups.get(old++) : group);
    }
    both.addAll(groups.subList(old, groups.size()));
    return both;
  }

  /** Adds up the next group, and moves past it in the sources that have it. */
  private double[] takeRow(GroupKeyValues group, List<Source> sources) {
    double[] sums = rules.zero();
    double[] peaks = rules.noCeilings();
    UnlistedAllowance beside = rules.noneUnlisted();
    for (Source source : sources) {
      if (source.isAt(group)) {
        source.piece.addRow(sums, peaks, source.next);
        beside = beside.plus(source.piece.unlistedBeside(source.next++));
      } else {
        beside = beside.plus(source.unlisted);
      }
    }
    double[] cells = Arrays.copyOf(sums, besideColumn + beside.width());
    System.arraycopy(peaks, 0, cells, peaksColumn, peaks.length);
    beside.copyTo(cells, besideColumn);
    return cells;
  }

  ColumnarTable table() {
    return table;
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
  public double[] addReplicates(double[] sums, int row) {
    if (!hasReplicates()) {
      return sums;
    }
    double[] all = sums == null ? Replicates.zero(rules.slots()) : sums;
    replicates.addTo(all, row);
    return all;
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
    return table.bytes() + replicates.bytes() + 256;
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
    return new Rollup(
        rules,
        certainty,
        theirReasons,
        theirUnseen,
        theirUnlisted,
        theirTable,
        ColumnarTable.EMPTY);
  }

  boolean hasReplicates() {
    return replicates.size() > 0;
  }

  void writeReplicates(WireWriter out) {
    replicates.write(out);
  }

  Rollup readReplicates(WireReader in, UnaryOperator<GroupKeyValues> sharing) {
    int fields = rules.query().stated().groupBy().size();
    ColumnarTable read = ColumnarTable.read(in, fields, Replicates.WIDTH * rules.slots(), sharing);
    return new Rollup(rules, certainty, reasons, hasUnseen, unlisted, table, read);
  }
}
