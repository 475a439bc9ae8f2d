package dev.weir.engine.table;

import dev.weir.core.job.Job;
import dev.weir.core.job.JobFileRules;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.Query;
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobManifest;
import dev.weir.engine.MisreadMark;
import dev.weir.engine.SchemaArchive;
import dev.weir.engine.bill.TimeRangeRecount;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.Misreadings;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowWatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks for evidence of misreadings that a job's text does not show: in its tables' histories, and
 * in the schemas that it has kept. Only versions from before format 5 can have any.
 */
public final class MisreadSearch {

  private final KafkaSettings kafka;
  private final JobHistory history;
  private final long roomBytes;
  private final Map<String, HistoryAudit.Findings> byTable = new HashMap<>();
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
    wrongSpans(job, query)
        .filter(
            wrong ->
                wrong.fromMs() < history.endMs(version) && version.firstWindowMs() < wrong.toMs())
        .forEach(wrong -> marks.add(markOf(version, query, wrong)));
    return marks;
  }

  private Stream<HistoryAudit.Span> wrongSpans(Job job, Query query) {
    return FollowedTable.joinedBy(job, query).stream()
        .flatMap(table -> audit(table).spans().stream());
  }

  private HistoryAudit.Findings audit(FollowedTable table) {
    return byTable.computeIfAbsent(
        table.id(), any -> HistoryAudit.of(kafka, history, table, roomBytes));
  }

  private static MisreadMark markOf(JobManifest version, Query query, HistoryAudit.Span wrong) {
    long reachMs = reachMs(query);
    return new MisreadMark(
        Misreading.WRONG_ROW.name(),
        version.jobVersion(),
        query.name(),
        wrong.fromMs() - reachMs,
        Math.min(wrong.toMs(), JobHistory.OPEN_END - reachMs) + reachMs);
  }

  /** How far from a pane a window that has its events can start. */
  private static long reachMs(Query query) {
    return query.composition().map(its -> its.closeMs(its.windows().sizeMs())).orElse(0L);
  }

  /**
   * Whether the input shows that no event of a mark's version looked for a row that may be wrong.
   * That version must have ended. It reads on one thread, up to the first such event.
   *
   * @throws SetupException if the input cannot be read whole
   */
  public boolean isHarmless(MisreadMark mark) {
    JobManifest version = history.versions().get(mark.ofVersion() - 1);
    Job job = history.job(version);
    Query query = job.query(mark.query());
    // Without all of its evidence, there is no telling which rows a mark was about.
    var wrong =
        wrongSpans(job, query).filter(span -> markOf(version, query, span).equals(mark)).findAny();
    if (wrong.isEmpty()) {
      return false;
    }
    Map<FollowedTable, PastRows> past = new HashMap<>();
    var watch =
        new RowWatch(
            FollowedTable.joinedBy(job, query).stream()
                .collect(Collectors.toMap(table -> table, table -> audit(table).suspects())),
            (table, paneMs) ->
                past.computeIfAbsent(table, any -> new PastRows(kafka, table, () -> 0))
                    .require(paneMs));
    long fromMs =
        Math.max(
            wrong.get().fromMs(),
            Math.max(history.first().firstWindowMs(), version.firstWindowMs() - reachMs(query)));
    long toMs = Math.min(wrong.get().toMs(), history.endMs(version));
    for (long atMs = history.jobAt(fromMs).windowOf(fromMs); atMs < toMs && !watch.hasSeenOne(); ) {
      Job then = history.jobAt(atMs);
      long untilMs =
          Math.min(
              history.endMs(history.at(atMs)), then.windowOf(toMs - 1) + then.windowLengthMs());
      new TimeRangeRecount(kafka, history, query, atMs, untilMs)
          .decodeBy(watch.over(job), watch::hasSeenOne);
      atMs = untilMs;
    }
    return !watch.hasSeenOne();
  }

  private Stream<String> schemasAt(String registry) {
    if (!hasSchemas) {
      SchemaArchive.restore(kafka, history);
      hasSchemas = true;
    }
    return SavedSchema.restoredTextsAt(registry);
  }
}
