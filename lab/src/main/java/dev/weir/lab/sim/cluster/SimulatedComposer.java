package dev.weir.lab.sim.cluster;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.ComposerLedger;
import dev.weir.core.compose.ComposerLog;
import dev.weir.core.compose.ComposerReplica;
import dev.weir.core.compose.JobVersions;
import dev.weir.core.compose.Lanes;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.failover.MergerReplica;
import dev.weir.core.wire.MessageFragments;
import dev.weir.lab.sim.cluster.SimulatedShardLog.RequestFailed;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Runs the engine's own {@link ComposerReplica} beside a merger of shard 0, and is its log. Its
 * topics are on that shard's broker. Composing takes no time, and nothing is recounted.
 */
final class SimulatedComposer implements ComposerLog, ComposerReplica.Observer {

  /** So little that panes which come before their turn must often be read again. */
  private static final long BUFFER_BYTES = 32 << 10;

  private static final int NO_CLAIM = -1;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final SimulatedComposerTopics topics;
  private final ComposerReplica replica;
  private final int[] positions;
  private final boolean[] held;
  private final Queue<SimulatedRequest> unsent = new ArrayDeque<>();
  private int ledgerPosition;
  private int ownClaim = -1;
  private int epoch = NO_CLAIM;
  private List<ComposedWindow> windows;
  private ComposerLedger ledger;

  SimulatedComposer(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    topics = cluster.composerTopics();
    int shards = topics.feeds.size();
    positions = new int[shards];
    held = new boolean[shards];
    JobVersions versions = JobVersions.of(cluster.compiled(), SimulatedJobs.START_MS);
    var setup =
        new ComposerReplica.Setup(
            versions, shards, false, BUFFER_BYTES, Composer.LEAST_ROOM_BYTES, Lanes.ONE);
    replica = new ComposerReplica(setup, this, this, node.name().hashCode());
  }

  /** Writes to nothing that is shared: a request waits until it is sent. */
  void work(MergerReplica beside) {
    try {
      replica.leaderIsWatchedUntil(beside.watchesLeaderUntilMs(nowMs()));
      replica.step(beside.state().leads());
    } catch (RequestFailed e) {
      replica.failed();
    }
  }

  void send(long nowMs) {
    while (!unsent.isEmpty() && cluster.shard(0).leader().isUp(nowMs)) {
      unsent.remove().arrive(nowMs);
    }
  }

  private boolean isInTouch() {
    return node.hears() && cluster.shard(0).leader().isUp(nowMs());
  }

  private Reply request(long leastMs, LongSupplier effect) {
    var request = new SimulatedRequest(cluster, node, nowMs(), leastMs + node.delayMs(), effect);
    unsent.add(request);
    return request;
  }

  /** One that only the holder of the claim may make. */
  private Reply fenced(long leastMs, Runnable effect) {
    return request(
        leastMs,
        () -> {
          if (epoch != topics.epoch) {
            cluster.mark(ExercisedEdgeCase.COMPOSER_FENCED);
            throw new RequestFailed();
          }
          effect.run();
          return nowMs();
        });
  }

  @Override
  public long nowMs() {
    return cluster.nowMs();
  }

  @Override
  public Optional<byte[]> open(Listener listener) {
    if (!isInTouch()) {
      throw new RequestFailed();
    }
    readLedger(listener);
    topics.snapshot.ifPresent(any -> cluster.mark(ExercisedEdgeCase.COMPOSER_RESTORED));
    return topics.snapshot;
  }

  private void readLedger(Listener listener) {
    while (ledgerPosition < topics.ledger.size()) {
      Optional<ComposerLedger> entry = topics.ledger.get(ledgerPosition++);
      if (entry.isPresent()) {
        listener.published(entry.get());
      } else if (ledgerPosition - 1 > ownClaim) {
        listener.rivalClaimed();
      }
    }
  }

  @Override
  public void readFrom(int feed, long offset) {
    positions[feed] = (int) offset;
  }

  @Override
  public Optional<byte[]> messageAt(int feed, long offset) {
    MessageFragments fragments = new MessageFragments();
    return topics.feeds.get(feed).stream()
        .skip(offset)
        .flatMap(record -> fragments.join(record, offset).stream())
        .findFirst();
  }

  @Override
  public void hold(int feed, boolean hold) {
    held[feed] = hold;
  }

  @Override
  public boolean hasDeliveredAll(int feed, long versionMs) {
    return false;
  }

  @Override
  public boolean hasPassedRecount(int feed, long paneMs) {
    return false;
  }

  @Override
  public Optional<List<PaneResult>> recount(
      JobVersions.Version version, String query, long paneMs) {
    return Optional.empty();
  }

  @Override
  public void poll(long timeoutMs, Listener listener) {
    if (!isInTouch()) {
      return;
    }
    readLedger(listener);
    for (int feed = 0; feed < positions.length; feed++) {
      List<byte[]> records = topics.feeds.get(feed);
      if (!held[feed]
          && positions[feed] < records.size()
          && cluster.shard(feed).leader().isUp(nowMs())) {
        listener.pane(feed, positions[feed], records.get(positions[feed]++));
      }
    }
  }

  @Override
  public Reply claim(Listener listener) {
    Reply saved =
        request(
            SimulatedShardLog.CLAIM_MS + 3 * node.delayMs(),
            () -> {
              epoch = ++topics.epoch;
              ownClaim = topics.ledger.size();
              topics.ledger.add(Optional.empty());
              return ownClaim;
            });
    return () -> {
      OptionalLong offset = saved.value();
      offset.ifPresent(any -> readLedger(listener));
      return offset;
    };
  }

  @Override
  public boolean holdsClaim() {
    return epoch != NO_CLAIM;
  }

  @Override
  public Reply write(List<ComposedWindow> closed, ComposerLedger state) {
    return fenced(
        SimulatedShardLog.FLUSH_MS,
        () -> {
          windows = closed;
          ledger = state;
          node.reached(SimulatedNode.Moment.COMPOSER_WRITING);
        });
  }

  @Override
  public Reply commit() {
    long requestedMs = nowMs();
    return fenced(
        0,
        () -> {
          topics.commit(windows, ledger);
          long visibleMs = nowMs() + SimulatedCluster.STEP_MS + node.delayMs();
          cluster.witness().received(windows, ledger, requestedMs, visibleMs);
          node.reached(SimulatedNode.Moment.COMPOSER_COMMITTED);
          if (!node.hears()) {
            cluster.mark(ExercisedEdgeCase.COMPOSER_UNACKNOWLEDGED);
            throw new RequestFailed();
          }
        });
  }

  @Override
  public Reply abort() {
    return fenced(0, () -> cluster.mark(ExercisedEdgeCase.COMPOSER_ABORTED_TO_MARK_LATE));
  }

  @Override
  public void save(byte[] snapshot) {
    fenced(0, () -> topics.snapshot = Optional.of(snapshot));
  }

  @Override
  public void resign() {
    epoch = NO_CLAIM;
    unsent.clear();
  }

  // The witness hears of a window from the log, since a replica may never learn of its commit.
  @Override
  public void published(List<ComposedWindow> closed, ComposerLedger state) {}

  @Override
  public void claimed() {}
}
