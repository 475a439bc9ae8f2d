package dev.weir.core.read;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.slice.HelpTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The cursors with which a reader reads for others, one for each of its tasks. They take their
 * turns among the reader's own, so the earliest window comes first whoever owns the partition, and
 * a reader that must skip skips evenly.
 */
final class TaskCursors {

  /** A task's cursor, and how far it was last said to have got. */
  private record Held(HelpTask.Progress told, PartitionCursor cursor) {}

  private final DeadlineSchedule schedule;
  private final CursorGroup live;
  private final CursorGroup late;
  private final Map<HelpTask.Id, Held> held = new LinkedHashMap<>();

  /** A task of a window that can no longer be on time goes to {@code late}. */
  TaskCursors(DeadlineSchedule schedule, CursorGroup live, CursorGroup late) {
    this.schedule = schedule;
    this.live = live;
    this.late = late;
  }

  /** Begins the tasks that are new, and drops those that are not among these. */
  void follow(List<HelpTask> tasks, long nowMs) {
    Set<HelpTask.Id> wanted = tasks.stream().map(HelpTask::id).collect(Collectors.toSet());
    drop(id -> !wanted.contains(id));
    for (HelpTask task : tasks) {
      if (!held.containsKey(task.id())) {
        var cursor = new PartitionCursor(task, schedule.windowLengthMs());
        cursor.taskDueMs = new HelpSchedule(schedule).dueMs(task.windowMs(), nowMs) - slowSaveMs();
        (task.windowMs() < schedule.liveWindow(nowMs) ? late : live).add(cursor, nowMs);
        held.put(task.id(), new Held(HelpTask.Progress.none(task), cursor));
      }
    }
  }

  /** How much longer a save takes than the schedule allows, and than mergers will wait. */
  private long slowSaveMs() {
    long allowedMs = 3 * new HelpSchedule(schedule).roundMs() + live.shedder().graceMs();
    return Math.max(0, live.saves.usualMs() - allowedMs);
  }

  /** Another reader may report the offsets of these tasks, so what they have read is not sent. */
  void drop(Predicate<HelpTask.Id> goes) {
    Set<PartitionCursor> going =
        held.keySet().stream()
            .filter(goes)
            .map(id -> held.get(id).cursor())
            .collect(Collectors.toSet());
    if (held.keySet().removeIf(goes)) {
      live.withdraw(going::contains);
      late.withdraw(going::contains);
    }
  }

  /** How far each task has got of which more has been sent since the last call. */
  List<HelpTask.Progress> takeProgress() {
    List<HelpTask.Progress> moved = new ArrayList<>();
    for (var entry : held.entrySet()) {
      Held each = entry.getValue();
      HelpTask.Progress now = progressOf(each.told().task(), each.cursor());
      if (now.reached() > each.told().reached()) {
        entry.setValue(new Held(now, each.cursor()));
        moved.add(now);
      }
    }
    return moved;
  }

  private static HelpTask.Progress progressOf(HelpTask task, PartitionCursor cursor) {
    Checkpoint sent = cursor.reported();
    boolean isFinished = cursor.isSpent() || sent.offset() >= task.gap().to();
    return new HelpTask.Progress(
        task, isFinished ? null : sent.gapTo(cursor.partition(), task.gap().to()));
  }
}
