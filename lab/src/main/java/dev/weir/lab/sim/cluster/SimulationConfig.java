package dev.weir.lab.sim.cluster;

import dev.weir.core.job.Job;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.network.LinkSpec;
import java.util.List;

/**
 * Everything that decides a run.
 *
 * @param planDelayMs how long a plan takes to reach the readers, or {@link #NEVER}
 * @param keepsLog whether to keep all input, which faults and the check of replay need
 * @param isExact whether every node runs with {@code --exact}
 */
public record SimulationConfig(
    Job job,
    PackedBatchGenerator producers,
    List<SimulatedNodeSpec> machines,
    int shards,
    CpuCosts prices,
    LinkSpec hardware,
    long planDelayMs,
    boolean keepsLog,
    boolean isExact,
    long seed) {

  public static final long NEVER = 1L << 40;

  /** With a steady network, prompt plans, and no memory of input once it is read. */
  public static SimulationConfig of(
      Job job,
      PackedBatchGenerator producers,
      List<SimulatedNodeSpec> machines,
      int shards,
      CpuCosts prices,
      long seed) {
    return new SimulationConfig(
        job, producers, machines, shards, prices, LinkSpec.STEADY, 0, false, false, seed);
  }

  public SimulationConfig on(LinkSpec other) {
    return new SimulationConfig(
        job, producers, machines, shards, prices, other, planDelayMs, keepsLog, isExact, seed);
  }

  public SimulationConfig withPlanDelayMs(long ms) {
    return new SimulationConfig(
        job, producers, machines, shards, prices, hardware, ms, keepsLog, isExact, seed);
  }

  public SimulationConfig keepingLog() {
    return new SimulationConfig(
        job, producers, machines, shards, prices, hardware, planDelayMs, true, isExact, seed);
  }

  public SimulationConfig exact() {
    return new SimulationConfig(
        job, producers, machines, shards, prices, hardware, planDelayMs, keepsLog, true, seed);
  }

  int partitions() {
    return producers.traffic().load().partitions();
  }
}
