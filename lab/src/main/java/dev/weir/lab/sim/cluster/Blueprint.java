package dev.weir.lab.sim.cluster;

import dev.weir.core.control.Controller;
import dev.weir.core.control.LoadShedder;
import dev.weir.core.job.Job;
import dev.weir.core.job.Schedule;
import dev.weir.lab.sim.model.Producers;
import java.util.List;
import java.util.function.Supplier;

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
    Supplier<Controller> controllers,
    long planDelayMs,
    boolean keepsLog,
    Backup backup,
    long seed) {

  public static final long NEVER = 1L << 40;

  /** With the product's controller, prompt plans, and no memory of input once it is read. */
  public static Blueprint of(
      Job job, Producers producers, List<Machine> machines, int shards, Prices prices, long seed) {
    Supplier<Controller> shedders = () -> new LoadShedder(new Schedule(job), false);
    return new Blueprint(
        job, producers, machines, shards, prices, shedders, 0, false, Backup.RESCUE, seed);
  }

  public Blueprint withControllers(Supplier<Controller> other) {
    return new Blueprint(
        job, producers, machines, shards, prices, other, planDelayMs, keepsLog, backup, seed);
  }

  public Blueprint withPlanDelayMs(long ms) {
    return new Blueprint(
        job, producers, machines, shards, prices, controllers, ms, keepsLog, backup, seed);
  }

  public Blueprint keepingLog() {
    return new Blueprint(
        job, producers, machines, shards, prices, controllers, planDelayMs, true, backup, seed);
  }

  public Blueprint withBackup(Backup other) {
    return new Blueprint(
        job, producers, machines, shards, prices, controllers, planDelayMs, keepsLog, other, seed);
  }

  int partitions() {
    return producers.traffic().load().partitions();
  }
}
