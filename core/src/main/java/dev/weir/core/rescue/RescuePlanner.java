package dev.weir.core.rescue;

import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.rescue.RescuePlan.Task;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads all nodes' {@link ReadProgress}, notices partitions whose readers are dead, frozen or
 * {@linkplain StallWatch stalled}, and gives them to other nodes. A reader that is only slow sheds,
 * and needs no help. One thread owns an instance.
 *
 * <p>It has no clock: time is what the log stamped on the reports. So two planners that read the
 * same reports make the same plans, and either may die. A node's silence is counted in rounds in
 * which others were heard, so a stalled broker makes nobody look dead.
 *
 * <p>No guarantee depends on a plan. A rescue starts at a checkpoint, so its partials adjoin the
 * earlier ones, and if the reader reports the same offsets after all, mergers use each offset once.
 */
public final class RescuePlanner {

  /** Under a CPU quota a healthy node often misses two rounds, and a needless rescue hurts. */
  private static final int SILENT_ROUNDS = 3;

  /**
   * Near a close, one of a node's own partitions costs it about this share of what a rescued one
   * does.
   */
  private static final double OWN_PARTITION_WEIGHT = 0.25;

  private static final long FORGET_AFTER_MS = 60_000;

  /** A node's last report, and its checkpoints, with those that it has lately ceased to list. */
  private record Heard(
      ReadProgress progress, Map<Integer, Checkpoint> saved, long round, long atMs) {}

  /** A node that may be asked, and how many partitions it has been given. */
  private record Candidate(ReadProgress progress, int tasks) {
    double strain() {
      return (tasks + 1 + OWN_PARTITION_WEIGHT * progress.checkpoints().size()) / progress.cpus();
    }
  }

  private final RescueSchedule times;
  private final Map<String, Heard> nodes = new TreeMap<>();
  private Map<Integer, Task> tasks = Map.of();
  private int partitions;
  private long round;
  private long roundEndMs;

  public RescuePlanner(RescueSchedule times) {
    this.times = times;
  }

  /** Tells it how many partitions the input has now, since a new one is in nobody's report. */
  public void inputHas(int partitionCount) {
    partitions = partitionCount;
  }

  /**
   * Takes the next report in the log, and gives a plan if there is a new one.
   *
   * @param loggedMs the log's stamp on the report
   */
  public Optional<RescuePlan> hear(ReadProgress progress, long loggedMs) {
    boolean startsRound = loggedMs >= roundEndMs || loggedMs < roundEndMs - 2 * times.roundMs();
    if (startsRound) {
      round++;
      roundEndMs = loggedMs - loggedMs % times.roundMs() + times.roundMs();
      nodes.values().removeIf(heard -> Math.abs(loggedMs - heard.atMs()) > FORGET_AFTER_MS);
    }
    Heard before = nodes.get(progress.node());
    Map<Integer, Checkpoint> saved = before == null ? new HashMap<>() : before.saved();
    long window = times.window(loggedMs);
    saved.values().removeIf(at -> at.windowMs() < window);
    saved.putAll(progress.checkpoints());
    nodes.put(progress.node(), new Heard(progress, saved, round, loggedMs));
    return startsRound ? plan(loggedMs) : Optional.empty();
  }

  private Optional<RescuePlan> plan(long nowMs) {
    long window = times.window(nowMs);
    if (nowMs < times.rescueFromMs(window)) {
      tasks = Map.of();
      return Optional.empty();
    }
    Set<Integer> beingRead = new HashSet<>();
    alive().forEach(node -> beingRead.addAll(node.checkpoints().keySet()));
    Map<Integer, Task> next = new TreeMap<>();
    Map<Integer, Checkpoint> orphaned = new TreeMap<>();
    unfinished(window)
        .forEach(
            (partition, from) -> {
              Task task = tasks.get(partition);
              if (task != null && task.from().windowMs() == window && isAlive(task.node())) {
                next.put(partition, task);
              } else if (!beingRead.contains(partition)) {
                orphaned.put(partition, from);
              }
            });
    share(orphaned, alive(), next);
    boolean changed = !next.equals(tasks);
    tasks = next;
    return changed ? Optional.of(new RescuePlan(nowMs, next)) : Optional.empty();
  }

  /**
   * For each partition that has not been read to the window's end, its furthest checkpoint in the
   * window.
   */
  private Map<Integer, Checkpoint> unfinished(long window) {
    Map<Integer, Checkpoint> furthest = new TreeMap<>();
    for (int partition = 0; partition < partitions; partition++) {
      furthest.put(partition, Checkpoint.startOf(window));
    }
    for (Heard heard : nodes.values()) {
      heard
          .saved()
          .forEach(
              (partition, at) -> {
                Checkpoint best = furthest.getOrDefault(partition, Checkpoint.startOf(window));
                furthest.put(partition, isFurther(at, best) ? at : best);
              });
    }
    furthest.values().removeIf(at -> at.windowMs() > window);
    return furthest;
  }

  private static boolean isFurther(Checkpoint one, Checkpoint other) {
    return one.windowMs() == other.windowMs()
        ? one.offset() > other.offset()
        : one.windowMs() > other.windowMs();
  }

  /** Gives each partition to the node with least to do, so that those without any come first. */
  private static void share(
      Map<Integer, Checkpoint> needy, List<ReadProgress> able, Map<Integer, Task> into) {
    Map<String, Integer> given = new HashMap<>();
    into.values().forEach(task -> given.merge(task.node(), 1, Integer::sum));
    PriorityQueue<Candidate> candidates =
        new PriorityQueue<>(
            Comparator.comparingDouble(Candidate::strain).thenComparing(c -> c.progress().node()));
    for (ReadProgress node : able) {
      if (node.cpus() > 0) {
        candidates.add(new Candidate(node, given.getOrDefault(node.node(), 0)));
      }
    }
    for (var entry : needy.entrySet()) {
      Candidate freest = candidates.poll();
      if (freest != null) {
        into.put(entry.getKey(), new Task(freest.progress().node(), entry.getValue()));
        candidates.add(new Candidate(freest.progress(), freest.tasks() + 1));
      }
    }
  }

  private List<ReadProgress> alive() {
    return nodes.values().stream().map(Heard::progress).filter(n -> isAlive(n.node())).toList();
  }

  /** The current round has only begun, so it does not count as missed. */
  private boolean isAlive(String node) {
    Heard heard = nodes.get(node);
    return heard != null && round - heard.round() <= SILENT_ROUNDS;
  }
}
