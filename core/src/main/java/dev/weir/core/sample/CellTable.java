package dev.weir.core.sample;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Finds a cell from a slice of bytes without copying or parsing them. It runs for every event.
 *
 * <p>Open addressing with linear probing. The first 32 bytes of a name are read as four masked
 * words, so that names of different lengths take the same branches; a slot holds those words and
 * the length side by side. Buffers must have 32 readable bytes from the start of a name.
 */
final class CellTable {

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int HEAD_WORDS = 4;
  private static final int HEAD_BYTES = HEAD_WORDS * Long.BYTES;
  private static final int STRIDE = HEAD_WORDS + 1;
  private static final int FIRST_SLOTS = 64;

  /** For each length up to 32, the masks that keep so many bytes of four words. */
  private static final long[] MASKS = new long[(HEAD_BYTES + 1) * HEAD_WORDS];

  static {
    for (int i = 0; i < MASKS.length; i++) {
      int bytes = Math.max(0, i / HEAD_WORDS - Long.BYTES * (i % HEAD_WORDS));
      MASKS[i] = bytes >= Long.BYTES ? -1 : (1L << (8 * bytes)) - 1;
    }
  }

  private long[] heads = new long[FIRST_SLOTS * STRIDE];
  private Cell[] cells = new Cell[FIRST_SLOTS];
  private byte[][] names = new byte[FIRST_SLOTS][];
  private int size;

  /** The cell with this name, or null. */
  Cell get(byte[] buffer, int start, int length) {
    return cells[slot(buffer, start, length)];
  }

  /** Adds a name that is not in the table. */
  void put(byte[] buffer, int start, int length, Cell cell) {
    if (isFull()) {
      rebuild(2 * cells.length, any -> true);
    }
    byte[] name = new byte[Math.max(length, HEAD_BYTES)];
    System.arraycopy(buffer, start, name, 0, length);
    place(name, length, cell);
  }

  void retain(Predicate<Cell> wanted) {
    long kept = Arrays.stream(cells).filter(cell -> cell != null && wanted.test(cell)).count();
    if (kept < size) {
      rebuild(Math.max(FIRST_SLOTS, 8 * Integer.highestOneBit((int) kept)), wanted);
    }
  }

  int size() {
    return size;
  }

  int slots() {
    return cells.length;
  }

  /** It is kept sparse, because a second probe is a mispredicted branch. */
  boolean isFull() {
    return 4 * (size + 1) > cells.length;
  }

  /** The slot that has a name, or else an empty one. */
  int slot(byte[] buffer, int start, int length) {
    int masks = Math.min(length, HEAD_BYTES) * HEAD_WORDS;
    long w0 = word(buffer, start, masks, 0);
    long w1 = word(buffer, start, masks, 1);
    long w2 = word(buffer, start, masks, 2);
    long w3 = word(buffer, start, masks, 3);
    int last = cells.length - 1;
    for (int slot = home(buffer, start, length); ; slot = (slot + 1) & last) {
      int at = slot * STRIDE;
      long difference =
          (heads[at] ^ w0)
              | (heads[at + 1] ^ w1)
              | (heads[at + 2] ^ w2)
              | (heads[at + 3] ^ w3)
              | (heads[at + HEAD_WORDS] ^ length);
      if (difference == 0 && (length <= HEAD_BYTES || sameName(slot, buffer, start, length))) {
        return slot;
      }
      if (cells[slot] == null) {
        return slot;
      }
    }
  }

  /** The first slot in which to look for a name. Finding it touches none of the table. */
  int home(byte[] buffer, int start, int length) {
    int masks = Math.min(length, HEAD_BYTES) * HEAD_WORDS;
    long first = stir(stir(word(buffer, start, masks, 0)) + word(buffer, start, masks, 1));
    long second =
        stir(stir(word(buffer, start, masks, 2)) + word(buffer, start, masks, 3) + length);
    long hash = first + second * 31;
    for (int at = HEAD_BYTES; at < length; at += Long.BYTES) {
      hash = stir(hash + (long) WORD.get(buffer, start + Math.min(at, length - Long.BYTES)));
    }
    return (int) stir(hash) & (cells.length - 1);
  }

  /** A number of no meaning, which cannot be had without bringing a slot into the cache. */
  long touch(int slot) {
    return heads[slot * STRIDE] + heads[slot * STRIDE + HEAD_WORDS];
  }

  private static long word(byte[] buffer, int start, int masks, int index) {
    return (long) WORD.get(buffer, start + index * Long.BYTES) & MASKS[masks + index];
  }

  private boolean sameName(int slot, byte[] buffer, int start, int length) {
    return Arrays.equals(names[slot], 0, length, buffer, start, start + length);
  }

  private static long stir(long word) {
    long product = word * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }

  private void place(byte[] name, int length, Cell cell) {
    int slot = slot(name, 0, length);
    for (int word = 0; word < HEAD_WORDS; word++) {
      heads[slot * STRIDE + word] = (long) WORD.get(name, word * Long.BYTES);
    }
    heads[slot * STRIDE + HEAD_WORDS] = length;
    names[slot] = name;
    cells[slot] = cell;
    cell.slot = slot;
    size++;
  }

  private void rebuild(int slots, Predicate<Cell> wanted) {
    long[] oldHeads = heads;
    Cell[] oldCells = cells;
    byte[][] oldNames = names;
    heads = new long[slots * STRIDE];
    cells = new Cell[slots];
    names = new byte[slots][];
    size = 0;
    for (int slot = 0; slot < oldCells.length; slot++) {
      if (oldCells[slot] != null && wanted.test(oldCells[slot])) {
        place(oldNames[slot], (int) oldHeads[slot * STRIDE + HEAD_WORDS], oldCells[slot]);
      }
    }
  }
}
