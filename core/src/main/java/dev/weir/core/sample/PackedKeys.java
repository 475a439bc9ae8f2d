package dev.weir.core.sample;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.job.Decoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Keys end to end as whole words, so that each is read and hashed once, however many tables it is
 * then looked for in. A key is known by its <i>place</i>. There it has its hash and length; a
 * number for its owner; and its bytes, padded with zeros to four words or more.
 */
final class PackedKeys {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int NUMBER = 1;
  private static final int HEAD = 2;
  private static final int HEAD_WORDS = 4;
  private static final int HEAD_BYTES = HEAD_WORDS * Long.BYTES;
  private static final int TAIL = HEAD + HEAD_WORDS;
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  /** Keeps whoever writes events from choosing keys that share a slot. No result depends on it. */
  private static final long SALT = System.identityHashCode(WORD) * GOLDEN;

  private static final long OTHER_SALT = Long.reverseBytes(SALT) * GOLDEN;

  /** For each length up to that of a head, the masks that keep so many of its bytes. */
  private static final long[] MASKS = new long[(HEAD_BYTES + 1) * HEAD_WORDS];

  static {
    for (int i = 0; i < MASKS.length; i++) {
      int bytes = Math.max(0, i / HEAD_WORDS - Long.BYTES * (i % HEAD_WORDS));
      MASKS[i] = bytes >= Long.BYTES ? -1 : (1L << (Byte.SIZE * bytes)) - 1;
    }
  }

  /** Place 0 is all zeros, which no key equals. */
  private long[] words = new long[TAIL];

  private int end = TAIL;

  /** The place of the first key. Each is followed by the {@link #next}, up to the {@link #end}. */
  int first() {
    return TAIL;
  }

  int next(int place) {
    return place + wordsFor(length(place));
  }

  int end() {
    return end;
  }

  /** Forgets the keys from a place on. */
  void cutTo(int place) {
    end = place;
  }

  /**
   * Appends a key that is followed by a {@linkplain Decoder#PADDING decoder's padding}, and gives
   * its place. A short key takes no branch on its length.
   */
  int add(byte[] buffer, int start, int length) {
    int place = claim(length);
    long[] into = words;
    int masks = Math.min(length, HEAD_BYTES) * HEAD_WORDS;
    long first = (long) WORD.get(buffer, start) & MASKS[masks];
    long second = (long) WORD.get(buffer, start + Long.BYTES) & MASKS[masks + 1];
    long third = (long) WORD.get(buffer, start + 2 * Long.BYTES) & MASKS[masks + 2];
    long fourth = (long) WORD.get(buffer, start + 3 * Long.BYTES) & MASKS[masks + 3];
    into[place + HEAD] = first;
    into[place + HEAD + 1] = second;
    into[place + HEAD + 2] = third;
    into[place + HEAD + 3] = fourth;
    long hash = mix(mix(first, second) ^ third, fourth);
    for (int at = HEAD_BYTES; at < length; at += Long.BYTES) {
      long mask = MASKS[Math.min(length - at, HEAD_BYTES) * HEAD_WORDS];
      long word = (long) WORD.get(buffer, start + at) & mask;
      into[place + HEAD + (at >> 3)] = word;
      hash = mix(hash, word);
    }
    into[place] = mix(hash, length) << Integer.SIZE | length;
    return place;
  }

  /** Appends a copy of one of some other keys, with a number, and gives its place. */
  int add(PackedKeys others, int theirs, int number) {
    int place = claim(others.length(theirs));
    long[] into = words;
    long[] from = others.words;
    into[place] = from[theirs];
    into[place + NUMBER] = number;
    into[place + HEAD] = from[theirs + HEAD];
    into[place + HEAD + 1] = from[theirs + HEAD + 1];
    into[place + HEAD + 2] = from[theirs + HEAD + 2];
    into[place + HEAD + 3] = from[theirs + HEAD + 3];
    if (end > place + TAIL) {
      System.arraycopy(from, theirs + TAIL, into, place + TAIL, end - place - TAIL);
    }
    return place;
  }

  private int claim(int length) {
    int place = end;
    end += wordsFor(length);
    if (end > words.length) {
      words = FlatArrays.reserve(words, end);
    }
    return place;
  }

  private static int wordsFor(int length) {
    return HEAD + Math.max(HEAD_WORDS, (length + Long.BYTES - 1) >> 3);
  }

  /** Folds the whole product, since in its low half alone a change can be undone under any salt. */
  private static long mix(long one, long other) {
    long left = one ^ SALT;
    long right = other ^ OTHER_SALT;
    return (left * right) ^ Math.multiplyHigh(left, right);
  }

  /** Zero if a key equals one of some others. Short keys take no branch on that. */
  long difference(int place, PackedKeys others, int theirs) {
    long[] own = words;
    long[] other = others.words;
    long difference =
        (own[place] ^ other[theirs])
            | (own[place + HEAD] ^ other[theirs + HEAD])
            | (own[place + HEAD + 1] ^ other[theirs + HEAD + 1])
            | (own[place + HEAD + 2] ^ other[theirs + HEAD + 2])
            | (own[place + HEAD + 3] ^ other[theirs + HEAD + 3]);
    if (others.length(theirs) > HEAD_BYTES) {
      for (int at = wordsFor(others.length(theirs)) - 1; at >= TAIL && difference == 0; at--) {
        difference = own[place + at] ^ other[theirs + at];
      }
    }
    return difference;
  }

  /** Loads a key into the CPU's cache. The result exists only so that the loads are made. */
  long touch(int place) {
    return words[place] + words[place + TAIL - 1];
  }

  int hash(int place) {
    return (int) (words[place] >>> Integer.SIZE);
  }

  int length(int place) {
    return (int) words[place];
  }

  int number(int place) {
    return (int) words[place + NUMBER];
  }

  byte lastByte(int place) {
    int last = length(place) - 1;
    return (byte) (words[place + HEAD + last / Long.BYTES] >>> (Byte.SIZE * (last % Long.BYTES)));
  }
}
