package dev.weir.engine.ids;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The ids that have come since some time. One thread at a time uses an instance.
 *
 * <p>Each id is appended whole to a <i>log</i>, which is therefore in order of time, and forgets by
 * giving up its start. An <i>index</i> has the position of each id's last entry, with 34 bits of
 * its hash. Those bits only say where to look: an id is known if the log has the same bytes there.
 * So the log is read about once for each copy, and can lie on disk at little cost.
 *
 * <p>The index is in segments, each with linear probing. A slot that points before the log's start
 * stays until its segment is full, and the segment is then made again from its other slots. That
 * needs no id, since a slot's bits of the hash also give its place. An id takes its {@linkplain
 * IdSpelling spelling} and about 12 bytes.
 */
public final class RecentIds {
  private static final int SEGMENT_BITS = 10;
  private static final int HASH_BITS = 24;
  private static final int POSITION_BITS = Long.SIZE - HASH_BITS;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
  private static final int SLOTS_OF_PAGE = PagePool.PAGE_BYTES / Long.BYTES;
  private static final int TIME_BYTES = 2 * Long.BYTES;
  private static final double LEAST_LOAD = 0.7;
  private static final double MOST_LOAD = 0.87;

  private final Hasher64 hasher;
  private final PagedBytes log;
  private final Segment[] segments;

  /** Pairs of words: a time, and the position in the log at which it begins. */
  private final PagedBytes times;

  private long firstTime;
  private long latestMs = Long.MIN_VALUE;
  private long start;
  private byte[] entry = {};

  /** Where the earlier entry ends, of the last id that was not new. */
  private long repeatedEnd;

  // A segment while it is made again.
  private long[] before = {};
  private long[] after = {};

  /** The seed changes no answer. It keeps anyone from choosing ids that share a slot. */
  public RecentIds(PagePool pool, long seed) {
    hasher = Hashing.komihash5_0(seed);
    log = new PagedBytes(pool);
    times = new PagedBytes(pool);
    segments =
        Stream.generate(() -> new Segment(pool)).limit(1 << SEGMENT_BITS).toArray(Segment[]::new);
  }

  /** Says when the next ids came, and forgets those from before a time. Neither may go back. */
  void advanceTo(long timeMs, long oldestMs) {
    if (timeMs > latestMs) {
      long at = times.extend(TIME_BYTES);
      times.setWord(at, timeMs);
      times.setWord(at + Long.BYTES, log.end());
      latestMs = timeMs;
      while (times.word(firstTime) < oldestMs) {
        firstTime += TIME_BYTES;
      }
      start = times.word(firstTime + Long.BYTES);
      times.dropBefore(firstTime);
      log.dropBefore(start);
    }
  }

  long hashOf(byte[] spelling, int from, int length) {
    return hasher.hashBytesToLong(spelling, from, length);
  }

  /** Reads an id's first slot. Done for many ids together, the misses of the cache overlap. */
  long touch(long hash) {
    Segment segment = segmentOf(hash);
    return segment.size == 0
        ? 0
        : segment.slots.word((long) segment.homeOf(hash << SEGMENT_BITS) * Long.BYTES);
  }

  private Segment segmentOf(long hash) {
    return segments[(int) (hash >>> (Long.SIZE - SEGMENT_BITS))];
  }

  /** Takes an id, and says whether it was new. Either way it is remembered from now. */
  boolean add(long hash, byte[] spelling, int from, int length) {
    Segment segment = segmentOf(hash);
    if (segment.used >= segment.mostUsed || log.end() - segment.origin > POSITION_MASK) {
      segment.rebuild();
    }
    long bits = (hash << SEGMENT_BITS) & ~POSITION_MASK;
    long at = segment.search((long) segment.homeOf(bits) * Long.BYTES, bits);
    long slot = segment.slots.word(at);
    while (slot != 0 && !isAt(segment.positionIn(slot), spelling, from, length)) {
      at = segment.search(at + Long.BYTES, bits);
      slot = segment.slots.word(at);
    }
    repeatedEnd = slot == 0 ? repeatedEnd : segment.positionIn(slot) + length;
    segment.slots.setWord(at, bits | (log.end() - segment.origin));
    segment.used += slot == 0 ? 1 : 0;
    log.append(spelling, from, length);
    return slot == 0;
  }

  /** Keeps some more bytes with the id that it has just taken. */
  void attach(byte[] bytes, int from, int length) {
    log.append(bytes, from, length);
  }

  /** Whether the last id that was not new had these bytes attached. It must have had some. */
  boolean repeatedHas(byte[] bytes, int from, int length) {
    return isAt(repeatedEnd, bytes, from, length);
  }

  /** When the last id that was not new had come before. */
  public long repeatedMs() {
    long first = firstTime / TIME_BYTES;
    long last = times.end() / TIME_BYTES - 1;
    while (first < last) {
      long middle = (first + last + 1) / 2;
      if (times.word(middle * TIME_BYTES + Long.BYTES) < repeatedEnd) {
        first = middle;
      } else {
        last = middle - 1;
      }
    }
    return times.word(first * TIME_BYTES);
  }

  private boolean isAt(long position, byte[] spelling, int from, int length) {
    if (position < start || position + length > log.end()) {
      return false;
    }
    entry = entry.length < length ? new byte[length] : entry;
    log.read(position, entry, length);
    return Arrays.equals(entry, 0, length, spelling, from, from + length);
  }

  /** Gives back its pages. It may not be used again. */
  public void release() {
    log.clear();
    times.clear();
    Stream.of(segments).forEach(segment -> segment.slots.clear());
  }

  /** A slot is 0, or else has bits of a hash and then a position, counted from the origin. */
  private final class Segment {
    private final PagedBytes slots;
    private int size;
    private int used;
    private int mostUsed;
    private long origin;

    Segment(PagePool pool) {
      slots = new PagedBytes(pool);
    }

    int homeOf(long bits) {
      return (int) (((bits >>> POSITION_BITS) * size) >>> HASH_BITS);
    }

    /** Where the first slot is, from a position on, that is empty or has some bits of a hash. */
    long search(long position, long bits) {
      long at = position;
      while (true) {
        long from = at == slots.end() ? 0 : at;
        at = slots.search(from, ~POSITION_MASK, bits);
        if (at == from || at % PagePool.PAGE_BYTES != 0) {
          return at;
        }
      }
    }

    long positionIn(long slot) {
      return origin + (slot & POSITION_MASK);
    }

    void rebuild() {
      before = before.length < size ? new long[size + size / 4] : before;
      slots.readWords(before);
      int count = 0;
      for (int at = 0; at < size; at++) {
        long slot = before[at];
        before[count] = slot - (start - 1 - origin);
        count += slot != 0 && positionIn(slot) >= start ? 1 : 0;
      }
      origin = start - 1;
      size = ((int) (count / LEAST_LOAD) / SLOTS_OF_PAGE + 1) * SLOTS_OF_PAGE;
      mostUsed = (int) (size * MOST_LOAD);
      used = count;
      after = after.length < size ? new long[size + size / 4] : after;
      Arrays.fill(after, 0, size, 0);
      for (int i = 0; i < count; i++) {
        int at = homeOf(before[i]);
        while (after[at] != 0) {
          at = at + 1 == size ? 0 : at + 1;
        }
        after[at] = before[i];
      }
      slots.writeWords(after, size);
    }
  }
}
