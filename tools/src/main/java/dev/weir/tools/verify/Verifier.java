package dev.weir.tools.verify;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SetupException;
import dev.weir.engine.block.JsonRows;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SchemaArchive;
import dev.weir.engine.table.PastRows;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.tools.common.WorkShare;
import dev.weir.tools.generate.AckedRange;
import dev.weir.tools.verify.audit.Audit;
import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.audit.LateCutFlagAudit;
import dev.weir.tools.verify.audit.RecountCommandAudit;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.RecordedCuts;
import dev.weir.tools.verify.truth.WindowRange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;

/**
 * Verifies a job on a cluster in two steps: a census of the input, which can be spread over
 * machines, and then an audit of the results. The job may still be running.
 *
 * <p>Results are owed from the job's first window through the last that has either input or a
 * result, so that nodes may be stopped once their input has ended.
 */
public final class Verifier {

  private static final long RETRY_MS = 250;

  /** A stamp that is further ahead is taken to be a producer's, and is not waited for. */
  private static final long MOST_SKEW_MS = 10_000;

  /** A composed window that closes later than this after the last event is not waited for. */
  private static final long LONGEST_WAIT_MS = 90_000;

  /**
   * What to verify.
   *
   * @param results the topic, if it is not the job's own
   * @param fromMs leaves out the windows that start before this
   * @param toMs leaves out the windows that end after this, and makes every other one owed
   * @param patience how long to wait for results that are owed but not there yet
   */
  public record Options(
      Optional<String> results,
      OptionalLong fromMs,
      OptionalLong toMs,
      Audit.Scope scope,
      Duration patience,
      Optional<RecountsOwed> recounts) {

    /** Checks the recounts that there are, and demands none. */
    public Options(
        Optional<String> results,
        OptionalLong fromMs,
        OptionalLong toMs,
        Audit.Scope scope,
        Duration patience) {
      this(results, fromMs, toMs, scope, patience, Optional.empty());
    }

    public static final Options EVERYTHING =
        new Options(
            Optional.empty(),
            OptionalLong.empty(),
            OptionalLong.empty(),
            Audit.Scope.EVERYTHING,
            Duration.ofSeconds(10));
  }

  /**
   * Demands every recount that is due.
   *
   * @param patience how long to wait for them
   * @param destroyedBeforeMs the input of earlier windows may have been destroyed since the census
   */
  public record RecountsOwed(Duration patience, long destroyedBeforeMs) {}

  private final KafkaSettings kafka;
  private final Options options;
  private final Optional<JobVersionUnderAudit> version;
  private final Optional<JobManifest> manifest;
  private final Job job;
  private final JobInputReader input;

  /** By source. */
  private final List<LateCutFlagAudit> cutMarks;

  /** The job is the latest version of the one in {@code given}'s namespace, if there is one. */
  public Verifier(KafkaSettings kafka, Job given, Options options) {
    this(
        kafka,
        given,
        options,
        history(kafka, given).map(all -> new JobVersionUnderAudit(all, all.latest())));
  }

  private Verifier(
      KafkaSettings kafka, Job given, Options options, Optional<JobVersionUnderAudit> version) {
    this.kafka = kafka;
    this.options = options;
    this.version = version;
    manifest = version.map(JobVersionUnderAudit::manifest);
    job = version.map(JobVersionUnderAudit::job).orElse(given);
    cutMarks = LateCutFlagAudit.bySource(job);
    input = new JobInputReader(kafka, job, version);
  }

  /** One for each version of the job that has held during the time to verify, oldest first. */
  static List<Verifier> ofEachVersion(KafkaSettings kafka, Job given, Options options) {
    long toMs = options.toMs().orElse(System.currentTimeMillis());
    return history(kafka, given)
        .map(
            all ->
                all.between(Math.max(all.movedMs(), options.fromMs().orElse(0)), toMs).stream()
                    .map(each -> Optional.of(new JobVersionUnderAudit(all, each)))
                    .toList())
        .orElse(List.of(Optional.empty()))
        .stream()
        .map(version -> new Verifier(kafka, given, options, version))
        .toList();
  }

  /** It also reads the job's copies of schemas, for those that a registry has lost. */
  private static Optional<JobHistory> history(KafkaSettings kafka, Job given) {
    Optional<JobHistory> history = JobHistory.read(kafka, new TopicNames(given.namespace()));
    history.ifPresent(found -> SchemaArchive.restore(kafka, found));
    history.ifPresent(found -> PastRows.offerOrGuess(kafka, found));
    return history;
  }

  /** Both steps, on this machine. */
  public AuditReport verify(List<AckedRange> acked) throws InterruptedException {
    return audit(
        List.of(census(WorkShare.WHOLE, acked, Runtime.getRuntime().availableProcessors())));
  }

  /** Reads a share of the input, after waiting for its latest window to close. */
  public InputCensus census(WorkShare part, List<AckedRange> acked, int threads)
      throws InterruptedException {
    return census(part, acked, threads, share -> {}, waitMs -> {});
  }

  InputCensus census(
      WorkShare part,
      List<AckedRange> acked,
      int threads,
      DoubleConsumer progress,
      LongConsumer onWait)
      throws InterruptedException {
    long deadlineMs = job.queries().stream().mapToLong(Query::deadlineMs).max().orElseThrow();
    long nowMs = System.currentTimeMillis();
    long dueMs = nowMs - deadlineMs;
    long lastStampMs = input.lastStampMs().orElse(0);
    long inputEndMs = closeAfter(lastStampMs > nowMs + MOST_SKEW_MS ? nowMs : lastStampMs);
    long endMs = version.map(JobVersionUnderAudit::endMs).orElse(Long.MAX_VALUE);
    long toMs = job.windowOf(Math.min(endMs, options.toMs().orElse(Math.max(dueMs, inputEndMs))));
    if (toMs > dueMs) {
      onWait.accept(toMs - dueMs);
      Thread.sleep(toMs - dueMs);
    }
    long fromMs = firstWindowMs(toMs);
    long readFromMs =
        version
            .filter(own -> own.manifest().firstWindowMs() == fromMs)
            .map(JobVersionUnderAudit::firstPaneToReadMs)
            .orElse(fromMs);
    return input.census(new WindowRange(readFromMs, toMs), part, acked, threads, progress);
  }

  /**
   * Checks the results against censuses that together cover each window of every partition once.
   */
  public AuditReport audit(List<InputCensus> parts) throws InterruptedException {
    InputCensus census = merge(parts);
    OptionalInt shards =
        isChartered() ? OptionalInt.of(manifest.get().shards()) : OptionalInt.empty();
    Audit audit = new Audit(job, shards, options.scope());
    version.ifPresent(own -> audit.oweFrom(own.firstEndsMs()));
    if (beginsAtManifest()) {
      audit.queriesBeganWith(version.orElseThrow().firstWindows());
    }
    String topic = options.results().orElse(new TopicNames(job.namespace()).results());
    InProcessGatewayTotals totals = new InProcessGatewayTotals(job, shards.orElse(0));
    if (isChartered()) {
      audit.judgeTotals(totals::sources);
    }
    try (ResultTopicReader results = open(topic, totals, false)) {
      Instant giveUp = Instant.now().plus(options.patience());
      while (true) {
        boolean lastTry = options.scope() == Audit.Scope.VALUES || Instant.now().isAfter(giveUp);
        results.catchUp(audit::add);
        WindowRange owed = owed(census, audit, results.intactFromMs());
        if (lastTry || audit.isComplete(owed)) {
          AuditReport report =
              isChartered()
                  ? withRecounts(audit, totals, census, owed)
                  : audit.report(census, owed);
          for (int source = 0; source < cutMarks.size(); source++) {
            Optional<RecordedCuts> cuts = input.cutsOf(source);
            report = cuts.isPresent() ? cutMarks.get(source).addTo(report, cuts.get()) : report;
          }
          return report;
        }
        Thread.sleep(RETRY_MS);
      }
    }
  }

  /** When every query has closed a window that holds a time, but for those that take too long. */
  private long closeAfter(long timeMs) {
    return job.queries().stream()
        .map(query -> ResultSchedule.of(job, query))
        .mapToLong(schedule -> schedule.roundUp(timeMs + 1) + schedule.latenessMs())
        .filter(closeMs -> closeMs <= timeMs + LONGEST_WAIT_MS)
        .reduce(timeMs + job.windowLengthMs(), Math::max);
  }

  private ResultTopicReader open(String topic, InProcessGatewayTotals totals, boolean recounts) {
    return new ResultTopicReader(
        kafka,
        job,
        topic,
        each -> version.map(own -> own.owns(each)).orElse(true),
        each -> {
          totals.add(recounts, each);
          JsonRows.of(each).forEach(json -> cutMarks.forEach(marks -> marks.add(json)));
        });
  }

  private AuditReport withRecounts(
      Audit audit, InProcessGatewayTotals totals, InputCensus census, WindowRange owed)
      throws InterruptedException {
    Optional<RecountsOwed> demand = options.recounts();
    Instant giveUp = Instant.now().plus(demand.map(RecountsOwed::patience).orElse(Duration.ZERO));
    String topic = new TopicNames(job.namespace()).recounts();
    if (ResultTopicReader.exists(kafka, topic)) {
      try (ResultTopicReader recounts = open(topic, totals, true)) {
        recounts.catchUp(audit::addRecount);
        while (!audit.isRecounted(owed) && Instant.now().isBefore(giveUp)) {
          Thread.sleep(RETRY_MS);
          recounts.catchUp(audit::addRecount);
        }
      }
    }
    return audit.report(
        census, owed, demand.stream().mapToLong(RecountsOwed::destroyedBeforeMs).findAny());
  }

  /** Also has each query billed, which reads the input again, and judges that against a census. */
  AuditReport withBills(AuditReport report, InputCensus census, RecountProcess bills) {
    return isChartered()
        ? new RecountCommandAudit(job, census, (query, span) -> bills.run(job, query, span))
            .addTo(report, version.orElseThrow()::hasHadItsWindowsSinceMs)
        : report;
  }

  private long firstWindowMs(long otherwiseMs) throws InterruptedException {
    if (options.fromMs().isPresent()) {
      long asked = job.windowOf(options.fromMs().getAsLong() + job.windowLengthMs() - 1);
      return Math.max(asked, beginsAtManifest() ? manifest.get().firstWindowMs() : 0);
    }
    return beginsAtManifest()
        ? manifest.get().firstWindowMs()
        : job.windowOf(input.firstStampMs().orElse(otherwiseMs));
  }

  private boolean beginsAtManifest() {
    return isChartered() || manifest.filter(found -> found.jobVersion() > 1).isPresent();
  }

  /** Whether these are the results that the manifest promises. */
  private boolean isChartered() {
    return manifest.isPresent() && options.results().isEmpty();
  }

  private WindowRange owed(InputCensus census, Audit audit, long resultsIntactFromMs) {
    long fromMs =
        Math.max(resultsIntactFromMs, beginsAtManifest() ? manifest.get().firstWindowMs() : 0);
    if (!isChartered() && options.fromMs().isEmpty()) {
      fromMs = Math.max(fromMs, audit.firstWindowMs().orElse(fromMs));
    }
    long lastInputMs =
        census.windows().entrySet().stream()
            .filter(window -> window.getValue().events() + window.getValue().acknowledged() > 0)
            .mapToLong(Map.Entry::getKey)
            .max()
            .orElse(0);
    long lastMs = Math.max(lastInputMs, audit.lastCompleteWindowMs().orElse(0));
    long toMs = options.toMs().isPresent() ? Long.MAX_VALUE : lastMs + job.windowLengthMs();
    return census.span().intersect(new WindowRange(fromMs, toMs));
  }

  /** Parts may split the time as well, so that several machines share a hot partition. */
  private InputCensus merge(List<InputCensus> parts) {
    Map<Long, List<InputCensus>> byStart = new TreeMap<>();
    parts.forEach(
        part -> byStart.computeIfAbsent(part.span().fromMs(), ms -> new ArrayList<>()).add(part));
    InputCensus all = null;
    for (List<InputCensus> together : byStart.values()) {
      InputCensus next = mergePartitions(together);
      if (all != null && all.span().toMs() != next.span().fromMs()) {
        throw new SetupException(
            "The saved parts leave out or repeat windows. Make each --from the last --to.");
      }
      all = all == null ? next : all.followedBy(next);
    }
    return all;
  }

  private InputCensus mergePartitions(List<InputCensus> parts) {
    List<Integer> read = parts.stream().flatMap(part -> part.partitions().stream()).toList();
    int partitions = input.partitionCount();
    if (read.size() != partitions || read.stream().distinct().count() != partitions) {
      throw new SetupException(
          "The saved parts do not cover the %d partitions of %s once each. Give --merge one file for every part."
              .formatted(partitions, String.join(" and ", job.topics())));
    }
    return parts.stream().reduce(InputCensus::merge).orElseThrow();
  }
}
