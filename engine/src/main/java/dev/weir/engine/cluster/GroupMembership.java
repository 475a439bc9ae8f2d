package dev.weir.engine.cluster;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.InputIds;
import dev.weir.engine.CommittedCheckpoint;
import dev.weir.engine.CpuNeed;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.loss.RestoreWatcher;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.probe.CoordinatorProbe;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidSessionTimeoutException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's place in the job's consumer group, which says what it should read and merge and keeps
 * its checkpoints. This consumer fetches nothing. It passes each {@link Assignment} to {@link
 * AssignedWork}.
 *
 * <p>No guarantee depends on the group. If two nodes read a partition, the merger uses each offset
 * once; if two publish a shard, Kafka fences one. So work never stops for a rebalance, and a node
 * that has lost touch carries on with what it had until it is told otherwise.
 */
public final class GroupMembership implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(GroupMembership.class);

  private static final long POLL_MS = 250;
  private static final long POLL_IN_HANDOVER_MS = 40;
  private static final int LONGEST_SESSION_MS = 60_000;

  /**
   * What this node offers.
   *
   * @param zone empty if it names none
   */
  public record Offer(
      double cpus,
      boolean reads,
      boolean merges,
      int sessionTimeoutMs,
      String zone,
      CpuNeed need) {}

  private final NodeContext context;
  private final RestoreWatcher restores;
  private final Offer offer;
  private final AssignedWork work;
  private final PartitionPlacer placer;
  private final ColdJoin coldJoin;
  private final CoordinatorProbe coordinator;
  private final Map<Integer, CommittedCheckpoint> uncommitted = new HashMap<>();

  private KafkaConsumer<byte[], byte[]> consumer;
  private int sessionTimeoutMs;
  private String topicId = "";
  private volatile Assignment assignment = Assignment.NONE;
  private boolean committing;
  private long committedNs = System.nanoTime();
  private final AtomicLong assignments = new AtomicLong();

  public GroupMembership(
      NodeContext context,
      Offer offer,
      AssignedWork work,
      Supplier<LatestSamplePlans> plans,
      RestoreWatcher restores) {
    this.restores = restores;
    this.context = context;
    this.offer = offer;
    this.work = work;
    coldJoin = new ColdJoin(work::isWarm);
    placer =
        new PartitionPlacer(
            context, offer.zone(), plans, reason -> consumer.enforceRebalance(reason));
    coordinator = new CoordinatorProbe(context.kafka(), context.topics().group());
    sessionTimeoutMs = offer.sessionTimeoutMs();
    subscribe();
  }

  private void subscribe() {
    consumer =
        context
            .kafka()
            .consumer(
                Map.of(
                    "group.id",
                    context.topics().group(),
                    "group.protocol",
                    "classic",
                    "partition.assignment.strategy",
                    PlacementAssignor.class.getName(),
                    "session.timeout.ms",
                    sessionTimeoutMs,
                    "heartbeat.interval.ms",
                    (int) POLL_MS,
                    "max.poll.interval.ms",
                    Math.max(10_000, sessionTimeoutMs),
                    "metadata.max.age.ms",
                    5000,
                    // This is how often both of its threads wake when idle. Retries are
                    // still held to retry.backoff.max.ms.
                    "retry.backoff.ms",
                    (int) POLL_MS,
                    PlacementAssignor.MEMBERSHIP_CONFIG,
                    this));
    consumer.subscribe(context.compiled().job().topics(), new FetchNothing());
  }

  InputPartitions input() {
    return context.partitions();
  }

  private TopicPartition at(int number) {
    return context.numbering().at(context.compiled().job(), number);
  }

  WorkPlacement.Member self() {
    WorkPlacement.Share share = assignment.share();
    return new WorkPlacement.Member(
        context.node(),
        offer.cpus(),
        share.speed(),
        offer.reads(),
        offer.merges(),
        coldJoin.join(),
        assignment.generation(),
        share.partitions(),
        List.copyOf(share.seats().keySet()),
        offer.zone(),
        offer.need().cores());
  }

  PartitionPlacer placer() {
    return placer;
  }

  /** Whether a partition's leader is known to be in another zone than this node. For any thread. */
  public boolean isFar(int partition) {
    return placer.isFar(partition);
  }

  void given(WorkPlacement.Share share, int generation) {
    Assignment next = new Assignment(share, generation);
    placer.rebalanceEnded();
    if (share.waits() && !assignment.share().waits()) {
      LOG.info("Waiting a moment for other nodes to join, since none is at work yet");
    } else if (!share.equals(assignment.share()) && share.dryRun().isEmpty()) {
      LOG.info(
          "Reading partitions {} and merging shards {}",
          share.partitions(),
          share.seats().keySet());
    }
    assignment = next;
    uncommitted.keySet().removeAll(work.accept(next));
    assignments.incrementAndGet();
  }

  /** As {@link WorkPlacement.Share#setsAside}. For any thread. */
  public boolean isSetAside() {
    return assignment.share().setsAside();
  }

  public long assignments() {
    return assignments.get();
  }

  @Override
  public void step() {
    followInput();
    coordinator.check(consumer);
    try {
      consumer.poll(
          Duration.ofMillis(work.isChanging(2 * POLL_MS) ? POLL_IN_HANDOVER_MS : POLL_MS));
    } catch (WakeupException e) {
      // An assignment has come, and should not wait for the rest of the poll.
    } catch (InvalidSessionTimeoutException refusal) {
      lengthenSession(refusal);
    }
    try {
      work.release();
      commit();
      work.take(this::committed);
      placer.evenOut();
      askForWorkOnceWarm();
      placer.placeGatheredNodes();
      placer.placeAddedPartitions();
      placer.followLeaders(topic -> consumer.partitionsFor(topic, Duration.ZERO));
    } catch (RetriableException | WakeupException e) {
      LOG.debug("The group coordinator did not answer", e);
    }
  }

  /**
   * Joins again with a new consumer if the input was deleted and created again. The old one has the
   * old topic's leader epochs, and would never list a partition that is added with a lower one.
   */
  private void followInput() {
    int sources = context.compiled().job().sources().count();
    String current =
        InputIds.of(IntStream.range(0, sources).mapToObj(s -> context.input(s).topicId()).toList());
    if (InputIds.differ(topicId, current)) {
      joinAgain();
    }
    topicId = current;
  }

  /** The coordinator may demand more than the broker that was asked, or than it did then. */
  private void lengthenSession(InvalidSessionTimeoutException refusal) {
    if (sessionTimeoutMs >= LONGEST_SESSION_MS) {
      throw refusal;
    }
    sessionTimeoutMs *= 2;
    LOG.warn("The group's coordinator wants a longer session, so {} ms is tried", sessionTimeoutMs);
    joinAgain();
  }

  private void joinAgain() {
    consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
    committing = false;
    uncommitted.clear();
    subscribe();
  }

  /** By partition, for those that have one. */
  private Map<Integer, CommittedCheckpoint> committed(Set<Integer> partitions) {
    Set<TopicPartition> asked = partitions.stream().map(this::at).collect(Collectors.toSet());
    Map<Integer, CommittedCheckpoint> checkpoints = new HashMap<>();
    consumer
        .committed(asked, Duration.ofSeconds(1))
        .forEach(
            (partition, saved) ->
                Optional.ofNullable(saved)
                    .flatMap(at -> CommittedCheckpoint.parse(at.metadata(), context.manifest()))
                    .ifPresent(
                        checkpoint -> checkpoints.put(input().numberOf(partition), checkpoint)));
    return checkpoints;
  }

  /** One at a time. A commit is refused during a rebalance, and is then made again. */
  private void commit() {
    uncommitted.putAll(work.takeCheckpoints());
    if (!committing && !restores.isPossibleSince(committedNs) && !uncommitted.isEmpty()) {
      committing = true;
      Map<Integer, CommittedCheckpoint> sent = Map.copyOf(uncommitted);
      consumer.commitAsync(
          offsets(),
          (offsets, error) -> {
            committing = false;
            if (error == null) {
              committedNs = System.nanoTime();
              sent.forEach(uncommitted::remove);
            }
          });
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> offsets() {
    if (restores.isPossibleSince(committedNs)) {
      return Map.of(); // Checkpoints beyond a restored log's end would show the next node a loss.
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    uncommitted.forEach((partition, at) -> offsets.put(at(partition), at.toOffset()));
    return offsets;
  }

  private void askForWorkOnceWarm() {
    if (coldJoin.needsRebalance(assignment.share())) {
      consumer.enforceRebalance("this node is now warm");
    }
  }

  /**
   * Call after the reader threads have stopped: commits their last checkpoints, and leaves at once.
   */
  @Override
  public void finish() {
    try {
      uncommitted.putAll(work.lastCheckpoints());
      consumer.commitSync(offsets(), Duration.ofMillis(500));
    } catch (KafkaException e) {
      LOG.debug("The last checkpoints were not saved", e);
    } finally {
      coordinator.close();
      placer.close();
      consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
    }
  }

  private final class FetchNothing implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
      assigned.forEach(partition -> consumer.seek(partition, 0));
      consumer.pause(assigned);
      consumer.wakeup();
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {}
  }
}
