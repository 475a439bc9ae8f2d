package dev.weir.gateway.table;

import dev.weir.core.aggregate.GroupNames;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Sorts {@link SortableName}s with no object for each. It sorts longs that hold five bytes of a
 * name and its number, and then the next bytes of those that tie.
 */
final class NameOrder {
  private static final int NUMBER_BITS = 24;
  private static final long NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final int KEY_BYTES = (Long.SIZE - NUMBER_BITS) / Byte.SIZE;
  private static final long REPLACED = -1;

  /** Names that are alike in their first {@code depth} bytes. */
  private record Tie(int from, int to, int depth) {}

  private final GroupNames names;
  private final ByteBuffer words;
  private final long[] keys;
  private final Deque<Tie> ties = new ArrayDeque<>();

  private NameOrder(GroupNames names) {
    this.names = names;
    words = ByteBuffer.wrap(names.buffer());
    keys = new long[names.size()];
    Arrays.setAll(keys, number -> number);
  }

  /** The numbers of up to 2^24 names, in order. Of equal ones it gives only the last. */
  static int[] of(GroupNames names) {
    NameOrder order = new NameOrder(names);
    order.noteTie(0, names.size(), 0);
    while (!order.ties.isEmpty()) {
      order.sort(order.ties.pop());
    }
    return Arrays.stream(order.keys)
        .filter(key -> key != REPLACED)
        .mapToInt(NameOrder::numberIn)
        .toArray();
  }

  private static int numberIn(long key) {
    return (int) (key & NUMBER_MASK);
  }

  private void noteTie(int from, int to, int depth) {
    if (to - from > 1) {
      ties.push(new Tie(from, to, depth));
    }
  }

  private void sort(Tie tie) {
    int depth = endOfSharedBytes(tie);
    if (depth == Integer.MAX_VALUE) {
      Arrays.fill(keys, tie.from, tie.to - 1, REPLACED);
      return;
    }
    for (int at = tie.from; at < tie.to; at++) {
      int number = numberIn(keys[at]);
      keys[at] = ((wordOf(number, depth) ^ Long.MIN_VALUE) & ~NUMBER_MASK) | number;
    }
    Arrays.sort(keys, tie.from, tie.to);
    for (int from = tie.from, to = from + 1; from < tie.to; from = to++) {
      while (to < tie.to && (keys[to] ^ keys[from]) >>> NUMBER_BITS == 0) {
        to++;
      }
      noteTie(from, to, depth + KEY_BYTES);
    }
  }

  /** The first place at which any two differ, or the largest int if they are all equal. */
  private int endOfSharedBytes(Tie tie) {
    int first = numberIn(keys[tie.from]);
    for (int depth = tie.depth; ; depth += Long.BYTES) {
      long word = wordOf(first, depth);
      long differences = 0;
      int longest = 0;
      for (int at = tie.from; at < tie.to; at++) {
        differences |= word ^ wordOf(numberIn(keys[at]), depth);
        longest = Math.max(longest, names.length(numberIn(keys[at])));
      }
      if (differences != 0) {
        return depth + Long.numberOfLeadingZeros(differences) / Byte.SIZE;
      } else if (longest <= depth + Long.BYTES) {
        return Integer.MAX_VALUE;
      }
    }
  }

  private long wordOf(int number, int depth) {
    int left = names.length(number) - depth;
    return left <= 0 ? 0 : words.getLong(names.start(number) + depth) & Page.maskOf(left);
  }
}
