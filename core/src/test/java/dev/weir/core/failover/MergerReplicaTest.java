package dev.weir.core.failover;

import static dev.weir.core.Toy.window;
import static dev.weir.core.failover.Heartbeat.Sign.IS_ALERT_EARLY;
import static dev.weir.core.failover.Heartbeat.Sign.IS_BUSY;
import static dev.weir.core.failover.Heartbeat.Sign.LEADS;
import static dev.weir.core.failover.Heartbeat.Sign.OFFERS_LEAD;
import static dev.weir.core.failover.Heartbeat.Sign.STAYS_ALERT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.SamplePlan;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.merge.LargeWindow;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.MisshapenPartials;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times count from the first window's end. Its deadline is 2 s later. */
class MergerReplicaTest {

  private static final long END_MS = window(1);

  private final List<Long> corruptOffsets = new ArrayList<>();
  private final List<Long> publishedAfterAll = new ArrayList<>();
  private final List<SamplePlan> announced = new ArrayList<>();
  private final Log log = new Log();
  private final List<ReplicaState> states = new ArrayList<>();
  private MergerReplica replica = replica(false);

  private long clockMs = -3000;
  private long logAheadMs;
  private long writingMs = 20;

  private MergerReplica replica(boolean waitsForAll) {
    return replica(Toy.COMPILED, waitsForAll);
  }

  private MergerReplica replica(CompiledJob compiled, boolean waitsForAll) {
    return replica(compiled, new Merger.Settings(0, waitsForAll, 16, 1 << 20));
  }

  private MergerReplica replica(CompiledJob compiled, Merger.Settings settings) {
    return new MergerReplica(
        new MergerReplica.Setup("me", compiled, settings, window(0), 0, 1),
        List.of("me", "other"),
        log,
        new Observer());
  }

  @BeforeEach
  void theSeniorReplicaClaimsAVacantShard() {
    runUntil(-2000);
    assertThat(states)
        .containsExactly(ReplicaState.STANDBY, ReplicaState.CLAIMING, ReplicaState.LEADER);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSealedLedgerStillOwesTheWindowsBeforeItsEndAndNoOthers() {
    PublicationLedger sealed = PublicationLedger.startingAt(window(0)).sealedAt(window(1));
    log.unread.add(listener -> listener.published(sealed));
    runUntil(0);
    finish(0);
    finish(1);
    runUntil(60_000);
    assertThat(log.visible).containsExactly("on time");
  }

  @Test
  void aLeaderThatWaitsForAllSaysWhichWindowItOwesBeforeItHasPublishedAny() {
    replica = replica(true);
    runUntil(-1000);
    assertThat(announced).extracting(SamplePlan::settledBeforeMs).containsExactly(window(0));
  }

  @Test
  void aLeaderThatFindsItsVersionFinishedSaysSoThoughItHasNothingToPublish() {
    assertThat(announced).isEmpty();
    PublicationLedger rebuilt = PublicationLedger.startingAt(window(0)).sealedAt(window(0));
    log.unread.add(listener -> listener.published(rebuilt));
    log.holdsClaim = false;
    runUntil(-1000);
    assertThat(announced).singleElement().matches(plan -> plan.settledBeforeMs() > window(1000));
  }

  @Test
  void aResultThatIsWrittenInTimeIsCommittedUnmarked() {
    assertThat(publishAt(1800)).containsExactly("on time");
  }

  @Test
  void recordsAreLeftToGatherOnlyWhileNoResultIsOwedOrSoonDue() {
    runUntil(4000);
    assertThat(log.gatheredUntilMs).isNotEmpty().allMatch(untilMs -> untilMs <= -1000);
  }

  @Test
  void aPauseBeforeTheCommitAbortsTheResultAndItIsPublishedAgainMarkedLate() {
    writingMs = 3000;
    assertThat(publishAt(300)).containsExactly("late");
    assertThat(states).contains(ReplicaState.ABORTING);
  }

  @Test
  void aLargeResultThatTurnsLateWhileItIsWrittenSaysSoItself() {
    LargeWindow large = LargeWindow.read();
    replica = replica(large.compiled(), new Merger.Settings(0, false, 1 << 16, Integer.MAX_VALUE));
    runUntil(-1000);
    writingMs = 900;
    clockMs = 1200;
    large.partials().forEach(each -> log.unread.add(to -> to.partial(Optional.of(each), 0)));
    log.poll(0, log.listener);

    runUntil(9000);

    assertThat(log.written.answers().get(0).rows().size()).isGreaterThan(5000);
    assertThat(log.visible).containsExactly("late");
  }

  @Test
  void behindABrokerThatStaysSlowALateResultIsWrittenOnce() {
    writingMs = 1000;
    publishEachAt(300, 300, 1200);

    assertThat(log.visible).containsExactly("on time", "on time", "late");
    assertThat(states).doesNotContain(ReplicaState.ABORTING);
  }

  @Test
  void theFirstLateResultIsWrittenOnceIfHeartbeatsHaveShownThatTheBrokerIsSlow() {
    writingMs = 1000;
    log.roundTripMs = 400;

    assertThat(publishAt(1200)).containsExactly("late");
    assertThat(states).doesNotContain(ReplicaState.ABORTING);
  }

  @Test
  void oneSlowWriteDoesNotGetTheNextResultMarked() {
    writingMs = 1000;
    publishEachAt(300);
    writingMs = 600;
    publishWindowAt(1, 1200);

    assertThat(log.visible).containsExactly("on time", "on time");
    assertThat(states).doesNotContain(ReplicaState.ABORTING);
  }

  @Test
  void aResultThatWasWronglyExpectedToBeLateIsPublishedUnmarked() {
    writingMs = 1000;
    publishEachAt(300, 300);
    writingMs = 100;
    publishWindowAt(2, 1200);

    assertThat(log.visible).containsExactly("on time", "on time", "on time");
  }

  @Test
  void aResultWhoseCommitStallsPastTheDeadlineIsMarkedLateAfterwards() {
    log.commitStallsMs = 3000;
    assertThat(publishAt(300)).containsExactly("on time", "late");
  }

  @Test
  void aReceiptIsAskedForOnlyOnceTheCommitHasReturned() {
    log.commitStallsMs = 3000;
    publishAt(300);
    assertThat(log.confirmedMs).hasSize(1).allMatch(atMs -> atMs >= 3300);
  }

  @Test
  void aSuspendedMachineWhoseClockStoodStillGoesByTheLogsStamp() {
    logAheadMs = 21_000;
    assertThat(publishAt(300)).containsExactly("late");
  }

  @Test
  void aResultIsNotWrittenAgainOnAGuessThatItsCommitWillBeSlow() {
    writingMs = 350;
    assertThat(publishAt(1400)).containsExactly("on time");
    assertThat(states).doesNotContain(ReplicaState.ABORTING);
  }

  @Test
  void slowWritingLongBeforeTheDeadlineMarksNothing() {
    writingMs = 1000;
    assertThat(publishAt(300)).containsExactly("on time");
  }

  @Test
  void aStampFromAWrongClockIsForgottenWithItsResult() {
    logAheadMs = 3_600_000;
    publishAt(300);
    logAheadMs = 0;
    finish(1);
    runUntil(11_000);
    assertThat(log.visible).containsExactly("late", "on time");
  }

  @Test
  void anIncompleteResultIsPublishedEvenIfWritingIsAlwaysSlow() {
    writingMs = 1600;
    clockMs = 20_000;
    while (log.visible.isEmpty() && clockMs < 120_000) {
      hear(new Heartbeat("me", true, END_MS + clockMs));
      runUntil(clockMs + 500);
    }
    assertThat(log.visible).isNotEmpty();
  }

  @Test
  void anIncompleteResultThatTurnsLateWhileItIsWrittenIsWrittenAgainAtOnce() {
    writingMs = 620;
    clockMs = 1300;
    hear(new Heartbeat("me", true, END_MS + clockMs));
    runUntil(2700);
    assertThat(log.visible).containsExactly("late");
  }

  @Test
  void aLeaderThatReadsALaterClaimResignsAndLeavesItsRivalInPeace() {
    log.claim("other");
    finish(0);
    runUntil(900);
    assertThat(replica.state()).isEqualTo(ReplicaState.STANDBY);
    assertThat(log.visible).isEmpty();
  }

  @Test
  void aStandbyTakesOverOnceFiveOfItsHeartbeatsGoUnanswered() {
    log.claim("other");
    finish(0);
    for (long atMs = 100; atMs <= 500; atMs += 100) {
      runUntil(atMs);
      assertThat(replica.state()).isEqualTo(ReplicaState.STANDBY);
      hear(replica.heartbeat(END_MS + atMs));
    }
    runUntil(600);
    assertThat(log.visible).containsExactly("on time");
  }

  @Test
  void aLeaderThatIsAtWorkIsLeftAloneHoweverLateTheWindowIs() {
    log.claim("other");
    finish(0);
    beatUntil(7000, Set.of(LEADS, IS_BUSY));
    assertThat(replica.state()).isEqualTo(ReplicaState.STANDBY);

    beatUntil(9000, Set.of(LEADS));
    assertThat(log.visible).as("once the leader is idle").contains("late");
  }

  @Test
  void aLeaderSaysThatItIsBusyOnlyFromAResultsDraftUntilItsCommitOrUntilItIsStuck() {
    assertThat(replica.heartbeat(log.nowMs()).signs()).containsExactly(LEADS);
    clockMs = 300;
    finish(0);
    while (replica.state() != ReplicaState.WRITING) {
      replica.step();
    }
    assertThat(replica.heartbeat(log.nowMs() + 15_000).signs()).contains(IS_BUSY);
    assertThat(replica.heartbeat(log.nowMs() + 60_000).signs()).containsExactly(LEADS);

    runUntil(1000);
    assertThat(replica.heartbeat(log.nowMs()).signs()).containsExactly(LEADS);
  }

  @Test
  void aLeaderOfLongWindowsThatDiesBeforeACloseIsReplacedBeforeIt() {
    log.claim("other");
    beatUntil(-1000, Set.of(LEADS, IS_ALERT_EARLY));
    runUntil(-990);
    beatUntil(-300, false);

    assertThat(replica.state()).isEqualTo(ReplicaState.LEADER);
  }

  @Test
  void aLeaderOfLongWindowsIsHeardOftenBeforeACloseAndAnyOtherNeedNotBe() {
    log.claim("other");
    beatUntil(-1000, Set.of(LEADS));
    beatUntil(0, false);
    assertThat(replica.state()).isEqualTo(ReplicaState.STANDBY);

    clockMs = -3000;
    LargeWindow large = LargeWindow.read();
    replica = replica(large.compiled(), new Merger.Settings(0, false, 1 << 12, Integer.MAX_VALUE));
    runUntil(-2000);
    log.unread.add(to -> to.partial(Optional.of(large.partials().get(0)), 0));
    runUntil(-1500);

    assertThat(replica.heartbeat(log.nowMs()).signs()).contains(IS_ALERT_EARLY);
    assertThat(replica.untilHeartbeatMs(END_MS - 900)).isEqualTo(100);
  }

  @Test
  void aLeaderBesideAComposerSendsHeartbeatsOftenUntilTheDeadline() {
    standByAfterACommit(true);
    assertThat(replica.untilHeartbeatMs(END_MS + 1200)).isEqualTo(100);
    assertThat(replica.untilHeartbeatMs(END_MS + 2000)).isEqualTo(1000);
  }

  @Test
  void aLeaderThatDiesJustAfterItsCommitIsReplacedInTimeForTheComposer() {
    standByAfterACommit(true);
    assertThat(replica.watchesLeaderUntilMs(log.nowMs())).isEqualTo(END_MS + 2000);

    beatUntil(1000, false);

    assertThat(replica.state()).isEqualTo(ReplicaState.LEADER);
  }

  @Test
  void aLeaderThatIsHeardUntilTheDeadlineIsLeftInPeace() {
    standByAfterACommit(true);
    beatUntil(1900, true);
    beatUntil(9000, false);

    assertThat(replica.state()).isEqualTo(ReplicaState.STANDBY);
  }

  @Test
  void aLeaderOfAnOlderBuildMayFallSilentAfterItsCommit() {
    standByAfterACommit(false);
    beatUntil(9000, false);

    assertThat(replica.state()).isEqualTo(ReplicaState.STANDBY);
    assertThat(replica.watchesLeaderUntilMs(END_MS + 1000)).isZero();
  }

  /** In a job that composes, the other replica publishes the first window after 0.3 s. */
  private void standByAfterACommit(boolean leaderStaysAlert) {
    replica = replica(Toy.composing(), false);
    runUntil(-1000);
    log.claim("other");
    runUntil(300);
    byte[] sent =
        new Heartbeat(
                "other",
                leaderStaysAlert ? Set.of(LEADS, STAYS_ALERT) : Set.of(LEADS),
                END_MS + 300,
                Map.of())
            .toBytes();
    hear(Heartbeat.parse(sent).orElseThrow());
    log.unread.add(listener -> listener.published(PublicationLedger.startingAt(window(1))));
    runUntil(350);
  }

  private void beatUntil(long untilMs, boolean isAnswered) {
    beatUntil(untilMs, isAnswered ? Set.of(LEADS, STAYS_ALERT) : Set.of());
  }

  /** The other replica is silent if it has no signs. */
  private void beatUntil(long untilMs, Set<Heartbeat.Sign> othersSigns) {
    while (clockMs < untilMs) {
      runUntil(clockMs + replica.untilHeartbeatMs(log.nowMs()));
      hear(replica.heartbeat(log.nowMs()));
      if (!othersSigns.isEmpty()) {
        byte[] sent = new Heartbeat("other", othersSigns, log.nowMs(), Map.of()).toBytes();
        hear(Heartbeat.parse(sent).orElseThrow());
      }
    }
  }

  @Test
  void aLeaderOnASlowNodeOffersItsShardAfterThreeCloses() {
    LargeWindow large = LargeWindow.read();
    replica = replica(large.compiled(), new Merger.Settings(1, false, 1 << 16, Integer.MAX_VALUE));
    var slowness = new SlowNodeDetector(new DeadlineSchedule(large.compiled().job()), () -> false);
    replica.judgeNodeBy(slowness);
    runUntil(-1000);
    List<Boolean> offers = new ArrayList<>();
    for (int n = 0; n < 3; n++) {
      int number = n;
      var span = new OffsetSpan(0, 60_000L * n, 60_000L * (n + 1), true, true, false);
      var header = new Partial.Header(n, 1, window(n), List.of(span));
      Partial partial = large.partials().get(0).withHeader(header, List.of());
      clockMs = n * Toy.WINDOW_MS + 1000;
      slowness.committed(window(n + 1), log.nowMs()); // Another shard of its node.
      log.unread.add(to -> to.partial(Optional.of(partial), number));
      log.poll(0, log.listener);
      runUntil(clockMs + 1000);
      var quick = new Heartbeat.NodeClose(window(n + 1), 2, 400);
      hear(new Heartbeat("other", Set.of(), log.nowMs(), Map.of(), Optional.of(quick)));
      runUntil(clockMs + 100);
      offers.add(replica.heartbeat(log.nowMs()).signs().contains(OFFERS_LEAD));
    }

    assertThat(offers).containsExactly(false, false, true);
  }

  @Test
  void aStandbyThatIsOfferedTheShardClaimsItBetweenCloses() {
    replica = replica(Toy.COMPILED, new Merger.Settings(1, false, 16, 1 << 20));
    replica.expectLongWindows();
    runUntil(-1000);
    log.claim("other");
    log.unread.add(listener -> listener.published(PublicationLedger.startingAt(window(1))));
    beatUntil(1900, Set.of(LEADS, OFFERS_LEAD));
    assertThat(replica.state()).isEqualTo(ReplicaState.STANDBY);

    runUntil(3000);
    assertThat(replica.state()).isEqualTo(ReplicaState.LEADER);
  }

  @Test
  void aLeaderTakesItsShardBackAfterOnePauseButNotIfItIsSoonFencedAgain() {
    replica = replica(Toy.COMPILED, new Merger.Settings(1, false, 16, 1 << 20));
    replica.expectLongWindows();
    replica.isPreferred(true);
    runUntil(-1000);
    fenceAtTheCloseOf(0);
    assertThat(replica.state()).isEqualTo(ReplicaState.LEADER);
    publishWindowAt(1, 300);
    assertThat(log.visible).containsExactly("on time");

    fenceAtTheCloseOf(2);
    assertThat(replica.state()).isEqualTo(ReplicaState.STANDBY);
  }

  private void fenceAtTheCloseOf(int n) {
    runUntil(n * Toy.WINDOW_MS + 300);
    log.claim("other");
    PublicationLedger ledger = PublicationLedger.startingAt(window(n + 1));
    log.unread.add(listener -> listener.published(ledger));
    beatUntil(n * Toy.WINDOW_MS + 6000, Set.of(LEADS));
  }

  @Test
  void aCommitWhoseAnswerWasLostIsNotRepeated() {
    log.losesCommitReply = true;
    assertThat(publishAt(300)).containsExactly("on time");
    assertThat(states).containsSequence(ReplicaState.COMMITTING, ReplicaState.BACKING_OFF);
    assertThat(replica.state()).isEqualTo(ReplicaState.LEADER);
  }

  @Test
  void aCommitWhoseAnswerWasLostIsReportedOnceTheLedgerShowsIt() {
    log.losesCommitReply = true;
    publishAt(300);
    assertThat(publishedAfterAll).containsExactly(window(0));
  }

  @ParameterizedTest
  @ValueSource(longs = {-500, 5000})
  void aPartialWhoseSumsCannotBeReadIsCorruptWhetherItIsLiveOrLate(long atMs) {
    OffsetSpan span = new OffsetSpan(0, 0, 10, true, true, false);
    Partial good = Toy.partial(7, window(0), span);
    Partial bad = MisshapenPartials.withSumsCutShort(good);
    clockMs = atMs;
    log.unread.add(listener -> listener.partial(Optional.of(bad), 5));
    runUntil(atMs + 100);
    finish(0);
    runUntil(atMs + 3000);

    assertThat(corruptOffsets).containsExactly(5L);
    assertThat(log.visible).hasSize(1);
  }

  @Test
  void aLeaderWhoseBrokerIsReplacedClaimsAgainWithoutBackingOff() {
    log.holdsClaim = false;
    assertThat(publishAt(1800)).containsExactly("on time");
    assertThat(states).containsSequence(ReplicaState.LEADER, ReplicaState.CLAIMING);
  }

  @Test
  void aPublisherThatCannotReachTheInputsLeaderTakesItsStandbysCount() {
    runUntil(1200);
    var edges = Map.of(window(0), Map.of(0, new LeaderWindowOffsets(0, 10, 0, true)));
    byte[] sent = new Heartbeat("other", Set.of(), END_MS + 1200, edges).toBytes();
    hear(Heartbeat.parse(sent).orElseThrow());
    runUntil(1900);

    assertThat(log.written.eventsMissing()).hasValue(10);
  }

  @Test
  void aStandbyRelaysWhatTheInputsLeadersHaveToldIt() {
    log.edges = Map.of(0, new LeaderWindowOffsets(0, 10, 0, true));
    log.unread.add(listener -> listener.claimed("other", 9));
    runUntil(800);

    assertThat(replica.heartbeat(log.nowMs()).edges()).containsEntry(window(0), log.edges);
  }

  private List<String> publishAt(long atMs) {
    publishWindowAt(0, atMs);
    return log.visible;
  }

  private void publishEachAt(long... afterItsEndMs) {
    for (int window = 0; window < afterItsEndMs.length; window++) {
      publishWindowAt(window, afterItsEndMs[window]);
    }
  }

  private void publishWindowAt(int window, long afterItsEndMs) {
    clockMs = window * Toy.WINDOW_MS + afterItsEndMs;
    finish(window);
    log.poll(0, log.listener);
    runUntil(window * Toy.WINDOW_MS + 9000);
  }

  private void finish(int window) {
    OffsetSpan span = new OffsetSpan(0, 0, 10, true, true, false);
    log.unread.add(
        listener ->
            listener.partial(Optional.of(Toy.partial(window, window(window), span)), window));
  }

  private void hear(Heartbeat heartbeat) {
    log.unread.add(listener -> listener.heartbeat(heartbeat));
  }

  private void runUntil(long untilMs) {
    while (clockMs < untilMs) {
      try {
        replica.step();
      } catch (LostReply e) {
        replica.failed();
      }
    }
  }

  private static final class LostReply extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final class Observer implements MergerReplica.Observer {
    @Override
    public void changed(ReplicaState from, ReplicaState to) {
      states.add(to);
    }

    @Override
    public void published(Result result, MergeDecision decision) {}

    @Override
    public void publishedAfterAll(Result result, MergeDecision decision) {
      publishedAfterAll.add(result.windowMs());
    }

    @Override
    public void corruptPartial(long offset) {
      corruptOffsets.add(offset);
    }
  }

  /** Answers at once. Only polling and writing take time. */
  private final class Log implements ShardLog {
    final List<String> visible = new ArrayList<>();
    final Deque<Consumer<Listener>> unread = new ArrayDeque<>();
    Listener listener;
    final List<Long> gatheredUntilMs = new ArrayList<>();
    boolean losesCommitReply;
    long commitStallsMs;
    long roundTripMs;
    final List<Long> confirmedMs = new ArrayList<>();
    boolean holdsClaim;
    Map<Integer, LeaderWindowOffsets> edges = Map.of();
    Result written;
    private final AwaitedReceipts receipts = new AwaitedReceipts();
    private long claims;
    private long claimsRead;
    private MergeDecision openDecision;
    private PublicationLedger openLedger;

    @Override
    public long nowMs() {
      return END_MS + clockMs;
    }

    @Override
    public long roundTripMs() {
      return roundTripMs;
    }

    @Override
    public long reconnectedMs() {
      return 0;
    }

    @Override
    public Optional<InputStatus> inputStatus() {
      return Optional.of(InputStatus.intact(1));
    }

    @Override
    public void poll(long timeoutMs, Listener to) {
      listener = to;
      clockMs += Math.min(10, timeoutMs);
      while (!unread.isEmpty()) {
        unread.remove().accept(to);
      }
      claimsRead = claims;
      receiptOrMark();
    }

    @Override
    public void letGather(long waitMs) {
      gatheredUntilMs.add(clockMs + waitMs);
    }

    @Override
    public Reply ledgerEnd() {
      return Reply.of(claims);
    }

    @Override
    public long ledgerPosition() {
      return claimsRead;
    }

    @Override
    public Map<Integer, LeaderWindowOffsets> edges(LeaderWindowOffsets.Request request) {
      return edges;
    }

    @Override
    public void followPartials(long offset) {}

    @Override
    public void holdPartials(boolean hold) {}

    @Override
    public Reply claim(String node) {
      holdsClaim = true;
      long offset = claims++;
      unread.add(to -> to.claimed(node, offset));
      return Reply.of(offset);
    }

    @Override
    public boolean holdsClaim() {
      return holdsClaim;
    }

    @Override
    public void render(Result result, MergeDecision decision) {}

    @Override
    public Reply write(Result result, MergeDecision decision, PublicationLedger ledger) {
      written = result;
      openDecision = decision;
      openLedger = ledger;
      long stampMs = nowMs() + logAheadMs;
      clockMs += writingMs;
      return Reply.of(stampMs);
    }

    @Override
    public void confirm() {
      confirmedMs.add(clockMs);
      receiptOrMark();
    }

    /** Does what publishers and late markers do between them, by the same rule. */
    private void receiptOrMark() {
      receipts.logReached(nowMs());
      receipts.wereReadableBefore(visible.size());
      if (receipts.isLate(visible.size() - 1)) {
        visible.add("late");
      }
    }

    @Override
    public Reply commit() {
      if (!openDecision.late().get(0)) {
        receipts.await(visible.size(), openDecision.windowMs() + Toy.WINDOW_MS + 2000);
      }
      clockMs += commitStallsMs;
      visible.add(openDecision.late().get(0) ? "late" : "on time");
      PublicationLedger committed = openLedger;
      unread.add(to -> to.published(committed));
      if (losesCommitReply) {
        throw new LostReply();
      }
      return Reply.of(0);
    }

    @Override
    public Reply abort() {
      return Reply.of(0);
    }

    @Override
    public void resign() {}

    @Override
    public void announce(SamplePlan plan) {
      announced.add(plan);
    }
  }
}
