package dev.weir.core.digest;

import dev.weir.core.job.Decoder;
import dev.weir.core.wire.Out;

/**
 * Writes a {@link Digest}, one event at a time. Each kind of thing goes in a column of its own,
 * because like compresses best beside like. One thread at a time may use an instance.
 */
public final class Draft {

  /** Stands in the column of labels for an event that is given whole. */
  static final int WHOLE = 0;

  private final long seed;
  private final int partition;
  private final Out keys = new Out();
  private final Out wholes = new Out();
  private final Out runs = new Out();
  private final Out labels = new Out();
  private final Out sizes = new Out();
  private int keyCount;
  private int wholeCount;
  private int runCount;
  private int events;

  private long runFrom;
  private long runTo;
  private long runTimeMs;
  private long writtenTo;
  private long writtenTimeMs;

  public Draft(Terms terms, int partition) {
    seed = terms.seed();
    this.partition = partition;
  }

  /** Lists a key, and gives the label by which events refer to it. */
  public int label(byte[] key) {
    keys.bytes(key);
    return ++keyCount;
  }

  /** Adds an event as its key's label and its size in each channel but the count. */
  public void addOutline(long offset, long timeMs, int label, double[] sizeByChannel) {
    place(offset, timeMs);
    labels.number(label);
    for (int channel = 1; channel < sizeByChannel.length; channel++) {
      sizes.number((long) sizeByChannel[channel]);
    }
  }

  /** Adds an event whose key starts a buffer, and whose value follows the key. */
  public void addWhole(long offset, long timeMs, byte[] buffer, int keyLength, int valueLength) {
    place(offset, timeMs);
    labels.number(WHOLE);
    wholes.bytes(buffer, 0, keyLength).bytes(buffer, keyLength, valueLength);
    wholeCount++;
  }

  private void place(long offset, long timeMs) {
    if (offset != runTo || timeMs != runTimeMs) {
      endRun();
      runFrom = offset;
      runTimeMs = timeMs;
    }
    runTo = offset + 1;
    events++;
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
    return keys.size() + wholes.size() + runs.size() + labels.size() + sizes.size();
  }

  public byte[] seal() {
    endRun();
    Out out = new Out().number(Terms.VERSION).word(seed).number(partition).number(events);
    out.number(keyCount).number(wholeCount).number(runCount);
    out.append(keys).append(wholes).append(runs).append(labels).append(sizes);
    return out.bytes(new byte[Decoder.PADDING]).seal();
  }
}
