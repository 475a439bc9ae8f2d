package dev.weir.engine.unique;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.unique.LanePositions.Position;
import dev.weir.engine.unique.UniqueResultLog.Ending;
import dev.weir.engine.unique.UniqueResultLog.Move;
import dev.weir.engine.unique.UniqueWindows.Answer;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes one {@link Lane}'s windows in order, on a thread of its own. */
final class LanePublisher implements WorkerThread.Task {
  private static final Logger LOG = LoggerFactory.getLogger(LanePublisher.class);
  private static final long SECOND_READINGS_APART_MS = 2000;

  /** A broker's failure moves the lead for a moment, which is no reason to read the ids again. */
  private static final long IDS_KEPT_MS = 60_000;

  /**
   * Nobody can read past an open transaction. So none begins this soon before a close, which leaves
   * the next publisher time to abort it if this one dies.
   */
  private static final long CLEAR_OF_CLOSE_MS = 3000;

  /** A window with fewer rows waits for a faster link, and is never given up. */
  private static final int MANY_ROWS = 20_000;

  /** All but the first begin just after a close. The largest result is then given up. */
  private static final int MOST_SHORT_WRITES = 3;

  /**
   * What all of a node's lanes have in common.
   *
   * @param spareCpu runs one step of work, or else rests in its place
   * @param threads how many each may read with
   */
  record Shared(
      NodeContext context,
      UniquePublisher.Host host,
      UniqueResultLog log,
      LaneWindows windows,
      Consumer<Runnable> spareCpu,
      int threads,
      BooleanSupplier isStopping) {

    void requireLead() {
      if (isStopping.getAsBoolean() || !host.publishesShardZero()) {
        throw new LeadLost();
      }
    }
  }

  static final class LeadLost extends KafkaException {
    private static final long serialVersionUID = 1;
  }

  private final Shared shared;
  private final NodeContext context;
  private final Lane lane;
  private final LaneInput input;
  private final LaneMender mender;
  private final Failures failures = new Failures();
  private final LanePace pace = new LanePace();

  /** The start of the first window that it owes, while its node leads. */
  private volatile long nextMs = JobHistory.OPEN_END;

  private long readsAgainAtMs;
  private long ledMs;

  // Of the window that it owes: the writes that were cut short, and the queries given up.
  private long triedMs;
  private int shortWrites;
  private final Set<Query> unwritten = new HashSet<>();

  LanePublisher(Shared shared, Lane lane) {
    this.shared = shared;
    context = shared.context();
    this.lane = lane;
    input = new LaneInput(shared, lane);
    mender = new LaneMender(shared, lane, input);
  }

  /** For any thread. */
  long nextMs() {
    return nextMs;
  }

  LanePace pace() {
    return pace;
  }

  /** For any thread. */
  long idBytes() {
    return input.idBytes();
  }

  private long nowMs() {
    return context.clock().nowMs();
  }

  @Override
  public void step() {
    try {
      Optional<Position> position = shared.log().positionOf(lane);
      if (!shared.host().publishesShardZero()) {
        standBy();
      } else if (position.isEmpty() || !lead(position.get())) {
        WorkerThread.rest(UniquePublisher.IDLE_MS);
      }
    } catch (InterruptException | LeadLost e) {
      LOG.debug("It no longer leads, or the node is stopping", e);
    } catch (AuthorizationException e) {
      throw e;
    } catch (KafkaException | UncheckedIOException e) {
      List<String> names = names();
      if (e instanceof UncheckedIOException) {
        input.close();
      }
      failures.note(names, e, nowMs());
    }
  }

  private List<String> names() {
    return input.queries().stream().map(Query::name).toList();
  }

  private void standBy() {
    pace.rests();
    nextMs = JobHistory.OPEN_END;
    if (nowMs() - ledMs > IDS_KEPT_MS) {
      input.close();
    }
    WorkerThread.rest(UniquePublisher.IDLE_MS);
  }

  /** False if it had no window to publish. */
  private boolean lead(Position position) {
    ledMs = nowMs();
    nextMs = shared.windows().firstFrom(position.nextMs(), lane);
    if (nextMs != JobHistory.OPEN_END) {
      JobHistory history = context.history().get();
      JobManifest version = history.at(nextMs);
      long settledMs = settledBeforeMs(history, version);
      if (nextMs < settledMs && shared.windows().lanesOf(version).contains(lane)) {
        input.begin(version);
        pace.begins(names(), nextMs, history.outline(version).windowLengthMs(), nowMs());
        input.read(nextMs, settledMs, true);
        publish(version, position);
        failures.clear();
        return true;
      }
    }
    pace.rests();
    if (nowMs() >= readsAgainAtMs) {
      readAgain(position);
    } else if (nextMs == JobHistory.OPEN_END) {
      input.close();
    }
    return false;
  }

  /** A sealed ledger lists every later window, though this node may not yet know where it ends. */
  private long settledBeforeMs(JobHistory history, JobManifest of) {
    long settledMs = Math.min(shared.host().settledBeforeMs(of), history.endMs(of));
    return settledMs > nowMs() + history.outline(of).windowLengthMs() ? 0 : settledMs;
  }

  /**
   * Going back costs the ids, so new windows wait meanwhile, and then have four times as long to
   * themselves. So they do if it fails.
   */
  private void readAgain(Position position) {
    long beganMs = nowMs();
    try {
      mender.mend(position);
    } finally {
      readsAgainAtMs = nowMs() + Math.max(SECOND_READINGS_APART_MS, 4 * (nowMs() - beganMs));
    }
  }

  /** It publishes nothing if a result turns late meanwhile, since each row must say so. */
  private void publish(JobManifest version, Position position) {
    Job job = context.history().get().outline(version);
    long endMs = nextMs + job.windowLengthMs();
    if (triedMs != nextMs) {
      triedMs = nextMs;
      shortWrites = 0;
      unwritten.clear();
    }
    awaitTurn();
    var schedule = new DeadlineSchedule(job);
    long begunMs = nowMs();
    try (var spool = input.newSpool()) {
      List<Answer> answers =
          input.answers(
              (sums, query) -> {
                boolean late = schedule.isLate(nextMs, query.deadlineMs(), begunMs);
                return unwritten.contains(query)
                    ? sums.givenUp(query, nextMs, late, UnrecountableReason.TOO_LARGE)
                    : sums.answer(query, nextMs, late, spool);
              });
      if (!input.isSound(nextMs, endMs)) {
        WorkerThread.rest(UniquePublisher.IDLE_MS);
        return;
      }
      awaitTurn();
      BooleanSupplier isRight = () -> answers.stream().allMatch(its -> isRight(its, schedule));
      if (!isRight.getAsBoolean()) {
        return;
      }
      boolean isPutOff = !unwritten.isEmpty() || input.lacksHeap();
      var owed = mender.owedAfter(position.owed(), nextMs, answers, isPutOff);
      var move = new Move(lane, version, position, new Position(endMs, owed));
      Ending ending = shared.log().write(move, answers, this::awaitTurn, isRight);
      if (ending == Ending.COMMITTED) {
        answers.forEach(this::report);
        if (answers.stream().noneMatch(its -> its.isStoppedBy(UnrecountableReason.INPUT_DELETED))) {
          pace.covered(job.windowLengthMs(), nowMs());
        }
      } else if (ending == Ending.CUT_SHORT) {
        noteShortWrite(answers);
      }
    }
  }

  private boolean isRight(Answer answer, DeadlineSchedule schedule) {
    return answer.outcome().late() == schedule.isLate(nextMs, answer.query().deadlineMs(), nowMs());
  }

  private void noteShortWrite(List<Answer> answers) {
    if (++shortWrites >= MOST_SHORT_WRITES) {
      Answer largest = answers.stream().max(Comparator.comparingInt(Answer::rows)).orElseThrow();
      if (answers.stream().mapToLong(Answer::rows).sum() >= MANY_ROWS) {
        unwritten.add(largest.query());
        shortWrites = 0;
      } else {
        throw new KafkaException("Kafka is too slow to take their rows between two closes");
      }
    }
  }

  private void report(Answer answer) {
    UniqueDecision.Outcome outcome = answer.outcome();
    Metric.UNIQUE_WINDOWS.counter(context.meters(), "" + outcome.isComplete()).increment();
    String query = answer.query().name();
    Instant start = Instant.ofEpochMilli(nextMs);
    if (unwritten.contains(answer.query())) {
      LOG.warn(
          "Query {} has no rows for the window at {}: Kafka could not take them between two closes."
              + " They follow in a recount, unless recounts are off",
          query,
          start);
    } else if (outcome.obstacle().isPresent()) {
      LOG.warn(
          "Query {}, of low priority, has no rows for the window at {}, and with `unique` may not"
              + " be exact until its `within` has passed: {}",
          query,
          start,
          outcome.obstacle().get().explanation());
    }
  }

  /**
   * Waits until the other queries have their results. It gives the time, some way off, from which
   * an open transaction would delay their next ones.
   */
  private long awaitTurn() {
    while (true) {
      shared.requireLead();
      long nowMs = nowMs();
      JobHistory history = context.history().get();
      Job job = history.outline(history.at(nowMs));
      long lengthMs = job.windowLengthMs();
      long sinceCloseMs = nowMs - job.windowOf(nowMs);
      long longestCloseMs = Math.min(job.deadlineMs(), lengthMs / 2);
      boolean isOver =
          sinceCloseMs >= longestCloseMs
              || (!job.composes()
                  && shared.host().settledBeforeMs(history.at(nowMs)) >= job.windowOf(nowMs));
      long latestMs =
          shortWrites > 0
              ? longestCloseMs + lengthMs / 5
              : lengthMs - Math.min(CLEAR_OF_CLOSE_MS, lengthMs * 3 / 10);
      if (isOver && sinceCloseMs <= latestMs) {
        return job.windowOf(nowMs) + lengthMs + longestCloseMs / 4;
      }
      WorkerThread.rest(UniquePublisher.IDLE_MS);
    }
  }

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  @Override
  public void finish() {
    input.close();
  }
}
