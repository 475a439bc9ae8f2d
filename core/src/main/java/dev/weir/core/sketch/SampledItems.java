package dev.weir.core.sketch;

import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells how many distinct items the skipped offsets may hide. Of the items seen in sampled ranges
 * it keeps those with the smallest hashes, and notes whether each is a <i>single</i>: one that was
 * seen in just one range.
 *
 * <p>Whatever the data, an item is at most a times as likely to be unseen as to be a single of a
 * range with odds a. So the singles' odds add up to a ceiling, which is true on average. There is
 * no such floor: the skipped events may all repeat items that were seen.
 */
final class SampledItems {
  private static final int CAPACITY = 240;

  // An entry is, from the top: 0, a hash of 39 bits, a range's tag, the odds, and the events.
  private static final int HASH_SHIFT = 24;
  private static final int TAG_SHIFT = 12;
  private static final int ODDS_SHIFT = 2;
  private static final long TAG = 0xFFFL << TAG_SHIFT;
  private static final long ODDS = 0x3FFL << ODDS_SHIFT;
  private static final long EVENTS = 3;

  /** Sorted. An item of several ranges has the tag 0, and its events stop counting at 3. */
  private long[] entries = {};

  private int size;

  void add(long hash, long weight, long range) {
    long tag = 1 + Long.remainderUnsigned(range, TAG >> TAG_SHIFT);

    put(((hash << HASH_SHIFT) & Long.MAX_VALUE) | (tag << TAG_SHIFT) | oddsBits(weight) | 1);
  }

  private static long oddsBits(long weight) {
    return Math.min(ODDS >> ODDS_SHIFT, LogBuckets.of(weight) / 2) << ODDS_SHIFT;
  }

  void reweigh(long weight) {
    Arrays.setAll(entries, i -> (entries[i] & ~ODDS) | oddsBits(weight));
  }

  void merge(SampledItems other) {
    for (int i = 0; i < other.size; i++) {
      put(other.entries[i]);
    }
  }

  private void put(long entry) {
    long hash = entry & ~(TAG | ODDS | EVENTS);
    if (size == CAPACITY && hash > entries[size - 1]) {
      return;
    }
    int at = -Arrays.binarySearch(entries, 0, size, hash) - 1;
    if (at < size && entries[at] >> HASH_SHIFT == hash >> HASH_SHIFT) {
      long old = entries[at];
      entries[at] =
          hash
              | ((old & TAG) == (entry & TAG) ? old & TAG : 0)
              | Math.max(old & ODDS, entry & ODDS)
              | Math.min(EVENTS, (old & EVENTS) + (entry & EVENTS));
      return;
    }
    size = Math.min(CAPACITY, size + 1);
    if (size > entries.length) {
      entries = Arrays.copyOf(entries, Math.min(CAPACITY, 2 * size));
    }
    System.arraycopy(entries, at, entries, at + 1, size - 1 - at);
    entries[at] = entry;
  }

  /**
   * An estimate of the unseen items, after Chao and Lin.
   *
   * @param seen how many items were seen, in sampled ranges or elsewhere
   */
  double unseen(double seen) {
    double singles = 0;
    double odds = 0;
    double pairs = 0;
    for (int i = 0; i < size; i++) {
      if (isSingle(i)) {
        singles++;
        odds += odds(i);
      } else if ((entries[i] & EVENTS) == 2) {
        pairs += odds(i);
      }
    }
    return singles == 0 ? 0 : itemsPerEntry(seen) * odds * singles / (singles + 2 * pairs);
  }

  /**
   * The most that are unseen.
   *
   * @param seen the most that were seen
   * @param otherArm what else may add to them, independently
   */
  double mostUnseen(double seen, double otherArm, ConfidenceConstants constants) {
    double odds = 0;
    double squares = 0;
    double highest = 0;
    for (int i = 0; i < size; i++) {
      highest = Math.max(highest, odds(i));
      if (isSingle(i)) {
        odds += odds(i);
        squares += odds(i) * odds(i);
      }
    }
    // If few items were seen elsewhere, their number is known better than the hashes tell it.
    double each = itemsPerEntry(Double.POSITIVE_INFINITY);
    double spread = squares;
    if (size == CAPACITY && seen / size < each * (1 + constants.z() / Math.sqrt(size))) {
      each = Math.max(1, seen / size);
      spread -= odds * odds / size;
    }
    double variance = each * (each - 1) * spread + each * (odds + squares);
    return each * odds + StrictMath.hypot(constants.arm(variance, each * highest), otherArm);
  }

  /** The unseen items that one range's singles stand for, if they are too many to be chance. */
  double largestRun(double ranges) {
    Map<Long, Integer> singles = new HashMap<>();
    int all = 0;
    for (int i = 0; i < size; i++) {
      if (isSingle(i)) {
        singles.merge(entries[i] & TAG, 1, Integer::sum);
        all++;
      }
    }
    double usual = all / ranges;
    double largest = 0;
    for (int i = 0; i < size; i++) {
      double excess = singles.getOrDefault(entries[i] & TAG, 0) - usual;
      if (excess > 4 * (Math.sqrt(usual) + 1)) {
        largest = Math.max(largest, excess * Math.sqrt(odds(i) * (odds(i) + 1)));
      }
    }
    return largest * itemsPerEntry(Double.POSITIVE_INFINITY);
  }

  private double itemsPerEntry(double mostItems) {
    return size < CAPACITY ? 1 : Math.min(mostItems / size, 0x1p63 / (double) entries[size - 1]);
  }

  private boolean isSingle(int index) {
    return (entries[index] & TAG) != 0;
  }

  /** Rounded up, by 3% at most. */
  private double odds(int index) {
    int code = (int) ((entries[index] & ODDS) >> ODDS_SHIFT);
    return (double) LogBuckets.highest(2 * code + 1) / Sketch.UNIT;
  }

  long heapBytes() {
    return 40 + (long) Long.BYTES * Math.min(CAPACITY, 2 * size);
  }

  void write(WireWriter out) {
    out.number(size);
    for (int i = 0; i < size; i++) {
      out.number((entries[i] >> HASH_SHIFT) - (i == 0 ? 0 : entries[i - 1] >> HASH_SHIFT));
      out.triple((int) (entries[i] & (TAG | ODDS | EVENTS)));
    }
  }

  static SampledItems read(WireReader in) {
    SampledItems read = new SampledItems();
    long hash = 0;
    for (int left = in.count(); left > 0; left--) {
      hash += in.number();
      read.put((hash << HASH_SHIFT) | in.triple());
    }
    return read;
  }
}
