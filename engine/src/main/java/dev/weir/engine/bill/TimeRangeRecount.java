package dev.weir.engine.bill;

import dev.weir.core.compose.ComposedWindowBill;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Unique;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.InputSource;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.failover.ForgottenTransactions;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.loss.InputInspection;
import dev.weir.engine.read.InputSourceFactory;
import dev.weir.engine.read.SourcesInput;
import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.engine.recount.PublishedWindowSummary;
import dev.weir.engine.scan.RangeScan;
import dev.weir.engine.scan.RangeScanner;
import dev.weir.engine.unique.Duplicates;
import dev.weir.engine.unique.UniqueInput;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.query.decode.Decoders;
import dev.weir.query.json.VectorTrainer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Does the work of {@code weir recount}: adds up one query over a run of whole windows, in this
 * process and on all its cores. The input is judged as it is for a node's recount.
 *
 * <p>A window may have a result and no decision, since a decisions topic that is not flushed can
 * lose its tail together with the input. The log must then hold as many offsets for that window as
 * the result had events.
 */
public final class TimeRangeRecount {

  /** Says which time cannot be billed, and why. */
  public static final class Refusal extends SetupException {
    private static final long serialVersionUID = 1;

    private final UnrecountableReason obstacle;

    private Refusal(UnrecountableReason obstacle, String message) {
      super(message);
      this.obstacle = obstacle;
    }

    public UnrecountableReason obstacle() {
      return obstacle;
    }
  }

  private record Run(long fromMs, long toMs, Optional<Duplicates> copies) {}

  private record Opened(
      Admin admin, JobTopicRangeReader reader, InputSource source, LogClock clock) {}

  private static final long PATIENCE_MS = 60_000;

  /** It waits for a window that is open now, but not for the future. */
  private static final long MOST_CLOCK_ERROR_MS = 5000;

  /** How long running nodes are given to publish the last window, and with it any loss. */
  private static final long PUBLISHING_MS = 2000;

  /** Each has a connection and a few buffers of some megabytes. */
  private static final int MOST_THREADS = 16;

  /** With more, a thread hands its totals over, so that only one table has every group. */
  private static final int MOST_GROUPS_OF_A_THREAD = 1 << 17;

  /**
   * A long range is read in runs of windows, so that what is known of their offsets, from decisions
   * and from cuts, takes about a quarter of the heap.
   */
  private static final long HEAP_BYTES_PER_PARTITION_AND_WINDOW = 400;

  private static final long MOST_HEAP_COUNTED = 8L << 30;

  private final KafkaSettings kafka;
  private final JobHistory history;
  private final JobManifest manifest;
  private final Job job;
  private final Query query;
  private final long fromMs;
  private final long toMs;
  private ExactTotals.Classifier classifier = ExactTotals.Classifier.ALL_ALIKE;
  private long patienceMs;
  private boolean opensEventTime;
  private boolean closesEventTime;
  private List<ComposedWindowBill.LaterVersion> laterReadings = List.of();

  /** By partition, the first offset that was read. */
  private final Map<Integer, Long> readFrom = new ConcurrentHashMap<>();

  /** By partition, the offset after the last that was read. */
  private final Map<Integer, Long> readTo = new ConcurrentHashMap<>();

  // The version under which events are decoded, and the panes in which they are classified. They
  // differ from the job's own where a window takes events from before its query began.
  private Job readingJob;
  private long paneMs;

  /** For each window that has a result and no decision, the events that are yet to be found. */
  private final Map<Long, Long> unfound = new ConcurrentHashMap<>();

  /**
   * For the windows that start in [fromMs, toMs). Both times are starts of windows, and one version
   * of the job holds between them.
   */
  public TimeRangeRecount(
      KafkaSettings kafka, JobHistory history, Query query, long fromMs, long toMs) {
    this.kafka = kafka;
    this.history = history;
    manifest = history.at(fromMs);
    job = history.job(manifest);
    this.query = query;
    this.fromMs = fromMs;
    this.toMs = toMs;
    patienceMs = job.windowLengthMs();
    readingJob = job;
    paneMs = job.windowLengthMs();
  }

  /** For the panes of a composed query, whose windows may stay open for longer. */
  TimeRangeRecount(
      KafkaSettings kafka, JobHistory history, ComposedWindowBill.Part part, long longestWaitMs) {
    this(kafka, history, part.query(), part.fromMs(), part.toMs());
    readingJob = history.jobOf(part.job());
    paneMs = part.paneMs();
    classifier = part.classifier();
    patienceMs = longestWaitMs;
    opensEventTime = part.opensEventTime();
    closesEventTime = part.closesEventTime();
    laterReadings = part.laterReadings();
  }

  /**
   * Reads the log, and waits if the last window is still open.
   *
   * @throws Refusal if it cannot be sure that the totals are complete
   */
  public ExactTotals run() {
    return run(new BillEdges(List.of(fromMs, toMs)));
  }

  /** The same for one part of a longer bill. */
  ExactTotals run(BillEdges edges) {
    return withInput(input -> run(edges, input));
  }

  private ExactTotals run(BillEdges edges, Opened input) {
    long startedMs = input.clock.nowMs();
    ExactTotals totals =
        query.unique().isPresent()
            ? addUpWithoutCopies(input)
            : addUp(input.reader, input.source, input.clock);
    if (awaitSchemas(totals, startedMs, input.clock)) {
      totals = addUp(input.reader, input.source, input.clock);
    }
    edges.shortfalls(input.source, fromMs, toMs).forEach(totals::note);
    long inDoubt = opensEventTime ? input.source.doubtAt(fromMs).before() : 0;
    if (inDoubt > 0) {
      search(input.admin, fromMs - paneMs).addBefore(totals, readFrom, inDoubt, MOST_THREADS);
    }
    if (closesEventTime) {
      countLate(input.admin, readTo, toMs, totals);
    }
    return totals;
  }

  private <T> T withInput(Function<Opened, T> work) {
    if (!history.versionsHere().contains(manifest)) {
      JobManifest oldest = history.versions().get(0);
      long beganMs = oldest.firstWindowMs() + ComposedQuery.leadInMs(history.outline(oldest));
      throw new Refusal(
          UnrecountableReason.INPUT_LOST,
          ("The time from %s cannot be recounted: the job was on another cluster until %s. Of that"
                  + " time, 'weir bill' has the whole quarters of an hour that were exact when they"
                  + " were saved.%s")
              .formatted(
                  Instant.ofEpochMilli(fromMs),
                  Instant.ofEpochMilli(history.movedMs()),
                  fromMs < beganMs
                      ? " The job began at %s, so give that as --from."
                          .formatted(Instant.ofEpochMilli(beganMs))
                      : ""));
    }
    try (Admin admin = ProvenAdmin.of(kafka);
        JobTopicRangeReader reader = new JobTopicRangeReader(kafka, admin, sources())) {
      requireEverySource();
      requireCutsTopic(reader);
      LogClock clock = InputSourceFactory.clock(kafka, admin, job, manifest.byArrival());
      WorkerThread ticking = new WorkerThread("clock", clock, new CompletableFuture<>());
      try {
        awaitEnd(clock);
        ForgottenTransactions.end(kafka, admin, history);
        var setup = InputSourceContext.ofCommand(kafka, admin, history, manifest, clock);
        try (InputSource source = SourcesInput.open(setup, sources())) {
          return work.apply(new Opened(admin, reader, source, clock));
        }
      } finally {
        ticking.abandon();
      }
    } catch (KafkaException e) {
      throw new SetupException("Cannot read the log: " + e.getMessage(), e);
    }
  }

  /** Counts these windows' late events, gone or not, from the offsets that a time began with. */
  void countLate(Admin admin, Map<Integer, Long> starts, long sinceMs, ExactTotals totals) {
    Map<Integer, Long> wanted = new HashMap<>(starts);
    wanted.keySet().removeIf(p -> !Sources.has(sources(), job.sourceOf(p)));
    search(admin, toMs).addAfter(totals, wanted, MOST_THREADS);
    var forms =
        new LaterForms(
            new ComposedWindowBill.Reading(readingJob, query, classifier), laterReadings);
    for (ComposedWindowBill.Reading later : forms.toSearch()) {
      Job its = history.jobOf(later.job());
      Supplier<ExactTotals> empty =
          () ->
              new ExactTotals(
                  new CompiledJob(its), later.query(), Decoders.of(its), later.classifier());
      new LateEventSearch(kafka, admin, history.partitions(), toMs, empty)
          .addAfter(totals, wanted, MOST_THREADS);
    }
    forms.unsearchable(history.unverified()).ifPresent(totals::note);
    search(admin, toMs).noteDeletedAfter(totals, wanted);
    LaterInputGaps.since(kafka, admin, history, sources(), sinceMs).forEach(totals::note);
  }

  private LateEventSearch search(Admin admin, long asPaneMs) {
    return new LateEventSearch(kafka, admin, history.partitions(), asPaneMs, this::newTotals);
  }

  /** The set of those that it reads. No other can keep it from being exact. */
  private long sources() {
    long read = readingJob.sourcesOf(query);
    return IntStream.range(0, job.sources().count())
        .filter(s -> Sources.has(read, s))
        .mapToLong(s -> 1L << s)
        .sum();
  }

  private void requireEverySource() {
    if (readingJob.readsMoreThan(job, query)) {
      throw new Refusal(
          UnrecountableReason.NO_DECISION,
          "A window has events from before %s, when the job did not yet read all of its sources. Give a later --from."
              .formatted(Instant.ofEpochMilli(history.endMs(manifest))));
    }
  }

  private void requireCutsTopic(JobTopicRangeReader reader) {
    for (int source = 0; source < job.sources().count(); source++) {
      if (Sources.has(sources(), source) && manifest.isByArrival(job.topics().get(source))) {
        requireTopic(reader, new TopicNames(job.namespace()).ofSource(source).cuts());
      }
    }
  }

  private static void requireTopic(JobTopicRangeReader reader, String cuts) {
    try {
      reader.describe(cuts);
    } catch (UnknownTopicOrPartitionException e) {
      throw new SetupException(
          "Topic %s, which says where windows lie, has been deleted. Start a node, which restores it."
              .formatted(cuts),
          e);
    }
  }

  private void awaitEnd(LogClock clock) {
    clock.awaitTimeToWaitBy();
    if (toMs - patienceMs > clock.nowMs() + MOST_CLOCK_ERROR_MS) {
      throw new SetupException(
          "--to is in the future: the brokers' time is %s, and the last window closes at %s. Give a time that has passed."
              .formatted(Instant.ofEpochMilli(clock.nowMs()), Instant.ofEpochMilli(toMs)));
    }
    while (clock.nowMs() < toMs + PUBLISHING_MS) {
      WorkerThread.rest(toMs + PUBLISHING_MS - clock.nowMs());
    }
  }

  /** Waits, and says that it did, if a schema that was missing may only have been on its way. */
  private boolean awaitSchemas(ExactTotals totals, long startedMs, LogClock clock) {
    var lacking = totals.eventsWithoutSchema();
    long settledMs =
        lacking.isEmpty() ? 0 : lacking.lastKey() + job.windowLengthMs() + Decoder.SCHEMA_WAIT_MS;
    while (clock.nowMs() < settledMs) {
      WorkerThread.rest(settledMs - clock.nowMs());
    }
    return startedMs < settledMs;
  }

  private ExactTotals addUp(JobTopicRangeReader reader, InputSource source, LogClock clock) {
    long windowBytes =
        HEAP_BYTES_PER_PARTITION_AND_WINDOW * (reader.input(history, manifest).partitions() + 1);
    long heapBytes = Math.min(MOST_HEAP_COUNTED, Runtime.getRuntime().maxMemory());
    long runMs = Math.max(1, heapBytes / windowBytes) * job.windowLengthMs();
    return LongStream.iterate(fromMs, ms -> ms < toMs, ms -> ms + runMs)
        .mapToObj(ms -> new Run(ms, Math.min(toMs, ms + runMs), Optional.empty()))
        .map(run -> addUp(run, reader, source, gaps(fromMs, clock)))
        .reduce(ExactTotals::absorb)
        .orElseThrow();
  }

  /** Each run is read twice: first to find its copies. */
  private ExactTotals addUpWithoutCopies(Opened input) {
    InputGaps earlier = gaps(firstWanted(input), input.clock);
    InputGaps own = gaps(fromMs, input.clock);
    var setup =
        new UniqueInput.Setup(kafka, input.admin, history, input.source, Optional.of(earlier));
    ExactTotals all = newTotals();
    long inDoubt = 0;
    try (UniqueInput ids = UniqueInput.ofCommand(setup)) {
      for (long ms = fromMs; ms < toMs; ) {
        Duplicates copies = ids.duplicates(job, query, ms, toMs);
        all.absorb(
            addUp(
                new Run(ms, copies.toMs(), Optional.of(copies)), input.reader, input.source, own));
        inDoubt += copies.inDoubt();
        ms = copies.toMs();
      }
    }
    BillEdges.ofCopiesInDoubt(inDoubt).ifPresent(all::note);
    return all;
  }

  private long firstWanted(Opened input) {
    var setup = new UniqueInput.Setup(kafka, input.admin, history, input.source, Optional.empty());
    try (UniqueInput ids = UniqueInput.ofCommand(setup)) {
      return ids.firstWantedFor(job, query, fromMs);
    }
  }

  private void requireAllKnown(Duplicates copies, long windowMs) {
    copies.obstacle().ifPresent(why -> refuse(List.of(windowMs), why));
    long withinMs = query.unique().map(Unique::withinMs).orElse(0L);
    if (!copies.isComplete(windowMs) && windowMs - withinMs < history.movedMs()) {
      throw new Refusal(
          UnrecountableReason.INPUT_LOST,
          ("The time from %s cannot be recounted: the query drops copies of earlier events, and"
                  + " 'weir totals load' began the job here at %s without their ids. So its windows"
                  + " until %s have no bill. A query without `unique` can bill that time, with its copies.")
              .formatted(
                  Instant.ofEpochMilli(windowMs),
                  Instant.ofEpochMilli(history.movedMs()),
                  Instant.ofEpochMilli(
                      WindowArithmetic.ceiling(
                          history.movedMs() + withinMs, job.windowLengthMs()))));
    } else if (!copies.isComplete(windowMs)) {
      throw new Refusal(
          UnrecountableReason.INPUT_DELETED,
          ("The time from %s cannot be recounted: the query drops copies of earlier events, and some"
                  + " of the input from its `within` before then is gone, or in doubt. Give a later --from.")
              .formatted(Instant.ofEpochMilli(windowMs)));
    }
  }

  private ExactTotals addUp(
      Run run, JobTopicRangeReader reader, InputSource source, InputGaps gaps) {
    PublishedOffsetRanges known = reader.extents(history, run.fromMs(), run.toMs());
    reader.addOlderEnds(history, run.fromMs(), known);
    gaps.losses().forEach(known::add);
    refuse(known.lostWindows(), UnrecountableReason.INPUT_LOST);
    gaps.doubts().stream().reduce(InputDoubt::through).ifPresent(this::refuse);
    noteResultsWithoutDecisions(run, reader, known);
    run.copies().ifPresent(copies -> requireAllKnown(copies, run.fromMs()));
    ExactTotals totals = read(run, known, source);
    unfound.values().removeIf(events -> events <= 0);
    refuse(unfound.keySet().stream().sorted().toList(), UnrecountableReason.INPUT_LOST);
    if (!reader.input(history, manifest).id().equals(known.input().id())) {
      refuse(List.of(fromMs, toMs - job.windowLengthMs()), UnrecountableReason.INPUT_LOST);
    }
    return totals;
  }

  private InputGaps gaps(long sinceMs, LogClock clock) {
    try (Admin admin = ProvenAdmin.of(kafka);
        var input =
            new InputInspection(
                kafka, admin, job, sources(), clock::nowMs, Duration.ofMillis(PATIENCE_MS))) {
      return input.gaps(sinceMs, toMs);
    }
  }

  private void noteResultsWithoutDecisions(
      Run run, JobTopicRangeReader reader, PublishedOffsetRanges known) {
    NavigableSet<Long> undecided = new TreeSet<>();
    for (long w = Math.max(run.fromMs(), manifest.firstWindowMs());
        w < run.toMs();
        w += job.windowLengthMs()) {
      if (!known.has(w)) {
        undecided.add(w);
      }
    }
    NavigableMap<Long, PublishedWindowSummary> results = reader.results(history, undecided);
    // The result cannot say whether what it did not count was lost.
    refuse(
        results.values().stream()
            .filter(result -> !result.isCounted())
            .map(PublishedWindowSummary::windowMs)
            .toList(),
        UnrecountableReason.NO_DECISION);
    results.forEach((windowMs, result) -> unfound.put(windowMs, result.events()));
  }

  private ExactTotals newTotals() {
    return new ExactTotals(
        new CompiledJob(readingJob), query, Decoders.of(readingJob, job), classifier);
  }

  private ExactTotals read(Run run, PublishedOffsetRanges known, InputSource source) {
    var scan = RangeScan.ofAllPartitions(known, run.fromMs(), run.toMs(), job.windowLengthMs());
    if (job.encoding().kind() == Encoding.Kind.JSON) {
      VectorTrainer.trainDecodesInBackground();
    }
    ExactTotals all = newTotals();
    var progress =
        new RecountProgress(
            fromMs,
            run.fromMs(),
            toMs,
            known.input().partitions(),
            System::nanoTime,
            System.err::println);
    List<Adder> adders =
        scan.runInParallel(
            MOST_THREADS,
            () -> new RangeScanner(source, job, PATIENCE_MS),
            () -> new Adder(all, progress, run.copies()));
    scan.obstacle().ifPresent(found -> refuse(List.of(found.windowMs()), found.reason()));
    adders.forEach(Adder::handOver);
    return all;
  }

  /** One thread's totals. In each partition, a pane begins with the first stamp that reaches it. */
  private final class Adder implements RangeScan.Sink, CompletenessCheckedRead.Receiver {

    private final ExactTotals all;
    private final RecountProgress progress;
    private final Optional<Duplicates> copies;
    private UnaryOperator<EventBatch> hiding;
    private ExactTotals totals = newTotals();
    private CompletenessCheckedRead.Range inHand;

    private long reachedMs;
    private long doneToMs;

    Adder(ExactTotals all, RecountProgress progress, Optional<Duplicates> copies) {
      this.copies = copies;
      this.all = all;
      this.progress = progress;
    }

    void handOver() {
      synchronized (all) {
        all.absorb(totals);
      }
      totals = newTotals();
    }

    @Override
    public CompletenessCheckedRead.Receiver receiverOf(CompletenessCheckedRead.Range range) {
      inHand = range;
      hiding = copies.map(all -> all.hidingIn(range.partition())).orElse(UnaryOperator.identity());

      doneToMs = range.fromMs();
      reachedMs = 0;
      return this;
    }

    @Override
    public void take(long windowMs, EventBatch batch) {
      reachedMs = Math.max(reachedMs, Math.max(windowMs, batch.timestampMs()));
      totals.beginPartition(inHand.partition());
      totals.add(
          paneMs == job.windowLengthMs() ? windowMs : WindowArithmetic.floor(reachedMs, paneMs),
          hiding.apply(batch));
      unfound.computeIfPresent(
          windowMs, (w, left) -> left - batch.nextOffset() + batch.baseOffset());
      progress.add(batch.events(), windowMs - doneToMs);
      doneToMs = windowMs;
      if (totals.size() > MOST_GROUPS_OF_A_THREAD) {
        handOver();
      }
    }

    @Override
    public void finish(long from, long to) {
      copies.ifPresent(all -> all.requireCovered(inHand.partition(), from, to));
      readFrom.merge(inHand.partition(), from, Math::min);
      readTo.put(inHand.partition(), to);
      progress.add(0, inHand.toMs() - doneToMs);
    }
  }

  private boolean isBeforeCuts(long windowMs) {
    return manifest.arrival() != null && windowMs < history.first().firstWindowMs();
  }

  private void refuse(InputDoubt doubt) {
    throw new Refusal(
        UnrecountableReason.IN_DOUBT,
        "The time %s cannot be recounted while it is in doubt: %s. %s"
            .formatted(
                doubt,
                doubt.cause(history.movedMs()),
                doubt.advice(kafka.bootstrap(), job.namespace())));
  }

  /** Does nothing if there are no such windows. They come oldest first. */
  private void refuse(List<Long> windowsMs, UnrecountableReason why) {
    if (!windowsMs.isEmpty()) {
      throw new Refusal(
          why,
          ("The time from %s to %s cannot be recounted: %s. Leave it out with --from and --to."
                  + " Later windows may be affected too.")
              .formatted(
                  Instant.ofEpochMilli(windowsMs.get(0)),
                  Instant.ofEpochMilli(windowsMs.get(windowsMs.size() - 1) + job.windowLengthMs()),
                  isBeforeCuts(windowsMs.get(0))
                      ? "windows by arrival exist only since the job began"
                      : why.explanation()));
    }
  }
}
