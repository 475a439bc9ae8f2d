package dev.weir.core.exchange;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Objects;

/**
 * The words that a run has had in one place, each with a code. It begins empty with the run, and
 * each block appends to it. An instance either writes or reads.
 *
 * <p>A writer finds words through a cache with one place for each, so a word that was pushed out is
 * listed again. No input can slow it down, and what earlier runs left in the cache changes no code.
 */
final class WordDictionary {
  private static final int CACHE_BITS = 13;

  private int[] cache = {};
  private long[] words = {};
  private int size;

  /** Whether the last block had hardly a new word, so that the next may well have none. */
  private boolean isSettled;

  void clear() {
    size = 0;
    isSettled = false;
  }

  /** Gives each word its code, and writes those that are new. */
  void write(long[] column, int cells, long[] codes, WireWriter out) {
    int known = size;
    if (!isSettled || !findsAll(column, cells, codes)) {
      encode(column, cells, codes);
    }
    isSettled = size - known <= 1 && size > 0;
    out.number(size - known);
    if (size > known) {
      long all = 0;
      for (int code = known; code < size; code++) {
        all |= words[code];
      }
      // Whole bytes, in which LZ4 can still find repeats.
      int bytes = Long.BYTES - Long.numberOfLeadingZeros(all) / Byte.SIZE;
      out.number(bytes).lowBits(words, known, size, Byte.SIZE * bytes);
    }
  }

  /** Reads the new words of so many cells. */
  void read(int cells, WireReader in) {
    int known = size;
    size += Objects.checkIndex(in.integer(), cells + 1);
    if (size > known) {
      words = FlatArrays.reserve(words, size);
      in.lowBits(words, known, size, Byte.SIZE * Objects.checkIndex(in.integer(), Long.BYTES + 1));
    }
  }

  /** Replaces codes with their words. */
  void lookUp(long[] codes, int cells) {
    for (int cell = 0; cell < cells; cell++) {
      codes[cell] = words[Objects.checkIndex((int) codes[cell], size)];
    }
  }

  /**
   * About how many bits each cell of a run would take, in codes and in new words of some width.
   * Repeats among its first cells tell how many words it has. The dictionary must be empty.
   */
  int forecastBits(long[] column, int cells, int cellsOfRun, int wordBits, long[] scratch) {
    encode(column, cells, scratch);
    long distinct = size;
    clear();
    long repeats = cells - distinct;
    long possible = repeats == 0 ? cellsOfRun : distinct * cells / (2 * repeats);
    long inRun = Math.max(distinct, Math.min(possible, distinct * cellsOfRun / cells));
    return (int) (wordBits * inRun / cellsOfRun) + Long.SIZE - Long.numberOfLeadingZeros(inRun - 1);
  }

  /** Several times as fast as {@link #encode}, since no cell waits for the one before. */
  private boolean findsAll(long[] column, int cells, long[] codes) {
    long differences = 0;
    for (int cell = 0; cell < cells; cell++) {
      int code = cache[placeOf(column[cell])];
      code &= (code - size) >> 31; // Not past the end.
      differences |= words[code] ^ column[cell];
      codes[cell] = code;
    }
    return differences == 0;
  }

  private static int placeOf(long word) {
    return (int) (((word ^ (word >>> 29)) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CACHE_BITS));
  }

  private void encode(long[] column, int cells, long[] codes) {
    cache = FlatArrays.reserve(cache, 1 << CACHE_BITS);
    words = FlatArrays.reserve(words, size + cells);
    int next = size;
    for (int cell = 0; cell < cells; cell++) {
      long word = column[cell];
      int place = placeOf(word);
      words[next] = word;
      int held = cache[place];
      held += (next - held) & ((next - held) >> 31); // Not past the end.
      long difference = words[held] ^ word;
      int code = held + ((next - held) & (int) ((difference | -difference) >> 63));
      cache[place] = code;
      codes[cell] = code;
      next += 1 + ((code - next) >> 31);
    }
    size = next;
  }
}
