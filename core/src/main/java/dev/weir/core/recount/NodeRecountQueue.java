package dev.weir.core.recount;

import dev.weir.core.merge.PartitionWindowOffsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * What one node should read next for recounts. It takes the partitions that it reads live, which
 * are already shared out by capacity. Once the most urgent window has waited a while it also takes
 * that window's other partitions, at random, so that a busy or absent owner holds nothing up. Two
 * nodes may then read the same one, which wastes only spare CPU. One thread at a time.
 */
public final class NodeRecountQueue {

  /** One partition of one request. */
  public record Task(long requestId, long windowMs, int partition, PartitionWindowOffsets known) {}

  /**
   * A coordinator repeats its requests every few seconds. If none has come for this long, there is
   * no coordinator to use the work.
   */
  private static final long STALE_MS = 5000;

  private static final long HELP_AFTER_MS = 5000;

  /** After this long, a task that is still wanted has failed, or its report was lost. */
  private static final long REDO_AFTER_MS = 5000;

  private final RandomGenerator random;
  private final Map<Task, Long> notBeforeMs = new HashMap<>();
  private List<RecountRequest> requests = List.of();
  private long heardMs;
  private long firstSinceMs;

  public NodeRecountQueue(RandomGenerator random) {
    this.random = random;
  }

  public void heard(List<RecountRequest> latest, long nowMs) {
    if (requests.isEmpty() || latest.isEmpty() || requests.get(0).id() != latest.get(0).id()) {
      firstSinceMs = nowMs;
    }
    requests = latest;
    heardMs = nowMs;
    notBeforeMs.keySet().removeIf(task -> !isWanted(task));
  }

  public boolean isEmpty(long nowMs) {
    return requests.isEmpty() || nowMs - heardMs > STALE_MS;
  }

  /** Hands out a task, which no other thread gets until it is {@linkplain #ended ended}. */
  public Optional<Task> take(Set<Integer> ownPartitions, long nowMs) {
    for (int rank = 0; rank < requests.size() && !isEmpty(nowMs); rank++) {
      List<Task> free = free(requests.get(rank), nowMs);
      Optional<Task> task =
          free.stream().filter(each -> ownPartitions.contains(each.partition())).findFirst();
      if (task.isEmpty() && rank == 0 && !free.isEmpty() && nowMs - firstSinceMs > HELP_AFTER_MS) {
        task = Optional.of(free.get(random.nextInt(free.size())));
      }
      if (task.isPresent()) {
        notBeforeMs.put(task.get(), Long.MAX_VALUE);
        return task;
      }
    }
    return Optional.empty();
  }

  private List<Task> free(RecountRequest request, long nowMs) {
    return request.wanted().entrySet().stream()
        .map(each -> new Task(request.id(), request.windowMs(), each.getKey(), each.getValue()))
        .filter(task -> notBeforeMs.getOrDefault(task, Long.MIN_VALUE) <= nowMs)
        .toList();
  }

  /** False once another node has reported it, or more urgent windows have displaced its own. */
  public boolean isWanted(Task task) {
    return requests.stream()
        .anyMatch(each -> each.id() == task.requestId && each.wanted().containsKey(task.partition));
  }

  public boolean isOfOpenWindow(Task task) {
    return requests.stream().anyMatch(each -> each.id() == task.requestId && each.isOpen());
  }

  /** Whether a task is of a window that is not open, while an open one is wanted. */
  public boolean isOutranked(Task task) {
    return !isOfOpenWindow(task)
        && requests.stream().anyMatch(each -> each.isOpen() && !each.wanted().isEmpty());
  }

  /** Notes that a task has ended, whether it was reported or abandoned. */
  public void ended(Task task, long nowMs) {
    notBeforeMs.put(task, nowMs + REDO_AFTER_MS);
  }
}
