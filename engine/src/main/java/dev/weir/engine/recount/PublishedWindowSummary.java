package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import dev.weir.core.recount.RecountBacklog.Need;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** What recounts make of a plain query's {@code window} record, under the job that it is of. */
public record PublishedWindowSummary(ShardWindowRecord window, Job job) {

  /** A result is stamped after its window's end, but for the skew between brokers. */
  private static final long SKEW_MS = 60_000;

  /** Empty for a row, and for anything that no merger wrote. */
  static Optional<PublishedWindowSummary> of(
      ConsumerRecord<byte[], byte[]> record, JobHistory history) {
    return ShardWindowRecord.parse(record.value())
        .map(window -> new PublishedWindowSummary(window, history.jobAt(window.startMs())))
        .filter(summary -> summary.isPlausibleAt(record.timestamp()));
  }

  private boolean isPlausibleAt(long stampMs) {
    return windowMs() > 0
        && window.isOfPlainQuery(job)
        && window.endMs() - windowMs() == job.windowLengthMs()
        && job.windowOf(windowMs()) == windowMs()
        && windowMs() < stampMs + SKEW_MS - job.windowLengthMs();
  }

  public long windowMs() {
    return window.startMs();
  }

  public long events() {
    return window.events();
  }

  public long invalid() {
    return window.eventsInvalid();
  }

  /** 0 if their number is not known. */
  public long missing() {
    return isCounted() ? window.eventsMissing() : 0;
  }

  /** False if it misses input and does not know how much. */
  public boolean isCounted() {
    return window.eventsMissing() != null;
  }

  /** Whether all the events that it counts are of a set of sources. */
  boolean readsOnly(long sources) {
    long read = job.sourcesOf(job.query(window.query()));
    return IntStream.range(0, job.sources().count())
        .allMatch(source -> Sources.has(sources, source) || !Sources.has(read, source));
  }

  /** Whether it ends its shard's result, being of the last query. */
  boolean isLast() {
    List<Query> live = job.live().queries();
    return window.query().equals(live.get(live.size() - 1).name());
  }

  /** Stragglers may be in a source that only other queries read. Only a recount announces them. */
  public Need need(boolean hasEstimatedRows) {
    if (!isCounted() || missing() > 0 || window.stragglersBefore() > 0) {
      return Need.OPEN;
    }
    if (!hasEstimatedRows && (window.unlisted() == null || window.listsEveryGroup())) {
      return window.reasons().contains("unconfirmed_schema") ? Need.DEGRADED : Need.NONE;
    }
    return window.degraded() ? Need.DEGRADED : Need.SAMPLED;
  }
}
