package dev.weir.engine.cluster;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.engine.CommittedCheckpoint;
import dev.weir.engine.NodeContext;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.engine.warm.JitWarmUp;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Brings a node's readers and mergers into line with its latest {@link Assignment}. The group's
 * thread owns it.
 *
 * <p>A partial covers many partitions and is used whole or not at all, so overlaps are worth
 * avoiding. A partition's new owner therefore waits a little for the old one to send what it has
 * read and to commit a checkpoint that is marked as its last.
 */
public final class AssignedWork {

  private static final long HANDOVER_PATIENCE_MS = 2000;

  /**
   * A partition that was assigned to this node in some generation, and that its old owner has not
   * yet released.
   */
  private record Awaited(int generation, long untilMs) {
    boolean isOver(Optional<CommittedCheckpoint> committed, long nowMs) {
      return nowMs >= untilMs
          || committed.filter(its -> its.isHandedOverSince(generation)).isPresent();
    }
  }

  private final NodeContext context;
  private final ReaderThreads readerThreads;
  private final MergerReplicas replicas;
  private final JitWarmUp warmUp;
  private final Supplier<LatestSamplePlans> plans;
  private final SeatChanges seatChanges;

  /** The partitions that it must hand over, and until when it waits for each of the others. */
  private final Set<Integer> toHandOver = new HashSet<>();

  private final Map<Integer, Awaited> awaited = new HashMap<>();

  private Assignment assignment = Assignment.NONE;
  private boolean applied = true;
  private boolean isSeated = true;
  private long releaseAtMs = Long.MAX_VALUE;
  private long handedOverMs;

  public AssignedWork(
      NodeContext context,
      ReaderThreads readerThreads,
      MergerReplicas replicas,
      JitWarmUp warmUp,
      Supplier<LatestSamplePlans> plans) {
    this.context = context;
    this.readerThreads = readerThreads;
    this.replicas = replicas;
    this.warmUp = warmUp;
    this.plans = plans;
    seatChanges = new SeatChanges(new DeadlineSchedule(context.compiled().job()), context.node());
  }

  boolean isWarm() {
    return warmUp.isWarm();
  }

  /** Whether some work is still to be taken or released, or was released within so long. */
  boolean isChanging(long withinMs) {
    return !applied || !toHandOver.isEmpty() || context.clock().nowMs() < handedOverMs + withinMs;
  }

  /** Gives the partitions that it dropped at once, whose checkpoints must not be committed. */
  Set<Integer> accept(Assignment next) {
    assignment = next;
    WorkPlacement.Share share = next.share();
    if (!share.waits()) { // An idle compiler would make it seem warm.
      warmUp.practiseOn(share.dryRun());
    }
    applied = isSeated = false;
    seatChanges.assigned(context.clock().nowMs());
    DeadlineSchedule schedule = new DeadlineSchedule(context.compiled().job());
    releaseAtMs = schedule.handoverMs(context.clock().nowMs());
    Set<Integer> stale = new HashSet<>(share.awaited());
    stale.removeAll(toHandOver);
    toHandOver.addAll(share.given());
    toHandOver.removeAll(share.partitions());
    long untilMs = schedule.latestHandoverMs(context.clock().nowMs()) + HANDOVER_PATIENCE_MS;
    share.awaited().forEach(p -> awaited.put(p, new Awaited(next.generation(), untilMs)));
    dropStale(stale);
    return stale;
  }

  /** A node that was thought dead still has cursors in partitions that others have taken over. */
  private void dropStale(Set<Integer> stale) {
    WorkPlacement.Share share = assignment.share();
    readerThreads.partitions().stream()
        .filter(p -> !share.partitions().contains(p) && !toHandOver.contains(p))
        .forEach(stale::add);
    stale.retainAll(readerThreads.partitions());
    readerThreads.drop(stale);
    awaited.keySet().retainAll(share.partitions());
  }

  /**
   * Starts whatever work is due to start.
   *
   * @param committed looks up the checkpoints of some partitions
   */
  void take(Function<Set<Integer>, Map<Integer, CommittedCheckpoint>> committed) {
    if (!isSeated) {
      takeSeats();
    }
    if (applied) {
      return;
    }
    Set<Integer> gained = new HashSet<>(assignment.share().partitions());
    gained.removeAll(readerThreads.partitions());
    Map<Integer, CommittedCheckpoint> saved = committed.apply(gained);
    applied = true;
    for (int partition : gained) {
      Optional<CommittedCheckpoint> checkpoint = Optional.ofNullable(saved.get(partition));
      Awaited handover = awaited.get(partition);
      if (handover != null && !handover.isOver(checkpoint, context.clock().nowMs())) {
        applied = false;
      } else {
        awaited.remove(partition);
        readerThreads.assign(
            partition,
            checkpoint
                .map(CommittedCheckpoint::at)
                .orElse(Checkpoint.startOf(context.manifest().firstWindowMs())));
      }
    }
  }

  /** Until changes are due, it also keeps the shards that it publishes. */
  private void takeSeats() {
    WorkPlacement.Share share = assignment.share();
    isSeated =
        replicas.mergingLongWindows().isEmpty()
            || seatChanges.areDue(plans.get().settledBeforeMs(), context.clock().nowMs());
    if (isSeated) {
      replicas.take(share.seats(), share.leads(), List.of());
    } else {
      var urgent = seatChanges.urgent(share.seats(), replicas.shards());
      replicas.take(urgent, share.leads(), replicas.publishing());
    }
  }

  /** Lets go of the partitions that have been given to others. */
  void release() {
    if (context.clock().nowMs() >= releaseAtMs && !toHandOver.isEmpty()) {
      handedOverMs = context.clock().nowMs();
      readerThreads.handOver(toHandOver);
      toHandOver.clear();
    }
  }

  /** By partition, those that readers have reached since the last call. */
  Map<Integer, CommittedCheckpoint> takeCheckpoints() {
    Map<Integer, CommittedCheckpoint> reached = new HashMap<>();
    readerThreads.takeHandedOver().forEach((p, at) -> reached.put(p, handedOver(at)));
    readerThreads
        .takeCheckpoints()
        .forEach(
            (p, at) ->
                reached.put(p, new CommittedCheckpoint(context.manifest().workId(), at, null)));
    return reached;
  }

  /** The same once the readers have stopped, and so have handed over every partition. */
  Map<Integer, CommittedCheckpoint> lastCheckpoints() {
    Map<Integer, CommittedCheckpoint> reached = takeCheckpoints();
    readerThreads.saved().forEach((p, at) -> reached.put(p, handedOver(at)));
    return reached;
  }

  private CommittedCheckpoint handedOver(Checkpoint at) {
    return new CommittedCheckpoint(context.manifest().workId(), at, assignment.generation());
  }
}
