package dev.weir.query.json;

import java.util.Arrays;

/**
 * Predicts the next member of a JSON event from those before it. A producer writes every event's
 * members in the same order, so a few word comparisons can stand in for scanning a name, checking
 * it and looking it up.
 *
 * <p>The orders that have been seen are kept in a trie of <i>lead-ins</i>: the bytes that come
 * before a member's value, such as {@code ,"region":}. Only lead-ins that were found valid are
 * kept, and a prediction counts only if all its bytes are there, so a wrong one costs time and
 * nothing else. One thread owns an instance.
 */
final class MemberNamePredictor {

  private static final int LONGEST_LEAD_IN = 3 * Long.BYTES;
  private static final int MOST_LEAD_INS = 1024;

  /** Trying more than this at one place would take longer than reading the name. */
  private static final int MOST_ALTERNATIVES = 6;

  /** After so many events that it had no room to learn, it starts again, in case orders changed. */
  private static final int MISSES_BEFORE_FORGETTING = 20_000;

  private static final class LeadIn {
    long first;
    long second;
    long third;
    long firstMask;
    long secondMask;
    long thirdMask;
    int length;
    int field;

    // The first of the lead-ins that have followed this one, and how many there are.
    LeadIn follower;
    int followers;

    /** The next of the lead-ins that have been seen at the same place. */
    LeadIn alternative;
  }

  private final LeadIn[] pool = new LeadIn[MOST_LEAD_INS];
  private final LeadIn root = new LeadIn();

  /** The place of an event that has left the trie. It has no followers, and room for none. */
  private final LeadIn lost = new LeadIn();

  private LeadIn last = root;
  private int used;
  private int misses;
  private boolean hasOverflowed;

  MemberNamePredictor() {
    Arrays.setAll(pool, i -> new LeadIn());
    lost.followers = MOST_ALTERNATIVES;
  }

  /** Whether it has ever met more orders than it could learn. */
  boolean hasOverflowed() {
    return hasOverflowed;
  }

  void beginEvent() {
    if (last == lost && ++misses == MISSES_BEFORE_FORGETTING) {
      hasOverflowed = true;
      root.follower = null;
      root.followers = used = misses = 0;
    }
    last = root;
  }

  /** The position after the lead-in that begins at {@code at}, or BAD if none was predicted. */
  int skipPredicted(byte[] buffer, int at, int end) {
    for (LeadIn next = last.follower; next != null; next = next.alternative) {
      long differences =
          ((SwarBytes.load(buffer, at) & next.firstMask) ^ next.first)
              | ((SwarBytes.load(buffer, at + Long.BYTES) & next.secondMask) ^ next.second)
              | ((SwarBytes.load(buffer, at + 2 * Long.BYTES) & next.thirdMask) ^ next.third);
      if (differences == 0 && at + next.length <= end) {
        last = next;
        return at + next.length;
      }
    }
    return JsonTokens.BAD;
  }

  /** The field that the lead-in just skipped names, as {@link FieldNameMatcher#find} gave it. */
  int field() {
    return last.field;
  }

  /** Notes a valid lead-in that was not predicted. One that is too long never will be. */
  void learn(byte[] buffer, int from, int to, int field) {
    int length = to - from;
    if (length > LONGEST_LEAD_IN) {
      return;
    } else if (used == pool.length || last.followers == MOST_ALTERNATIVES) {
      last = lost;
      return;
    }
    LeadIn learned = pool[used++];
    learned.firstMask = mask(length);
    learned.secondMask = mask(length - Long.BYTES);
    learned.thirdMask = mask(length - 2 * Long.BYTES);
    learned.first = SwarBytes.load(buffer, from) & learned.firstMask;
    learned.second = SwarBytes.load(buffer, from + Long.BYTES) & learned.secondMask;
    learned.third = SwarBytes.load(buffer, from + 2 * Long.BYTES) & learned.thirdMask;
    learned.length = length;
    learned.field = field;
    learned.follower = null;
    learned.followers = 0;
    learned.alternative = last.follower;
    last.follower = learned;
    last.followers++;
    last = learned;
  }

  /** Covers so many of a word's first bytes. */
  private static long mask(int bytes) {
    return bytes >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, bytes))) - 1;
  }
}
