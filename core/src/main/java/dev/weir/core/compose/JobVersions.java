package dev.weir.core.compose;

import dev.weir.core.job.CompiledJob;
import java.util.ArrayList;
import java.util.List;

/** The versions that a job is known to have had. The latest may turn out to have an end. */
public interface JobVersions {

  /**
   * One version, which holds for the panes that start in [firstMs, endMs).
   *
   * @param endMs {@link Long#MAX_VALUE} for the latest
   */
  record Version(long firstMs, long endMs, CompiledJob compiled) {}

  /** The version that holds at a time. The first also stands for the time before the job began. */
  Version at(long timeMs);

  /** When the job came from another cluster, which kept the earlier panes. It is 0 if never. */
  default long movedMs() {
    return 0;
  }

  /** The versions that hold at some time in [fromMs, toMs), oldest first. */
  default List<Version> between(long fromMs, long toMs) {
    List<Version> found = new ArrayList<>();
    for (long atMs = fromMs; atMs < toMs; atMs = at(atMs).endMs()) {
      found.add(at(atMs));
    }
    return found;
  }

  /** For a job that is never changed. */
  static JobVersions of(CompiledJob compiled, long firstPaneMs) {
    Version only = new Version(firstPaneMs, Long.MAX_VALUE, compiled);
    return timeMs -> only;
  }
}
