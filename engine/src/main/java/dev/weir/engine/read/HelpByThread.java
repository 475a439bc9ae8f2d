package dev.weir.engine.read;

import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.LentRange;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.rescue.HelperChooser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which of a node's reader threads does each thing that the node has been given to read for others.
 * Threads are numbered, and one that has yet to be started may be chosen. One thread at a time uses
 * an instance.
 */
final class HelpByThread {

  private final RescueSchedule times;
  private final Map<Integer, Integer> rescuerOf = new HashMap<>();
  private final Map<LentRange.Id, Integer> borrowerOf = new HashMap<>();
  private Map<Integer, Checkpoint> rescues = Map.of();
  private List<LentRange> ranges = List.of();

  HelpByThread(RescueSchedule times) {
    this.times = times;
  }

  /**
   * Chooses a thread for all that is new. What has one keeps it.
   *
   * @param threads the workload of each thread that may be used
   * @return how many of the rescues are new
   */
  long divide(
      Map<Integer, Checkpoint> newRescues,
      List<LentRange> newRanges,
      List<ReaderLoad> threads,
      long nowMs) {
    rescuerOf.keySet().removeIf(p -> !rescues.get(p).equals(newRescues.get(p)));
    borrowerOf.keySet().retainAll(newRanges.stream().map(LentRange::id).toList());
    rescues = newRescues;
    ranges = newRanges;
    Map<Integer, HelperChooser.Helper> helpers = new TreeMap<>();
    for (int thread = 0; thread < threads.size(); thread++) {
      int own = threads.get(thread).arrivingPerMs() > 0 ? 1 : 0;
      helpers.put(
          thread,
          new HelperChooser.Helper(1, own, rescuesOf(thread).size(), threads.get(thread), ""));
    }
    var chooser = new HelperChooser<>(helpers, times, nowMs);
    long fresh = rescues.size() - (long) rescuerOf.size();
    rescues.keySet().forEach(p -> rescuerOf.computeIfAbsent(p, x -> chooser.forRescue("").get()));
    ranges.forEach(r -> borrowerOf.computeIfAbsent(r.id(), id -> chooser.forRange(r, "").get()));
    return fresh;
  }

  /** How many threads must be running. */
  int threadsNeeded() {
    return 1
        + Math.max(
            rescuerOf.values().stream().mapToInt(thread -> thread).max().orElse(0),
            borrowerOf.values().stream().mapToInt(thread -> thread).max().orElse(0));
  }

  Map<Integer, Checkpoint> rescuesOf(int thread) {
    Map<Integer, Checkpoint> its = new TreeMap<>(rescues);
    its.keySet().removeIf(partition -> rescuerOf.getOrDefault(partition, -1) != thread);
    return its;
  }

  List<LentRange> rangesOf(int thread) {
    return ranges.stream().filter(range -> borrowerOf.get(range.id()) == thread).toList();
  }
}
