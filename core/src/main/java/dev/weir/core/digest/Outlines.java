package dev.weir.core.digest;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of a digest's table of events: for each, a label and then its sizes. Widths are fixed
 * by the fields' caps, so a reader uses the table where it lies, and neither side has a branch to
 * mispredict. Buffers need eight bytes to spare after the table. Immutable.
 */
final class Outlines {

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int LABEL_BYTES = 2;

  /** How many labels there can be. */
  static final int LABELS = 1 << (8 * LABEL_BYTES);

  private final long[] caps;
  private final long[] masks;
  private final int[] starts;
  private final int stride;

  Outlines(Terms terms) {
    int summed = terms.summed().size();
    caps = new long[summed];
    masks = new long[summed];
    starts = new int[summed];
    int at = LABEL_BYTES;
    for (int i = 0; i < summed; i++) {
      caps[i] = terms.fields().get(terms.summed().get(i)).max();
      int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(caps[i] | 1)) / 8;
      masks[i] = -1L >>> (Long.SIZE - 8 * width);
      starts[i] = at;
      at += width;
    }
    stride = at;
  }

  /** The bytes that one event takes. */
  int stride() {
    return stride;
  }

  void write(byte[] table, int at, int label, double[] sizeByChannel) {
    WORD.set(table, at, (long) label);
    for (int i = 0; i < starts.length; i++) {
      WORD.set(table, at + starts[i], (long) sizeByChannel[i + 1]);
    }
  }

  void relabel(byte[] table, int at, int label) {
    WORD.set(table, at, ((long) WORD.get(table, at) & -LABELS) | label);
  }

  int label(byte[] table, int at) {
    return (int) (long) WORD.get(table, at) & (LABELS - 1);
  }

  long size(byte[] table, int at, int channel) {
    return (long) WORD.get(table, at + starts[channel - 1]) & masks[channel - 1];
  }

  /** Whether every label and size of so many events is in range. */
  boolean areSound(byte[] table, int start, int events, int labels) {
    long negativeIfNot = 0;
    int end = start + events * stride;
    for (int at = start; at < end; at += stride) {
      negativeIfNot |= labels - 1 - label(table, at);
    }
    for (int channel = 1; channel <= caps.length; channel++) {
      for (int at = start; at < end; at += stride) {
        long size = size(table, at, channel);
        negativeIfNot |= size | (caps[channel - 1] - size);
      }
    }
    return negativeIfNot >= 0;
  }
}
