package dev.weir.core.aggregate;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Numbers names from 0 in the order in which they first come, and can forget them. It finds a name
 * from a slice of bytes without copying or parsing it, and runs for every event.
 *
 * <p>Open addressing with linear probing, at most half full. A slot is one int: its low bits are a
 * number plus one, and the bits that those leave are from the name's hash, so that a probe seldom
 * compares the wrong name. A name costs its own length and 12 to 20 bytes. Its first 32 bytes are
 * read as two or four masked words, so that names of about one length take the same branches.
 */
public final class GroupDictionary {
  public static final int ABSENT = -1;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int HEAD_BYTES = GroupNames.PADDING;
  private static final int HEAD_WORDS = HEAD_BYTES / Long.BYTES;
  private static final int FIRST_SLOTS = 16;

  /** A table this small stays in the cache, so it is kept sparser, to save second probes. */
  private static final int CACHED_SLOTS = 1 << 16;

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  /** For each length up to 32, the masks that keep so many bytes of four words. */
  private static final long[] MASKS = new long[(HEAD_BYTES + 1) * HEAD_WORDS];

  static {
    for (int i = 0; i < MASKS.length; i++) {
      int bytes = Math.max(0, i / HEAD_WORDS - Long.BYTES * (i % HEAD_WORDS));
      MASKS[i] = bytes >= Long.BYTES ? -1 : (1L << (8 * bytes)) - 1;
    }
  }

  /** Keeps whoever writes events from choosing names that share a slot. No number depends on it. */
  private final long salt = System.identityHashCode(this) * GOLDEN;

  private final long otherSalt = Long.reverseBytes(salt) * GOLDEN;

  private final GroupNames names = new GroupNames();
  private int[] slots = new int[FIRST_SLOTS];

  /** Written only so that the compiler cannot drop the loads of {@link #hashAhead}. */
  @SuppressWarnings("unused")
  private int touched;

  public int size() {
    return names.size();
  }

  /** Its names by number, which the caller must not change. */
  public GroupNames names() {
    return names;
  }

  /** A name's number, or {@link #ABSENT}. */
  public int find(byte[] buffer, int start, int length) {
    return numberIn(slotOf(hash(buffer, start, length), buffer, start, length));
  }

  public int find(byte[] name) {
    return find(name, 0, name.length);
  }

  /** The number here of one of some other names, or {@link #ABSENT}. */
  public int find(GroupNames others, int number) {
    return find(others.buffer(), others.start(number), others.length(number));
  }

  /** A name's number. A new name is copied, and gets the number that {@link #size} was. */
  public int add(byte[] buffer, int start, int length) {
    return add(hash(buffer, start, length), buffer, start, length);
  }

  public int add(byte[] name) {
    return add(name, 0, name.length);
  }

  public int add(GroupNames others, int number) {
    return add(others.buffer(), others.start(number), others.length(number));
  }

  private int add(int hash, byte[] buffer, int start, int length) {
    int slot = slotOf(hash, buffer, start, length);
    if (slots[slot] != 0) {
      return numberIn(slot);
    }
    int number = names.add(buffer, start, length);
    slots[slot] = (hash & -slots.length) | (number + 1);
    if (size() > slots.length >> (slots.length < CACHED_SLOTS ? 3 : 1)) {
      slots = new int[2 * slots.length];
      placeAll();
    }
    return number;
  }

  /** Finds a block of names, a few hundred at most, with their cache misses overlapped. */
  public void findAll(byte[] buffer, int[] starts, int[] lengths, int count, int[] numbers) {
    hashAhead(buffer, starts, lengths, count, numbers);
    for (int i = 0; i < count; i++) {
      numbers[i] = numberIn(slotOf(numbers[i], buffer, starts[i], lengths[i]));
    }
  }

  /** The same, but it adds those that are new, in order. */
  public void addAll(byte[] buffer, int[] starts, int[] lengths, int count, int[] numbers) {
    hashAhead(buffer, starts, lengths, count, numbers);
    for (int i = 0; i < count; i++) {
      numbers[i] = add(numbers[i], buffer, starts[i], lengths[i]);
    }
  }

  /**
   * Hashes some names, and brings their slots and what those point to into the cache. Java has no
   * prefetch, but in loops this short the processor waits for all their loads at once.
   */
  private void hashAhead(byte[] buffer, int[] starts, int[] lengths, int count, int[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = hash(buffer, starts[i], lengths[i]);
    }
    int last = slots.length - 1;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += slots[hashes[i] & last];
    }
    for (int i = 0; i < count; i++) {
      sum += names.buffer()[names.start(Math.max(0, numberIn(hashes[i] & last)))];
    }
    touched = sum;
  }

  /**
   * Forgets the names that are not wanted, and numbers the rest afresh in the same order.
   *
   * @return their old numbers, for {@link GroupColumn#retain}
   */
  public int[] retain(IntPredicate wanted) {
    int[] kept = IntStream.range(0, size()).filter(wanted).toArray();
    names.retain(kept);
    Arrays.fill(slots, 0);
    placeAll();
    return kept;
  }

  /** Forgets every name, and keeps the memory. */
  public void clear() {
    names.clear();
    Arrays.fill(slots, 0);
  }

  /** The heap that it takes. */
  public long bytes() {
    return names.bytes() + (long) Integer.BYTES * slots.length;
  }

  private void placeAll() {
    int last = slots.length - 1;
    for (int number = 0; number < size(); number++) {
      int hash = hash(names.buffer(), names.start(number), names.length(number));
      int slot = hash & last;
      while (slots[slot] != 0) {
        slot = (slot + 1) & last;
      }
      slots[slot] = (hash & ~last) | (number + 1);
    }
  }

  private int numberIn(int slot) {
    return (slots[slot] & (slots.length - 1)) - 1;
  }

  /** The slot that has a name, or else an empty one. */
  private int slotOf(int hash, byte[] buffer, int start, int length) {
    int last = slots.length - 1;
    for (int slot = hash & last; ; slot = (slot + 1) & last) {
      int held = slots[slot];
      if (held == 0
          || (((held ^ hash) & ~last) == 0 && isNamed((held & last) - 1, buffer, start, length))) {
        return slot;
      }
    }
  }

  private boolean isNamed(int number, byte[] buffer, int start, int length) {
    byte[] own = names.buffer();
    int at = names.start(number);
    if (length > HEAD_BYTES || start > buffer.length - HEAD_BYTES) {
      return Arrays.equals(own, at, at + names.length(number), buffer, start, start + length);
    }
    long difference =
        (names.length(number) ^ length) | difference(own, at, buffer, start, length, 0);
    if (length > HEAD_BYTES / 2) {
      difference |= difference(own, at, buffer, start, length, 2);
    }
    return difference == 0;
  }

  /** Not 0 if two names differ in a word or in the next. */
  private static long difference(
      byte[] one, int at, byte[] other, int start, int length, int word) {
    return (word(one, at, length, word) ^ word(other, start, length, word))
        | (word(one, at, length, word + 1) ^ word(other, start, length, word + 1));
  }

  int hash(byte[] buffer, int start, int length) {
    if (start > buffer.length - HEAD_BYTES) {
      return hash(Arrays.copyOfRange(buffer, start, start + HEAD_BYTES), 0, length);
    }
    int head = Math.min(length, HEAD_BYTES);
    long hash = mix(word(buffer, start, head, 0), word(buffer, start, head, 1));
    if (length > HEAD_BYTES / 2) {
      hash = mix(hash ^ word(buffer, start, head, 2), word(buffer, start, head, 3));
    }
    for (int at = HEAD_BYTES; at < length; at += Long.BYTES) {
      hash = mix(hash, (long) WORD.get(buffer, start + Math.min(at, length - Long.BYTES)));
    }
    return (int) mix(hash, length);
  }

  private static long word(byte[] buffer, int start, int length, int index) {
    return (long) WORD.get(buffer, start + index * Long.BYTES) & MASKS[length * HEAD_WORDS + index];
  }

  /** Folds the whole product, since in its low half alone a change can be undone under any salt. */
  private long mix(long one, long other) {
    long left = one ^ salt;
    long right = other ^ otherSalt;
    return (left * right) ^ Math.multiplyHigh(left, right);
  }
}
