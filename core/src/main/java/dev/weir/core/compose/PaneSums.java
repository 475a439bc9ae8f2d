package dev.weir.core.compose;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.SumTotals;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.BoundAccumulator.Kind;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;

/**
 * Numbered sums over panes. While all its terms are exact a sum is <i>plain</i>, and is one number.
 * Its first inexact term makes it <i>wide</i>: a whole {@link BoundAccumulator} and an {@linkplain
 * AbsentGroupAllowance allowance}, which take nine times as much. Both give the same bound.
 */
final class PaneSums {

  private static final int WIDTH = BoundAccumulator.zero(1).length;

  static final int PLAIN_BYTES = Double.BYTES + Integer.BYTES;

  /** What a wide sum takes beside that. */
  static final int WIDE_BYTES = Double.BYTES * (WIDTH + 1);

  // The states of a sum. Two plain ones add up to the greater state.
  private static final int EMPTY = 0;
  private static final int NULL = 1;
  private static final int NUMBER = 2;

  /** This state, and each one after it, stands for a place in {@link #wide}. */
  private static final int FIRST_WIDE = 3;

  private final boolean mayBePlain;
  private double[] values = {};
  private int[] states = {};
  private final SumTotals wide = new SumTotals();
  private double[] allowances = {};
  private int wideSums;

  /** Before format 4 a snapshot has every sum's counts of terms, so there none stays plain. */
  PaneSums(boolean mayBePlain) {
    this.mayBePlain = mayBePlain;
  }

  void reserve(int sums) {
    values = FlatArrays.reserve(values, sums);
    states = FlatArrays.reserve(states, sums);
  }

  boolean isPlain(int sum) {
    return states[sum] < FIRST_WIDE;
  }

  /** A plain sum's value, or NaN if it is null. */
  double value(int sum) {
    return states[sum] == NULL ? Double.NaN : values[sum];
  }

  double estimate(int sum) {
    return isPlain(sum) ? values[sum] : BoundAccumulator.estimate(copyOf(sum, 1), 0);
  }

  int wideSums() {
    return wideSums;
  }

  /** Makes a sum wide, and gives its place. */
  private int widened(int sum) {
    if (isPlain(sum)) {
      int place = wideSums++;
      wide.reserve(wideSums);
      allowances = FlatArrays.reserve(allowances, wideSums);
      if (states[sum] != EMPTY) {
        wide.add(place, Bound.exact(value(sum)), Kind.EXACT, Double.NaN);
      }
      states[sum] = FIRST_WIDE + place;
    }
    return states[sum] - FIRST_WIDE;
  }

  /** Adds an exact term, which is NaN for a null. */
  void addExact(int sum, double term) {
    if (!mayBePlain || !isPlain(sum)) {
      wide.add(widened(sum), Bound.exact(term), Kind.EXACT, Double.NaN);
    } else if (Double.isNaN(term)) {
      states[sum] = Math.max(states[sum], NULL);
    } else {
      states[sum] = NUMBER;
      values[sum] += term;
    }
  }

  void add(int sum, Bound term, Kind error, double ofVariance) {
    if (term.isExact() && Double.compare(term.estimate(), term.low()) == 0) {
      addExact(sum, term.estimate());
    } else {
      wide.add(widened(sum), term, error, ofVariance);
    }
  }

  /** Allows for a worst case. Those add up. */
  void allowForUnseen(int sum, double most) {
    if (most != 0) {
      wide.allowForUnseen(widened(sum), most);
    }
  }

  /** Allows for what sampling may have missed. Only the largest such amount counts. */
  void allowByChance(int sum, double most) {
    if (most != 0) {
      int place = widened(sum);
      allowances[place] = Math.max(allowances[place], most);
    }
  }

  double allowance(int sum) {
    return isPlain(sum) ? 0 : allowances[states[sum] - FIRST_WIDE];
  }

  void merge(int sum, PaneSums other, int itsSum) {
    if (!other.isPlain(itsSum)) {
      wide.merge(widened(sum), other.wide, other.states[itsSum] - FIRST_WIDE);
      allowByChance(sum, other.allowance(itsSum));
    } else if (other.states[itsSum] != EMPTY) {
      addExact(sum, other.value(itsSum));
    }
  }

  /** Consecutive sums, without their allowances, as the measures of a {@link BoundAccumulator}. */
  double[] copyOf(int first, int count) {
    double[] all = BoundAccumulator.zero(count);
    for (int i = 0; i < count; i++) {
      int sum = first + i;
      if (!isPlain(sum)) {
        BoundAccumulator.addMeasure(all, i, wide.copyOf(states[sum] - FIRST_WIDE, 1), 0);
      } else if (states[sum] != EMPTY) {
        BoundAccumulator.add(all, i, Bound.exact(value(sum)), Kind.EXACT, Double.NaN);
      }
    }
    return all;
  }

  /** Lengthens every arm by a factor. */
  void widen(double factor) {
    wide.widen(factor);
    Arrays.setAll(allowances, i -> factor * allowances[i]);
  }

  /** A copy with only some rows, each of so many sums. */
  PaneSums only(int[] rows, int width) {
    PaneSums kept = new PaneSums(mayBePlain);
    kept.reserve(rows.length * width);
    for (int sum = 0; sum < rows.length * width; sum++) {
      kept.merge(sum, this, rows[sum / width] * width + sum % width);
    }
    return kept;
  }

  /** Writes a sum's state and then its figures. A whole number is written as a further state. */
  void write(int sum, WireWriter out) {
    long whole = (long) values[sum];
    if (!isPlain(sum)) {
      writeInFull(sum, 1, out.number(FIRST_WIDE));
    } else if (states[sum] != NUMBER) {
      out.number(states[sum]);
    } else if (whole >= 0 && whole < 1L << 53 && (double) whole == values[sum]) {
      out.number(FIRST_WIDE + 1 + whole);
    } else {
      out.number(NUMBER).real(values[sum]);
    }
  }

  void read(int sum, WireReader in) {
    long state = in.number();
    states[sum] = EMPTY;
    values[sum] = 0;
    if (state > FIRST_WIDE) {
      addExact(sum, (double) (state - FIRST_WIDE - 1));
    } else if (state == FIRST_WIDE) {
      int place = widened(sum);
      wide.read(place, in);
      allowances[place] = in.sparseReal();
    } else if (state != EMPTY) {
      addExact(sum, state == NULL ? Double.NaN : in.real());
    }
  }

  /** Writes consecutive sums as if all were wide, which is how formats before 4 have them. */
  void writeInFull(int first, int count, WireWriter out) {
    for (double figure : copyOf(first, count)) {
      out.sparseReal(figure);
    }
    for (int sum = first; sum < first + count; sum++) {
      out.sparseReal(allowance(sum));
    }
  }

  void readInFull(int first, int count, WireReader in) {
    for (int sum = first; sum < first + count; sum++) {
      wide.read(widened(sum), in);
    }
    for (int sum = first; sum < first + count; sum++) {
      allowances[states[sum] - FIRST_WIDE] = in.sparseReal();
    }
  }
}
