package dev.weir.core.exchange;

import static dev.weir.core.exchange.RunBlock.MOST_CELLS;
import static dev.weir.core.exchange.RunBlock.MOST_NAME_WORDS;

import dev.weir.core.aggregate.FlatArrays;
import java.util.Arrays;
import java.util.Objects;

/**
 * The <i>shapes</i> that a run has had, each with a code. A shape is all the words of a name once
 * its {@link Digits} are out. One code then stands for the id's length, the region and the type,
 * where each word would need its own. An instance either encodes or decodes.
 *
 * <p>A search takes a few steps at most, and a shape that it does not find is listed again.
 */
final class ShapeDictionary {
  private static final int SLOT_BITS = 11;
  private static final int MOST_STEPS = 4;

  /** In a slot, beside a code. */
  private static final int TAKEN = Integer.MIN_VALUE;

  /** By position in the name, and code. */
  private final long[][] shapes = new long[MOST_NAME_WORDS][MOST_CELLS];

  private final int[] slots = new int[(1 << SLOT_BITS) + MOST_STEPS];
  private final long[] hashes = new long[MOST_CELLS];
  private final long[] differences = new long[MOST_CELLS];
  private int words;
  private int size;

  void clear() {
    words = size = 0;
  }

  int size() {
    return size;
  }

  /** Makes room for so many more shapes, of no fewer words than before. */
  private void reserve(int more, int nameWords) {
    for (int index = 0; index < nameWords; index++) {
      shapes[index] = FlatArrays.reserve(shapes[index], size + more);
    }
    while (words < nameWords) {
      Arrays.fill(shapes[words++], 0, size, 0);
    }
  }

  /** Gives each cell's shape its code. The new ones get the next codes. */
  void encode(long[][] columns, int nameWords, int cells, long[] codes) {
    if (size == 0) {
      Arrays.fill(slots, 0);
    }
    reserve(cells, nameWords);
    Arrays.fill(hashes, 0);
    Arrays.fill(differences, size == 0 ? 1 : 0);
    for (int index = words - 1; index >= 0; index--) {
      hash(columns[index], cells); // Backwards, so that last words of 0 change nothing.
    }
    for (int cell = 0; cell < cells; cell++) {
      codes[cell] = slots[slotOf(cell)] & ~TAKEN;
    }
    for (int index = 0; index < words; index++) {
      compare(columns[index], shapes[index], codes, cells);
    }
    for (int cell = 0; cell < cells; cell++) {
      if (differences[cell] != 0) {
        codes[cell] = search(columns, cell);
      }
    }
  }

  private void hash(long[] column, int cells) {
    for (int cell = 0; cell < cells; cell++) {
      long mixed = hashes[cell] + column[cell];
      hashes[cell] = (mixed ^ (mixed >>> 29)) * 0x9E3779B97F4A7C15L;
    }
  }

  private int slotOf(int cell) {
    return (int) (hashes[cell] >>> (Long.SIZE - SLOT_BITS));
  }

  private void compare(long[] column, long[] known, long[] codes, int cells) {
    for (int cell = 0; cell < cells; cell++) {
      differences[cell] |= column[cell] ^ known[(int) codes[cell]];
    }
  }

  private int search(long[][] columns, int cell) {
    int slot = slotOf(cell);
    for (int last = slot + MOST_STEPS; slots[slot] != 0; slot++) {
      int code = slots[slot] & ~TAKEN;
      long difference = 0;
      for (int index = 0; index < words; index++) {
        difference |= columns[index][cell] ^ shapes[index][code];
      }
      if (difference == 0) {
        return code;
      } else if (slot == last) {
        break;
      }
    }
    for (int index = 0; index < words; index++) {
      shapes[index][size] = columns[index][cell];
    }
    slots[slot] = TAKEN | size;
    return size++;
  }

  /** Copies the shapes from some code on into columns. */
  void copyTo(int from, long[][] columns) {
    for (int index = 0; index < words; index++) {
      System.arraycopy(shapes[index], from, columns[index], 0, size - from);
    }
  }

  void append(long[][] columns, int nameWords, int count) {
    reserve(count, nameWords);
    for (int index = 0; index < words; index++) {
      System.arraycopy(columns[index], 0, shapes[index], size, count);
    }
    size += count;
  }

  /** It may also fill the column after the last word's. */
  void lookUp(long[] codes, int cells, long[][] columns) {
    for (int index = 0; index < words; index += 2) {
      long[] known = shapes[index];
      long[] nextKnown = index + 1 < words ? shapes[index + 1] : known;
      long[] column = columns[index];
      long[] nextColumn = columns[index + 1];
      for (int cell = 0; cell < cells; cell++) {
        int code = Objects.checkIndex((int) codes[cell], size);
        column[cell] = known[code];
        nextColumn[cell] = nextKnown[code];
      }
    }
  }
}
