package dev.weir.engine.arrival;

import dev.weir.core.arrival.AcceptedCuts;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.CutPlace;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.Misreading;
import dev.weir.core.merge.MergeDecision;
import dev.weir.engine.InputConnection;
import dev.weir.engine.InputSource;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.LeaderOffsetsProbe;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.InterruptException;

/**
 * An input with windows by arrival. While it is open it takes part in cutting the topic, and it
 * gives connections that read the topic by those cuts.
 */
public final class ArrivalWindowInput implements InputSource {
  private static final long CUT_PROPAGATION_MS = 100;
  private static final long PATIENCE_MS = 5000;
  private static final long OLD_CUTS_PATIENCE_MS = 1000;

  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final InputSourceContext setup;
  private InputOffsetLookups offsets;
  private CutsTopic cuts;

  private ArrivalWindowInput(InputSourceContext setup) {
    this.setup = setup;
  }

  /**
   * Returns once the boundaries that have been missed so far are cut, since until then no later
   * window can be read.
   */
  public static ArrivalWindowInput open(InputSourceContext setup) {
    ArrivalWindowInput input = new ArrivalWindowInput(setup);
    try {
      input.start();
    } catch (RuntimeException e) {
      input.close();
      throw e;
    }
    return input;
  }

  /** It has an admin client of its own, so that no other question holds up a cut. */
  private void start() {
    Admin admin = ProvenAdmin.prompt(setup.kafka());
    closers.push(() -> admin.close(Duration.ZERO));
    var leaders = new LeaderOffsetsProbe(setup.kafka(), setup.partitions().at(0).topic());
    closers.push(leaders::close);
    offsets = new InputOffsetLookups(admin, setup.partitions(), leaders);
    TopicLeaders input = KafkaFutures.await(leaders.prove(TopicLeadersProbe.USUAL_PATIENCE));
    cuts = new CutsTopic(setup);
    try {
      cuts.catchUp(input.partitions());
    } catch (RuntimeException e) {
      cuts.finish();
      throw e;
    }
    run("cuts", cuts);
    new LostCutRestorer(setup, cuts).restoreIfLost(input);
    EndsAwaitingCut awaiting = new EndsAwaitingCut();
    run("cutter", new BoundaryCutter(setup, leaders, cuts, awaiting));
    MissedBoundaryCutter missed = new MissedBoundaryCutter(setup, offsets, cuts, awaiting);
    missed.catchUp();
    run("missed-cuts", missed);
  }

  private void run(String name, WorkerThread.Task task) {
    closers.push(new WorkerThread(name, task, setup.failure())::abandon);
  }

  @Override
  public InputConnection connect() {
    return new ArrivalConnection(setup, offsets, cuts);
  }

  @Override
  public WindowEdges edgesOfResult(MergeDecision result, long windowEndMs) {
    long windowMs = result.windowMs();
    long dueMs = cuts.schedule().missedMs(windowEndMs) + CUT_PROPAGATION_MS;
    long waitMs = Math.min(CUT_PROPAGATION_MS, dueMs - setup.clock().nowMs());
    AcceptedCuts latest = cuts.await(now -> now.reaches(windowEndMs), waitMs);
    AcceptedCuts accepted = recalled(latest, windowMs, windowEndMs);
    LongFunction<CutDoubt> doubtAt =
        ms -> ms == windowMs ? accepted.doubtAt(ms) : accepted.doubtAtEndOf(result.used(), ms);
    return edges(accepted, windowMs, windowEndMs, doubtAt);
  }

  /** Live windows wait meanwhile, so if old cuts are slow to come a result says it lacks them. */
  private AcceptedCuts recalled(AcceptedCuts latest, long fromMs, long toMs) {
    if (IntStream.range(0, latest.partitions().size())
        .noneMatch(p -> cuts.hadNoRoomFor(p, fromMs))) {
      return latest;
    }
    try {
      return cuts.backlog().await(fromMs, toMs, OLD_CUTS_PATIENCE_MS).orElse(latest);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  @Override
  public WindowEdges edgesOfRecount(long windowMs, long windowEndMs) {
    AcceptedCuts accepted = cuts.await(now -> now.reaches(windowEndMs), PATIENCE_MS);
    return edges(accepted, windowMs, windowEndMs, this::doubtAt);
  }

  @Override
  public CutDoubt doubtAt(long boundaryMs) {
    return pastCutsAt(boundaryMs).stream()
        .map(CutPlace::doubt)
        .reduce(CutDoubt.NONE, CutDoubt::plus);
  }

  @Override
  public List<CutPlace> cutsAt(int source, long boundaryMs) {
    boolean isToCome = boundaryMs > setup.clock().nowMs() && !cuts.accepted().reaches(boundaryMs);
    return isToCome ? List.of() : pastCutsAt(boundaryMs);
  }

  private List<CutPlace> pastCutsAt(long boundaryMs) {
    JobHistory history = setup.history().get();
    int cutter = history.at(boundaryMs - 1).jobVersion();
    boolean mayOmitDoubt =
        boundaryMs > history.first().firstWindowMs()
            && history.unverified().has(Misreading.UNCERTAIN_CUT, cutter, boundaryMs - 1);
    return cuts.past().cutsAt(boundaryMs, mayOmitDoubt);
  }

  private static WindowEdges edges(
      AcceptedCuts accepted, long fromMs, long toMs, LongFunction<CutDoubt> doubtAt) {
    boolean byTimestamps = !accepted.wasReadAt(fromMs) || !accepted.wasReadAt(toMs);
    return new WindowEdges(byTimestamps, doubtAt.apply(fromMs), doubtAt.apply(toMs));
  }

  @Override
  public long lostByMs(int source) {
    return cuts.accepted().lossMs() - 1;
  }

  @Override
  public void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
