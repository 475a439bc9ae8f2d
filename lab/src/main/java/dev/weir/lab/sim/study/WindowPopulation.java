package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.lab.sim.model.ExactWindowAnswers;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.verify.truth.WindowTruth;
import java.util.ArrayList;
import java.util.List;

/** One window of the log, held whole so that many pipelines can sample the same events. */
record WindowPopulation(long windowMs, List<List<PackedBatch>> partitions, WindowTruth truth) {

  static final int BATCHES = 200;

  /** The packed events of one of a partition's {@link #BATCHES}. */
  interface Batches {
    long[] events(int partition, int batch);
  }

  static WindowPopulation ofBatches(int index, int partitions, Job job, Batches batches) {
    long windowMs = SimulatedJobs.START_MS + index * SimulatedJobs.WINDOW_MS;
    ExactWindowAnswers truth = new ExactWindowAnswers();
    List<List<PackedBatch>> logs = new ArrayList<>();
    for (int p = 0; p < partitions; p++) {
      List<PackedBatch> log = new ArrayList<>();
      for (long offset = (long) index << Integer.SIZE; log.size() < BATCHES; ) {
        long timeMs = windowMs + log.size() * SimulatedJobs.WINDOW_MS / BATCHES;
        long[] events = batches.events(p, log.size());
        log.add(new PackedBatch(offset, timeMs, events, false));
        offset += events.length;
      }
      log.forEach(truth::add);
      logs.add(log);
    }
    return new WindowPopulation(windowMs, logs, truth.answers(job));
  }

  private static final long LINGER_MS = 50;

  /** Leaves each window offsets of its own, so that windows can be made in any order. */
  private static final long OFFSETS_PER_WINDOW = 1L << 32;

  /** The traffic's window with a given index, and the true answers to a job's queries. */
  static WindowPopulation of(PackedBatchGenerator producers, int index, Job job) {
    int width = producers.traffic().load().partitions();
    List<List<PackedBatch>> partitions = new ArrayList<>();
    long[] written = new long[width];
    for (int partition = 0; partition < width; partition++) {
      partitions.add(new ArrayList<>());
    }
    ExactWindowAnswers truth = new ExactWindowAnswers();
    long startMs = index * SimulatedJobs.WINDOW_MS;
    for (long atMs = startMs; atMs < startMs + SimulatedJobs.WINDOW_MS; atMs += LINGER_MS) {
      long[][] batches = producers.batches(atMs, atMs + LINGER_MS);
      boolean aborted = producers.traffic().isAborted(atMs);
      for (int partition = 0; partition < width; partition++) {
        long offset = index * OFFSETS_PER_WINDOW + written[partition];
        PackedBatch batch =
            new PackedBatch(offset, SimulatedJobs.START_MS + atMs, batches[partition], aborted);
        written[partition] += batches[partition].length;
        partitions.get(partition).add(batch);
        truth.add(batch);
      }
    }
    return new WindowPopulation(SimulatedJobs.START_MS + startMs, partitions, truth.answers(job));
  }

  /** How many offsets each partition has. */
  List<Double> offsets() {
    return partitions.stream()
        .map(all -> (double) (all.get(all.size() - 1).nextOffset() - all.get(0).baseOffset()))
        .toList();
  }
}
