package dev.weir.core.read;

import dev.weir.core.control.Costs;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Scanner;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** Counts what a reader's cursors read, and learns from that what an event costs. */
final class Work {

  private final Costs costs;
  private final LongSupplier cpuNs;

  private long events;
  private long opened;
  private long digested;
  private long decoded;
  private long eventsAtTick;
  private long scanCpuNs;

  Work(Costs costs, LongSupplier cpuNs) {
    this.costs = costs;
    this.cpuNs = cpuNs;
  }

  /** Notes the events of a block of the log, opened or not. */
  void passed(int blockEvents) {
    events += blockEvents;
  }

  /** Runs something that moves a cursor on, and gives the number of events that it scanned. */
  long read(Cursor cursor, Budget budget, Runnable reading) {
    Scanner scanner = cursor.scanner();
    long openedSoFar = scanner.eventsEverOpened();
    long decodedSoFar = scanner.eventsEverDecoded();
    long digestedSoFar = cursor.digested();
    long startNs = cpuNs.getAsLong();
    reading.run();
    long spentNs = cpuNs.getAsLong() - startNs;
    long newlyOpened = scanner.eventsEverOpened() - openedSoFar;
    long newlyDigested = cursor.digested() - digestedSoFar;
    long newlyDecoded = scanner.eventsEverDecoded() - decodedSoFar;
    scanCpuNs += spentNs;
    events += newlyDigested;
    opened += newlyOpened;
    digested += newlyDigested;
    decoded += newlyDecoded;
    if (budget.decodesAll()) {
      costs.decodedAll(newlyOpened, spentNs);
    } else {
      costs.sampled(newlyOpened, spentNs, newlyDigested > 0);
      costs.decoded(newlyOpened, newlyDecoded, budget.effort());
    }
    return newlyOpened;
  }

  /** Runs a rehearsal, which gives the number of events that it scanned. */
  void rehearse(IntSupplier rehearsing) {
    long startNs = cpuNs.getAsLong();
    int scanned = rehearsing.getAsInt();
    long spentNs = cpuNs.getAsLong() - startNs;
    scanCpuNs += spentNs;
    costs.sampled(scanned, spentNs);
  }

  /** Puts whatever CPU was not spent scanning since the last tick down to fetching. */
  void tick(long spentNs) {
    costs.fetched(events - eventsAtTick, Math.max(0, spentNs - scanCpuNs));
    eventsAtTick = events;
    scanCpuNs = 0;
  }

  long events() {
    return events;
  }

  long opened() {
    return opened;
  }

  long digested() {
    return digested;
  }

  long decoded() {
    return decoded;
  }
}
