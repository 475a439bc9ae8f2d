package dev.weir.engine.merge;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lets only about as many of a node's shards close a long window at once as it has cores. The last
 * ends no later, and a consumer can read the first while the others are written. For any thread.
 */
final class ClosingTurns {

  private final Turns turns;
  private final int cores;
  private int atOnce;
  private final Set<Thread> holders = ConcurrentHashMap.newKeySet();
  private final long longestWaitMs;

  /** A shard goes ahead after the longest wait, since the others may be waiting for a broker. */
  ClosingTurns(int cores, long longestWaitMs) {
    turns = new Turns(cores);
    this.cores = atOnce = cores;
    this.longestWaitMs = longestWaitMs;
  }

  /**
   * Tells it how many shards the node leads. It makes the rounds equal, since with four of six at
   * once, two cores would be idle in the second round.
   */
  synchronized void shareAmong(int shards) {
    int rounds = Math.max(1, shards / cores);
    int wanted = Math.max(cores, (shards + rounds - 1) / rounds);
    turns.release(Math.max(0, wanted - atOnce));
    turns.withdraw(Math.max(0, atOnce - wanted));
    atOnce = wanted;
  }

  void run(Runnable closing) {
    if (awaitTurn()) {
      holders.add(Thread.currentThread());
    }
    try {
      closing.run();
    } finally {
      leave();
    }
  }

  /** Ends this thread's turn, if it has one, since it has only to wait for a broker now. */
  void leave() {
    turns.release(holders.remove(Thread.currentThread()) ? 1 : 0);
  }

  private boolean awaitTurn() {
    try {
      return turns.tryAcquire(longestWaitMs, TimeUnit.MILLISECONDS);
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private static final class Turns extends Semaphore {
    private static final long serialVersionUID = 1;

    Turns(int permits) {
      super(permits, true);
    }

    void withdraw(int permits) {
      reducePermits(permits);
    }
  }
}
