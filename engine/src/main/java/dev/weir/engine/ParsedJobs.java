package dev.weir.engine;

import dev.weir.core.job.Job;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Jobs by the text of their files, since parsing is slow. A job with a lookup table takes megabytes
 * and may have hundreds of versions, so only a few are kept whole. For any thread.
 */
final class ParsedJobs {

  private static final int MOST_WHOLE = 16;

  /** What is kept of every job. The hash code is that of the whole. */
  record Summary(Job outline, int hash) {}

  private final Map<String, Job> whole = new ConcurrentHashMap<>();
  private final Map<String, Summary> summaries = new ConcurrentHashMap<>();

  Job whole(String jobFile, Supplier<Job> parse) {
    if (whole.size() >= MOST_WHOLE && !whole.containsKey(jobFile)) {
      whole.clear();
    }
    return whole.computeIfAbsent(jobFile, any -> parse.get());
  }

  Summary summary(JobManifest version) {
    return summaries.computeIfAbsent(
        version.jobFile(),
        file -> {
          Job job = whole.get(file);
          job = job != null ? job : version.job();
          return new Summary(job.outline(), job.hashCode());
        });
  }
}
