package dev.weir.engine.unique;

import dev.weir.core.job.Job;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Says which windows each {@link Lane} has, under all versions of the job. For any thread. */
final class LaneWindows {
  private final Supplier<JobHistory> history;
  private final Map<Integer, Set<Lane>> byVersion = new ConcurrentHashMap<>();

  LaneWindows(Supplier<JobHistory> history) {
    this.history = history;
  }

  Set<Lane> lanesOf(JobManifest version) {
    return byVersion.computeIfAbsent(
        version.jobVersion(), any -> Lane.allOf(history.get().outline(version)).keySet());
  }

  /** A lane's first window from a time on, or {@link JobHistory#OPEN_END} if it has none yet. */
  long firstFrom(long timeMs, Lane lane) {
    JobHistory known = history.get();
    for (JobManifest each : known.versionsHere()) {
      Job job = known.outline(each);
      long fromMs = Math.max(timeMs, each.firstWindowMs());
      while (each.isLeadIn(job, fromMs)) {
        fromMs += job.windowLengthMs();
      }
      if (fromMs < known.endMs(each) && lanesOf(each).contains(lane)) {
        return fromMs;
      }
    }
    return JobHistory.OPEN_END;
  }

  boolean has(long windowMs, Lane lane) {
    return firstFrom(windowMs, lane) == windowMs;
  }
}
