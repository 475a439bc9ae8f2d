package dev.weir.core.merge;

import static dev.weir.core.merge.WindowStrata.FIRST;

import dev.weir.core.aggregate.ExtremeColumn;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Measure;
import dev.weir.core.sample.CertainCells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Those of a query's groups that have no stratum in the window's head, as flat columns. Groups are
 * numbered among all of the query's, and one that is not among them has no events here.
 */
final class TailGroups {
  /** Something that a stratum of the tail has for a term. */
  interface Amount {
    double of(int stratum, int term);
  }

  /** So many strata's rows stay in the cache while each source takes its pass. */
  private static final int BLOCK = 256;

  private final CompiledJob compiled;
  private final CompiledJob.Output output;
  private final int query;
  private final WindowStrata strata;
  private final StratumGroups of;

  /** By group, the index in the window's head of one of its strata, plus one; or 0. */
  private final int[] headStrata;

  /** By source and group. */
  private final double[][] values;

  /** The same for what they are expected to have among unread offsets. Made when first needed. */
  private double[][] unread;

  /** The groups that have a stratum in the head. */
  private final int[] headGroups;

  TailGroups(CompiledJob compiled, CompiledJob.Output output, WindowStrata strata) {
    this.compiled = compiled;
    this.output = output;
    this.strata = strata;
    query = compiled.outputs().indexOf(output);
    of = strata.groupsOf(query);
    headStrata = new int[size()];
    headGroups = strata.strataInHead().map(of::groupOf).toArray();
    strata
        .strataInHead()
        .forEach(stratum -> headStrata[of.groupOf(stratum)] = strata.sumsOf(stratum).number() + 1);
    values = totals(strata.plain::value);
  }

  /**
   * Gives the head's groups their strata from the tail. Those of a group that add to the same
   * sources are pooled into one, since a coarse group may have a million.
   */
  void complete(Function<StratumSums, GroupSums> groupOf) {
    List<StratumSums> head = strata.head();
    List<List<StratumSums>> pools = new ArrayList<>();
    head.forEach(any -> pools.add(new ArrayList<>()));
    for (int stratum = FIRST; stratum < strata.size(); stratum++) {
      int index = headStrata[of.groupOf(stratum)] - 1;
      if (index >= 0 && strata.isInTail(stratum)) {
        strata.addTailTo(stratum, poolFor(stratum, pools.get(index)));
      }
    }
    for (int index = 0; index < pools.size(); index++) {
      for (StratumSums pool : pools.get(index)) {
        groupOf.apply(head.get(index)).add(pool);
      }
    }
  }

  private StratumSums poolFor(int stratum, List<StratumSums> pools) {
    for (int i = 0; i < pools.size(); i++) {
      if (addsAlike(stratum, pools.get(i))) {
        return pools.get(i);
      }
    }
    pools.add(strata.newSums(stratum));
    return pools.get(pools.size() - 1);
  }

  private boolean addsAlike(int stratum, StratumSums pool) {
    for (int source = 0; source < values.length; source++) {
      if (pool.addsTo(query, source) != of.addsTo(stratum, source)) {
        return false;
      }
    }
    return true;
  }

  /** By source and group, the sum of an amount over the strata that add to that source. */
  double[][] totals(Amount amount) {
    double[][] totals = new double[output.sources().size()][size()];
    double[][] byTerm = new double[compiled.terms().size()][BLOCK];
    int[] terms = output.sources().stream().mapToInt(CompiledJob.Source::term).toArray();
    int[] needed = Arrays.stream(terms).distinct().toArray();
    for (int first = FIRST; first < strata.size(); first += BLOCK) {
      int count = Math.min(BLOCK, strata.size() - first);
      for (int term : needed) {
        gather(amount, term, first, count, byTerm[term]);
      }
      for (int source = 0; source < totals.length; source++) {
        of.addUp(source, first, count, byTerm[terms[source]], totals[source]);
      }
    }
    for (double[] ofSource : totals) {
      Arrays.stream(headGroups).forEach(group -> ofSource[group] = 0);
    }
    return totals;
  }

  private static void gather(Amount amount, int term, int first, int count, double[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = amount.of(first + i, term);
    }
  }

  /**
   * By group, what unread offsets are expected to add to a source.
   *
   * @param perCovered by a stratum's home, its unread offsets for each that is covered. It must be
   *     the same for all sources.
   */
  double[] expectedUnread(int source, int partitions, IntToDoubleFunction perCovered) {
    if (unread == null) {
      double[] byHome = IntStream.range(0, partitions).mapToDouble(perCovered).toArray();
      unread =
          totals(
              (stratum, term) ->
                  strata.estimatedWorth(stratum, term) * byHome[strata.plain.home(stratum)]);
    }
    return unread[source];
  }

  /** By group, the state of a MIN or a MAX. */
  ExtremeColumn states(Measure measure) {
    int index =
        compiled.extremes().indexOf(compiled.extremeOf(output.query(), measure.numerator()));
    ExtremeColumn states = new ExtremeColumn(measure.numerator().kind());
    states.reserve(size());
    CertainCells layout = strata.plain.layout;
    for (int stratum = FIRST; stratum < strata.size(); stratum++) {
      if (strata.plain.cell(stratum, layout.hasExtreme(index)) != 0) {
        long oriented = strata.plain.cell(stratum, layout.extreme(index));
        states.add(of.groupOf(stratum), measure.numerator().oriented(oriented));
      }
    }
    return states;
  }

  int size() {
    return of.groups.size();
  }

  GroupNames names() {
    return of.groups.names();
  }

  /** What a group's events that were read add to a source. */
  double value(int group, int source) {
    return values[source][group];
  }

  /** Those that are among these and have any event of the query, in their {@link TailOrder}. */
  int[] listRows(TailSkips skips) {
    int[] groups = new int[rows()];
    for (int group = 0, count = 0; count < groups.length; group++) {
      groups[count] = group;
      count += values[0][group] > 0 ? 1 : 0;
    }
    return TailOrder.of(
        groups,
        values,
        skips.amounts,
        skips.deviations,
        source -> output.sources().get(source).term() == 0,
        names());
  }

  int rows() {
    int rows = 0;
    for (int group = 0; group < size(); group++) {
      rows += values[0][group] > 0 ? 1 : 0;
    }
    return rows;
  }
}
