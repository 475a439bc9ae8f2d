package dev.weir.lab.verify.truth;

import dev.weir.lab.generate.AckedRange;
import java.util.Collection;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Compares one partition's records, in order, with the ranges that were acknowledged in it. */
final class AckCheck {

  private final Queue<AckedRange> pending =
      new PriorityQueue<>(Comparator.comparingLong(AckedRange::start));
  private long saved;
  private long lost;
  private long expired;

  // What has been read of the first pending range.
  private long records;
  private long checksum;

  AckCheck(Collection<AckedRange> ranges) {
    pending.addAll(ranges);
  }

  void accept(long offset, byte[] key, byte[] value) {
    while (!pending.isEmpty() && pending.peek().end() <= offset) {
      settle();
    }
    if (!pending.isEmpty() && pending.peek().start() <= offset) {
      records++;
      checksum = AckedRange.fold(checksum, AckedRange.digest(key, value));
      if (pending.peek().end() == offset + 1) {
        settle();
      }
    }
  }

  void deletedBefore(long offset) {
    while (!pending.isEmpty() && pending.peek().start() < offset) {
      expired += next();
    }
  }

  AckTally finish() {
    while (!pending.isEmpty()) {
      settle();
    }
    return new AckTally(saved, lost, expired);
  }

  private void settle() {
    AckedRange range = pending.element();
    if (records == range.end() - range.start() && checksum == range.checksum()) {
      saved += next();
    } else {
      lost += next();
    }
  }

  /** Moves on from the first pending range, and returns its size. */
  private long next() {
    AckedRange range = pending.remove();
    records = 0;
    checksum = 0;
    return range.end() - range.start();
  }
}
