package dev.weir.core.compose;

import dev.weir.core.aggregate.AggregateFunction;
import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.aggregate.SumTotals;
import dev.weir.core.aggregate.TotalColumn;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some groups' totals over panes, as flat columns in the order in which the groups were met. {@link
 * GroupTotalOverPanes} has the arithmetic of a row.
 */
final class PaneTotals {
  static final int MOMENTS = 3;

  final PaneColumns columns;

  /** By group and measure. A ratio's place has the terms of its numerator. */
  final SumTotals sums = new SumTotals();

  /** A column for each of {@link PaneColumns#others}. */
  final TotalColumn[] others;

  /** By group and measure, the largest {@linkplain AbsentGroupAllowance allowance}. */
  double[] allowances = {};

  /** By group and ratio: Σa, Σar and Σar². */
  double[] moments = {};

  int[] shards = {};

  private final GroupDictionary groups = new GroupDictionary();

  PaneTotals(PaneColumns columns) {
    this.columns = columns;
    others = new TotalColumn[columns.others.length];
    for (int i = 0; i < others.length; i++) {
      var measure = columns.query.measures().get(columns.others[i]);
      others[i] = AggregateFunction.of(measure.numerator()).newTotals(columns.job, measure);
    }
  }

  /** What a group is charged, apart from its name. Replay must drop the same groups. */
  static int bytesCharged(PaneColumns columns) {
    int values =
        BoundAccumulator.zero(columns.measures()).length
            + columns.measures()
            + MOMENTS * columns.ratios.size();
    return 180 + 52 * columns.others.length + Double.BYTES * values;
  }

  void reserve(int rows) {
    sums.reserve(rows * columns.measures());
    for (TotalColumn other : others) {
      other.reserve(rows);
    }
    allowances = FlatArrays.reserve(allowances, rows * columns.measures());
    moments = FlatArrays.reserve(moments, rows * MOMENTS * columns.ratios.size());
    shards = FlatArrays.reserve(shards, rows);
  }

  int size() {
    return groups.size();
  }

  List<String> key(int number) {
    return groups.names().values(number);
  }

  GroupTotalOverPanes get(int number) {
    return number == GroupDictionary.ABSENT ? null : new GroupTotalOverPanes(this, number);
  }

  /** Null if it does not hold the group. */
  GroupTotalOverPanes get(List<String> key) {
    return get(numberOf(key));
  }

  /** The same for a group of another table. */
  GroupTotalOverPanes get(PaneTotals other, int itsNumber) {
    return get(groups.find(other.groups.names(), itsNumber));
  }

  boolean containsKey(List<String> key) {
    return numberOf(key) != GroupDictionary.ABSENT;
  }

  private int numberOf(List<String> key) {
    return size() == 0 ? GroupDictionary.ABSENT : groups.find(GroupNames.spell(key));
  }

  /** Those of some groups that it holds. */
  BitSet numbersOf(Stream<List<String>> keys) {
    BitSet numbers = new BitSet();
    keys.mapToInt(this::numberOf).filter(n -> n != GroupDictionary.ABSENT).forEach(numbers::set);
    return numbers;
  }

  /** Takes a new group, whose total starts as a copy of another. */
  GroupTotalOverPanes put(List<String> key, GroupTotalOverPanes start) {
    GroupTotalOverPanes total = add(key);
    total.moveTo(start.shard());
    total.add(start);
    return total;
  }

  private GroupTotalOverPanes add(List<String> key) {
    int number = groups.add(GroupNames.spell(key));
    reserve(size());
    return get(number);
  }

  Stream<GroupTotalOverPanes> values() {
    return IntStream.range(0, size()).mapToObj(this::get);
  }

  void forEach(BiConsumer<List<String>, GroupTotalOverPanes> action) {
    for (int number = 0; number < size(); number++) {
      action.accept(key(number), get(number));
    }
  }

  /** Lengthens every arm by a factor. */
  void widen(double factor) {
    sums.widen(factor);
    Arrays.setAll(allowances, i -> factor * allowances[i]);
    Arrays.setAll(moments, i -> factor * moments[i]);
  }

  void write(WireWriter out) {
    out.number(size());
    forEach((key, total) -> total.write(out.list(key, (value, to) -> to.text(value))));
  }

  /** Fills an empty table with what {@link #write} wrote. */
  void read(WireReader in) {
    for (int left = in.count(); left > 0; left--) {
      add(in.list(WireReader::text)).read(in);
    }
  }
}
