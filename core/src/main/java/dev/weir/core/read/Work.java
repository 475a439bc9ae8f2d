package dev.weir.core.read;

import dev.weir.core.control.Usage;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Scanner;
import java.util.function.LongSupplier;

/** Counts what a reader's cursors read, and what CPU time that took. */
final class Work {

  private final LongSupplier cpuNs;

  private long events;
  private long opened;
  private long decoded;
  private long openedAtTick;
  private Usage usage = new Usage();

  Work(LongSupplier cpuNs) {
    this.cpuNs = cpuNs;
  }

  /** Notes events of the log that a cursor has passed, read or not. */
  void passed(long logEvents) {
    events += logEvents;
  }

  /** Runs something that moves a cursor on, and gives the number of events that it scanned. */
  long read(Cursor cursor, Budget budget, Runnable reading) {
    Scanner scanner = cursor.scanner();
    long openedSoFar = scanner.eventsEverOpened();
    long decodedSoFar = scanner.eventsEverDecoded();
    long startNs = cpuNs.getAsLong();
    reading.run();
    long spentNs = cpuNs.getAsLong() - startNs;
    long newlyOpened = scanner.eventsEverOpened() - openedSoFar;
    long newlyDecoded = scanner.eventsEverDecoded() - decodedSoFar;
    opened += newlyOpened;
    decoded += newlyDecoded;
    if (budget.decodesAll()) {
      usage.decodedAll(newlyOpened, spentNs);
    } else {
      usage.sampled(newlyOpened, spentNs, newlyDecoded, budget.effort());
    }
    return newlyOpened;
  }

  void rehearse(Rehearsal rehearsal, Block block) {
    long decodedSoFar = rehearsal.decoded();
    long startNs = cpuNs.getAsLong();
    int scanned = rehearsal.run(block);
    usage.rehearsed(scanned, cpuNs.getAsLong() - startNs, rehearsal.decoded() - decodedSoFar);
  }

  /** Ends a tick, and puts whatever CPU time was not spent scanning down to fetching. */
  Usage lap(long spentNs) {
    Usage ended = usage;
    ended.fetched(opened - openedAtTick, Math.max(0, spentNs - ended.scanningNs()));
    openedAtTick = opened;
    usage = new Usage();
    return ended;
  }

  long events() {
    return events;
  }

  long opened() {
    return opened;
  }

  long decoded() {
    return decoded;
  }
}
