package dev.weir.core.failover;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.SamplePlan;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A shard's two replicas start together, in the middle of a window. Neither has a fault. */
class RivalMergersTest {

  private static final List<String> NODES = List.of("senior", "junior");
  private static final long TICK_MS = 10;

  private final List<Consumer<ShardLog.Listener>> records = new ArrayList<>();
  private final List<String> claims = new ArrayList<>();
  private final List<Long> publishedWindows = new ArrayList<>();
  private long nowMs = window(1) - Toy.WINDOW_MS / 2;
  private long ledgerEnd;

  /** From a claim's fence to its record. */
  private long claimMs;

  /** For so long after each window's partial is saved, nothing else is. */
  private long stallMs;

  private int savedRecords;

  /** From a commit until it shows in the ledger. */
  private long markersMs;

  private final NavigableMap<Long, PublicationLedger> unmarked = new TreeMap<>();

  @Test
  void theSeniorKeepsTheShardIfAClaimIsQuick() {
    claimMs = 400;
    runForAMinute();

    assertThat(claims).containsExactly("senior");
    assertThat(publishedWindows).hasSize(6);
  }

  @Test
  void theShardChangesHandsAtMostOnceIfAClaimIsSlow() {
    claimMs = 7000;
    runForAMinute();

    assertThat(claims).hasSizeLessThanOrEqualTo(2);
    assertThat(publishedWindows).hasSize(6);
  }

  @Test
  void aLeaderIsNotFencedBecauseTheLogIsSlowToShowThatItIsAtWork() {
    stallMs = 4000;
    runForAMinute();

    assertThat(claims).containsExactly("senior");
    assertThat(publishedWindows).hasSize(6);
  }

  @Test
  void norBecauseItsCommitIsSlowToShowInTheLedger() {
    markersMs = 3000;
    runForAMinute();

    assertThat(claims).containsExactly("senior");
    assertThat(publishedWindows).hasSize(6);
  }

  private boolean isStalled() {
    return nowMs % Toy.WINDOW_MS < stallMs;
  }

  private void runForAMinute() {
    List<Host> hosts = NODES.stream().map(Host::new).toList();
    for (long untilMs = nowMs + 60_000; nowMs < untilMs; nowMs += TICK_MS) {
      if (nowMs % Toy.WINDOW_MS == 0) {
        int offset = records.size();
        var span = new OffsetSpan(0, 0, 10, true, true, false);
        Partial whole = Toy.partial(offset, nowMs - Toy.WINDOW_MS, span);
        records.add(to -> to.partial(Optional.of(whole), offset));
        savedRecords = records.size();
      }
      hosts.forEach(Host::tick);
      while (!unmarked.isEmpty() && unmarked.firstKey() <= nowMs) {
        PublicationLedger committed = unmarked.pollFirstEntry().getValue();
        records.add(to -> to.published(committed));
      }
    }
  }

  private static final class Fenced extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** One replica and its view of the log. Only claims and stalls take time. */
  private final class Host implements ShardLog, MergerReplica.Observer {
    private final MergerReplica replica;
    private long heartbeatAtMs;
    private int recordsRead;
    private long ledgerPosition;
    private int epoch;
    private long claimOffset;
    private PublicationLedger openLedger;

    Host(String node) {
      var settings = new Merger.Settings(0, false, 16, 1 << 20);
      var setup =
          new MergerReplica.Setup(node, Toy.COMPILED, settings, window(0), 0, NODES.indexOf(node));
      replica = new MergerReplica(setup, NODES, this, this);
    }

    void tick() {
      if (replica.state() != ReplicaState.CATCHING_UP && nowMs >= heartbeatAtMs) {
        Heartbeat heartbeat = replica.heartbeat(nowMs);
        records.add(to -> to.heartbeat(heartbeat));
        heartbeatAtMs = nowMs + replica.untilHeartbeatMs(nowMs);
      }
      try {
        replica.step();
      } catch (Fenced e) {
        replica.failed();
      }
    }

    @Override
    public Reply claim(String node) {
      claims.add(node);
      epoch = claims.size();
      claimOffset = -1;
      long savedAtMs = nowMs + claimMs;
      return () -> nowMs < savedAtMs ? OptionalLong.empty() : OptionalLong.of(saveClaim(node));
    }

    private long saveClaim(String node) {
      if (claimOffset < 0) {
        requireUnfenced();
        long offset = ledgerEnd++;
        records.add(to -> to.claimed(node, offset));
        claimOffset = offset;
      }
      return claimOffset;
    }

    private void requireUnfenced() {
      if (epoch != claims.size()) {
        throw new Fenced();
      }
    }

    @Override
    public Reply write(Result result, MergeDecision decision, PublicationLedger ledger) {
      requireUnfenced();
      openLedger = ledger;
      return () -> isStalled() ? OptionalLong.empty() : OptionalLong.of(nowMs);
    }

    @Override
    public Reply commit() {
      requireUnfenced();
      PublicationLedger committed = openLedger;
      unmarked.put(nowMs + markersMs, committed);
      return Reply.of(0);
    }

    @Override
    public void poll(long timeoutMs, Listener listener) {
      while (recordsRead < (isStalled() ? savedRecords : records.size())) {
        records.get(recordsRead++).accept(listener);
      }
      ledgerPosition = ledgerEnd;
    }

    @Override
    public void published(Result result, MergeDecision decision) {
      publishedWindows.add(result.windowMs());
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
    public Map<Integer, LeaderWindowOffsets> edges(LeaderWindowOffsets.Request request) {
      return Map.of();
    }

    @Override
    public Reply ledgerEnd() {
      return Reply.of(ledgerEnd);
    }

    @Override
    public long ledgerPosition() {
      return ledgerPosition;
    }

    @Override
    public boolean holdsClaim() {
      return true;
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
