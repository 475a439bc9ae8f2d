package dev.weir.engine.table;

import dev.weir.core.job.Job;
import dev.weir.core.job.JobFileRules;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.Query;
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobManifest;
import dev.weir.engine.MisreadMark;
import dev.weir.engine.SchemaArchive;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.Misreadings;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.table.FollowedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Looks for evidence of misreadings that a job's text does not show: in its tables' histories, and
 * in the schemas that it has kept. Only versions from before format 5 can have any.
 */
public final class MisreadSearch {

  private final KafkaSettings kafka;
  private final JobHistory history;
  private final long roomBytes;
  private final Map<String, List<HistoryAudit.Span>> wrongByTable = new HashMap<>();
  private boolean hasSchemas;

  /** It passes over what of a table's history does not fit in some heap. */
  public MisreadSearch(KafkaSettings kafka, JobHistory history, long roomBytes) {
    this.kafka = kafka;
    this.history = history;
    this.roomBytes = roomBytes;
  }

  /** The marks that the history lacks for some queries of some versions. It reads from Kafka. */
  public List<MisreadMark> find(List<JobManifest> versions, Predicate<String> queries) {
    List<MisreadMark> marks = new ArrayList<>();
    for (JobManifest version : versions) {
      if (version.rules() != JobFileRules.CURRENT) {
        Job job = history.job(version);
        job.queries().stream()
            .filter(query -> queries.test(query.name()))
            .forEach(query -> marks.addAll(find(version, job, query)));
      }
    }
    marks.removeIf(
        mark ->
            history.marksOf(mark.ofVersion(), mark.query()).stream()
                .anyMatch(
                    known ->
                        known.cause() == mark.cause()
                            && known.fromMs() <= mark.fromMs()
                            && known.toMs() >= mark.toMs()));
    return marks;
  }

  private List<MisreadMark> find(JobManifest version, Job job, Query query) {
    List<MisreadMark> marks = new ArrayList<>();
    if (Misreadings.hasRegisteredWrapper(job, query, this::schemasAt)) {
      marks.add(
          new MisreadMark(
              Misreading.EMPTY_WRAPPER.name(),
              version.jobVersion(),
              query.name(),
              0,
              JobHistory.OPEN_END));
    }
    // How far from a pane a window that has its events can start.
    long reachMs = query.composition().map(its -> its.closeMs(its.windows().sizeMs())).orElse(0L);
    for (FollowedTable table : FollowedTable.joinedBy(job, query)) {
      for (HistoryAudit.Span wrong :
          wrongByTable.computeIfAbsent(
              table.id(), any -> HistoryAudit.of(kafka, table, roomBytes))) {
        if (wrong.fromMs() < history.endMs(version) && version.firstWindowMs() < wrong.toMs()) {
          marks.add(
              new MisreadMark(
                  Misreading.WRONG_ROW.name(),
                  version.jobVersion(),
                  query.name(),
                  wrong.fromMs() - reachMs,
                  Math.min(wrong.toMs(), JobHistory.OPEN_END - reachMs) + reachMs));
        }
      }
    }
    return marks;
  }

  private Stream<String> schemasAt(String registry) {
    if (!hasSchemas) {
      SchemaArchive.restore(kafka, history);
      hasSchemas = true;
    }
    return SavedSchema.restoredTextsAt(registry);
  }
}
