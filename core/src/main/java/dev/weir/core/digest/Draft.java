package dev.weir.core.digest;

import dev.weir.core.job.Decoder;
import dev.weir.core.wire.Out;
import java.util.Arrays;

/** Writes a {@link Digest}, one event at a time. One thread at a time may use an instance. */
public final class Draft {

  /** Keeps a digest, with one more event of the longest, under what a broker takes by default. */
  private static final int MOST_BYTES = 512 << 10;

  private final long seed;
  private final int partition;
  private final Outlines outlines;
  private final Out entries = new Out();
  private final Out runs = new Out();
  private byte[] table = new byte[512];
  private int tableBytes;
  private int entryCount;
  private int runCount;

  private long runFrom;
  private long runTo;
  private long runTimeMs;
  private long writtenTo;
  private long writtenTimeMs;

  public Draft(Terms terms, int partition) {
    seed = terms.seed();
    this.partition = partition;
    outlines = new Outlines(terms);
  }

  /** Lists a key, and gives the label by which outlines refer to it. */
  public int key(byte[] key) {
    entries.flag(false).bytes(key);
    return entryCount++;
  }

  /** Lists a whole event, whose value follows its key, and gives its label. */
  public int whole(byte[] event, int keyLength) {
    entries.flag(true).bytes(event, 0, keyLength).bytes(event, keyLength, event.length - keyLength);
    return entryCount++;
  }

  /** Adds an event as a label and its size in each channel but the count. */
  public void add(long offset, long timeMs, int label, double[] sizeByChannel) {
    if (offset != runTo || timeMs != runTimeMs) {
      endRun();
      runFrom = offset;
      runTimeMs = timeMs;
    }
    runTo = offset + 1;
    int end = tableBytes + outlines.stride();
    if (end + Long.BYTES > table.length) {
      table = Arrays.copyOf(table, 2 * (end + Long.BYTES));
    }
    outlines.write(table, tableBytes, label, sizeByChannel);
    tableBytes = end;
  }

  private void endRun() {
    if (runTo > runFrom) {
      runs.number(runFrom - writtenTo).number(runTo - runFrom).number(runTimeMs - writtenTimeMs);
      runCount++;
      writtenTo = runFrom = runTo;
      writtenTimeMs = runTimeMs;
    }
  }

  public int partition() {
    return partition;
  }

  /** About how long the digest will be. */
  public int bytes() {
    return entries.size() + runs.size() + tableBytes;
  }

  /** Whether no more should be added. */
  public boolean isFull() {
    return bytes() > MOST_BYTES || entryCount == Outlines.LABELS;
  }

  public byte[] seal() {
    endRun();
    Out out = new Out(bytes() + 4 * Decoder.PADDING);
    out.number(Terms.VERSION).word(seed).number(partition);
    out.number(entryCount).append(entries).bytes(table, 0, tableBytes);
    return out.number(runCount).append(runs).bytes(new byte[Decoder.PADDING]).seal();
  }
}
