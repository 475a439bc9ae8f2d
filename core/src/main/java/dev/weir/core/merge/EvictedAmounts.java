package dev.weir.core.merge;

import static dev.weir.core.merge.WindowStrata.FIRST;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.job.CompiledJob;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * What one query's groups had in the strata that a window evicted.
 *
 * <p>A group that keeps a stratum keeps these amounts too, and loses nothing. A group that keeps
 * none is <i>forgotten</i>, and may come back without its past. As in lossy counting (Manku and
 * Motwani, 2002), it may then lack as much as any forgotten group had. A Bloom filter of the
 * forgotten spares most newcomers that allowance.
 */
final class EvictedAmounts {
  /** What one group's strata lack, by source: surely, and perhaps as well. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Lack(double[] surely, double[] perhaps) {
    /** It may be what other groups really had, and tokens that do not cover those will read it. */
    Bound addTo(Bound held, int source) {
      double more = surely[source];
      Bound all =
          more == 0
              ? held
              : new Bound(held.estimate() + more, held.low() + more, held.high() + more);
      return all.plusAtMost(PowerOfTen.aboveUnlessZero(perhaps[source]));
    }

    boolean hasAny(int source) {
      return surely[source] + perhaps[source] > 0;
    }
  }

  /** With three times the room forgotten, about 3% of newcomers are taken for one of them. */
  private static final int FILTER_BITS_PER_STRATUM = 32;

  private final CompiledJob.Output output;
  private final int sources;
  private final int filterBits;
  private final BitSet filter = new BitSet();

  // By source: the most that any one forgotten group had, and that all have which no row has.
  private final double[] mostOfOne;
  private final double[] unlisted;

  // The groups that the last eviction kept, and by group and source what they lack.
  private final GroupDictionary kept = new GroupDictionary();
  private double[] surely = {};
  private double[] perhaps = {};

  EvictedAmounts(CompiledJob.Output output, int strataInRoom) {
    this.output = output;
    sources = output.sources().size();
    filterBits = (int) Math.min(1 << 30, (long) FILTER_BITS_PER_STRATUM * strataInRoom);
    mostOfOne = new double[sources];
    unlisted = new double[sources];
  }

  /** Takes the amounts of the strata that are about to go. */
  void add(WindowStrata strata, StratumGroups of, IntPredicate stays) {
    GroupNames names = of.groups.names();
    double[] sure = new double[names.size() * sources];
    double[] unsure = new double[sure.length];
    for (int group = 0; group < names.size(); group++) {
      Lack earlier = lackOf(names.buffer(), names.start(group), names.length(group));
      if (earlier != null) {
        System.arraycopy(earlier.surely(), 0, sure, group * sources, sources);
        System.arraycopy(earlier.perhaps(), 0, unsure, group * sources, sources);
      }
    }
    surely = sure;
    perhaps = unsure;
    BitSet staying = new BitSet();
    for (int stratum = FIRST; stratum < strata.size(); stratum++) {
      if (!stays.test(stratum)) {
        take(strata, stratum, of);
      } else if (of.addsTo(stratum, 0)
          && strata.mostValue(stratum, output.sources().get(0).term()) > 0) {
        staying.set(of.groupOf(stratum)); // It is sure to have a row.
      }
    }
    for (int n = staying.nextClearBit(0); n < names.size(); n = staying.nextClearBit(n + 1)) {
      forget(names, n);
    }
    int[] numbers = staying.stream().toArray();
    kept.clear();
    for (int group : numbers) {
      kept.add(names, group);
    }
    FlatArrays.retain(surely, sources, numbers);
    FlatArrays.retain(perhaps, sources, numbers);
  }

  private void take(WindowStrata strata, int stratum, StratumGroups of) {
    for (int source = 0; source < sources; source++) {
      if (of.addsTo(stratum, source)) {
        int term = output.sources().get(source).term();
        // A breakdown does not know which of a group's parts had it.
        double known = output.breakdown() ? 0 : strata.decodedValue(stratum, term);
        double rest = strata.mostValue(stratum, term) - known;
        surely[of.groupOf(stratum) * sources + source] += known;
        perhaps[of.groupOf(stratum) * sources + source] += rest;
        unlisted[source] += rest;
      }
    }
  }

  private void forget(GroupNames names, int group) {
    for (int source = 0, at = group * sources; source < sources; source++, at++) {
      mostOfOne[source] = Math.max(mostOfOne[source], surely[at] + perhaps[at]);
      unlisted[source] += surely[at];
    }
    long hash = hash(names.buffer(), names.start(group), names.length(group));
    filter.set(bitOf(hash));
    filter.set(bitOf(hash >> Integer.SIZE));
  }

  private static long hash(byte[] name, int start, int length) {
    return Hashing.komihash5_0().hashBytesToLong(name, start, length);
  }

  private int bitOf(long hash) {
    return Math.floorMod((int) hash, filterBits);
  }

  /** Null if the group with this name lacks nothing. */
  Lack lackOf(byte[] name, int start, int length) {
    int group = kept.find(name, start, length);
    if (group == GroupDictionary.ABSENT) {
      long hash = hash(name, start, length);
      boolean mayHaveBeenForgotten =
          mostOfOne[0] > 0 && filter.get(bitOf(hash)) && filter.get(bitOf(hash >> Integer.SIZE));
      return mayHaveBeenForgotten ? new Lack(new double[sources], mostOfOne.clone()) : null;
    }
    int at = group * sources;
    return surely[at] + perhaps[at] == 0
        ? null
        : new Lack(
            Arrays.copyOfRange(surely, at, at + sources),
            Arrays.copyOfRange(perhaps, at, at + sources));
  }

  /** A limit on what all that no row is sure to have adds up to. */
  double unlisted(int source) {
    return PowerOfTen.aboveUnlessZero(unlisted[source]);
  }
}
