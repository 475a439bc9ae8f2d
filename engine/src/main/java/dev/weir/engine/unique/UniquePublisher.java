package dev.weir.engine.unique;

import dev.weir.core.loss.InputGaps;
import dev.weir.engine.InputFindings.SlowLane;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the queries of low priority, under every version of the job. It works on the node that
 * publishes shard 0, in spare CPU, on windows that the mergers have published. It holds the claim,
 * and runs a {@link LanePublisher} for each lane. If two nodes both try, the {@link
 * UniqueResultLog}'s fencing stops one.
 */
public final class UniquePublisher implements WorkerThread.Task {
  private static final Logger LOG = LoggerFactory.getLogger(UniquePublisher.class);
  static final long IDLE_MS = 100;
  private static final long WARNINGS_APART_MS = 300_000;

  /** What it needs of its node. For any thread. */
  public interface Host {
    /** Whether it may soon be asked to lead. */
    boolean mergesShardZero();

    boolean publishesShardZero();

    /** Every window of a version that starts before this has been published by its mergers. */
    long settledBeforeMs(JobManifest version);

    /** Those of a set of sources; empty until it has looked. */
    Optional<InputGaps> inputGaps(long sources);

    /** Whether those gaps allow for all that happened before a {@link System#nanoTime}. */
    boolean hasComparedSince(long timeNs, long sources);
  }

  private final NodeContext context;
  private final LanePublisher.Shared shared;
  private final Map<Lane, LanePublisher> lanes = new ConcurrentHashMap<>();
  private final List<WorkerThread> workers = new ArrayList<>();
  private final Failures failures = new Failures();
  private volatile boolean isStopping;
  private long warnedMs;

  /**
   * Makes no connection yet.
   *
   * @param spareCpu runs one step of work, or else rests in its place
   */
  public UniquePublisher(NodeContext context, Host host, Consumer<Runnable> spareCpu, int threads) {
    this.context = context;
    shared =
        new LanePublisher.Shared(
            context,
            host,
            new UniqueResultLog(context),
            new LaneWindows(context.history()),
            spareCpu,
            threads,
            () -> isStopping);
    Metric.UNIQUE_ID_BYTES.gauge(
        context.meters(), () -> lanes.values().stream().mapToLong(LanePublisher::idBytes).sum());
  }

  /** Since the end of the oldest window that it owes. For any thread. */
  public double behindSeconds() {
    long nowMs = context.clock().nowMs();
    long owedMs = lanes.values().stream().mapToLong(LanePublisher::nextMs).reduce(nowMs, Math::min);
    JobHistory history = context.history().get();
    return Math.max(0, nowMs - owedMs - history.outline(history.at(owedMs)).windowLengthMs()) / 1e3;
  }

  /** Those that are losing ground. For any thread. */
  public List<SlowLane> slowLanes() {
    long nowMs = context.clock().nowMs();
    return lanes.values().stream()
        .flatMap(lane -> lane.pace().ifLosingGround(nowMs).stream())
        .toList();
  }

  private void warnOfSlowLanes() {
    long nowMs = context.clock().nowMs();
    if (nowMs - warnedMs >= WARNINGS_APART_MS) {
      for (SlowLane lane : slowLanes()) {
        warnedMs = nowMs;
        LOG.warn(
            "Queries of low priority are losing ground. {} {}", lane.describe(), SlowLane.REMEDY);
      }
    }
  }

  @Override
  public void step() {
    UniqueResultLog log = shared.log();
    warnOfSlowLanes();
    try {
      if (shared.host().mergesShardZero()) {
        log.keepReady();
      }
      if (shared.host().publishesShardZero()) {
        context.history().get().versionsHere().forEach(this::startLanesOf);
        log.lead();
      } else {
        log.standBy();
      }
      failures.clear();
      WorkerThread.rest(IDLE_MS);
    } catch (InterruptException stopping) {
      LOG.debug("The node is stopping");
    } catch (AuthorizationException e) {
      throw e;
    } catch (KafkaException e) {
      log.resign();
      failures.note(List.of(), e, context.clock().nowMs());
    }
  }

  private void startLanesOf(JobManifest version) {
    for (Lane lane : shared.windows().lanesOf(version)) {
      if (!lanes.containsKey(lane)) {
        lanes.put(lane, new LanePublisher(shared, lane));
        workers.add(context.start("unique-lane", lanes.get(lane)));
      }
    }
  }

  /** Each lane stops at its next step of reading, and never while it is sending rows. */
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
    isStopping = true;
    workers.forEach(WorkerThread::stop);
    try {
      shared.log().close();
    } finally {
      workers.forEach(WorkerThread::abandon);
      workers.forEach(WorkerThread::close);
    }
  }
}
