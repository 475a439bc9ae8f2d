package dev.weir.cli.export;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.engine.block.JsonRows;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.JobVersionHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Gives each record the columns that its query had when it was published, so that an export carries
 * on through a change of the job. For one thread.
 */
public final class FlattenersByJobVersion {

  private final JobHistoryFollower history;
  private final String query;
  private final boolean withSchema;
  private final Map<Integer, Optional<ResultFlattener>> byVersion = new HashMap<>();

  public FlattenersByJobVersion(JobHistoryFollower history, String query, boolean withSchema) {
    this.history = history;
    this.query = query;
    this.withSchema = withSchema;
  }

  /** As many as the job is now known to have. */
  public int shards() {
    return history.get().latest().shards();
  }

  /** The codec that the job now asks for. */
  String codec() {
    JobHistory known = history.get();
    return known.outline(known.latest()).output().stockCodec();
  }

  /** Empty if the record's version of the job has no such query, or does not exist. */
  Optional<ResultFlattener> of(ConsumerRecord<byte[], byte[]> record) {
    return of(JobVersionHeader.of(record));
  }

  /** The same for the version that held at a time. */
  Optional<ResultFlattener> at(long timeMs) {
    return of(history().at(timeMs).jobVersion());
  }

  /** The query's windows at a time; empty if the job had no such query then. */
  Optional<ResultSchedule> scheduleAt(long timeMs) {
    Job job = history().outline(history().at(timeMs));
    return queryIn(job).map(found -> ResultSchedule.of(job, found));
  }

  String query() {
    return query;
  }

  JobHistory freshHistory() {
    return history.refresh();
  }

  JobHistory history() {
    return history.get();
  }

  List<ResultFlattener.Row> rowsOf(
      ConsumerRecord<byte[], byte[]> record, ResultFlattener.Source source) {
    return of(record).stream()
        .flatMap(
            own -> JsonRows.of(record).stream().flatMap(json -> own.flatten(json, source).stream()))
        .toList();
  }

  private Optional<ResultFlattener> of(int number) {
    JobHistory known = history.covering(number);
    return number > known.versions().size()
        ? Optional.empty()
        : byVersion.computeIfAbsent(number, any -> of(known, known.versions().get(number - 1)));
  }

  private Optional<ResultFlattener> of(JobHistory known, JobManifest version) {
    Job job = known.outline(version);
    // The first windows after a change may start where other windows of the query did.
    boolean hadOtherWindows =
        known.versions().subList(0, version.jobVersion()).stream()
                .map(known::outline)
                .flatMap(
                    then -> queryIn(then).map(q -> ResultSchedule.of(then, q).windows()).stream())
                .distinct()
                .count()
            > 1;
    long untilMs = hadOtherWindows ? version.firstWindowMs() : 0;
    return queryIn(job)
        .map(
            found ->
                new ResultFlattener(job, found, version.arrival() != null, withSchema, untilMs)
                    .disbelieving(
                        startMs ->
                            history
                                .get()
                                .unverified()
                                .anyIn(query, version.jobVersion(), startMs, startMs + 1)));
  }

  private Optional<Query> queryIn(Job job) {
    return job.queries().stream().filter(each -> each.name().equals(query)).findAny();
  }
}
