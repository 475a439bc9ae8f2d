package dev.weir.gateway.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.aggregate.GroupNames;
import java.util.Arrays;

/**
 * A Bloom filter of a table's values of the first group field. A campaign has rows in only a few of
 * a window's shards, and this rules out most of the others for one cache miss each. Immutable.
 */
final class FirstValues {
  /** It rules nothing out. */
  static final FirstValues ANY = new FirstValues(new long[] {-1});

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** So it takes half a byte for each, and lets about a sixth of the absent pass. */
  private static final int VALUES_PER_WORD = 16;

  /** Outside these, a table is quick to search, or its hashes would take too much of the heap. */
  private static final int LEAST_VALUES = 256;

  private static final int MOST_VALUES = 1 << 18;

  private final long[] words;

  private FirstValues(long[] words) {
    this.words = words;
  }

  /** Of the first value in a {@link SortableName}. */
  static int hashOf(byte[] buffer, int start, int limit) {
    int length = SortableName.endOfValue(buffer, start, limit) - start;
    return (int) HASHER.hashBytesToLong(buffer, start, length);
  }

  boolean mayHave(int hash) {
    return (words[placeOf(hash)] & bitsOf(hash)) == bitsOf(hash);
  }

  private int placeOf(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
  }

  private static long bitsOf(int hash) {
    return 1L << (hash & 63) | 1L << (hash >>> 6 & 63) | 1L << (hash >>> 12 & 63);
  }

  /** Takes a table's names, in order. */
  static final class Builder {
    private int[] hashes = {};
    private int count;

    void addAll(GroupNames names) {
      for (int number = 0; number < names.size() && count < MOST_VALUES; number++) {
        int hash = hashOf(names.buffer(), names.start(number), names.start(number + 1));
        if (count == 0 || hash != hashes[count - 1]) {
          hashes = count < hashes.length ? hashes : Arrays.copyOf(hashes, 2 * count + names.size());
          hashes[count++] = hash;
        }
      }
    }

    FirstValues build() {
      if (count < LEAST_VALUES || count == MOST_VALUES) {
        return ANY;
      }
      FirstValues filter = new FirstValues(new long[count / VALUES_PER_WORD]);
      for (int nth = 0; nth < count; nth++) {
        filter.words[filter.placeOf(hashes[nth])] |= bitsOf(hashes[nth]);
      }
      return filter;
    }
  }
}
