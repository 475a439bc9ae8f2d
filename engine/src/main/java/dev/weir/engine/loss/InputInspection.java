package dev.weir.engine.loss;

import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;

/** A {@link SourceInspection} of each of a job's sources. One thread owns an instance. */
public final class InputInspection implements AutoCloseable {
  private final List<SourceInspection> bySource = new ArrayList<>();

  public InputInspection(
      KafkaSettings kafka, Admin admin, Job job, LongSupplier clock, Duration patience) {
    this(kafka, admin, job, Sources.ALL, clock, patience);
  }

  /** Of only a set of them. */
  public InputInspection(
      KafkaSettings kafka,
      Admin admin,
      Job job,
      long sources,
      LongSupplier clock,
      Duration patience) {
    try {
      for (int source = 0; source < job.sources().count(); source++) {
        if (Sources.has(sources, source)) {
          bySource.add(new SourceInspection(kafka, admin, job, source, clock, patience));
        }
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Every loss, and the doubts in [fromMs, toMs) that nobody has accepted. It saves nothing. */
  public InputGaps gaps(long fromMs, long toMs) {
    InputGaps all =
        bySource.stream()
            .map(each -> each.gaps(fromMs, toMs))
            .reduce(InputGaps.NONE, InputGaps::plus);
    return new InputGaps(all.losses(), InputDoubt.joined(all.doubts()));
  }

  /** Accepts the time in [fromMs, toMs) that is in doubt, and gives it. */
  public List<InputDoubt> accept(long fromMs, long toMs) {
    return InputDoubt.joined(
        bySource.stream().flatMap(each -> each.accept(fromMs, toMs).stream()).toList());
  }

  /** Whether the job has been loaded here, and no merger had run by the last look. */
  public boolean isMoving() {
    return bySource.stream().anyMatch(SourceInspection::isMoving);
  }

  @Override
  public void close() {
    bySource.forEach(SourceInspection::close);
  }
}
