package dev.weir.core.merge;

import static dev.weir.core.Toy.WINDOW_MS;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.InputStatus;
import dev.weir.core.failover.MergerReplica;
import dev.weir.core.failover.ReplicaState;
import dev.weir.core.failover.ShardLog;
import dev.weir.core.job.Job;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader gets a partial of many groups each second. Its clock moves by what each step costs. */
class OverloadedMergerTest {
  private static final int PARTIALS = 10;
  private static final long PARTIAL_MS = WINDOW_MS / PARTIALS;
  private static final long READER_LAG_MS = 300;

  private record Published(long delayMs, boolean isLate, long missing, int writes) {}

  private static AdJob job;
  private static Partial sample;

  private final List<Published> published = new ArrayList<>();
  private MergerReplica replica = replica(false, Integer.MAX_VALUE);
  private long nowMs = window(0);
  private long addingMs = 100;
  private long writingMs = 100;
  private long replicatingMs = PARTIAL_MS;

  @BeforeAll
  static void readSomeEvents() {
    var traffic =
        new AdTraffic(AdTraffic.Keys.SPREAD, AdTraffic.Shape.STEADY, 60_000, 1, 100_000, 1);
    job = new AdJob(traffic, 1, Job.Bounds.LEARNED);
    job.read(AdJob.Reading.ALL);
    sample = job.partials.get(0);
  }

  private MergerReplica replica(boolean waitsForAll, long maxBytes) {
    var settings = new Merger.Settings(0, waitsForAll, 1 << 12, maxBytes);
    var setup = new MergerReplica.Setup("me", job.compiled, settings, window(0), window(-5), 1);
    Host host = new Host();
    return new MergerReplica(setup, List.of("me"), host, host);
  }

  @Test
  void withHalfTheCpuThatItNeedsItStaysWithinAWindowFlagsWhatItLeftOutAndThenRecovers() {
    addingMs = 2 * PARTIAL_MS;
    assertThat(publish(20).subList(10, 20))
        .allMatch(each -> each.delayMs() < WINDOW_MS)
        .allMatch(each -> each.missing() > 0 && each.missing() <= offsetsIn(PARTIALS * 2 / 3));
    assertThat(published)
        .as("a window that it passed over whole, to catch up")
        .anyMatch(each -> each.missing() == offsetsIn(PARTIALS));

    addingMs = 100;
    assertThat(publish(4).subList(2, 4)).allMatch(each -> !each.isLate() && each.missing() == 0);
  }

  @Test
  void afterAStallItLeavesNothingOutWhileItGainsOnItsBacklog() {
    addingMs = PARTIAL_MS * 3 / 4;
    publish(1);
    nowMs += 4 * WINDOW_MS;

    assertThat(publish(10)).allMatch(each -> each.isLate() && each.missing() == 0);
  }

  @Test
  void oneThatIsBehindOnlyBecauseKafkaIsSlowLeavesNothingOut() {
    replicatingMs = 2 * PARTIAL_MS;

    assertThat(publish(12).subList(2, 12)).allMatch(each -> each.missing() == 0);
  }

  @Test
  void oneThatWaitsForAllFallsBehindInstead() {
    replica = replica(true, Integer.MAX_VALUE);
    addingMs = 2 * PARTIAL_MS;

    assertThat(publish(8)).allMatch(each -> each.isLate() && each.missing() == 0);
  }

  @Test
  void aLateWindowThatNeedsAllItsMemoryIsNotGivenUpWhileItsPartialsAreComing() {
    replica = replica(false, (long) PARTIALS * sample.bytes());
    publish(1);
    nowMs += 2 * WINDOW_MS;

    assertThat(publish(3)).allMatch(each -> each.missing() == 0);
  }

  @Test
  void aLongResultThatCannotBeOnTimeIsWrittenOnceAndOneThatCanIsNotMarked() {
    writingMs = 1600;
    assertThat(publish(4))
        .allMatch(Published::isLate)
        .extracting(Published::writes)
        .containsExactly(2, 2, 1, 1);

    writingMs = 100;
    assertThat(publish(2)).noneMatch(Published::isLate);
  }

  /** Its rows say whether it is late, and leave before the write's length is known. */
  @Test
  @ExpectedToFail(
      value = "Known issue: J-39, a result that turns late while it is written is written twice",
      withExceptions = AssertionError.class)
  void theFirstResultBehindASuddenDelayIsWrittenOnce() {
    publish(2);
    writingMs = 1600;

    assertThat(publish(1)).extracting(Published::writes).containsExactly(1);
  }

  @Test
  void aLongWriteIsNotTakenForASlowLog() {
    publish(1);
    writingMs = 1400;

    assertThat(publish(3)).allMatch(each -> each.delayMs() >= 1800 && !each.isLate());
  }

  private List<Published> publish(int windows) {
    published.clear();
    while (published.size() < windows) {
      replica.step();
      assertThat(nowMs).isLessThan(window(100));
    }
    return published;
  }

  private static long offsetsIn(long partials) {
    return partials * sample.counts().events();
  }

  private final class Host implements ShardLog, MergerReplica.Observer {
    private long delivered;
    private long claims;
    private int writes;
    private long waitedMs;

    @Override
    public long waitedMs() {
      return waitedMs;
    }

    @Override
    public void poll(long timeoutMs, Listener listener) {
      long sentMs = window(0) + (delivered + 1) * PARTIAL_MS + READER_LAG_MS;
      long savedMs = sentMs + delivered * (replicatingMs - PARTIAL_MS);
      long waitMs = Math.max(0, Math.min(savedMs - nowMs, Math.max(1, timeoutMs)));
      nowMs += waitMs;
      waitedMs += waitMs;
      listener.heartbeat(new Heartbeat("me", true, Math.min(nowMs, sentMs)));
      if (savedMs <= nowMs) {
        long held = replica.bytesHeld();
        listener.partial(Optional.of(nextPartial()), delivered++);
        nowMs += replica.bytesHeld() > held ? addingMs : 0;
      }
    }

    private Partial nextPartial() {
      long nth = delivered % PARTIALS;
      var span =
          new OffsetSpan(
              0,
              offsetsIn(delivered),
              offsetsIn(delivered + 1),
              nth == 0,
              nth == PARTIALS - 1,
              false);
      long windowMs = window((int) (delivered / PARTIALS));
      return sample.withHeader(
          new Partial.Header(delivered, 0, windowMs, List.of(span)), List.of());
    }

    @Override
    public Map<Integer, LeaderWindowOffsets> edges(LeaderWindowOffsets.Request request) {
      long from = offsetsIn((request.windowMs() - window(0)) / PARTIAL_MS);
      return Map.of(0, new LeaderWindowOffsets(from, from + offsetsIn(PARTIALS), 0, true));
    }

    @Override
    public Reply write(Result result, MergeDecision decision, PublicationLedger ledger) {
      writes++;
      nowMs += writingMs;
      return Reply.of(nowMs);
    }

    @Override
    public void published(Result result, MergeDecision decision) {
      long missing = result.eventsMissing().orElseThrow();
      assertThat(missing).isEqualTo(offsetsIn(PARTIALS - decision.partials().size()));
      assertThat(result.answers().get(0).reasons().contains(Result.Reason.MISSING_INPUT))
          .isEqualTo(missing > 0);
      long delayMs = nowMs - result.windowMs() - WINDOW_MS;
      published.add(new Published(delayMs, decision.late().get(0), missing, writes));
      writes = 0;
    }

    @Override
    public long nowMs() {
      return nowMs;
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
    public Reply ledgerEnd() {
      return Reply.of(claims);
    }

    @Override
    public long ledgerPosition() {
      return claims;
    }

    @Override
    public Reply claim(String node) {
      return Reply.of(claims++);
    }

    @Override
    public boolean holdsClaim() {
      return claims > 0;
    }

    @Override
    public Reply commit() {
      return Reply.of(0);
    }

    @Override
    public Reply abort() {
      return Reply.of(0);
    }

    @Override
    public void followPartials(long offset) {}

    @Override
    public void holdPartials(boolean hold) {}

    @Override
    public void render(Result result, MergeDecision decision) {}

    @Override
    public void resign() {}

    @Override
    public void announce(SamplePlan plan) {}

    @Override
    public void changed(ReplicaState from, ReplicaState to) {}

    @Override
    public void corruptPartial(long offset) {}
  }
}
