package dev.weir.lab.sim.cluster;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.InputStatus;
import dev.weir.core.failover.ShardLog;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.ShardGaps;
import dev.weir.lab.sim.network.ConnectionDirection;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * One replica's Kafka clients for a {@link SimulatedShardTopics}. A request takes time, can be
 * fenced, and can time out whether or not it took effect. It also charges the replica for the CPU
 * that drafting takes.
 */
final class SimulatedShardLog implements ShardLog {

  /** Stands for any of Kafka's exceptions. */
  static final class RequestFailed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  static final long CLAIM_MS = 150;
  static final long FLUSH_MS = 30;
  private static final long TRANSACTION_TIMEOUT_MS = 15_000;
  private static final int BYTES_PER_ROW = 450;
  private static final int NO_CLAIM = -1;

  /** A record of the partials topic on its way to this replica. */
  private record Fetch(ConnectionDirection.Message message, long bytes) {}

  private record Transaction(
      Result result, MergeDecision decision, PublicationLedger ledger, long beganMs) {}

  /** What a window's partials cost to add, and which of them were added as they arrived. */
  private static final class Merging {
    final Set<Long> added = new HashSet<>();
    long addedNs;
    long allNs;
  }

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final int number;
  private final SimulatedShardTopics shard;
  private final ConnectionDirection fetches;
  private final Queue<Fetch> fetching = new ArrayDeque<>();
  private final Map<Long, Merging> mergingOfWindow = new HashMap<>();
  private long ledgerPosition;
  private long partialsPosition = Long.MAX_VALUE;
  private long fetchPosition = Long.MAX_VALUE;
  private boolean holdsPartials;
  private boolean brokerWasReplaced;
  private long unreachableMs;
  private long busyUntilMs;
  private double unchargedMs;
  private int epoch = NO_CLAIM;
  private Result rendered;
  private Transaction open;
  private SimulatedRequest request;
  private SamplePlan plan;
  private ShardGaps unsentGaps;
  private boolean isSavingGaps;
  private boolean isSavingHeartbeat;

  SimulatedShardLog(SimulatedCluster cluster, SimulatedNode node, int number) {
    this.cluster = cluster;
    this.node = node;
    this.number = number;
    shard = cluster.shard(number);
    fetches = node.link().flowFrom(shard.leader().link());
  }

  boolean isBusy(long nowMs) {
    return nowMs < busyUntilMs;
  }

  /** Ahead of the cluster's clock by whatever work the replica has just been charged for. */
  @Override
  public long nowMs() {
    return Math.max(cluster.nowMs(), busyUntilMs);
  }

  @Override
  public long reconnectedMs() {
    return unreachableMs;
  }

  @Override
  public Optional<InputStatus> inputStatus() {
    return Optional.of(InputStatus.intact(cluster.blueprint().partitions()));
  }

  @Override
  public Map<Integer, LeaderWindowOffsets> edges(LeaderWindowOffsets.Request wanted) {
    return node.edgeLookups().find(wanted);
  }

  private boolean isInTouch() {
    return node.hears() && shard.leader().isUp(cluster.nowMs());
  }

  @Override
  public void poll(long timeoutMs, Listener listener) {
    if (!isInTouch()) {
      unreachableMs = cluster.nowMs() + 1;
      brokerWasReplaced |= node.hears();
      return;
    }
    if (brokerWasReplaced) {
      brokerWasReplaced = false;
      resign();
    }
    while (ledgerPosition < shard.ledgerEnd()) {
      shard.deliverLedgerRecord(ledgerPosition++, listener);
    }
    for (; !holdsPartials && fetchPosition < shard.end(); fetchPosition++) {
      long bytes = shard.bytesAt(fetchPosition);
      fetching.add(new Fetch(fetches.send(bytes, (double) cluster.nowMs()), bytes));
    }
    for (; !holdsPartials && hasArrived(fetching.peek()); partialsPosition++) {
      long bytes = fetching.remove().bytes();
      shard.heartbeatAt(partialsPosition).ifPresent(listener::heartbeat);
      Optional<Partial> partial = shard.partialAt(partialsPosition);
      if (partial.isPresent()) {
        charge(partial.get(), bytes);
        listener.partial(partial, partialsPosition);
      }
    }
  }

  /** A merger adds a partial as it arrives, unless its window is already late. */
  private void charge(Partial partial, long bytes) {
    long mergeNs = cluster.blueprint().prices().partialsNs(partial.strata(), bytes);
    Merging merging = mergingOfWindow.computeIfAbsent(partial.windowMs(), w -> new Merging());
    merging.allNs += mergeNs;
    if (!new DeadlineSchedule(cluster.compiled().job()).isLate(partial.windowMs(), nowMs())) {
      merging.added.add(partial.header().id());
      merging.addedNs += mergeNs;
      work(mergeNs);
    }
  }

  private void work(long cpuNs) {
    unchargedMs += cpuNs / node.coresForAReplica() / 1e6;
    busyUntilMs = nowMs() + (long) unchargedMs;
    unchargedMs %= 1;
  }

  private boolean hasArrived(Fetch fetch) {
    return fetch != null
        && fetch.message().arrivalMs() < cluster.nowMs() + SimulatedCluster.STEP_MS;
  }

  @Override
  public Reply ledgerEnd() {
    return request(0, shard::ledgerEnd);
  }

  @Override
  public long ledgerPosition() {
    return ledgerPosition;
  }

  @Override
  public void followPartials(long offset) {
    partialsPosition = offset;
    fetchPosition = offset;
    fetching.clear();
    fetches.reset();
  }

  @Override
  public void holdPartials(boolean hold) {
    holdsPartials = hold;
  }

  @Override
  public Reply claim(String claimant) {
    return request(
        CLAIM_MS + 4 * node.delayMs(),
        () -> {
          if (!shard.claimant().equals(claimant) && cluster.group().has(shard.claimant())) {
            cluster.mark(ExercisedEdgeCase.STANDBY_TOOK_OVER);
          }
          epoch = shard.claim(claimant);
          return shard.ledgerEnd() - 1;
        });
  }

  @Override
  public boolean holdsClaim() {
    return epoch != NO_CLAIM;
  }

  /** Charges for adding up the window's partials and writing its rows. */
  @Override
  public void render(Result result, MergeDecision decision) {
    if (!result.equals(rendered)) {
      rendered = result;
      CpuCosts costs = cluster.blueprint().prices();
      Merging merging = mergingOfWindow.getOrDefault(result.windowMs(), new Merging());
      // It starts again if it has added a partial that is not used after all.
      boolean carriesOn = Set.copyOf(decision.partials()).containsAll(merging.added);
      work(merging.allNs - (carriesOn ? merging.addedNs : 0) + rows(result) * costs.rowNs());
    }
  }

  private static long rows(Result result) {
    return result.answers().stream().mapToLong(answer -> answer.rows().size()).sum();
  }

  @Override
  public Reply write(Result result, MergeDecision decision, PublicationLedger ledger) {
    long bytes = rows(result) * BYTES_PER_ROW;
    return request(
        FLUSH_MS
            + node.delayMs()
            + (long) node.link().sendingMs(bytes)
            + shard.leader().replicationMs(shard.leader().appendedBytes()),
        () -> {
          requireClaim();
          open = new Transaction(result, decision, ledger, cluster.nowMs());
          node.reached(SimulatedNode.Moment.WRITING);
          return cluster.nowMs();
        });
  }

  @Override
  public Reply commit() {
    long requestedMs = nowMs();
    return request(
        node.delayMs(),
        () -> {
          requireClaim();
          if (cluster.nowMs() - open.beganMs() > TRANSACTION_TIMEOUT_MS) {
            throw new RequestFailed();
          }
          shard.commit(open.ledger());
          if (cluster.compiled().job().composes()) {
            cluster.composerTopics().append(open.result(), open.ledger());
          }
          long visibleMs = cluster.nowMs() + SimulatedCluster.STEP_MS + node.delayMs();
          cluster.published(open.result(), open.decision(), requestedMs, visibleMs);
          open = null;
          node.reached(SimulatedNode.Moment.COMMITTED);
          if (!node.hears()) {
            cluster.mark(ExercisedEdgeCase.COMMIT_UNACKNOWLEDGED);
            throw new RequestFailed();
          }
          return 0;
        });
  }

  @Override
  public Reply abort() {
    return request(
        node.delayMs(),
        () -> {
          requireClaim();
          open = null;
          return 0;
        });
  }

  private void requireClaim() {
    if (epoch != shard.epoch()) {
      cluster.mark(ExercisedEdgeCase.PUBLISHER_FENCED);
      throw new RequestFailed();
    }
  }

  @Override
  public void resign() {
    epoch = NO_CLAIM;
    open = null;
    request = null;
  }

  @Override
  public void announce(SamplePlan latest) {
    plan = latest;
  }

  @Override
  public void report(ShardGaps gaps) {
    unsentGaps = gaps;
    sendGaps();
  }

  /** As in the engine, each is saved before the latest is sent. */
  private void sendGaps() {
    RescueTopic topic = cluster.rescueTopic();
    ShardGaps gaps = unsentGaps;
    if (gaps != null && !isSavingGaps) {
      unsentGaps = null;
      isSavingGaps = topic.isUp(cluster.nowMs());
      if (isSavingGaps) {
        node.controlProducer()
            .send(
                topic.leader(),
                gaps.toBytes().length,
                (double) nowMs(),
                () -> topic.append(gaps),
                () -> isSavingGaps = false);
      }
    }
  }

  void send(Heartbeat heartbeat) {
    if (isInTouch() && !isSavingHeartbeat) {
      isSavingHeartbeat = true;
      int bytes = heartbeat.toBytes().length;
      node.controlProducer()
          .send(
              shard.leader(),
              bytes,
              (double) cluster.nowMs(),
              () -> shard.append(heartbeat),
              () -> isSavingHeartbeat = false);
    }
  }

  /** Lets what the replica has asked for take effect, if it can reach the broker. */
  void sendRequest(long nowMs) {
    sendGaps();
    if (!isBusy(nowMs) && shard.leader().isUp(nowMs)) {
      if (plan != null) {
        cluster.announce(number, plan);
        plan = null;
      }
      SimulatedRequest sent = request;
      request = null;
      if (sent != null) {
        sent.arrive(nowMs);
      }
    }
  }

  private Reply request(long roundTripMs, LongSupplier effect) {
    request = new SimulatedRequest(cluster, node, nowMs(), roundTripMs, effect);
    return request;
  }
}
