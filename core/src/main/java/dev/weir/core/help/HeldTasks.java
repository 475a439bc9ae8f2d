package dev.weir.core.help;

import dev.weir.core.help.HelpOrders.Order;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node's record of the tasks that it was given, and of what it has lent. It offers what it has
 * lent until orders name it. If none do, the planners are away, and the node reads that itself and
 * lends no more. One thread at a time uses an instance.
 */
public final class HeldTasks {

  /** It offers a gap in so many rounds before it takes it back. */
  private static final int MOST_OFFERS = 7;

  private final String node;
  private final HelpSchedule times;

  /** With how often each has been offered. */
  private final Map<HelpTask, Integer> offered = new LinkedHashMap<>();

  private final Map<HelpTask.Id, HelpTask.Progress> held = new LinkedHashMap<>();
  private HelpOrders orders = HelpOrders.NONE;
  private boolean clusterHasRoom;
  private boolean isBusy;
  private boolean hasNews;
  private long reportedRound;

  public HeldTasks(String node, HelpSchedule times) {
    this.node = node;
    this.times = times;
  }

  /** Notes that a reader's checkpoints have moved. */
  public void checkpointsSaved() {
    hasNews = true;
  }

  /** Whether anything has been saved since the last report. */
  public boolean hasNews() {
    return hasNews;
  }

  /** Takes what a reader has done, once its partials are saved. */
  public void saved(List<HelpTask> lent, List<HelpTask.Progress> progress) {
    hasNews |= !lent.isEmpty() || !progress.isEmpty();
    lent.forEach(task -> offered.put(task, 0));
    for (HelpTask.Progress each : progress) {
      held.computeIfPresent(each.task().id(), (id, before) -> before.orFurther(each));
      if (each.isFinished()) {
        offered.remove(each.task());
      }
    }
  }

  public void follow(HelpOrders next) {
    orders = next;
    clusterHasRoom = next.hasRoom();
    offered.keySet().removeIf(this::isNamed);
    List<HelpTask> own = next.tasksOf(node);
    Set<HelpTask.Id> wanted = new HashSet<>();
    Stream.concat(own.stream(), offered.keySet().stream()).forEach(task -> wanted.add(task.id()));
    held.keySet().retainAll(wanted);
    own.forEach(task -> held.putIfAbsent(task.id(), HelpTask.Progress.none(task)));
  }

  private boolean isNamed(HelpTask lent) {
    return orders.orders().stream()
        .filter(order -> order.task().gap().overlaps(lent.gap()))
        .anyMatch(
            order ->
                lent.gap().isTail()
                    ? !order.task().isRescue() || order.node().equals(Order.NOBODY)
                    // The task from which it was lent may still be there, as an earlier attempt.
                    : order.task().attempt() >= lent.attempt());
  }

  /** Its part of the node's next report. Afterwards {@link #tasks} may have changed. */
  public ReaderStatus.Work report(ReaderLoad workload, long settledBeforeMs, long nowMs) {
    isBusy = workload.isBusy();
    hasNews = false;
    int rounds = nowMs / times.roundMs() == reportedRound ? 0 : 1;
    reportedRound = nowMs / times.roundMs();
    offered.keySet().removeIf(task -> task.windowMs() < settledBeforeMs);
    held.keySet().removeIf(id -> id.windowMs() < settledBeforeMs);
    offered.replaceAll((task, offers) -> offers + rounds);
    offered.forEach(
        (task, offers) -> {
          if (offers > MOST_OFFERS) {
            held.putIfAbsent(task.id(), HelpTask.Progress.none(task));
            clusterHasRoom = false;
          }
        });
    return new ReaderStatus.Work(
        workload,
        reportsEveryRound(workload),
        offered.keySet().stream().filter(task -> !held.containsKey(task.id())).toList(),
        List.copyOf(held.values()));
  }

  /** Whether others must know at once if this node falls silent, or has no more room. */
  public boolean reportsEveryRound(ReaderLoad workload) {
    return isOffering() || !held.isEmpty() || (clusterHasRoom && workload.isBusy());
  }

  /** Whether it wants a helper, or any node has a task, in a window that is not yet published. */
  public boolean isHelpUnderWay(long settledBeforeMs) {
    return Stream.concat(offered.keySet().stream(), orders.orders().stream().map(Order::task))
        .anyMatch(task -> task.windowMs() >= settledBeforeMs);
  }

  /** Whether it has lent something that no orders have named yet. */
  public boolean isOffering() {
    return !offered.isEmpty();
  }

  /** What it is to read, with what it has finished and the orders still name. */
  public List<HelpTask> tasks() {
    return held.values().stream().map(HelpTask.Progress::task).toList();
  }

  public boolean clusterHasRoom() {
    return clusterHasRoom;
  }

  /** See {@link HelpOrders#skippedWindowMs}. */
  public long skippedWindowMs() {
    return orders.skippedWindowMs();
  }

  /** The partitions in which some helper has the rest of a window. */
  public Set<Integer> rescued() {
    return orders.orders().stream()
        .map(order -> order.task().gap())
        .filter(Gap::isTail)
        .map(Gap::partition)
        .collect(Collectors.toSet());
  }

  /**
   * Where a partition's new owner starts. If a helper has the rest of the window, it lends that and
   * begins with the next, so that nothing is read twice. A busy one does the same near a close,
   * since a task has longer to be read, and goes to whoever has most time.
   */
  public Checkpoint takeOver(int partition, Checkpoint committed, long nowMs) {
    long windowMs = committed.windowMs();
    long endMs = times.schedule().endMs(windowMs);
    Gap tail = committed.gapTo(partition, Gap.END);
    Optional<HelpTask> rest =
        rescues()
            .filter(task -> task.gap().partition() == partition && task.windowMs() == windowMs)
            .map(
                task ->
                    new HelpTask(
                        task.gap().from() >= committed.offset() ? task.gap() : tail,
                        task.attempt() + 1,
                        false,
                        task.offsets()))
            .findFirst();
    if (rest.isEmpty() && isBusy && times.earlyRescueFromMs(windowMs) <= nowMs && nowMs < endMs) {
      rest = Optional.of(new HelpTask(tail, 1, false, 0));
    }
    if (rest.isEmpty() || committed.owedFromMs() < windowMs) {
      return committed;
    }
    rest.filter(lent -> !isNamed(lent)).ifPresent(lent -> offered.put(lent, 0));
    return Checkpoint.startOf(endMs);
  }

  private Stream<HelpTask> rescues() {
    return orders.orders().stream().map(Order::task).filter(HelpTask::isRescue);
  }
}
