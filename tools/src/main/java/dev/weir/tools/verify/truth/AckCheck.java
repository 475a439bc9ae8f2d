package dev.weir.tools.verify.truth;

import dev.weir.tools.generate.AckedRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Compares one partition's records, in order, with the ranges that were acknowledged in it. Ranges
 * overlap if the log lost its tail or was made again, and then at most one of them is saved.
 */
final class AckCheck {

  /** What has been read of a range so far. */
  private static final class Reading {
    final AckedRange range;
    long records;
    long checksum;

    Reading(AckedRange range) {
      this.range = range;
    }
  }

  private final Queue<AckedRange> pending =
      new PriorityQueue<>(Comparator.comparingLong(AckedRange::start));
  private final List<Reading> open = new ArrayList<>();
  private final long acknowledged;
  private long saved;
  private long savedUpTo;
  private long expired;

  AckCheck(Collection<AckedRange> ranges) {
    pending.addAll(ranges);
    acknowledged = ranges.stream().mapToLong(AckedRange::events).sum();
  }

  void accept(long offset, byte[] key, byte[] value) {
    while (!pending.isEmpty() && pending.peek().start() <= offset) {
      open.add(new Reading(pending.remove()));
    }
    if (!open.isEmpty()) {
      open.removeIf(reading -> reading.range.end() <= offset);
      int digest = AckedRange.digest(key, value);
      open.forEach(reading -> add(reading, digest));
    }
  }

  void deletedBefore(long offset) {
    open.stream()
        .filter(reading -> reading.records < reading.range.events())
        .forEach(reading -> expired += reading.range.events());
    open.clear();
    while (!pending.isEmpty() && pending.peek().start() < offset) {
      expired += pending.remove().events();
    }
  }

  AckOutcomeCounts finish() {
    return new AckOutcomeCounts(saved, acknowledged - saved - expired, expired);
  }

  private void add(Reading reading, int digest) {
    AckedRange range = reading.range;
    reading.checksum = AckedRange.fold(reading.checksum, digest);
    if (++reading.records == range.events()
        && reading.checksum == range.checksum()
        && range.start() >= savedUpTo) {
      saved += range.events();
      savedUpTo = range.end();
    }
  }
}
