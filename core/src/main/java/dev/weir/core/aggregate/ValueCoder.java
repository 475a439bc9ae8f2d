package dev.weir.core.aggregate;

import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Makes one field's part of {@link NameColumns}. Most values take at most 16 bytes with their end.
 * Those lie in the slots of a table of its own, where one is found with a single load.
 */
final class ValueCoder {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long ONES = 0x0101010101010101L;
  private static final long HIGHS = 0x8080808080808080L;
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final int NEW = 0;

  /** A slot is a value's two words and its code, which is 0 if it is empty. */
  private static final int SLOT = 3;

  private static final int CODE = 2;

  // These keep whoever writes events from choosing values that share a slot.
  private final long salt = System.identityHashCode(this) * GOLDEN;
  private final long otherSalt = Long.reverseBytes(salt) * GOLDEN;

  private int slotBits = 8;
  private long[] slots = new long[SLOT << slotBits];
  private int shortValues;
  private final GroupDictionary longValues = new GroupDictionary();
  private int[] codesOfLong = {};
  private int distinct;
  private final WireWriter values = new WireWriter();
  private final WireWriter codes = new WireWriter();

  /**
   * Codes the values that begin at some places in {@link GroupNames}, and moves each place on to
   * the next field.
   */
  void addAll(byte[] names, int[] starts, int count, long[] scratch) {
    for (int i = 0; i < count; i++) {
      int start = starts[i];
      long first = (long) WORD.get(names, start);
      long second = (long) WORD.get(names, start + Long.BYTES);
      long firstEnds = ends(first);
      long secondEnds = ends(second);
      int length;
      if ((firstEnds | secondEnds) != 0) {
        long firstMask = firstEnds ^ (firstEnds - 1);
        long secondMask = (secondEnds ^ (secondEnds - 1)) & (((firstEnds - 1) & ~firstEnds) >> 63);
        length = (Long.bitCount(firstMask) + Long.bitCount(secondMask)) >> 3;
        scratch[i] = codeOfShort(first & firstMask, second & secondMask);
      } else {
        length = Stratum.endOfValue(names, start) + 1 - start;
        scratch[i] = codeOfLong(names, start, length);
      }
      if (scratch[i] == NEW) {
        values.copy(names, start, length);
      }
      starts[i] = start + length;
    }
    codes.numbers(scratch, count);
  }

  /** Sets the high bit of the first byte that ends a value, and perhaps of later ones. */
  private static long ends(long word) {
    return (~word - ONES) & word & HIGHS;
  }

  private long codeOfShort(long first, long second) {
    int slot = slotOf(first, second);
    long code = slots[slot + CODE];
    if (code == NEW) {
      fill(slot, first, second, ++distinct);
      if (++shortValues > 1 << (slotBits - 1)) {
        grow();
      }
    }
    return code;
  }

  private int slotOf(long first, long second) {
    long left = first ^ salt;
    long right = second ^ otherSalt;
    long hash = ((left * right) ^ Math.multiplyHigh(left, right)) * GOLDEN;
    int slot = SLOT * (int) (hash >>> -slotBits);
    while (((slots[slot] ^ first) | (slots[slot + 1] ^ second)) != 0 && slots[slot + CODE] != NEW) {
      slot = slot == 0 ? slots.length - SLOT : slot - SLOT;
    }
    return slot;
  }

  private void fill(int slot, long first, long second, long code) {
    slots[slot] = first;
    slots[slot + 1] = second;
    slots[slot + CODE] = code;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[SLOT << ++slotBits];
    for (int at = 0; at < old.length; at += SLOT) {
      if (old[at + CODE] != NEW) {
        fill(slotOf(old[at], old[at + 1]), old[at], old[at + 1], old[at + CODE]);
      }
    }
  }

  private int codeOfLong(byte[] names, int start, int length) {
    int known = longValues.size();
    int number = longValues.add(names, start, length);
    if (number < known) {
      return codesOfLong[number];
    }
    codesOfLong = FlatArrays.reserve(codesOfLong, number + 1);
    codesOfLong[number] = ++distinct;
    return NEW;
  }

  /** Writes the values and the codes, and forgets them. */
  void drainTo(WireWriter out) {
    out.number(values.size()).append(values).number(codes.size()).append(codes);
    values.cutTo(0);
    codes.cutTo(0);
    Arrays.fill(slots, 0);
    longValues.clear();
    shortValues = distinct = 0;
  }
}
