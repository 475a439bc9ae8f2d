package dev.weir.core.sketch;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;

/** A sparse histogram: a weight for each key that has one, in the keys' order. */
final class SortedWeights {
  private static final int[] NO_KEYS = {};
  private static final long[] NO_WEIGHTS = {};

  private int[] keys = NO_KEYS;
  private long[] weights = NO_WEIGHTS;
  private int size;

  void add(int key, long weight) {
    int at = find(key);
    if (at < 0) {
      at = -at - 1;
      insert(at, key);
    }
    weights[at] += weight;
  }

  /** Most keys lie in one run without gaps, where a subtraction finds them. */
  private int find(int key) {
    if (size > 0) {
      int guess = size / 2 + key - keys[size / 2];
      if (guess >= 0 && guess < size && keys[guess] == key) {
        return guess;
      }
    }
    return Arrays.binarySearch(keys, 0, size, key);
  }

  private void insert(int at, int key) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, size + size / 2 + 2);
      weights = Arrays.copyOf(weights, keys.length);
    }
    System.arraycopy(keys, at, keys, at + 1, size - at);
    System.arraycopy(weights, at, weights, at + 1, size - at);
    keys[at] = key;
    weights[at] = 0;
    size++;
  }

  void addAll(SortedWeights other) {
    int at = 0;
    for (int i = 0; i < other.size; i++) {
      while (at < size && keys[at] < other.keys[i]) {
        at++;
      }
      if (at == size || keys[at] != other.keys[i]) {
        insert(at, other.keys[i]);
      }
      weights[at] += other.weights[i];
    }
  }

  /** Turns weights that are multiples of one number into the same multiples of another. */
  void reweigh(long from, long to) {
    Arrays.setAll(weights, i -> weights[i] / from * to);
  }

  int size() {
    return size;
  }

  int key(int index) {
    return keys[index];
  }

  long weight(int index) {
    return weights[index];
  }

  long total() {
    long total = 0;
    for (int i = 0; i < size; i++) {
      total += weights[i];
    }
    return total;
  }

  long heapBytes() {
    return 80 + 18L * size;
  }

  /**
   * Writes each weight as its difference from the last, with a bit that says whether a gap in the
   * keys follows.
   *
   * @param unit divides every weight
   */
  void write(WireWriter out, int unit) {
    out.number(size);
    for (int i = 0; i < size; i++) {
      long gap = keys[i] - (i == 0 ? 0L : keys[i - 1] + 1L);
      long change = (weights[i] - (i == 0 ? 0 : weights[i - 1])) / unit;
      out.number((zigzag(change) << 1) | (gap == 0 ? 0 : 1));
      if (gap != 0) {
        out.number(zigzag(gap));
      }
    }
  }

  static SortedWeights read(WireReader in, int unit) {
    SortedWeights read = new SortedWeights();
    read.size = in.count();
    read.keys = new int[read.size];
    read.weights = new long[read.size];
    long key = -1;
    long weight = 0;
    for (int i = 0; i < read.size; i++) {
      long entry = in.number();
      weight += unzigzag(entry >>> 1) * unit;
      key += 1 + ((entry & 1) == 0 ? 0 : unzigzag(in.number()));
      read.keys[i] = Math.toIntExact(key);
      read.weights[i] = weight;
    }
    return read;
  }

  private static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private static long unzigzag(long code) {
    return (code >>> 1) ^ -(code & 1);
  }
}
