package dev.weir.engine.read;

import dev.weir.core.help.HelperChooser;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.slice.HelpTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Which of a node's reader threads has each of the node's tasks. Threads are numbered, and one that
 * has yet to be started may be chosen. One thread at a time uses an instance.
 */
final class HelpByThread {

  private final HelpSchedule times;
  private final Map<HelpTask.Id, Integer> threadOf = new HashMap<>();
  private List<HelpTask> tasks = List.of();

  HelpByThread(HelpSchedule times) {
    this.times = times;
  }

  /**
   * Chooses a thread for each task that is new, and gives those tasks. The others keep theirs.
   *
   * @param threads the workload of each thread that may be used
   */
  List<HelpTask> divide(List<HelpTask> newTasks, List<ReaderLoad> threads, long nowMs) {
    tasks = newTasks;
    threadOf.keySet().retainAll(tasks.stream().map(HelpTask::id).collect(Collectors.toSet()));
    Map<Integer, HelperChooser.Helper> helpers = new TreeMap<>();
    for (int thread = 0; thread < threads.size(); thread++) {
      int own = threads.get(thread).arrivingPerMs() > 0 ? 1 : 0;
      helpers.put(
          thread,
          new HelperChooser.Helper(1, own, tasksOf(thread).size(), threads.get(thread), "", false));
    }
    var chooser = new HelperChooser<>(helpers, times, nowMs);
    List<HelpTask> fresh = tasks.stream().filter(task -> !threadOf.containsKey(task.id())).toList();
    fresh.forEach(task -> threadOf.put(task.id(), chooser.choose(task, "")));
    return fresh;
  }

  /** How many threads must be running. */
  int threadsNeeded() {
    return 1 + threadOf.values().stream().mapToInt(thread -> thread).max().orElse(0);
  }

  List<HelpTask> tasksOf(int thread) {
    return tasks.stream().filter(task -> threadOf.getOrDefault(task.id(), -1) == thread).toList();
  }
}
