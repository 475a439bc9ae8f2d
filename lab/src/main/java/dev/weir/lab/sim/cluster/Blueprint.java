package dev.weir.lab.sim.cluster;

import dev.weir.core.job.Job;
import dev.weir.lab.sim.model.Producers;
import dev.weir.lab.sim.network.Hardware;
import java.util.List;

/**
 * Everything that decides a run.
 *
 * @param planDelayMs how long a plan takes to reach the readers, or {@link #NEVER}
 * @param keepsLog whether to keep all input, which faults and the check of replay need
 */
public record Blueprint(
    Job job,
    Producers producers,
    List<Machine> machines,
    int shards,
    Prices prices,
    Hardware hardware,
    long planDelayMs,
    boolean keepsLog,
    long seed) {

  public static final long NEVER = 1L << 40;

  /** With a steady network, prompt plans, and no memory of input once it is read. */
  public static Blueprint of(
      Job job, Producers producers, List<Machine> machines, int shards, Prices prices, long seed) {
    return new Blueprint(job, producers, machines, shards, prices, Hardware.STEADY, 0, false, seed);
  }

  public Blueprint on(Hardware other) {
    return new Blueprint(
        job, producers, machines, shards, prices, other, planDelayMs, keepsLog, seed);
  }

  public Blueprint withPlanDelayMs(long ms) {
    return new Blueprint(job, producers, machines, shards, prices, hardware, ms, keepsLog, seed);
  }

  public Blueprint keepingLog() {
    return new Blueprint(
        job, producers, machines, shards, prices, hardware, planDelayMs, true, seed);
  }

  int partitions() {
    return producers.traffic().load().partitions();
  }
}
