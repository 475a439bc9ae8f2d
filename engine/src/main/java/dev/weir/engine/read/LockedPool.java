package dev.weir.engine.read;

import dev.weir.core.control.Controller;
import dev.weir.core.control.Pool;
import dev.weir.core.control.Ruling;
import dev.weir.core.control.Usage;

/** Lets every lane use one {@link Pool}, which knows nothing of threads. Only a tick waits. */
final class LockedPool {

  private final Pool pool;
  private volatile Ruling ruling;

  LockedPool(Pool pool) {
    this.pool = pool;
  }

  /** Whether live windows leave time over, as they do before any lane has joined. */
  boolean hasSpare() {
    Ruling latest = ruling;
    return latest == null || latest.hasSpare();
  }

  synchronized Controller join() {
    Controller member = pool.join();
    ruling = member.ruling();
    return new Controller() {
      @Override
      public void tick(Load load, Usage usage) {
        synchronized (LockedPool.this) {
          member.tick(load, usage);
          ruling = member.ruling();
        }
      }

      @Override
      public Ruling ruling() {
        return ruling;
      }
    };
  }
}
