package dev.weir.core.digest;

import dev.weir.core.job.Decoder;
import dev.weir.core.wire.Out;
import java.util.Arrays;

/**
 * Writes a {@link Digest}, one event at a time and in any order: threads that share a producer
 * interleave their offsets. One thread at a time may use an instance.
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
  private final Out entries;
  private int entryCount;
  private byte[] table = new byte[512];
  private int events;

  /** The events as they came, in stretches of consecutive offsets with one time. */
  private long[] stretches = new long[8 * STRETCH];

  private int stretchCount;
  private long nextOffset = -1;
  private long lastTimeMs;

  /** Starts empty, with room for about so many bytes. */
  public Draft(Terms terms, int partition, int expectedBytes) {
    seed = terms.seed();
    this.partition = partition;
    outlines = new Outlines(terms);
    entries = new Out(expectedBytes);
  }

  /** Lists a key, and gives the label by which outlines refer to it. */
  public int key(byte[] key) {
    entries.flag(false).bytes(key);
    return entryCount++;
  }

  /** Lists a whole event, whose value follows its key, and gives its label. */
  public int whole(byte[] buffer, int start, int keyLength, int valueLength) {
    entries
        .flag(true)
        .bytes(buffer, start, keyLength)
        .bytes(buffer, start + keyLength, valueLength);
    return entryCount++;
  }

  /** Adds an event as a label and its size in each channel but the count. */
  public void add(long offset, long timeMs, int label, double[] sizeByChannel) {
    if (offset != nextOffset || timeMs != lastTimeMs) {
      beginStretch(offset, timeMs);
    }
    nextOffset = offset + 1;
    int at = events++ * outlines.stride();
    if (at + outlines.stride() + Long.BYTES > table.length) {
      table = Arrays.copyOf(table, 2 * (at + outlines.stride() + Long.BYTES));
    }
    outlines.write(table, at, label, sizeByChannel);
  }

  private void beginStretch(long offset, long timeMs) {
    int at = stretchCount++ * STRETCH;
    if (at == stretches.length) {
      stretches = Arrays.copyOf(stretches, 2 * at);
    }
    stretches[at + OFFSET] = offset;
    stretches[at + TIME_MS] = lastTimeMs = timeMs;
    stretches[at + FIRST] = events;
  }

  public int partition() {
    return partition;
  }

  /** About how long the digest will be. */
  public int bytes() {
    return entries.size() + events * outlines.stride() + STRETCH * stretchCount;
  }

  /** Whether no more should be added. */
  public boolean isFull() {
    return bytes() > MOST_BYTES || entryCount == Outlines.LABELS;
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
    Arrays.setAll(order, i -> (stretches[i * STRETCH + OFFSET] - nextOffset) << INDEX_BITS | i);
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
