package dev.weir.engine.unique;

import dev.weir.core.arrival.edge.CopyJudge;
import dev.weir.core.arrival.edge.CutPlace;
import dev.weir.core.job.Job;
import dev.weir.engine.job.JobHistory;
import java.util.List;

/** One source's windows by arrival, under every version of the job. */
record SourceWindows(UniqueInput.Setup setup, int source) implements CopyJudge.Windows {
  @Override
  public long firstMs() {
    return setup.history().get().firstWith(source).firstWindowMs();
  }

  @Override
  public long startOf(long timeMs) {
    return jobAt(timeMs).windowOf(timeMs);
  }

  @Override
  public long endOf(long windowMs) {
    return windowMs + jobAt(windowMs).windowLengthMs();
  }

  @Override
  public List<CutPlace> cutsAt(long boundaryMs) {
    return setup.source().cutsAt(source, boundaryMs);
  }

  private Job jobAt(long timeMs) {
    JobHistory history = setup.history().get();
    return history.outline(history.at(timeMs));
  }
}
