package dev.weir.core.rescue;

import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.LentRange;
import dev.weir.core.read.ReaderLoad;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A node's record of the ranges that it has lent and borrowed. It offers each lent range until a
 * plan names it. If none does, the planners are away, and the node takes the range back and lends
 * no more. One thread at a time uses an instance.
 */
public final class NodeLoans {

  /** So many reports offer a range before it is taken back. */
  private static final int MOST_OFFERS = 7;

  private final String node;
  private final RescueSchedule times;
  private final Map<LentRange.Id, LentRange> offered = new LinkedHashMap<>();
  private final Map<LentRange.Id, Integer> offers = new HashMap<>();
  private final Map<LentRange.Id, LentRange> borrowed = new LinkedHashMap<>();
  private boolean clusterHasRoom;

  public NodeLoans(String node, RescueSchedule times) {
    this.node = node;
    this.times = times;
  }

  /**
   * Takes what a reader has done, once its partials are saved.
   *
   * @param progress what is left of borrowed ranges
   */
  public void saved(List<LentRange> lent, List<LentRange> progress) {
    lent.forEach(range -> offered.put(range.id(), range));
    progress.forEach(range -> borrowed.computeIfPresent(range.id(), (id, r) -> r.orFurther(range)));
    offered.keySet().removeIf(id -> borrowed.containsKey(id) && borrowed.get(id).offsets() == 0);
  }

  public void follow(RescuePlan plan) {
    clusterHasRoom = plan.hasRoom();
    plan.loans().forEach(loan -> offered.remove(loan.range().id()));
    Map<LentRange.Id, LentRange> before = new HashMap<>(borrowed);
    borrowed.keySet().retainAll(offered.keySet());
    for (RescuePlan.Loan loan : plan.loans()) {
      LentRange range = loan.range();
      if (loan.node().equals(node)) {
        borrowed.put(range.id(), before.getOrDefault(range.id(), range).orFurther(range));
      }
    }
  }

  /** Its part of the node's next report. Afterwards {@link #borrowed} may have changed. */
  public ReadProgress.Loans report(ReaderLoad workload, long nowMs) {
    offered.keySet().removeIf(id -> nowMs > times.loanEndsMs(id.windowMs()));
    borrowed.keySet().removeIf(id -> nowMs > times.loanEndsMs(id.windowMs()));
    offers.keySet().retainAll(offered.keySet());
    for (LentRange range : offered.values()) {
      if (offers.merge(range.id(), 1, Integer::sum) > MOST_OFFERS) {
        borrowed.putIfAbsent(range.id(), range);
        clusterHasRoom = false;
      }
    }
    return new ReadProgress.Loans(
        workload, reportsEveryRound(workload), List.copyOf(offered.values()), borrowed());
  }

  /** Whether others must know at once if this node falls silent, or has no more room. */
  public boolean reportsEveryRound(ReaderLoad workload) {
    return !offered.isEmpty() || !borrowed.isEmpty() || (clusterHasRoom && workload.isBusy());
  }

  /**
   * Whether its checkpoints may be committed. They may not while they lie beyond a range that no
   * plan has named, since nobody would read that range if the node died.
   */
  public boolean mayCommit() {
    return offered.isEmpty();
  }

  /** The ranges that it is to read, with those that it has finished and a plan still names. */
  public List<LentRange> borrowed() {
    return List.copyOf(borrowed.values());
  }

  public boolean clusterHasRoom() {
    return clusterHasRoom;
  }
}
