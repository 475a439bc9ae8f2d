package dev.weir.engine.unique;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Unique;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.engine.HeapShare;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.recount.RecordSpool;
import dev.weir.engine.unique.SecondReadings.Run;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the queries of low priority, under every version of the job. It works on the node that
 * publishes shard 0, in spare CPU, on windows that the mergers have published. If two nodes both
 * try, the {@link UniqueResultLog}'s fencing stops one.
 */
public final class UniquePublisher implements WorkerThread.Task {
  private static final Logger LOG = LoggerFactory.getLogger(UniquePublisher.class);
  private static final long IDLE_MS = 100;
  private static final long REST_AFTER_FAILURES_MS = 1000;
  private static final long SECOND_READINGS_APART_MS = 2000;
  private static final long QUIET_AFTER_WARNING_MS = 60_000;

  /** A broker's failure moves the lead for a moment, which is no reason to read the ids again. */
  private static final long IDS_KEPT_MS = 60_000;

  /**
   * Nobody can read past an open transaction. So none begins this soon before a close, which leaves
   * the next publisher time to abort it if this one dies.
   */
  private static final long CLEAR_OF_CLOSE_MS = 3000;

  /** Fewer rows are written in a moment, so such a write is never cut short or given up. */
  private static final int MANY_ROWS = 20_000;

  /** All but the first begin just after a close. The largest result is then given up. */
  private static final int MOST_LARGE_WRITES = 3;

  /** What it needs of its node. For any thread. */
  public interface Host {
    /** Whether it may soon be asked to lead. */
    boolean mergesShardZero();

    boolean publishesShardZero();

    /** Every window of a version that starts before this has been published by its mergers. */
    long settledBeforeMs(JobManifest version);

    /** Empty until it has looked. */
    Optional<InputGaps> inputGaps();
  }

  private static final class LeadLost extends KafkaException {
    private static final long serialVersionUID = 1;
  }

  /** A large write has gone on until the next close. */
  private static final class OutOfTime extends KafkaException {
    private static final long serialVersionUID = 1;
  }

  private final NodeContext context;
  private final Host host;
  private final Consumer<Runnable> spareCpu;
  private final int threads;
  private final UniqueResultLog log;

  // Null unless it leads, or has just led.
  private volatile UniqueInput input;
  private JobManifest version;
  private List<UniqueWindows> queries = List.of();

  /** The start of the first window that it owes, while it holds the claim. */
  private volatile long nextMs = JobHistory.OPEN_END;

  private SecondReadings owed = SecondReadings.NONE;
  private long readsAgainAtMs;

  private volatile boolean isStopping;
  private long ledMs;
  private long warnedMs;
  private int failures;

  // Of the window that it owes: the large writes that it has begun, and the queries given up.
  private long triedMs;
  private int largeWrites;
  private final Set<Integer> tooLarge = new HashSet<>();

  /**
   * Makes no connection yet.
   *
   * @param spareCpu runs one step of work, or else rests in its place
   */
  public UniquePublisher(NodeContext context, Host host, Consumer<Runnable> spareCpu, int threads) {
    this.context = context;
    this.host = host;
    this.spareCpu = spareCpu;
    this.threads = threads;
    log = new UniqueResultLog(context);
    Metric.UNIQUE_ID_BYTES.gauge(
        context.meters(),
        () -> Optional.ofNullable(input).map(it -> it.pages.lentBytes()).orElse(0L));
  }

  /** Since the end of the oldest window that it owes. For any thread. */
  public double behindSeconds() {
    long owedMs = Math.min(nextMs, nowMs());
    JobHistory history = context.history().get();
    return Math.max(0, nowMs() - owedMs - history.outline(history.at(owedMs)).windowLengthMs())
        / 1e3;
  }

  private long nowMs() {
    return context.clock().nowMs();
  }

  @Override
  public void step() {
    try {
      if (host.mergesShardZero()) {
        log.keepReady();
      }
      if (host.publishesShardZero()) {
        lead();
      } else {
        standBy();
      }
    } catch (InterruptException stopping) {
      LOG.debug("The node is stopping");
    } catch (LeadLost | OutOfTime e) {
      log.resign();
    } catch (AuthorizationException e) {
      throw e;
    } catch (KafkaException | UncheckedIOException e) {
      log.resign();
      if (e instanceof UncheckedIOException) {
        letGo();
      }
      if (failures++ > 0) { // The first may have left a transaction open, which a claim aborts.
        warn(e);
        WorkerThread.rest(REST_AFTER_FAILURES_MS);
      }
    }
  }

  private void warn(RuntimeException failure) {
    if (nowMs() - warnedMs > QUIET_AFTER_WARNING_MS) {
      warnedMs = nowMs();
      LOG.warn("Queries of low priority are held up, and will go on: {}", failure.toString());
    }
  }

  private void standBy() {
    log.resign();
    nextMs = JobHistory.OPEN_END;
    if (nowMs() - ledMs > IDS_KEPT_MS) {
      letGo();
    }
    WorkerThread.rest(IDLE_MS);
  }

  private void lead() {
    ledMs = nowMs();
    if (!log.holdsClaim()) {
      long endMs = log.claim(firstOwedFrom(0));
      context.history().refresh(); // Another node may have heard of a later version.
      owed = log.owed(firstOwedFrom(0));
      nextMs = endMs;
    }
    if (host.inputGaps().isEmpty()) {
      WorkerThread.rest(IDLE_MS);
      return;
    }
    nextMs = firstOwedFrom(nextMs);
    JobHistory history = context.history().get();
    JobManifest owing = history.at(nextMs);
    long settledMs = settledBeforeMs(history, owing);
    if (nextMs < settledMs) {
      begin(owing);
      queries.forEach(query -> query.read(nextMs, settledMs));
      publish(history.outline(owing));
      failures = 0;
      return;
    }
    log.confirm();
    if (nowMs() >= readsAgainAtMs) {
      readAgain();
    } else if (history.outline(owing).deferredQueries().isEmpty()) {
      letGo();
    }
    WorkerThread.rest(IDLE_MS);
  }

  private InputGaps gaps() {
    return host.inputGaps().orElse(InputGaps.ALL_IN_DOUBT);
  }

  /**
   * Reads all the windows that are owed and in no doubt. Going back costs the ids, so new windows
   * wait meanwhile, and then have four times as long to themselves. So they do if it fails.
   */
  private void readAgain() {
    long beganMs = nowMs();
    try {
      long readToMs = 0;
      Optional<Run> run = owed.next(this::isBeyondDoubt);
      while (run.isPresent()) {
        long windowMs = run.get().fromMs();
        JobHistory history = context.history().get();
        begin(history.at(windowMs));
        if (windowMs != readToMs) {
          forgetInput(); // What it knows may be from while there was doubt, or before stragglers.
        }
        long mostToMs = Math.min(run.get().toMs(), history.endMs(version));
        queries.forEach(query -> query.read(windowMs, mostToMs));
        readToMs = windowMs + run.get().lengthMs();
        publishAgain(Run.ofWindow(windowMs, readToMs, run.get().isCorrection()));
        run = owed.next(this::isBeyondDoubt);
      }
    } finally {
      readsAgainAtMs = nowMs() + Math.max(SECOND_READINGS_APART_MS, 4 * (nowMs() - beganMs));
    }
  }

  private void forgetInput() {
    queries.forEach(UniqueWindows::close);
    input.forgetIds();
  }

  private boolean isBeyondDoubt(long windowMs) {
    JobHistory history = context.history().get();
    Job job = history.outline(history.at(windowMs));
    long withinMs =
        job.queries().stream()
            .flatMap(query -> query.unique().stream())
            .mapToLong(Unique::withinMs)
            .reduce(0, Math::max);
    long oldestMs = Math.max(0, windowMs - withinMs);
    long fromMs = history.outline(history.at(oldestMs)).windowOf(oldestMs);
    return !gaps().isInDoubt(fromMs, windowMs + job.windowLengthMs());
  }

  private void publishAgain(Run window) {
    List<Query> asked = context.history().get().job(version).deferredQueries();
    try (var spool = new RecordSpool(input.sumsBytes / 8)) {
      List<UniqueWindows.Answer> answers =
          IntStream.range(0, asked.size())
              .mapToObj(i -> queries.get(i).secondAnswer(asked.get(i), window.fromMs(), spool))
              .toList();
      SecondReadings left = withShortWindow(owed.without(window), window.fromMs(), answers);
      log.writeSecond(version, answers, window.isCorrection(), nextMs, left);
      owed = left;
    }
  }

  /** If its stragglers reach further back, that window's reading will find them before it too. */
  private SecondReadings withShortWindow(
      SecondReadings others, long windowMs, List<UniqueWindows.Answer> answers) {
    JobHistory history = context.history().get();
    long beforeMs = history.windowBefore(windowMs);
    return answers.stream().anyMatch(UniqueWindows.Answer::followsStragglers)
            && firstOwedFrom(beforeMs) == beforeMs
        ? others.plus(Run.ofWindow(beforeMs, windowMs, true))
        : others;
  }

  private SecondReadings owedAfter(Job job, List<UniqueWindows.Answer> answers) {
    boolean needsRecount =
        job.recounts() != Job.Recounts.OFF
            && answers.stream()
                .map(UniqueWindows.Answer::outcome)
                .filter(its -> !its.obstacle().equals(Optional.of(UnrecountableReason.TOO_LARGE)))
                .anyMatch(its -> !its.isComplete());
    Run own = Run.ofWindow(nextMs, nextMs + job.windowLengthMs(), false);
    return withShortWindow(needsRecount ? owed.plus(own) : owed, nextMs, answers);
  }

  /** The first window from a time on that has such a query, or else the latest version's first. */
  private long firstOwedFrom(long timeMs) {
    JobHistory history = context.history().get();
    for (JobManifest each : history.versionsHere()) {
      Job job = history.outline(each);
      long fromMs = Math.max(timeMs, each.firstWindowMs());
      while (each.isLeadIn(job, fromMs)) {
        fromMs += job.windowLengthMs();
      }
      if (each.equals(history.latest())
          || (!job.deferredQueries().isEmpty() && fromMs < history.endMs(each))) {
        return fromMs;
      }
    }
    throw new IllegalStateException("A job has a latest version");
  }

  /** A sealed ledger lists every later window, though this node may not yet know where it ends. */
  private long settledBeforeMs(JobHistory history, JobManifest of) {
    long settledMs = Math.min(host.settledBeforeMs(of), history.endMs(of));
    boolean endIsUnknown = settledMs > nowMs() + history.outline(of).windowLengthMs();
    return endIsUnknown || history.outline(of).deferredQueries().isEmpty() ? 0 : settledMs;
  }

  private void begin(JobManifest next) {
    if (input == null) {
      var setup =
          new UniqueInput.Setup(
              context.kafka(),
              context.admin(),
              context.history(),
              context.source(),
              this::pace,
              this::gaps,
              Optional.empty());
      input = new UniqueInput(setup, threads, context.heapFor(HeapShare.UNIQUE));
    }
    if (!next.equals(version)) {
      queries.forEach(UniqueWindows::close);
      Job job = context.history().get().job(next);
      input.keepOnlyFor(job);
      queries = UniqueWindows.of(input, next);
      version = next;
    }
  }

  private void pace(Runnable step) {
    requireLead();
    spareCpu.accept(step);
  }

  private void requireLead() {
    if (isStopping || !host.publishesShardZero()) {
      throw new LeadLost();
    }
  }

  /** It publishes nothing if a result turns late meanwhile, since each row must say so. */
  private void publish(Job job) {
    long endMs = nextMs + job.windowLengthMs();
    if (triedMs != nextMs) {
      triedMs = nextMs;
      largeWrites = 0;
      tooLarge.clear();
    }
    awaitTurn();
    List<Boolean> late = lateness(job);
    try (var spool = new RecordSpool(input.sumsBytes / 8)) {
      List<UniqueWindows.Answer> answers =
          IntStream.range(0, queries.size())
              .mapToObj(query -> answer(query, late.get(query), spool))
              .toList();
      if (largeWrites == MOST_LARGE_WRITES) {
        tooLarge.add(largestOf(answers));
        largeWrites = 0;
        return;
      }
      long untilMs = awaitTurn();
      if (!lateness(job).equals(late)) {
        return;
      }
      SecondReadings left = owedAfter(job, answers);
      write(answers, left, untilMs);
      if (!lateness(job).equals(late)) {
        log.abort();
        return;
      }
      log.commit();
      owed = left;
      answers.forEach(answer -> report(answer.outcome()));
    }
    nextMs = endMs;
  }

  private UniqueWindows.Answer answer(int index, boolean late, RecordSpool spool) {
    Query query = context.history().get().job(version).deferredQueries().get(index);
    return tooLarge.contains(index)
        ? queries.get(index).givenUp(query, nextMs, late, UnrecountableReason.TOO_LARGE)
        : queries.get(index).answer(query, nextMs, late, spool);
  }

  private static int largestOf(List<UniqueWindows.Answer> answers) {
    return IntStream.range(0, answers.size())
        .boxed()
        .max(Comparator.comparingInt(index -> answers.get(index).rows()))
        .orElseThrow();
  }

  /** Its open transaction would hide the other queries' next results, so it must end in time. */
  private void write(List<UniqueWindows.Answer> answers, SecondReadings left, long untilMs) {
    boolean isLarge = answers.stream().mapToLong(UniqueWindows.Answer::rows).sum() >= MANY_ROWS;
    largeWrites += isLarge ? 1 : 0;
    log.write(
        version,
        nextMs,
        answers,
        left,
        () -> {
          if (isLarge && nowMs() > untilMs) {
            log.abort();
            throw new OutOfTime();
          }
        });
  }

  private List<Boolean> lateness(Job job) {
    var schedule = new DeadlineSchedule(job);
    return job.deferredQueries().stream()
        .map(query -> schedule.isLate(nextMs, query.deadlineMs(), nowMs()))
        .toList();
  }

  private void report(UniqueDecision.Outcome outcome) {
    Metric.UNIQUE_WINDOWS.counter(context.meters(), "" + outcome.isComplete()).increment();
    if (outcome.obstacle().isPresent()) {
      LOG.warn(
          "A query of low priority has no rows for the window at {}, and with `unique` may not be"
              + " exact until its `within` has passed: {}",
          Instant.ofEpochMilli(nextMs),
          outcome.obstacle().get().explanation());
    }
  }

  /** Waits until the other queries have their results, and gives their next close, some way off. */
  private long awaitTurn() {
    while (true) {
      requireLead();
      long nowMs = nowMs();
      JobHistory history = context.history().get();
      Job job = history.outline(history.at(nowMs));
      long lengthMs = job.windowLengthMs();
      long sinceCloseMs = nowMs - job.windowOf(nowMs);
      boolean isOver =
          sinceCloseMs >= Math.min(job.deadlineMs(), lengthMs / 2)
              || (!job.composes()
                  && host.settledBeforeMs(history.at(nowMs)) >= job.windowOf(nowMs));
      long latestMs =
          largeWrites > 0
              ? Math.min(job.deadlineMs(), lengthMs / 2) + lengthMs / 5
              : lengthMs - Math.min(CLEAR_OF_CLOSE_MS, lengthMs * 3 / 10);
      if (isOver && sinceCloseMs <= latestMs) {
        return job.windowOf(nowMs) + lengthMs;
      }
      WorkerThread.rest(IDLE_MS);
    }
  }

  private void letGo() {
    queries.forEach(UniqueWindows::close);
    queries = List.of();
    version = null;
    if (input != null) {
      input.close();
      input = null;
    }
  }

  /** It stops at its next step of reading, and never inside a transaction. */
  @Override
  public void wakeUp() {
    isStopping = true;
  }

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  @Override
  public void finish() {
    log.close();
    letGo();
  }
}
