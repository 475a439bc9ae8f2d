package dev.weir.core.compose;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Some rows on their way into a table, with the numbers of their groups there. One thread finds the
 * numbers, and {@link Lanes} then share the rows by group.
 */
final class GroupBatch {

  /** The sums of so many groups fill whole pages, so a task has all of them or none. */
  static final int BLOCK_GROUPS = PaneSums.PAGE_SUMS;

  /** Fewer rows take less time than waking a thread does. */
  private static final int FEWEST_ROWS_SHARED = 2048;

  /** So many names are looked up at once, which overlaps their cache misses. */
  private static final int NAMES_AT_ONCE = 256;

  /** Looks up a block of names, as {@link GroupDictionary#findAll} does. */
  interface Lookup {
    void number(byte[] buffer, int[] starts, int[] lengths, int count, int[] numbers);
  }

  final int[] rows;

  /** {@link GroupDictionary#ABSENT} for a row whose group has no place. */
  final int[] numbers;

  /** Takes the length of each row's name, since the last value of a pane's row may be its slot. */
  GroupBatch(GroupNames names, int[] rows, IntUnaryOperator lengthOfRow, Lookup lookup) {
    this.rows = rows;
    numbers = new int[rows.length];
    int most = Math.min(NAMES_AT_ONCE, rows.length);
    int[] starts = new int[most];
    int[] lengths = new int[most];
    int[] found = new int[most];
    for (int from = 0; from < rows.length; from += most) {
      int count = Math.min(most, rows.length - from);
      for (int i = 0; i < count; i++) {
        starts[i] = names.start(rows[from + i]);
        lengths[i] = lengthOfRow.applyAsInt(rows[from + i]);
      }
      lookup.number(names.buffer(), starts, lengths, count, found);
      System.arraycopy(found, 0, numbers, from, count);
    }
  }

  /**
   * Visits the index of each row that has a number. Those of one block of groups are visited by one
   * task, in their order, which also keeps that block's sums in the cache.
   */
  void forEach(int groups, Lanes lanes, IntConsumer visitor) {
    int blocks = blocksOf(groups);
    int[] ends = new int[blocks + 1];
    for (int number : numbers) {
      if (number != GroupDictionary.ABSENT) {
        ends[number / BLOCK_GROUPS + 1]++;
      }
    }
    for (int block = 0; block < blocks; block++) {
      ends[block + 1] += ends[block];
    }
    int[] byBlock = new int[ends[blocks]];
    for (int i = 0; i < numbers.length; i++) {
      if (numbers[i] != GroupDictionary.ABSENT) {
        byBlock[ends[numbers[i] / BLOCK_GROUPS]++] = i;
      }
    }
    (rows.length < FEWEST_ROWS_SHARED ? Lanes.ONE : lanes)
        .run(
            blocks,
            block -> {
              for (int at = block == 0 ? 0 : ends[block - 1]; at < ends[block]; at++) {
                visitor.accept(byBlock[at]);
              }
            });
  }

  /** Visits the numbers from 0 up to a count, with one task for each block of them. */
  static void forEachNumber(int count, Lanes lanes, IntConsumer visitor) {
    (count < FEWEST_ROWS_SHARED ? Lanes.ONE : lanes)
        .run(
            blocksOf(count),
            block -> {
              int to = Math.min(count, (block + 1) * BLOCK_GROUPS);
              for (int number = block * BLOCK_GROUPS; number < to; number++) {
                visitor.accept(number);
              }
            });
  }

  private static int blocksOf(int groups) {
    return (groups + BLOCK_GROUPS - 1) / BLOCK_GROUPS;
  }
}
