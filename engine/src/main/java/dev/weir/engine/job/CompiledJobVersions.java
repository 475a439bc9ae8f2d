package dev.weir.engine.job;

import dev.weir.core.compose.JobVersions;
import dev.weir.core.job.CompiledJob;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** A job's history as a composer needs it, with each job's outline. One thread owns an instance. */
public final class CompiledJobVersions implements JobVersions {

  private final Supplier<JobHistory> history;
  private final Map<Integer, CompiledJob> compiledJobs = new HashMap<>();

  public CompiledJobVersions(Supplier<JobHistory> history) {
    this.history = history;
  }

  @Override
  public long movedMs() {
    return history.get().movedMs();
  }

  @Override
  public Version at(long timeMs) {
    JobHistory known = history.get();
    JobManifest version = known.at(timeMs);
    CompiledJob compiled =
        compiledJobs.computeIfAbsent(
            version.jobVersion(), n -> new CompiledJob(known.outline(version)));
    return new Version(version.firstWindowMs(), known.endMs(version), compiled);
  }
}
