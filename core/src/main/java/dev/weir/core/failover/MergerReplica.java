package dev.weir.core.failover;

import static dev.weir.core.failover.ReplicaState.ABORTING;
import static dev.weir.core.failover.ReplicaState.CATCHING_UP;
import static dev.weir.core.failover.ReplicaState.CLAIMING;
import static dev.weir.core.failover.ReplicaState.COMMITTING;
import static dev.weir.core.failover.ReplicaState.LEADER;
import static dev.weir.core.failover.ReplicaState.STANDBY;

import dev.weir.core.failover.Heartbeat.Sign;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.UnreadablePartialException;
import dev.weir.core.sample.LossNote;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * One of a shard's two mergers, which take turns at {@link Leadership}. Both replicas read every
 * partial, and draft every result that is not long. The leader publishes. The standby claims the
 * shard if the leader's heartbeats stop, or if the leader leaves a due window alone. So a takeover
 * waits for no consumer group, and is as quick on a Kafka with stock settings.
 *
 * <p>One thread calls {@link #step} and {@link #failed}. The other methods are for any thread.
 */
public final class MergerReplica {

  /**
   * A gap this long between steps means that the process or the log was stalled. It must be longer
   * than publishing ever takes, or a late window would never be given up.
   */
  private static final long STALL_MS = 5000;

  private static final long LEDGER_TIMEOUT_MS = 5000;

  private static final long WATCH_MS = 20;
  private static final long IDLE_MS = 500;

  /** From this long before a close, records are taken as soon as they come. */
  private static final long ALERT_MS = 1000;

  /** The longest after a close that a leader's heartbeats stay frequent for a composer's sake. */
  private static final long LONGEST_COMPOSING_MS = 3000;

  /** A standby stops counting silence this much sooner, since their clocks differ a little. */
  private static final long COMPOSING_MARGIN_MS = 200;

  /** A leader that has published nothing in so much work is stuck. It outlasts any request. */
  private static final long LONGEST_WORK_MS = 30_000;

  /**
   * What a replica is given.
   *
   * @param startedMs when its node started
   * @param seed for the jitter of its backoff
   */
  public record Setup(
      String node,
      CompiledJob compiled,
      Merger.Settings settings,
      long firstWindowMs,
      long startedMs,
      long seed) {}

  /** Is told of the changes that an operator or a test would want to know about. */
  public interface Observer {
    void changed(ReplicaState from, ReplicaState to);

    void published(Result result, MergeDecision decision);

    /** The ledger shows that a commit took effect, although its request failed. */
    default void publishedAfterAll(Result result, MergeDecision decision) {}

    /** It begins to leave partials out, as {@link MergerOverload} says. */
    default void overloaded() {}

    /** It has no memory for a partial of a window, whose input will be missing. */
    default void lacksMemory(long windowMs) {}

    /** A long window's sums were begun again at its close, after so many partials were added. */
    default void addedAgain(int partials) {}

    void corruptPartial(long offset);
  }

  private final Setup setup;
  private final DeadlineSchedule schedule;
  private final boolean composes;
  private final ShardLog log;
  private final Observer observer;
  private final FailureDetector detector;
  private final Leadership leadership;
  private final LeaderShare share;
  private final MergerOverload overload;
  private final GapReporter gapReporter;
  private final ShardLog.Listener records = new Records();

  private volatile List<String> replicas;
  private volatile Merger.Settings settings;
  private volatile List<Gap> contested = List.of();
  private volatile long owedSinceMs = Long.MAX_VALUE;
  private volatile Set<Sign> rivalSigns = Set.of();
  private volatile long busySinceMs = Long.MAX_VALUE;

  /** When it made a commit that it has yet to see in the ledger, and so has its standby. */
  private volatile long unseenCommitMs = Long.MAX_VALUE;

  private volatile boolean hasLongWindows;
  private volatile int tailStrata;
  private volatile boolean expectsLongWindows;
  private volatile double rowsKeptShare = 1;
  private volatile Map<Long, Map<Integer, LeaderWindowOffsets>> edgesToRelay = Map.of();

  private PublicationLedger ledgerAtStart;
  private Merger merger;
  private ResultPublisher publisher;
  private FencedLog.Reply ledgerEnd;
  private long ledgerTimeoutAtMs = Long.MAX_VALUE;
  private String claimant = "";
  private long ownClaimOffset = -1;
  private long steppedMs;
  private long ledgerMovedMs;

  /** The replicas are the names of the nodes that now merge this shard, the senior first. */
  public MergerReplica(Setup setup, List<String> replicas, ShardLog log, Observer observer) {
    this.setup = setup;
    this.replicas = replicas;
    settings = setup.settings();
    this.log = log;
    this.observer = observer;
    schedule = new DeadlineSchedule(setup.compiled().job());
    composes = setup.settings().shard() == 0 && setup.compiled().job().composes();
    detector = new FailureDetector(setup.node());
    leadership = new Leadership(log, new Turns(), setup.seed());
    share = new LeaderShare(setup.settings().shard(), schedule);
    overload = new MergerOverload(schedule.windowLengthMs());
    gapReporter = new GapReporter(setup.settings().shard(), schedule);
    ledgerAtStart = PublicationLedger.startingAt(setup.firstWindowMs());
  }

  /** Does what is due. It blocks only inside the log's methods. */
  public void step() {
    if (state() == CATCHING_UP) {
      catchUp();
    } else if (leadership.isWaiting()) {
      leadership.advance();
    } else {
      unlessUnreadable(this::serve);
    }
  }

  /** Tells it that the log, or its spool, threw during a step. */
  public void failed() {
    ledgerEnd = null;
    ledgerTimeoutAtMs = Long.MAX_VALUE;
    if (state() != CATCHING_UP) {
      merger.wasInterrupted(log.nowMs());
    }
    leadership.failed();
  }

  /** A partial's sums are parsed only when they are added, which may be long after it came. */
  private void unlessUnreadable(Runnable adding) {
    try {
      adding.run();
    } catch (UnreadablePartialException e) {
      merger.discard(e.partial()).forEach(observer::corruptPartial);
    }
  }

  private void catchUp() {
    log.inputStatus(); // Asked now, so that the answer has come when it is needed.
    if (ledgerEnd == null) {
      ledgerEnd = log.ledgerEnd();
    }
    OptionalLong end = ledgerEnd.value();
    if (end.isPresent() && hasReadLedgerTo(end.getAsLong())) {
      log.followPartials(ledgerAtStart.resumeOffset());
      merger = new Merger(setup.compiled(), settings, ledgerAtStart, 0, setup.startedMs());
      publisher = new ResultPublisher(merger, leadership, log, observer);
      merger.spillsTo(log.spool());
      merger.limitDecisionsTo(log.largestRecordBytes());
      merger.windowsAreByArrivalIn(log::isByArrival);
      owedSinceMs = merger.owedSinceMs();
      leadership.caughtUp();
    }
  }

  private boolean hasReadLedgerTo(long offset) {
    ledgerTimeoutAtMs = Math.min(ledgerTimeoutAtMs, log.nowMs() + LEDGER_TIMEOUT_MS);
    if (log.ledgerPosition() < offset) {
      log.poll(WATCH_MS, records);
    }
    if (log.ledgerPosition() >= offset) {
      ledgerTimeoutAtMs = Long.MAX_VALUE;
      return true;
    }
    if (log.nowMs() > ledgerTimeoutAtMs) {
      failed();
    }
    return false;
  }

  private void serve() {
    long nowMs = log.nowMs();
    if (nowMs - steppedMs > STALL_MS || log.reconnectedMs() > steppedMs) {
      merger.wasInterrupted(nowMs);
    }
    if (log.reconnectedMs() > steppedMs) {
      overload.wasCutOff();
    }
    steppedMs = nowMs;
    Merger.Settings sizes = settings;
    merger.resize(sizes.room(), sizes.maxBytes());
    leadership.advance();
    if (leadership.hasDroppedClaim()) {
      claim();
      return;
    }
    boolean mayClaim =
        state() == STANDBY && !(leadership.yields(nowMs) && detector.mayHaveRival(nowMs));
    if (mayClaim && (detector.leaderIsSilent() || (inherits() && !detector.hasRival(nowMs)))) {
      claim();
      return;
    }
    if (mayClaim
        && mayHaveLongWindows()
        && share.isTurn(replicas, detector.readToMs(), owedSinceMs, nowMs)) {
      claim();
      return;
    }
    Optional<InputStatus> input = log.inputStatus();
    if (input.isEmpty()) {
      busySinceMs = Long.MAX_VALUE;
      log.poll(WATCH_MS, records);
      return;
    }
    tellMerger(input.get());
    merger.rewind(nowMs).ifPresent(log::followPartials);
    if (!publisher.keepsDraft()) {
      askForEdges(nowMs);
    }
    Optional<Long> due = publisher.takeRewrite().or(() -> merger.due(nowMs, detector.readToMs()));
    log.holdPartials(due.isPresent() && merger.isFull());
    long nextMs = due.orElse(merger.ledger().settledBeforeMs());
    boolean knowsNeighbours = merger.meetNeighbours(nextMs, nowMs, log::decidedAt);
    hasLongWindows = merger.hasLongWindows();
    busySinceMs =
        due.isPresent() && state() == LEADER ? Math.min(busySinceMs, nowMs) : Long.MAX_VALUE;
    if (due.isEmpty()) {
      merger.expectRivals(contested, nowMs);
      if (state() == LEADER) {
        gapReporter.report(merger, detector.readToMs(), nowMs).ifPresent(log::report);
      }
      idle(nowMs);
      return;
    }
    if (!knowsNeighbours && schedule.isLate(nextMs, nowMs)) {
      log.poll(WATCH_MS, records);
      return;
    }
    if (state() != LEADER) {
      standBy(due.get(), mayClaim, nowMs);
    } else if (merger.hasLongWindows()) {
      log.inTurn(() -> publisher.publish(due.get()));
    } else {
      publisher.publish(due.get());
    }
  }

  private void tellMerger(InputStatus input) {
    merger.inputWasReplaced(input.replacedMs(), input.partitions());
    merger.sourcesHave(input.gaps());
    merger.inputHas(input.partitions());
    merger.inputIsReplicated(input.isReplicated());
    if (!publisher.keepsDraft()) {
      merger.transactionsAreCheckedTo(input.transactionsCheckedToMs());
    }
    if (input.hasTransactions()) {
      merger.inputHasTransactions();
    }
  }

  /**
   * A standby serializes the result too, so that it is ready to take over and its code is compiled.
   * But a long one would take the CPU from the shards that its node leads, just when they need it.
   * So it drafts that only while it waits to be sure that the leader is dead.
   */
  private void standBy(long windowMs, boolean mayClaim, long nowMs) {
    if (!merger.hasLongWindows()) {
      publisher.render(merger.draft(windowMs));
    } else if (detector.leaderIsInDoubt()) {
      merger.draft(windowMs);
    }
    if (mayClaim
        && !detector.leaderIsBusy()
        && merger.standbyShouldPublish(windowMs, detector.knowsOfLeaderUntilMs(nowMs))) {
      claim();
    } else {
      log.poll(WATCH_MS, records);
    }
  }

  /** Only the windows that can be given up next are relayed, to keep heartbeats small. */
  private void askForEdges(long nowMs) {
    Map<Long, Map<Integer, LeaderWindowOffsets>> urgent = new TreeMap<>();
    for (LeaderWindowOffsets.Request request : merger.edgesWanted(nowMs)) {
      long windowMs = request.windowMs();
      Map<Integer, LeaderWindowOffsets> found = log.edges(request);
      merger.hear(windowMs, found);
      if (windowMs == merger.ledger().settledBeforeMs() || !schedule.isLate(windowMs, nowMs)) {
        urgent.put(windowMs, found);
      }
    }
    edgesToRelay = urgent;
  }

  /** Waits for records, but no longer than to the next step of a close. */
  private void idle(long nowMs) {
    long openWindowMs = setup.compiled().job().windowOf(nowMs);
    long lastEnded = openWindowMs - schedule.windowLengthMs();
    if (!merger.ledger().has(lastEnded) && !schedule.isLate(lastEnded, nowMs)) {
      long countsFromMs = merger.countsFromMs(lastEnded);
      long untilMs = nowMs < countsFromMs ? countsFromMs : schedule.cutoffMs(lastEnded);
      untilMs = Math.min(untilMs, gapReporter.nextMs(nowMs));
      log.poll(Math.max(WATCH_MS, Math.min(IDLE_MS, untilMs - nowMs)), records);
      return;
    }
    long untilEndMs = schedule.endMs(openWindowMs) - nowMs;
    rehearse(openWindowMs, untilEndMs);
    if (nowMs < alertSinceMs(nowMs) && untilEndMs > IDLE_MS + ALERT_MS) {
      log.letGather(IDLE_MS);
    }
    log.poll(Math.min(IDLE_MS, untilEndMs), records);
  }

  /** That of a long window takes a while, so it begins only while the close is far off. */
  private void rehearse(long windowMs, long untilEndMs) {
    if (!merger.hasLongWindows()) {
      if (untilEndMs > Math.min(ALERT_MS, schedule.windowLengthMs() / 2)) {
        merger.rehearsal(windowMs).ifPresent(publisher::render);
      }
    } else if (untilEndMs > schedule.windowLengthMs() / 4) {
      merger
          .rehearsal(windowMs)
          .ifPresent(draft -> log.rehearse(draft.result(), publisher.decide(draft)));
    }
  }

  /**
   * The time from which heartbeats are frequent. That is while a result is owed, or soon will be of
   * a long window. In the shard whose leader composes, it is also until the composed windows of the
   * last close are due.
   */
  private long alertSinceMs(long nowMs) {
    long commitMs = unseenCommitMs;
    if (state().leads() && isRecent(commitMs, nowMs)) { // Its standby still counts its heartbeats.
      return Math.min(owedSinceMs, schedule.windowOf(commitMs));
    }
    return nowMs < composingUntilMs(nowMs)
        ? Math.min(owedSinceMs, schedule.windowOf(nowMs))
        : alertForCloseMs();
  }

  private long alertForCloseMs() {
    boolean isEarly =
        state().leads() ? mayHaveLongWindows() : rivalSigns.contains(Sign.IS_ALERT_EARLY);
    return owedSinceMs - (isEarly ? Math.min(ALERT_MS, schedule.windowLengthMs() / 5) : 0);
  }

  /** 0 if it has no composer beside it, or its version of the job has not begun or is finished. */
  private long composingUntilMs(long nowMs) {
    long closeMs = schedule.windowOf(nowMs);
    return composes && owedSinceMs <= schedule.endMs(closeMs)
        ? closeMs + Math.min(schedule.deadlineMs(), LONGEST_COMPOSING_MS)
        : 0;
  }

  /**
   * Until when this standby would notice the death of the leader's node, even though the last close
   * is published; 0 if it would not.
   */
  public long watchesLeaderUntilMs(long nowMs) {
    return state() == STANDBY && rivalSigns.contains(Sign.STAYS_ALERT)
        ? composingUntilMs(nowMs)
        : 0;
  }

  /** Whether the claim is this node's own, or is vacant and this is the senior replica. */
  private boolean inherits() {
    List<String> nodes = replicas;
    return claimant.equals(setup.node())
        || (!nodes.contains(claimant) && nodes.get(0).equals(setup.node()));
  }

  private void claim() {
    busySinceMs = Math.min(busySinceMs, log.nowMs());
    leadership.claim(() -> log.claim(setup.node()));
  }

  /** Whether the current result was aborted only so that it can be written again, marked late. */
  public boolean isMarkingLate() {
    return state() == ABORTING && publisher.hasRewrite();
  }

  private void settle(PublicationLedger ledger) {
    merger.settle(ledger, log.nowMs());
    int inVain = merger.takeAddedInVain();
    if (inVain > 0 && merger.hasLongWindows()) {
      observer.addedAgain(inVain);
    }
    boolean mayLeaveOut = merger.hasLongWindows() && !setup.settings().waitsForAll();
    boolean wasOverloaded = overload.isOverloaded();
    overload.published(mayLeaveOut && !overload.wasIdle(log.waitedMs(), log.nowMs()) ? lagMs() : 0);
    if (overload.isOverloaded() && !wasOverloaded) {
      observer.overloaded();
    }
    hasLongWindows = merger.hasLongWindows();
    tailStrata = merger.tailStrata();
    rowsKeptShare = merger.rowsKeptShare();
    owedSinceMs = merger.owedSinceMs();
    ledgerMovedMs = log.nowMs();
    busySinceMs = Long.MAX_VALUE;
    leadership.resultPublished();
    detector.ledgerMoved();
  }

  /** How long ago the partials that it is reading were saved. */
  private long lagMs() {
    return log.nowMs() - detector.readToMs();
  }

  /** Tells it which gaps helpers are now to read as others' rivals. For any thread. */
  public void expectRivals(List<Gap> gaps) {
    contested = gaps;
  }

  /** As {@link Merger#resize}, from its next step on. */
  public void resize(int room, long maxBytes) {
    Merger.Settings first = setup.settings();
    settings = new Merger.Settings(first.shard(), first.waitsForAll(), room, maxBytes);
  }

  /** Tells it which nodes now merge this shard, the senior first. */
  public void replicasAre(List<String> nodes) {
    replicas = nodes;
  }

  /** Tells it whether it is the one that should lead, if the job has long windows. */
  public void isPreferred(boolean isPreferred) {
    share.prefer(isPreferred);
  }

  /** Gives it the detector that all of its node's replicas share, which must be thread safe. */
  public void judgeNodeBy(NodeSlowness slowness) {
    share.judgeBy(slowness);
  }

  /** As {@link Merger#tailStrata}, when the last window was published. */
  public int tailStrata() {
    return tailStrata;
  }

  /** As {@link Merger#hasLongWindows}. */
  public boolean hasLongWindows() {
    return hasLongWindows;
  }

  /** Has it take its share of the lead, and be watched early, before it has seen a long window. */
  public void expectLongWindows() {
    expectsLongWindows = true;
  }

  private boolean mayHaveLongWindows() {
    return hasLongWindows || expectsLongWindows;
  }

  /** Whether a result is owed, and none has come for a whole deadline. For the stepping thread. */
  public boolean isOverdue() {
    return log.nowMs() - schedule.deadlineMs() > Math.max(owedSinceMs, ledgerMovedMs);
  }

  /** Whether it has yet to publish a long window that could still be on time. */
  public boolean isInLongClose(long nowMs) {
    return hasLongWindows && isClosing(nowMs) && schedule.longCloseLeftMs(nowMs) > 0;
  }

  /** Whether it leads, and has yet to publish a window that has ended. */
  public boolean isClosing(long nowMs) {
    return state().leads() && owedSinceMs <= nowMs;
  }

  public ReplicaState state() {
    return leadership.state();
  }

  public long untilHeartbeatMs(long nowMs) {
    return Heartbeat.untilNextMs(setup.compiled().job(), nowMs, alertSinceMs(nowMs));
  }

  /** What to write among the shard's partials now. */
  public Heartbeat heartbeat(long nowMs) {
    if (!state().leads()) {
      return new Heartbeat(setup.node(), Set.of(), nowMs, edgesToRelay, share.lastClose(nowMs));
    }
    Set<Sign> signs = EnumSet.allOf(Sign.class);
    signs.removeIf(
        sign ->
            !switch (sign) {
              case LEADS -> true;
              case STAYS_ALERT -> composes;
              case IS_ALERT_EARLY -> mayHaveLongWindows();
              case IS_BUSY -> isRecent(busySinceMs, nowMs) || isRecent(unseenCommitMs, nowMs);
              case OFFERS_LEAD -> share.offersLead(nowMs);
            });
    return new Heartbeat(setup.node(), signs, nowMs, Map.of());
  }

  private static boolean isRecent(long sinceMs, long nowMs) {
    return sinceMs <= nowMs && nowMs - LONGEST_WORK_MS < sinceMs;
  }

  public double rowsKeptShare() {
    return rowsKeptShare;
  }

  /** The bytes of partials that it holds. For the stepping thread. */
  public long bytesHeld() {
    return merger == null ? 0 : merger.bytesHeld();
  }

  private final class Turns implements Leadership.Replica {
    @Override
    public void changed(ReplicaState from, ReplicaState to) {
      if (to == LEADER || !to.leads()) {
        publisher.forgetTransaction();
      }
      observer.changed(from, to);
      // After a claim too, or nodes might never hear which window to read again, or that the
      // version has ended.
      if (to == LEADER
          && (from == COMMITTING
              || (from == CLAIMING
                  && (setup.settings().waitsForAll() || merger.ledger().isFinished())))) {
        log.announce(merger.plan());
      }
    }

    @Override
    public void resigns(ReplicaState from) {
      publisher.resigns(from);
      ledgerTimeoutAtMs = Long.MAX_VALUE;
    }

    @Override
    public boolean hasReadClaim(long offset) {
      ownClaimOffset = offset;
      return hasReadLedgerTo(offset + 1);
    }

    @Override
    public boolean mayCommit(long writingMs) {
      return publisher.mayCommit(writingMs);
    }

    @Override
    public void committed() {
      share.published(owedSinceMs, log.nowMs());
      unseenCommitMs = log.nowMs();
      settle(publisher.committed());
    }
  }

  private final class Records implements ShardLog.Listener {
    @Override
    public void claimed(String node, long offset) {
      boolean wasOwn = state() != CATCHING_UP && claimant.equals(setup.node());
      claimant = node;
      if (publisher != null) {
        publisher.sawClaim();
      }
      detector.ledgerMoved();
      if (offset > ownClaimOffset && !node.equals(setup.node())) {
        leadership.rivalClaimed();
        if (wasOwn) {
          share.lost(log.nowMs());
        }
      }
    }

    @Override
    public void published(PublicationLedger ledger) {
      if (state() == CATCHING_UP) {
        ledgerAtStart = ledger;
        return;
      }
      if (ledger.windowsMs() >= merger.ledger().windowsMs()) {
        unseenCommitMs = Long.MAX_VALUE;
      }
      if (ledger.windowsMs() > merger.ledger().windowsMs()) {
        // A ledger with no more windows than it already knows of is one that it wrote itself.
        publisher.sawLedger(ledger);
        settle(ledger);
      }
    }

    @Override
    public void heartbeat(Heartbeat heartbeat) {
      if (heartbeat.leading() && !heartbeat.node().equals(setup.node())) {
        rivalSigns = heartbeat.signs();
      }
      if (!heartbeat.node().equals(setup.node())) {
        share.hear(heartbeat, state() == LEADER && hasLongWindows, log.nowMs());
      }
      long sentMs = heartbeat.sentMs();
      boolean isWatched =
          rivalSigns.contains(Sign.STAYS_ALERT)
              && sentMs + COMPOSING_MARGIN_MS < composingUntilMs(sentMs);
      detector.hear(heartbeat, isWatched ? alertSinceMs(sentMs) : alertForCloseMs(), log.nowMs());
      heartbeat.edges().forEach(merger::hearRelayed);
    }

    @Override
    public void recounted(LargestEventsReport recount) {
      merger.hear(recount);
    }

    @Override
    public void lossNoted(LossNote note) {
      merger.hearOfLoss(note);
    }

    @Override
    public void partial(Optional<Partial> partial, long offset) {
      if (partial.isEmpty()) {
        observer.corruptPartial(offset);
      } else if (!partial.get().reportsLoss() && overload.leavesOut(lagMs())) {
        merger.leaveOut(partial.get(), offset);
      } else {
        merger.standsBy(!state().leads());
        unlessUnreadable(() -> accept(partial.get(), offset));
      }
    }

    private void accept(Partial partial, long offset) {
      if (!merger.accept(partial, offset, log.nowMs())) {
        observer.lacksMemory(partial.windowMs());
      }
    }
  }
}
