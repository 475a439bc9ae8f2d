package dev.weir.tools.generate;

import java.util.ArrayList;
import java.util.List;

/**
 * Gathers one producer's acknowledgements into ranges. The producer's network thread adds them a
 * batch at a time, so there is about one range for each batch; the sending thread takes them.
 */
final class AckRangeCollector {

  private final List<AckedRange> closed = new ArrayList<>();
  private int partition;
  private long start;
  private long end;
  private long checksum;
  private long stampMs;
  private long heardMs;

  synchronized void add(int ackedPartition, long offset, long ackedStampMs, int digest) {
    if (ackedPartition != partition || offset != end || ackedStampMs != stampMs || start == end) {
      close();
      partition = ackedPartition;
      start = offset;
      stampMs = ackedStampMs;
      heardMs = System.currentTimeMillis();
    }
    end = offset + 1;
    checksum = AckedRange.fold(checksum, digest);
  }

  /** Everything since the last call. */
  synchronized List<AckedRange> take() {
    close();
    List<AckedRange> taken = List.copyOf(closed);
    closed.clear();
    return taken;
  }

  private void close() {
    if (start < end) {
      closed.add(new AckedRange(partition, start, end, checksum, stampMs, heardMs));
    }
    start = end;
    checksum = 0;
  }
}
