package dev.weir.kafka.produce;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Takes the text of records whose writer knows what repeats, and keeps it as one LZ4 block.
 *
 * <p>Nine tenths of a JSON row are in the rows before it. A compressor must be given all 400 bytes,
 * and search them. Here a repeat costs three bytes and no search, and the row never exists in full.
 * The block is ordinary LZ4: runs of literal bytes, each followed by a match, which is a distance
 * back and a length. See journal/decisions/rows-to-batches.md for the gain.
 *
 * <p>A match also takes in what its neighbours share with those of its source: the first bytes of
 * the value after it, and all but a byte of a record's prefix. That costs it nothing.
 *
 * <p>It can keep plain text instead, for which nothing is ever a repeat. One thread owns an
 * instance, and the passages that are used with it.
 */
public final class RowText {
  /** Each block must spell out all that it repeats, which was 5 bytes a row in one of 64 KiB. */
  static final int MOST_BLOCK_BYTES = 256 << 10;

  /** A match reaches back no further. */
  static final int FURTHEST_MATCH = 0xFFFF;

  private static final int SHORTEST_MATCH = 4;

  /** LZ4 lets no match begin this near a block's end. */
  private static final int LAST_LITERALS = 12;

  /** A length from this on does not fit in its half of a token, and goes on in further bytes. */
  private static final int LONG_LENGTH = 15;

  private static final int FULL_BYTE = 255;

  /** Text up to this long is copied as two words, so there must be that much room to spare. */
  private static final int SHORT_TEXT = 2 * Long.BYTES;

  /** A token and a distance. */
  private static final int MATCH_BYTES = 3;

  private static final int REMEMBERED_VALUES = 1024;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle PAIR =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

  /** Some text that may come again, and where it has been. */
  public static class Passage {
    private long start = -1;
    private int length;

    public void forget() {
      start = -1;
    }
  }

  /** A passage whose text is fixed. */
  public static final class Phrase extends Passage {
    private final byte[] text;

    public Phrase(byte[] text) {
      this.text = text;
    }

    public int length() {
      return text.length;
    }
  }

  private byte[] bytes = new byte[0];
  private int size;

  // These count all the text that it was ever given. In plain text, nothing is within reach.
  private long position;
  private long reach = Long.MAX_VALUE;

  /** The byte that will give the lengths of the literals after it, and of their match. */
  private int tokenAt;

  // The last match, which is shortened if it ends the block.
  private int matchTokenAt;
  private int matchAt;
  private int matchLength;

  /** The position at its end, and that at the end of what it repeats. */
  private long matchEnd = -1;

  private long sourceEnd;

  // Recent values, by the low bits of their positions: that position, and the first eight bytes.
  private final long[] valueStarts = new long[REMEMBERED_VALUES];
  private final long[] valueWords = new long[REMEMBERED_VALUES];
  private final byte[] valueLengths = new byte[REMEMBERED_VALUES];

  /** Where the prefix of the record in hand is among the literals. It moves with them. */
  private int prefixAt;

  /** The token of those literals. */
  private int prefixTokenAt;

  // The positions of that prefix and of the last record's.
  private long prefixStart = -1;
  private long lastPrefixStart;

  /** Whether a long match ends at this prefix, and its source at the last one. */
  private boolean followsAsLast;

  // The last prefix's length, and its first and last eight bytes.
  private int lastPrefixBytes;
  private long lastPrefixHead;
  private long lastPrefixTail;

  /** Forgets its text, and makes room for so many bytes of plain text. */
  public RowText beginPlain(int mostBytes) {
    reserve(mostBytes);
    size = 0;
    reach = Long.MAX_VALUE;
    matchEnd = -1;
    return this;
  }

  /** Forgets its text, and begins an LZ4 block for so many bytes of it. */
  void beginBlock(int mostBytes) {
    reserve(mostBytes + mostBytes / 64);
    tokenAt = 0;
    size = 1;
    reach = position;
    matchEnd = -1;
  }

  private void reserve(int mostBytes) {
    if (bytes.length < mostBytes + SHORT_TEXT) {
      bytes = new byte[mostBytes + SHORT_TEXT];
    }
  }

  /** How many bytes of text it has ever been given. */
  public long position() {
    return position;
  }

  public void put(byte one) {
    bytes[size++] = one;
    position++;
  }

  public void put(byte[] text, int start, int length) {
    if (length <= SHORT_TEXT && start <= text.length - SHORT_TEXT) {
      WORD.set(bytes, size, (long) WORD.get(text, start));
      WORD.set(bytes, size + Long.BYTES, (long) WORD.get(text, start + Long.BYTES));
    } else {
      System.arraycopy(text, start, bytes, size, length);
    }
    size += length;
    position += length;
  }

  /** Takes a value that may begin as did the last one that came after the same passage. */
  public void putValue(byte[] text, int start, int length) {
    int shared = shareWithSource(text, start, length);
    lengthenMatch(shared);
    put(text, start + shared, length - shared);
  }

  /** The same for a value that a passage has too. It repeats that if it would take fewer bytes. */
  public void putValue(byte[] text, int length, Passage same) {
    int shared = shareWithSource(text, 0, length);
    if (length - shared <= MATCH_BYTES || !repeat(same)) {
      lengthenMatch(shared);
      put(text, shared, length - shared);
    }
  }

  /** Notes the next value, and gives how many of its bytes the last match could take in. */
  private int shareWithSource(byte[] text, int start, int length) {
    if (start > text.length - Long.BYTES) {
      return 0;
    }
    long word = (long) WORD.get(text, start);
    int inWord = Math.min(length, Long.BYTES);
    int source = (int) sourceEnd & (REMEMBERED_VALUES - 1);
    int shared = 0;
    if (matchEnd == position && valueStarts[source] == sourceEnd) {
      int same = Long.numberOfTrailingZeros(word ^ valueWords[source]) >> 3;
      shared = Math.min(same, Math.min(inWord, valueLengths[source]));
    }
    int own = (int) position & (REMEMBERED_VALUES - 1);
    valueStarts[own] = position;
    valueWords[own] = word;
    valueLengths[own] = (byte) inWord;
    return shared;
  }

  private void lengthenMatch(int more) {
    if (matchEnd == position) {
      matchLength += more;
      sourceEnd += more;
      position += more;
      matchEnd = position;
      endMatch(Byte.toUnsignedInt(bytes[matchTokenAt]) >> 4);
    }
  }

  /** Takes up to eight bytes, the lowest first. */
  void put(long word, int length) {
    WORD.set(bytes, size, word);
    size += length;
    position += length;
  }

  public void put(Phrase phrase) {
    if (!repeat(phrase)) {
      long start = position;
      put(phrase.text, 0, phrase.text.length);
      remember(phrase, start);
    }
  }

  /** Makes a passage stand for all the text since a {@link #position}. */
  public void remember(Passage passage, long start) {
    passage.length = (int) (position - start);
    passage.start = passage.length < SHORTEST_MATCH || start < reach ? -1 : start;
  }

  /** If it gives false, the caller must write the passage out. */
  public boolean repeat(Passage passage) {
    long start = passage.start;
    if (start < reach || position - start > FURTHEST_MATCH) {
      return false;
    }
    passage.start = position;
    int length = passage.length;
    if (matchEnd == position && sourceEnd == start) {
      lengthenMatch(length);
      return true;
    }
    int literals = size - tokenAt - 1;
    if (literals >= LONG_LENGTH) {
      makeRoomForLength(literals);
    }
    matchTokenAt = tokenAt;
    matchAt = size;
    matchLength = length;
    PAIR.set(bytes, size, (short) (position - start));
    position += length;
    matchEnd = position;
    sourceEnd = start + length;
    endMatch(Math.min(literals, LONG_LENGTH));
    return true;
  }

  private void makeRoomForLength(int literals) {
    int more = (literals - LONG_LENGTH) / FULL_BYTE + 1;
    System.arraycopy(bytes, tokenAt + 1, bytes, tokenAt + 1 + more, literals);
    putLongLength(literals, tokenAt + 1);
    size += more;
    prefixAt += prefixAt > tokenAt ? more : 0;
  }

  private void endMatch(int literalsInToken) {
    int length = matchLength - SHORTEST_MATCH;
    int at = matchAt + Short.BYTES;
    bytes[matchTokenAt] = (byte) (literalsInToken << 4 | Math.min(length, LONG_LENGTH));
    if (length < LONG_LENGTH + FULL_BYTE) {
      // With no branch: a byte that is not needed becomes the next token.
      bytes[at] = (byte) (length - LONG_LENGTH);
      tokenAt = at + ((LONG_LENGTH - 1 - length) >>> 31);
    } else {
      tokenAt = putLongLength(length, at);
    }
    size = tokenAt + 1;
  }

  /** Writes what a token has no room for, if anything, and gives where that ends. */
  private int putLongLength(int length, int start) {
    int at = start;
    for (int rest = length - LONG_LENGTH; rest >= 0; rest -= FULL_BYTE) {
      bytes[at++] = (byte) Math.min(rest, FULL_BYTE);
    }
    return at;
  }

  /** What comes next is a record's prefix, of 8 to 14 bytes, which must be put as literals. */
  void beginRecord() {
    prefixAt = size;
    prefixTokenAt = tokenAt;
    lastPrefixStart = prefixStart;
    prefixStart = position;
    followsAsLast =
        matchEnd == position
            && sourceEnd == lastPrefixStart
            && matchLength >= SHORTEST_MATCH + LONG_LENGTH;
  }

  /**
   * Fills in the two lengths with which that prefix begins and ends. If the matches on either side
   * of it repeat what is beside the last record's prefix, they take in what the two share. That is
   * all but one byte of the record's number, if the records are equally long.
   */
  void endRecord(int prefixBytes, short first, short last) {
    PAIR.set(bytes, prefixAt, first);
    PAIR.set(bytes, prefixAt + prefixBytes - Short.BYTES, last);
    int distanceAt = prefixAt + prefixBytes;
    long head = (long) WORD.get(bytes, prefixAt);
    long tail = (long) WORD.get(bytes, distanceAt - Long.BYTES);
    if (followsAsLast && prefixBytes == lastPrefixBytes && goesOnAsLast(prefixBytes)) {
      // Two records differ in their numbers, so these do not overlap.
      int front =
          lengthenAt(prefixTokenAt - 1, Long.numberOfTrailingZeros(head ^ lastPrefixHead) >> 3);
      int back =
          lengthenAt(
              distanceAt + Short.BYTES, Long.numberOfLeadingZeros(tail ^ lastPrefixTail) >> 3);
      int left = prefixBytes - front - back;
      bytes[prefixTokenAt] = (byte) (left << 4 | LONG_LENGTH);
      for (int i = 0; i < left; i++) {
        bytes[prefixAt + i] = bytes[prefixAt + front + i];
      }
      System.arraycopy(bytes, distanceAt, bytes, prefixAt + left, size - distanceAt);
      size -= front + back;
      tokenAt -= front + back;
      matchTokenAt -= front + back;
      matchAt -= front + back;
    }
    lastPrefixBytes = prefixBytes;
    lastPrefixHead = head;
    lastPrefixTail = tail;
  }

  /** Whether a long match with the last record comes right after the prefix, and then another. */
  private boolean goesOnAsLast(int prefixBytes) {
    return matchTokenAt > prefixTokenAt
        && bytes[prefixTokenAt] == (byte) (prefixBytes << 4 | LONG_LENGTH)
        && Short.toUnsignedInt((short) PAIR.get(bytes, prefixAt + prefixBytes))
            == prefixStart - lastPrefixStart;
  }

  /** Adds to the last byte of a long length, if it is that and has room. Gives what it added. */
  private int lengthenAt(int at, int more) {
    int added = Byte.toUnsignedInt(bytes[at]) + more < FULL_BYTE ? more : 0;
    bytes[at] += (byte) added;
    return added;
  }

  /** How many bytes of text the block stands for. */
  int blockBytes() {
    return (int) (position - reach);
  }

  /** Completes the block, whose text ends with a phrase of at least 16 bytes. */
  void endBlock(Phrase last) {
    if (size == tokenAt + 1) {
      matchLength -= LAST_LITERALS;
      position -= LAST_LITERALS;
      endMatch(Byte.toUnsignedInt(bytes[matchTokenAt]) >> 4);
      put(last.text, last.length() - LAST_LITERALS, LAST_LITERALS);
    }
    int literals = size - tokenAt - 1;
    bytes[tokenAt] = (byte) (Math.min(literals, LONG_LENGTH) << 4);
    if (literals >= LONG_LENGTH) {
      makeRoomForLength(literals);
    }
  }

  /** The plain text or the completed block is at the start of this. */
  byte[] buffer() {
    return bytes;
  }

  int size() {
    return size;
  }

  /** Without so many bytes at its end. */
  public byte[] copyOfPlain(int without) {
    return Arrays.copyOf(bytes, size - without);
  }
}
