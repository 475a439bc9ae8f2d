package dev.weir.core.merge;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.exchange.RunBlock;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Rows of whole numbers, each under a name, numbered in the order in which the names came.
 *
 * <p>A row is its cells and then its name, in the words of a {@link RunBlock}, and rows lie end to
 * end. So one cache line is both compared and added to. Runs that share an order make stretches of
 * rows in that order, which later runs walk forwards, and the names that most runs have lie
 * together in the first stretch.
 *
 * <p>An index finds the rows, by linear probing, and is at most half full. A slot is one int: a
 * row's number plus one, and bits of its hash above that. Names are always compared, so no number
 * depends on the hash, whose salt keeps input from choosing names that collide.
 *
 * <p>A block is looked up in short loops with no branch, so that its cache misses overlap. See
 * journal/decisions/merging-runs.md.
 */
final class NamedRows {
  static final int ABSENT = -1;

  private static final int FIRST_SLOTS = 16;
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  /** If an array begins a cache line, as a large one does in G1, then so does this word of it. */
  private static final int FIRST_ROW = 6;

  private static final long[] ZEROS = new long[RunBlock.MOST_CELLS];

  private final int cells;
  private final long[] salts = new long[RunBlock.MOST_NAME_WORDS];
  private final long lastSalt;

  private long[] words = {};
  private int[] slots = new int[FIRST_SLOTS];
  private GroupDictionary longNames = new GroupDictionary();
  private int nameWords = 1;
  private int size;

  // By cell of the block in hand: its hash before and after the last step, where its likely row's
  // name is, and if that is another.
  private final long[] sums = new long[RunBlock.MOST_CELLS];
  private final int[] hashes = new int[RunBlock.MOST_CELLS];
  private final int[] places = new int[RunBlock.MOST_CELLS];
  private final long[] differences = new long[RunBlock.MOST_CELLS];

  /** Written only so that the compiler cannot drop the loads that fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /** The name in hand. */
  private final long[] name = new long[RunBlock.MOST_NAME_WORDS];

  NamedRows(int cells) {
    this(cells, System.identityHashCode(new Object()) | 1);
  }

  /** With a salt of 0 all names have one hash. */
  NamedRows(int cells, long salt) {
    this.cells = cells;
    lastSalt = salt * GOLDEN;
    for (int index = 0; index < salts.length; index++) {
      salts[index] = fold((index == 0 ? salt : salts[index - 1]) * GOLDEN, GOLDEN);
    }
  }

  int size() {
    return size;
  }

  /** Holds every row's cells, until a row is added. */
  long[] words() {
    return words;
  }

  /** Where a row's first cell is among the {@link #words}. */
  int cellsOf(int row) {
    return FIRST_ROW + row * (cells + nameWords);
  }

  int find(byte[] spelled) {
    return take(spelled, false) ? numberIn(slots[slotOf(hash())]) : ABSENT;
  }

  /** A name's row. A new one has the number that {@link #size} was, and cells of 0. */
  int add(byte[] spelled) {
    take(spelled, true);
    return add(hash());
  }

  /** Makes a name the one in hand. False if it is not to be added, and no row can have it. */
  private boolean take(byte[] spelled, boolean adds) {
    if (spelled.length > RunBlock.MOST_NAME_BYTES) {
      int number = adds ? longNames.add(spelled) : longNames.find(spelled);
      Arrays.fill(name, 0);
      name[0] = RunBlock.alias(number);
      return number != GroupDictionary.ABSENT;
    }
    widenTo(adds ? RunBlock.wordsFor(spelled.length) : 0);
    for (int index = 0; index < nameWords; index++) {
      name[index] = RunBlock.word(spelled, 0, spelled.length, index);
    }
    return spelled.length <= Long.BYTES * nameWords;
  }

  /** Does {@link #add} for a block's names, in order. It changes the block's aliases to its own. */
  void addAll(RunBlock block, int[] rows) {
    int count = block.size();
    widenTo(block.nameWords());
    for (int cell = 0; block.longNames().size() > 0 && cell < count; cell++) {
      int number = block.longNameOf(cell);
      if (number >= 0) {
        block.nameWord(0)[cell] = RunBlock.alias(longNames.add(block.longNames(), number));
      }
    }
    words = FlatArrays.reserve(words, cellsOf(size + count));
    Arrays.fill(sums, 0);
    Arrays.fill(differences, size == 0 ? 1 : 0);
    for (int index = 0; index < block.nameWords(); index += 2) {
      hashAll(wordsOf(block, index), wordsOf(block, index + 1), index, count);
    }
    finishAll(count);
    loadSlots(count);
    guessAll(rows, count);
    loadRows(count);
    for (int index = 0; index < nameWords; index += 2) {
      int next = Math.min(index + 1, nameWords - 1);
      compareAll(wordsOf(block, index), index, wordsOf(block, next), next, count);
    }
    addUnguessed(block, rows);
  }

  private static long[] wordsOf(RunBlock block, int index) {
    return index < block.nameWords() ? block.nameWord(index) : ZEROS;
  }

  private void hashAll(long[] column, long[] nextColumn, int index, int count) {
    long salt = salts[index];
    long nextSalt = salts[index + 1];
    for (int cell = 0; cell < count; cell++) {
      sums[cell] += hashOfPair(column[cell], nextColumn[cell], salt, nextSalt);
    }
  }

  private void finishAll(int count) {
    for (int cell = 0; cell < count; cell++) {
      hashes[cell] = finish(sums[cell]);
    }
  }

  /** Java has no prefetch, but in a loop that only loads, the processor waits for many at once. */
  private void loadSlots(int count) {
    int sum = 0;
    for (int cell = 0; cell < count; cell++) {
      sum += slots[hashes[cell] & (slots.length - 1)];
    }
    touched = sum;
  }

  private void loadRows(int count) {
    long sum = 0;
    for (int cell = 0; cell < count; cell++) {
      sum += words[places[cell]];
    }
    touched = sum;
  }

  /** Nineteen names in twenty that have a row are in their own slot or the next. */
  private void guessAll(int[] rows, int count) {
    int last = slots.length - 1;
    for (int cell = 0; cell < count; cell++) {
      int hash = hashes[cell];
      int own = slots[hash & last];
      int other = (own ^ hash) & ~last;
      int slot = own ^ ((own ^ slots[(hash + 1) & last]) & ((other | -other) >> 31));
      int row = (slot & last) - 1;
      rows[cell] = row & ~(row >> 31);
      places[cell] = cellsOf(rows[cell]) + cells;
    }
  }

  private void compareAll(long[] column, int index, long[] nextColumn, int next, int count) {
    for (int cell = 0; cell < count; cell++) {
      int at = places[cell];
      differences[cell] |=
          (words[at + index] ^ column[cell]) | (words[at + next] ^ nextColumn[cell]);
    }
  }

  private void addUnguessed(RunBlock block, int[] rows) {
    int unguessed = 0;
    for (int cell = 0; cell < block.size(); cell++) {
      places[unguessed] = cell;
      unguessed += (int) ((differences[cell] | -differences[cell]) >>> 63);
    }
    Arrays.fill(name, 0);
    for (int i = 0; i < unguessed; i++) {
      int cell = places[i];
      for (int index = 0; index < block.nameWords(); index++) {
        name[index] = block.nameWord(index)[cell];
      }
      rows[cell] = add(hashes[cell]);
    }
  }

  private int add(int hash) {
    int slot = slotOf(hash);
    if (slots[slot] != 0) {
      return numberIn(slots[slot]);
    }
    int at = cellsOf(size);
    if (cellsOf(size + 1) > words.length) {
      words = FlatArrays.reserve(words, cellsOf(size + 1));
    }
    for (int index = 0; index < cells + nameWords; index++) {
      words[at + index] = index < cells ? 0 : name[index - cells];
    }
    slots[slot] = (hash & -slots.length) | ++size;
    if (size > slots.length / 2) {
      slots = new int[2 * slots.length];
      indexAll();
    }
    return size - 1;
  }

  /** The slot that has the name in hand, or else an empty one. */
  private int slotOf(int hash) {
    int last = slots.length - 1;
    for (int slot = hash & last; ; slot = (slot + 1) & last) {
      int held = slots[slot];
      if (held == 0 || (((held ^ hash) & ~last) == 0 && isNamed(numberIn(held)))) {
        return slot;
      }
    }
  }

  private boolean isNamed(int row) {
    int at = cellsOf(row) + cells;
    long difference = 0;
    for (int index = 0; index < nameWords; index++) {
      difference |= words[at + index] ^ name[index];
    }
    return difference == 0;
  }

  private int numberIn(int slot) {
    return (slot & (slots.length - 1)) - 1;
  }

  private int hash() {
    return hash(name, 0);
  }

  private int hash(long[] from, int at) {
    long sum = 0;
    for (int index = 0; index < nameWords; index += 2) {
      long next = index + 1 < nameWords ? from[at + index + 1] : 0;
      sum += hashOfPair(from[at + index], next, salts[index], salts[index + 1]);
    }
    return finish(sum);
  }

  /**
   * One product for two words, as in wyhash. Words of 0 give 0, so a name's hash does not depend on
   * how many words the rows have.
   */
  private static long hashOfPair(long word, long next, long salt, long nextSalt) {
    return fold(word ^ salt, next ^ nextSalt) - fold(salt, nextSalt);
  }

  /** A hash of a row's name that is the same on every node. */
  long fixedHash(int row) {
    long hash = 0;
    for (int at = cellsOf(row) + cells; at < cellsOf(row + 1); at++) {
      hash = words[at] == 0 ? hash : fold(hash + words[at], GOLDEN);
    }
    return hash;
  }

  /** Folds the whole product, since in its low half alone a change can be undone under any salt. */
  private static long fold(long word, long salt) {
    return (word * salt) ^ Math.multiplyHigh(word, salt);
  }

  private int finish(long sum) {
    return (int) ((sum * lastSalt) >>> Integer.SIZE);
  }

  /** The slots must be empty. */
  private void indexAll() {
    int last = slots.length - 1;
    for (int row = 0; row < size; row++) {
      int hash = hash(words, cellsOf(row) + cells);
      int slot = hash & last;
      while (slots[slot] != 0) {
        slot = (slot + 1) & last;
      }
      slots[slot] = (hash & ~last) | (row + 1);
    }
  }

  private void widenTo(int wanted) {
    if (wanted > nameWords) {
      int narrow = cells + nameWords;
      nameWords = wanted;
      words = FlatArrays.reserve(words, cellsOf(size));
      for (int row = size - 1; row >= 0; row--) {
        System.arraycopy(words, FIRST_ROW + row * narrow, words, cellsOf(row), narrow);
        Arrays.fill(words, cellsOf(row) + narrow, cellsOf(row + 1), 0);
      }
    }
  }

  byte[] name(int row) {
    byte[] spelled = new byte[mostNameBytes(row)];
    return Arrays.copyOf(spelled, spell(row, spelled, 0));
  }

  /** How many bytes {@link #spell} writes. */
  int mostNameBytes(int row) {
    int number = longNameOf(row);
    return number < 0 ? Long.BYTES * nameWords : longNames().length(number);
  }

  /** Writes a row's name, and gives its length. */
  int spell(int row, byte[] into, int start) {
    int number = longNameOf(row);
    if (number >= 0) {
      GroupNames all = longNames();
      System.arraycopy(all.buffer(), all.start(number), into, start, all.length(number));
      return all.length(number);
    }
    int at = cellsOf(row) + cells;
    int length = 0;
    for (int index = 0; index < nameWords; index++) {
      length = RunBlock.spell(words[at + index], index, length, into, start);
    }
    return length;
  }

  /** The number of a row's name among the {@link #longNames}, or -1. */
  private int longNameOf(int row) {
    if (longNames.size() == 0) {
      return -1;
    }
    int at = cellsOf(row) + cells;
    long others = 0;
    for (int index = 1; index < nameWords; index++) {
      others |= words[at + index];
    }
    return RunBlock.numberOfAlias(words[at], others);
  }

  private GroupNames longNames() {
    return longNames.names();
  }

  /** What all names take together. Every row has room for the longest that is not a long one. */
  long nameBytes() {
    return (long) Long.BYTES * nameWords * size + longNames().start(longNames.size());
  }

  /** By how much the long names together exceed the longest that a row can hold. */
  long bytesBeyondShortNames() {
    return longNames().start(longNames.size()) - (long) RunBlock.MOST_NAME_BYTES * longNames.size();
  }

  /** As {@link GroupDictionary#retain}. */
  int[] retain(IntPredicate wanted) {
    int[] kept = IntStream.range(0, size).filter(wanted).toArray();
    GroupDictionary keptNames = new GroupDictionary();
    for (int row = 0; row < kept.length; row++) {
      System.arraycopy(words, cellsOf(kept[row]), words, cellsOf(row), cells + nameWords);
      int number = longNameOf(row);
      if (number >= 0) {
        words[cellsOf(row) + cells] = RunBlock.alias(keptNames.add(longNames(), number));
      }
    }
    longNames = keptNames;
    size = kept.length;
    Arrays.fill(slots, 0);
    indexAll();
    return kept;
  }

  /** Forgets every row, and keeps the memory. */
  void clear() {
    size = 0;
    nameWords = 1;
    longNames.clear();
    Arrays.fill(slots, 0);
  }
}
