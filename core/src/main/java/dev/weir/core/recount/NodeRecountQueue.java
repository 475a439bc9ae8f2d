package dev.weir.core.recount;

import dev.weir.core.merge.PartitionWindowOffsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * What one node should read next for recounts. It takes the partitions that it reads live, which
 * are already shared out by capacity. Once the most urgent window has waited a while it also takes
 * that window's other partitions, at random, so that a busy or absent owner holds nothing up. Two
 * nodes may then read the same one, which wastes only spare CPU. A partition that is led in another
 * zone is helped with last, and much later. One thread at a time.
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

  private static final long HELP_ACROSS_ZONES_AFTER_MS = 30_000;

  /** After this long, a task that is still wanted has failed, or its report was lost. */
  private static final long REDO_AFTER_MS = 5000;

  private final RandomGenerator random;
  private final IntPredicate isFar;
  private final Map<Long, Long> askedSinceMs = new HashMap<>();
  private final Map<Task, Long> notBeforeMs = new HashMap<>();
  private List<RecountRequest> requests = List.of();
  private long heardMs;
  private long firstSinceMs;

  /** {@code isFar} says whether a partition's leader is in another zone. */
  public NodeRecountQueue(RandomGenerator random, IntPredicate isFar) {
    this.isFar = isFar;
    this.random = random;
  }

  public void heard(List<RecountRequest> latest, long nowMs) {
    if (requests.isEmpty() || latest.isEmpty() || requests.get(0).id() != latest.get(0).id()) {
      firstSinceMs = nowMs;
    }
    requests = latest;
    heardMs = nowMs;
    askedSinceMs.keySet().retainAll(latest.stream().map(RecountRequest::id).toList());
    latest.forEach(request -> askedSinceMs.putIfAbsent(request.id(), nowMs));
    notBeforeMs.keySet().removeIf(task -> !isWanted(task));
  }

  public boolean isEmpty(long nowMs) {
    return requests.isEmpty() || nowMs - heardMs > STALE_MS;
  }

  /** Hands out a task, which no other thread gets until it is {@linkplain #ended ended}. */
  public Optional<Task> take(Set<Integer> ownPartitions, long nowMs) {
    Optional<Task> task = isEmpty(nowMs) ? Optional.empty() : choose(ownPartitions, nowMs);
    task.ifPresent(taken -> notBeforeMs.put(taken, Long.MAX_VALUE));
    return task;
  }

  private Optional<Task> choose(Set<Integer> ownPartitions, long nowMs) {
    for (int rank = 0; rank < requests.size(); rank++) {
      List<Task> free = free(requests.get(rank), nowMs);
      Optional<Task> task =
          free.stream().filter(each -> ownPartitions.contains(each.partition())).findFirst();
      if (task.isEmpty() && rank == 0 && nowMs - firstSinceMs > HELP_AFTER_MS) {
        task = anyOf(free.stream().filter(each -> !isFar.test(each.partition())).toList());
      }
      if (task.isPresent()) {
        return task;
      }
    }
    RecountRequest first = requests.get(0);
    return nowMs - askedSinceMs.get(first.id()) > HELP_ACROSS_ZONES_AFTER_MS
        ? anyOf(free(first, nowMs))
        : Optional.empty();
  }

  private Optional<Task> anyOf(List<Task> tasks) {
    return tasks.isEmpty()
        ? Optional.empty()
        : Optional.of(tasks.get(random.nextInt(tasks.size())));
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

  public RecountUrgency urgency(Task task) {
    return requests.stream()
        .filter(each -> each.id() == task.requestId)
        .map(RecountRequest::urgency)
        .findFirst()
        .orElse(RecountUrgency.ORDINARY);
  }

  /** Whether a window of more urgency than a task's is wanted. */
  public boolean isOutranked(Task task) {
    RecountUrgency own = urgency(task);
    return requests.stream()
        .anyMatch(each -> each.urgency().compareTo(own) < 0 && !each.wanted().isEmpty());
  }

  /** Notes that a task has ended, whether it was reported or abandoned. */
  public void ended(Task task, long nowMs) {
    notBeforeMs.put(task, nowMs + REDO_AFTER_MS);
  }
}
