package dev.weir.lab.sim.study;

import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How {@link LumpyTraffic} lies in the log. */
enum LumpsLayout {
  SPREAD,

  /** Each group's events are in one partition, so a lump of many groups is split. */
  HASHED,

  /** Each lump is a transaction, and half of them abort, with the events of their batch. */
  ABORTING;

  /** One window of the log, and the events in it that count. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Window(WindowPopulation log, long[] events) {}

  Window window(LumpyTraffic traffic, int index, SplittableRandom random) {
    long[][][] batches = traffic.steadyBatches(random);
    boolean[][] aborted = new boolean[batches.length][WindowPopulation.BATCHES];
    for (long[] lump : traffic.lumps().apply(random).toList()) {
      int partition = random.nextInt(batches.length);
      int batch = random.nextInt(WindowPopulation.BATCHES);
      batches[partition][batch] =
          LongStream.concat(LongStream.of(batches[partition][batch]), LongStream.of(lump))
              .toArray();
      aborted[partition][batch] = this == ABORTING && random.nextBoolean();
    }
    return written(this == HASHED ? hashed(batches) : batches, aborted, index);
  }

  private static long[][][] hashed(long[][][] spread) {
    long[][][] batches = new long[spread.length][WindowPopulation.BATCHES][];
    for (int at = 0; at < spread.length * WindowPopulation.BATCHES; at++) {
      int home = at % spread.length;
      int batch = at / spread.length;
      batches[home][batch] =
          Stream.of(spread)
              .flatMapToLong(partition -> LongStream.of(partition[batch]))
              .filter(
                  e -> (PackedEvent.campaign(e) + PackedEvent.region(e)) % spread.length == home)
              .toArray();
    }
    return batches;
  }

  private static Window written(long[][][] batches, boolean[][] aborted, int index) {
    long windowMs = SimulatedJobs.START_MS + index * SimulatedJobs.WINDOW_MS;
    List<List<PackedBatch>> logs = new ArrayList<>();
    LongStream.Builder committed = LongStream.builder();
    for (int partition = 0; partition < batches.length; partition++) {
      List<PackedBatch> log = new ArrayList<>();
      long offset = (long) index << Integer.SIZE;
      for (long[] events : batches[partition]) {
        boolean isAborted = aborted[partition][log.size()];
        long timeMs = windowMs + log.size() * SimulatedJobs.WINDOW_MS / WindowPopulation.BATCHES;
        log.add(new PackedBatch(offset, timeMs, events, isAborted));
        offset += events.length;
        if (!isAborted) {
          LongStream.of(events).forEach(committed);
        }
      }
      logs.add(log);
    }
    return new Window(new WindowPopulation(windowMs, logs, null), committed.build().toArray());
  }
}
