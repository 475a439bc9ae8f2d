package dev.weir.engine.job;

import dev.weir.kafka.InputPartitions;

/** Stands in for the job topic, for tests in other packages. */
public final class Proposals {
  private Proposals() {}

  public static void deliver(InputPartitions proposed, InputNumbering numbering) {
    numbering.take(proposed);
  }
}
