package dev.weir.engine.warm;

import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import dev.weir.query.json.VectorLoop;
import dev.weir.query.json.VectorTrainer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's {@link VectorTrainer}. It starts at once, on a small share of the node's CPU, since
 * the node that has none to spare is the one that needs vectors most.
 */
public final class VectorWarmUp implements WorkerThread.Task {
  private static final Logger LOG = LoggerFactory.getLogger(VectorWarmUp.class);

  private static final double SHARE_OF_CPU = 0.15;

  private final ReaderCpuBudget cpu;
  private final VectorTrainer trainer = new VectorTrainer(VectorLoop.ALL);

  public VectorWarmUp(ReaderCpuBudget cpu) {
    this.cpu = cpu;
  }

  @Override
  public void step() {
    WorkerThread.rest(trainer.practise().map(this::restMsAfter).orElse(VectorTrainer.IDLE_MS));
  }

  private long restMsAfter(VectorTrainer.Practice practice) {
    if (practice.loop().isFast()) {
      LOG.info(
          "{} now use vector instructions, after {} ms of practice",
          practice.loop(),
          practice.allNs() / 1_000_000);
    }
    return 1 + (long) (practice.tookNs() / 1e6 / (SHARE_OF_CPU * Math.min(1, cpu.cpus())));
  }

  @Override
  public void finish() {}
}
