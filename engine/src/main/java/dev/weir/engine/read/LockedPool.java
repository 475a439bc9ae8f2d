package dev.weir.engine.read;

import dev.weir.core.control.Controller;
import dev.weir.core.control.Costs;
import dev.weir.core.control.Pool;
import dev.weir.core.sample.Budget;
import java.util.function.Supplier;

/**
 * Lets every lane use one {@link Pool} and its {@link Costs}, which know nothing of threads. One
 * lock guards both. It is taken a few times for each response, and never for an event.
 */
final class LockedPool {

  private final Costs costs = new LockedCosts();
  private final Pool pool;

  LockedPool(Controller controller, Supplier<Pool.Allowance> allowance) {
    pool = new Pool(controller, allowance);
  }

  /** What every member must learn into. */
  Costs costs() {
    return costs;
  }

  Controller join() {
    return new Member(locked(pool::join));
  }

  private <T> T locked(Supplier<T> call) {
    synchronized (costs) {
      return call.get();
    }
  }

  private final class Member implements Controller {
    private final Controller unlocked;

    Member(Controller unlocked) {
      this.unlocked = unlocked;
    }

    @Override
    public void tick(Load load, Costs shared) {
      synchronized (costs) {
        unlocked.tick(load, shared);
      }
    }

    @Override
    public Budget budget() {
      return locked(unlocked::budget);
    }

    @Override
    public Budget budgetFor(long windowMs) {
      return locked(() -> unlocked.budgetFor(windowMs));
    }

    @Override
    public Budget budgetForBacklog() {
      return locked(unlocked::budgetForBacklog);
    }

    @Override
    public boolean mayRead() {
      return locked(unlocked::mayRead);
    }

    @Override
    public boolean hasSpare() {
      return locked(unlocked::hasSpare);
    }
  }

  /** Has what a reader calls. The rest is the controller's, which already holds the lock. */
  private static final class LockedCosts extends Costs {
    @Override
    public synchronized double fetchNs() {
      return super.fetchNs();
    }

    @Override
    public synchronized double exactNs() {
      return super.exactNs();
    }

    @Override
    public synchronized double scanNs() {
      return super.scanNs();
    }

    @Override
    public synchronized void fetched(long events, long cpuNs) {
      super.fetched(events, cpuNs);
    }

    @Override
    public synchronized void decodedAll(long events, long cpuNs) {
      super.decodedAll(events, cpuNs);
    }

    @Override
    public synchronized void sampled(long events, long cpuNs, boolean withDigests) {
      super.sampled(events, cpuNs, withDigests);
    }

    @Override
    public synchronized void decoded(long events, long decodes, double effort) {
      super.decoded(events, decodes, effort);
    }
  }
}
