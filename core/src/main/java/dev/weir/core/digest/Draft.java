package dev.weir.core.digest;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.wire.Out;
import java.util.Arrays;

/**
 * Writes a {@link Digest}, a stretch of events at a time and in any order: threads that share a
 * producer interleave their offsets. One thread at a time may use an instance.
 */
public final class Draft {

  /** Keeps a digest, with one more event of the longest, under what a broker takes by default. */
  private static final int MOST_BYTES = 512 << 10;

  // What is known of a stretch. Its first event is given by its place in the table.
  private static final int OFFSET = 0;
  private static final int TIME_MS = 1;
  private static final int FIRST = 2;
  private static final int STRETCH = 3;

  /** Enough to number the events of a full draft. */
  private static final int INDEX_BITS = 20;

  private final long seed;
  private final int partition;
  private final Outlines outlines;
  private final Values values;
  private final Out entries;
  private int entryCount;
  private byte[] table;
  private int events;

  /** The events as they came, in stretches of consecutive offsets with one time. */
  private long[] stretches = new long[8 * STRETCH];

  private int stretchCount;

  /** Were the last stretch to reach back so far. */
  private long offsetOfIndexZero;

  private long lastTimeMs;

  /** Starts empty, with room for about so many events. */
  public Draft(Terms terms, int partition, int expectedEvents) {
    seed = terms.seed();
    this.partition = partition;
    outlines = new Outlines(terms);
    values = new Values(terms);
    entries = new Out();
    table = new byte[expectedEvents * outlines.stride()];
  }

  /** Lists a key, and gives the label by which outlines refer to it. */
  public int key(byte[] key) {
    entries.number(Digest.KEY).bytes(key);
    return entryCount++;
  }

  /** Gives more than an outline of a valid event whose key has a label: its fields. */
  public void decoded(int index, int keyLabel, Event fields) {
    values.write(entries.number(Digest.DECODED).number(keyLabel), fields);
    outlines.relabel(table, index * outlines.stride(), entryCount++);
  }

  /** Gives all of an event, from a buffer that starts with its key and then its value. */
  public void whole(int index, byte[] buffer, int keyLength, int valueLength) {
    entries.number(Digest.WHOLE).bytes(buffer, 0, keyLength).bytes(buffer, keyLength, valueLength);
    outlines.relabel(table, index * outlines.stride(), entryCount++);
  }

  /** Says where the next events are: at consecutive offsets from this one, with one time. */
  public void moveTo(long offset, long timeMs) {
    if (offset != offsetOfIndexZero + events || timeMs != lastTimeMs || stretchCount == 0) {
      beginStretch(offset, timeMs);
    }
  }

  /**
   * Outlines an event by its key's label and its size in each channel but the count, and gives its
   * index. Any label will do for one that is to be given {@link #whole}.
   */
  public int add(int label, double[] sizeByChannel) {
    int at = events * outlines.stride();
    if (at + outlines.stride() + Long.BYTES > table.length) {
      table = Arrays.copyOf(table, 2 * (at + outlines.stride() + Long.BYTES));
    }
    outlines.write(table, at, label, sizeByChannel);
    return events++;
  }

  private void beginStretch(long offset, long timeMs) {
    int at = stretchCount++ * STRETCH;
    if (at == stretches.length) {
      stretches = Arrays.copyOf(stretches, 2 * at);
    }
    stretches[at + OFFSET] = offset;
    stretches[at + TIME_MS] = lastTimeMs = timeMs;
    stretches[at + FIRST] = events;
    offsetOfIndexZero = offset - events;
  }

  public int partition() {
    return partition;
  }

  /** About how long the digest will be. */
  public int bytes() {
    return entries.size() + events * outlines.stride() + STRETCH * stretchCount;
  }

  public int events() {
    return events;
  }

  /** Whether no more should be added, if so many bytes may yet come. An event takes two labels. */
  public boolean isFull(long moreBytes) {
    return bytes() + moreBytes > MOST_BYTES || events == Outlines.LABELS / 2;
  }

  public byte[] seal() {
    int stride = outlines.stride();
    Out out = new Out(bytes() + 4 * Decoder.PADDING);
    out.number(Terms.VERSION).word(seed).number(partition);
    out.number(entryCount).append(entries).number((long) events * stride);
    Runs runs = new Runs();
    for (long ordered : inLogOrder()) {
      int stretch = (int) ordered & ((1 << INDEX_BITS) - 1);
      int at = stretch * STRETCH;
      int first = (int) stretches[at + FIRST];
      int end = stretch + 1 == stretchCount ? events : (int) stretches[at + STRETCH + FIRST];
      out.copy(table, first * stride, (end - first) * stride);
      runs.add(stretches[at + OFFSET], end - first, stretches[at + TIME_MS]);
    }
    return runs.writeTo(out).bytes(new byte[Decoder.PADDING]).seal();
  }

  /** Each stretch's index, in the low bits of a number that sorts as its offset does. */
  private long[] inLogOrder() {
    long[] order = new long[stretchCount];
    Arrays.setAll(
        order, i -> (stretches[i * STRETCH + OFFSET] - stretches[OFFSET]) << INDEX_BITS | i);
    Arrays.sort(order);
    return order;
  }

  /** Joins stretches that meet, and writes each run as its distance from the last. */
  private static final class Runs {
    private final Out written = new Out();
    private int count;
    private long from;
    private long to;
    private long timeMs;
    private long writtenTo;
    private long writtenTimeMs;

    void add(long offset, int length, long stampedMs) {
      if (offset != to || stampedMs != timeMs) {
        end();
        from = offset;
        timeMs = stampedMs;
      }
      to = offset + length;
    }

    private void end() {
      if (to > from) {
        written.number(from - writtenTo).number(to - from).number(timeMs - writtenTimeMs);
        count++;
        writtenTo = to;
        writtenTimeMs = timeMs;
      }
    }

    Out writeTo(Out out) {
      end();
      return out.number(count).append(written);
    }
  }
}
