package dev.weir.core.sample;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Finds a cell's number from a slice of bytes without copying or parsing them. It runs for every
 * event.
 *
 * <p>Open addressing with linear probing. The first 32 bytes of a name are read as four masked
 * words, so that names of different lengths take the same branches; a slot holds those words, the
 * length and the number side by side. Buffers must have 32 readable bytes from the start of a name.
 */
final class CellHashTable {

  /** No cell in a table has this number. */
  static final int ABSENT = 0;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int HEAD_WORDS = 4;
  private static final int HEAD_BYTES = HEAD_WORDS * Long.BYTES;
  private static final int STRIDE = HEAD_WORDS + 1;
  private static final int FIRST_SLOTS = 64;
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  /** For each length up to 32, the masks that keep so many bytes of four words. */
  private static final long[] MASKS = new long[(HEAD_BYTES + 1) * HEAD_WORDS];

  static {
    for (int i = 0; i < MASKS.length; i++) {
      int bytes = Math.max(0, i / HEAD_WORDS - Long.BYTES * (i % HEAD_WORDS));
      MASKS[i] = bytes >= Long.BYTES ? -1 : (1L << (8 * bytes)) - 1;
    }
  }

  private final long seed;
  private long[] heads = new long[FIRST_SLOTS * STRIDE];
  private byte[][] names = new byte[FIRST_SLOTS][];
  private int size;

  /** The seed keeps whoever writes events from choosing names that share a slot. */
  CellHashTable(long seed) {
    this.seed = seed;
  }

  /** The number of the cell with this name, or {@link #ABSENT}. */
  int find(byte[] buffer, int start, int length) {
    return numberAt(slot(buffer, start, length));
  }

  /** The number of the cell in a slot, or {@link #ABSENT}. */
  int numberAt(int slot) {
    return (int) (heads[slot * STRIDE + HEAD_WORDS] >>> Integer.SIZE);
  }

  /** Adds a name that is not in the table. */
  void put(byte[] buffer, int start, int length, int number) {
    // It is kept sparse, because a second probe is a mispredicted branch.
    if (4 * (size + 1) > names.length) {
      rebuild(2 * names.length, IntUnaryOperator.identity());
    }
    byte[] name = new byte[Math.max(length, HEAD_BYTES)];
    System.arraycopy(buffer, start, name, 0, length);
    place(name, length, number);
  }

  /** Gives each cell a new number, and drops those whose new number is {@link #ABSENT}. */
  void renumber(IntUnaryOperator renumbering) {
    long kept =
        IntStream.range(0, names.length)
            .filter(slot -> names[slot] != null && renumbering.applyAsInt(numberAt(slot)) != ABSENT)
            .count();
    rebuild(Math.max(FIRST_SLOTS, 8 * Integer.highestOneBit((int) kept)), renumbering);
  }

  int size() {
    return size;
  }

  /** The slot that has a name, or else an empty one. */
  private int slot(byte[] buffer, int start, int length) {
    int masks = Math.min(length, HEAD_BYTES) * HEAD_WORDS;
    long w0 = word(buffer, start, masks, 0);
    long w1 = word(buffer, start, masks, 1);
    long w2 = word(buffer, start, masks, 2);
    long w3 = word(buffer, start, masks, 3);
    int last = names.length - 1;
    for (int slot = home(buffer, start, length); ; slot = (slot + 1) & last) {
      int at = slot * STRIDE;
      long tail = heads[at + HEAD_WORDS];
      long difference =
          (heads[at] ^ w0)
              | (heads[at + 1] ^ w1)
              | (heads[at + 2] ^ w2)
              | (heads[at + 3] ^ w3)
              | ((int) tail ^ length);
      if (difference == 0 && (length <= HEAD_BYTES || sameName(slot, buffer, start, length))) {
        return slot;
      }
      if (tail == 0) {
        return slot;
      }
    }
  }

  /** The first slot in which to look for a name. Finding it touches none of the table. */
  int home(byte[] buffer, int start, int length) {
    int masks = Math.min(length, HEAD_BYTES) * HEAD_WORDS;
    long first = mix(mix(word(buffer, start, masks, 0)) + word(buffer, start, masks, 1));
    long second = mix(mix(word(buffer, start, masks, 2)) + word(buffer, start, masks, 3) + length);
    long hash = first + second * 31;
    for (int at = HEAD_BYTES; at < length; at += Long.BYTES) {
      hash = mix(hash + (long) WORD.get(buffer, start + Math.min(at, length - Long.BYTES)));
    }
    return (int) mix(hash) & (names.length - 1);
  }

  /**
   * Loads a slot into the CPU's cache. The result exists only so that the load is not optimised
   * away.
   */
  long touch(int slot) {
    return heads[slot * STRIDE] + heads[slot * STRIDE + HEAD_WORDS];
  }

  private static long word(byte[] buffer, int start, int masks, int index) {
    return (long) WORD.get(buffer, start + index * Long.BYTES) & MASKS[masks + index];
  }

  private boolean sameName(int slot, byte[] buffer, int start, int length) {
    return Arrays.equals(names[slot], 0, length, buffer, start, start + length);
  }

  /** Folds the whole product, since in its low half alone a change can be undone under any seed. */
  private long mix(long word) {
    long seeded = word ^ seed;
    return (seeded * GOLDEN) ^ Math.multiplyHigh(seeded, GOLDEN);
  }

  private void place(byte[] name, int length, int number) {
    int slot = slot(name, 0, length);
    for (int word = 0; word < HEAD_WORDS; word++) {
      heads[slot * STRIDE + word] = (long) WORD.get(name, word * Long.BYTES);
    }
    heads[slot * STRIDE + HEAD_WORDS] = (long) number << Integer.SIZE | length;
    names[slot] = name;
    size++;
  }

  private void rebuild(int slots, IntUnaryOperator renumbering) {
    long[] oldHeads = heads;
    byte[][] oldNames = names;
    heads = new long[slots * STRIDE];
    names = new byte[slots][];
    size = 0;
    for (int slot = 0; slot < oldNames.length; slot++) {
      long tail = oldHeads[slot * STRIDE + HEAD_WORDS];
      int number = tail == 0 ? ABSENT : renumbering.applyAsInt((int) (tail >>> Integer.SIZE));
      if (number != ABSENT) {
        place(oldNames[slot], (int) tail, number);
      }
    }
  }
}
