package dev.weir.engine.cluster;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.Job;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.NodeContext;
import dev.weir.engine.status.NodeStatusFollower;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Places partitions and shards while this node leads the group, and asks for a rebalance when that
 * placement has gone stale. Every node also follows the zones of the input's leaders here. The
 * group's thread owns it.
 */
final class PartitionPlacer implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(PartitionPlacer.class);

  private static final long ZONES_EVERY_MS = 2500;

  /** A handover near a close leaves overlapping partials when mergers have least time for them. */
  private static final long CLEAR_BEFORE_CLOSE_MS = 4000;

  private static final long CLEAR_AFTER_CLOSE_MS = 2000;

  private final NodeContext context;
  private final String zone;
  private final Supplier<LatestSamplePlans> plans;
  private final Consumer<String> rebalance;
  private final RebalancePlanner balancer;
  private final NodeGathering gathering;
  private final NodeStatusFollower statuses;

  private volatile LeaderZones leaders = LeaderZones.UNKNOWN;
  private long zonesSeenMs;
  private boolean placedLast;

  /** Why it will ask for a rebalance once no close is near; empty if it will not. */
  private String wish = "";

  private Map<String, Integer> partitionsSeen = Map.of();
  private int partitionsPlaced;
  private int provenWhenPlaced;

  /**
   * Has placed nothing yet.
   *
   * @param zone this node's; empty if it names none
   * @param rebalance asks for one, for a reason
   */
  PartitionPlacer(
      NodeContext context,
      String zone,
      Supplier<LatestSamplePlans> plans,
      Consumer<String> rebalance) {
    this.context = context;
    this.zone = zone;
    this.plans = plans;
    this.rebalance = rebalance;
    balancer = new RebalancePlanner(context.manifest().shards());
    gathering = new NodeGathering(context.manifest().shards());
    statuses = new NodeStatusFollower(context);
  }

  /** How many partitions there are to place. The consumer's broker may not have heard of all. */
  int partitionCount(Cluster told) {
    Job job = context.compiled().job();
    partitionsSeen = new HashMap<>();
    for (int source = 0; source < job.topics().size(); source++) {
      String topic = job.topics().get(source);
      InputSettingsWatcher proven = context.input(source);
      boolean isSameTopic = proven.topicId().equals(told.topicId(topic).toString());
      partitionsSeen.put(
          topic,
          Math.max(told.partitionsForTopic(topic).size(), isSameTopic ? proven.partitions() : 0));
    }
    provenWhenPlaced = provenPartitions();
    context.numbering().coverSoon(partitionsSeen);
    partitionsPlaced = context.numbering().count(job, partitionsSeen);
    return partitionsPlaced;
  }

  private int provenPartitions() {
    return IntStream.range(0, context.compiled().job().topics().size())
        .map(source -> context.input(source).partitions())
        .sum();
  }

  /**
   * The consumer may never hear of added partitions. And those of one of several topics can be
   * placed only once they have numbers. Like {@link #placeGatheredNodes}, it asks until it has.
   */
  void placeAddedPartitions() {
    Job job = context.compiled().job();
    if (partitionsSeen.isEmpty()) {
      return;
    }
    int seen = partitionsSeen.values().stream().mapToInt(Integer::intValue).sum();
    if (provenPartitions() > Math.max(seen, provenWhenPlaced)
        || (context.numbering().coverSoon(partitionsSeen)
            && context.numbering().count(job, partitionsSeen) > partitionsPlaced)) {
      rebalance.accept("the input has new partitions");
    }
  }

  Map<String, WorkPlacement.Share> place(
      List<WorkPlacement.Member> members, int partitionCount, Cluster cluster) {
    placedLast = true;
    leaders = leaders.following(partitionCount, number -> cluster.leaderFor(at(number)));
    long[] events = plans.get().partitionEvents();
    return gathering.shares(
        members,
        context.clock().nowMs(),
        some -> balancer.place(some, partitionCount, events, leaders));
  }

  /** It asks until it has placed them, since the consumer forgets a request during a rebalance. */
  void placeGatheredNodes() {
    if (gathering.isOver(context.clock().nowMs())) {
      rebalance.accept("the job's first nodes have gathered");
    }
  }

  /** Call when this node is given its share. It has ceased to lead unless it placed that. */
  void rebalanceEnded() {
    if (!placedLast) {
      balancer.standDown();
      gathering.standDown();
      partitionsSeen = Map.of();
    }
    placedLast = false;
    wish = "";
  }

  /** For any thread. */
  boolean isFar(int partition) {
    return leaders.isFar(partition, zone);
  }

  /** Looks at the consumer's own metadata, which costs no request. */
  void followLeaders(Function<String, List<PartitionInfo>> metadata) {
    long nowMs = context.clock().nowMs();
    if (Math.abs(nowMs - zonesSeenMs) < ZONES_EVERY_MS
        || (zone.isEmpty() && !balancer.isWatching())) {
      return;
    }
    zonesSeenMs = nowMs;
    Job job = context.compiled().job();
    Map<TopicPartition, Node> known = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    for (String topic : job.topics()) {
      List<PartitionInfo> partitions = metadata.apply(topic);
      partitions.forEach(
          its -> known.put(new TopicPartition(topic, its.partition()), its.leader()));
      counts.put(topic, partitions.size());
    }
    leaders = leaders.following(context.numbering().count(job, counts), p -> known.get(at(p)));
    if (balancer.isWatching()
        && balancer.wantsOtherZones(plans.get().partitionEvents(), leaders, nowMs)) {
      wish = "leaders have moved, or a zone's load has changed";
    }
  }

  void evenOut() {
    if (!balancer.isWatching()) {
      statuses.close();
      return;
    }
    statuses.poll(balancer::hear);
    if (balancer.wantsRebalance(plans.get().partitionEvents())) {
      wish = "some partitions are hot, or some nodes slow";
    }
    if (!wish.isEmpty() && !isNearAClose()) {
      LOG.info("Moving partitions, since {}", wish);
      rebalance.accept(wish);
      wish = "";
    }
  }

  private boolean isNearAClose() {
    Job job = context.compiled().job();
    long nowMs = context.clock().nowMs();
    long lengthMs = job.windowLengthMs();
    long sinceMs = nowMs - job.windowOf(nowMs);
    return sinceMs < Math.min(CLEAR_AFTER_CLOSE_MS, lengthMs / 5)
        || lengthMs - sinceMs < Math.min(CLEAR_BEFORE_CLOSE_MS, 2 * lengthMs / 5);
  }

  private TopicPartition at(int number) {
    return context.numbering().at(context.compiled().job(), number);
  }

  @Override
  public void close() {
    statuses.close();
  }
}
