package dev.weir.core.exchange;

import dev.weir.core.aggregate.GroupNames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Some cells of a run, as columns that stay in the CPU's first cache. It is filled again and again.
 *
 * <p>A name is spelled as in {@link GroupNames}, and lies in little-endian words with zeros after
 * it. Its last byte is never 0, so it needs no length. A name that is too long for the words lies
 * in {@link #longNames}, and the words hold an <i>alias</i>: its number there, and a last byte that
 * no name has.
 */
public final class RunBlock {
  public static final int MOST_CELLS = 256;
  public static final int MOST_NAME_WORDS = 8;
  public static final int MOST_NAME_BYTES = Long.BYTES * MOST_NAME_WORDS;

  private static final long ALIAS = 1L << 56;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long[][] nameWords = new long[MOST_NAME_WORDS][MOST_CELLS];
  private final ColumnRole[] roles;
  private final long[][] columns;
  private final GroupNames longNames = new GroupNames();
  private int size;
  private int wordsUsed;

  public RunBlock(List<ColumnRole> roles) {
    this.roles = roles.toArray(ColumnRole[]::new);
    columns = new long[roles.size()][MOST_CELLS];
  }

  /** Begins a block whose names will be given by {@link #setName}. */
  public void begin(int cells) {
    begin(cells, 1);
  }

  /** Begins a block whose names will be put straight into so many columns of {@link #nameWord}. */
  public void begin(int cells, int words) {
    size = cells;
    wordsUsed = words;
    longNames.clear();
  }

  public void setName(int cell, byte[] name, int start, int length) {
    if (length > MOST_NAME_BYTES) {
      setName(cell, name, start, 0);
      nameWords[0][cell] = alias(longNames.add(name, start, length));
      return;
    }
    while (wordsUsed < wordsFor(length)) {
      Arrays.fill(nameWords[wordsUsed++], 0, size, 0);
    }
    for (int index = 0; index < wordsUsed; index++) {
      nameWords[index][cell] = word(name, start, length, index);
    }
  }

  /** Gives a copy. */
  public byte[] name(int cell) {
    int longName = longNameOf(cell);
    if (longName >= 0) {
      return longNames.copyOf(longName);
    }
    byte[] name = new byte[Long.BYTES * wordsUsed];
    int length = 0;
    for (int index = 0; index < wordsUsed; index++) {
      length = spell(nameWords[index][cell], index, length, name, 0);
    }
    return Arrays.copyOf(name, length);
  }

  /** The number of a cell's name in {@link #longNames}, or -1. */
  public int longNameOf(int cell) {
    long others = 0;
    for (int index = 1; index < wordsUsed; index++) {
      others |= nameWords[index][cell];
    }
    return numberOfAlias(nameWords[0][cell], others);
  }

  public int size() {
    return size;
  }

  /** No name has more words than this, which is at least 1. */
  public int nameWords() {
    return wordsUsed;
  }

  /** By cell, one word of its name. */
  public long[] nameWord(int index) {
    return nameWords[index];
  }

  long[][] allNameWords() {
    return nameWords;
  }

  public GroupNames longNames() {
    return longNames;
  }

  public int columns() {
    return columns.length;
  }

  ColumnRole role(int column) {
    return roles[column];
  }

  /** By cell. */
  public long[] column(int index) {
    return columns[index];
  }

  public static int wordsFor(int nameLength) {
    return (nameLength + Long.BYTES - 1) / Long.BYTES;
  }

  /** One word of a name. */
  public static long word(byte[] name, int start, int length, int index) {
    int from = start + Long.BYTES * index;
    int left = Math.min(Long.BYTES, length - Long.BYTES * index);
    if (left > 0 && from <= name.length - Long.BYTES) {
      return (long) WORD.get(name, from) & (-1L >>> (Long.SIZE - Byte.SIZE * left));
    }
    long word = 0;
    for (int i = 0; i < left; i++) {
      word |= (name[from + i] & 0xFFL) << (Byte.SIZE * i);
    }
    return word;
  }

  /** Writes one word of a name, and gives the name's length if no later word adds to it. */
  public static int spell(long word, int index, int lengthSoFar, byte[] name, int start) {
    WORD.set(name, start + Long.BYTES * index, word);
    int end = Long.BYTES * (index + 1) - Long.numberOfLeadingZeros(word) / Byte.SIZE;
    return word == 0 ? lengthSoFar : end;
  }

  /** The first word that stands for a long name. The others are 0. */
  public static long alias(int number) {
    return ALIAS | number;
  }

  /** -1 unless they are an alias. {@code otherWords} are joined by a bitwise or. */
  public static int numberOfAlias(long firstWord, long otherWords) {
    return otherWords == 0 && firstWord >>> Integer.SIZE == ALIAS >>> Integer.SIZE
        ? (int) firstWord
        : -1;
  }
}
