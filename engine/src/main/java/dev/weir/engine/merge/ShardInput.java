package dev.weir.engine.merge;

import dev.weir.core.failover.InputStatus;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.InputIds;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.merge.MergeDecision;
import dev.weir.engine.NodeContext;
import dev.weir.engine.loss.InputLossWatcher;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * What one merger replica knows of the input's topics: their status before it drafts a result, and
 * the proof, before it commits one, that no partition or doubt was overlooked. The replica's thread
 * owns it.
 */
final class ShardInput implements AutoCloseable {

  private static final Duration COUNT_ANSWER_TIME = Duration.ofSeconds(3);

  private final NodeContext context;
  private final PartitionCountWatcher partitionCount;
  private final TopicLeadersProbe inputProbe;
  private final InputTransactionWatcher transactions;

  /** By source. */
  private final List<InputLossWatcher> losses;

  private String countedTopicIds;

  ShardInput(
      NodeContext context, List<InputLossWatcher> losses, InputTransactionWatcher transactions) {
    this.context = context;
    this.losses = losses;
    this.transactions = transactions;
    partitionCount = new PartitionCountWatcher(context);
    inputProbe = new TopicLeadersProbe(context.kafka());
  }

  Optional<InputStatus> status() {
    long replacedMs = replacedMs();
    boolean isKnown =
        partitionCount.isCurrent(context.clock().nowMs())
            && losses.stream().allMatch(InputLossWatcher::hasLooked);
    countedTopicIds = partitionCount.topicIds();
    if (!isKnown) {
      return Optional.empty();
    }
    int partitions = partitionCount.partitions();
    if (replacedMs != replacedMs()) {
      return Optional.empty(); // The count may be that of the old topic or of the new.
    }
    // In this order, since the answer that ends a check may tell of a transaction.
    long checkedToMs = transactions.checkedToMs();
    boolean hasTransactions = transactions.hasSeenAny();
    return gaps()
        .map(
            gaps ->
                new InputStatus(
                    partitions,
                    replacedMs,
                    gaps,
                    checkedToMs,
                    hasTransactions,
                    partitionCount.areReplicated()));
  }

  /** The ids of the input's topics at present. */
  String topicIds() {
    return partitionCount.topicIds();
  }

  /** Their ids at the last {@link #status}. A topic may be replaced before a result is written. */
  String countedTopicIds() {
    return countedTopicIds;
  }

  private long replacedMs() {
    return losses.size() == 1 ? replacedMs(0) : -1;
  }

  private long replacedMs(int source) {
    return Math.max(partitionCount.of(source).replacedMs(), context.source().lostByMs(source));
  }

  /** By source. Empty while results are held for any. */
  private Optional<List<InputGaps>> gaps() {
    List<InputGaps> bySource = new ArrayList<>();
    for (int s = 0; s < losses.size(); s++) {
      Optional<InputGaps> its = losses.get(s).hold().gaps();
      if (its.isEmpty()) {
        return Optional.empty();
      }
      bySource.add(
          its.get()
              .lostUntil(losses.size() == 1 ? -1 : replacedMs(s))
              .plus(partitionCount.lacksNumbers(s) ? InputGaps.ALL_IN_DOUBT : InputGaps.NONE));
    }
    return Optional.of(bySource);
  }

  /** By source. */
  List<CompletableFuture<TopicLeaders>> askForPartitionCounts() {
    return context.compiled().job().topics().stream()
        .map(topic -> inputProbe.count(topic, TopicLeadersProbe.USUAL_PATIENCE))
        .toList();
  }

  /** The count that the result was drafted with may have come from a broker that is out of date. */
  void requireEveryPartition(MergeDecision decision, List<CompletableFuture<TopicLeaders>> inputs) {
    for (int source = 0; source < inputs.size(); source++) {
      String topic = context.compiled().job().topics().get(source);
      if (!KafkaFutures.isDoneWithin(inputs.get(source), COUNT_ANSWER_TIME)) {
        throw new TimeoutException(
            "Too few brokers answer to be sure of the partitions of " + topic);
      }
      TopicLeaders proven = KafkaFutures.await(inputs.get(source));
      int partitions = proven.partitionsOf(InputIds.of(decision.inputId(), source));
      if (partitions > context.partitions().countBelow(decision.used().size(), topic)
          && !(partitionCount.lacksNumbers(source) && leavesOpen(decision, source))) {
        partitionCount.of(source).hasAtLeast(InputIds.of(decision.inputId(), source), partitions);
        throw new TimeoutException("The input has partitions that this result overlooks");
      }
    }
  }

  /** A result that has no upper bound for a source claims nothing that a doubt could undo. */
  void requireNoDoubt(MergeDecision decision) {
    long startMs = decision.windowMs();
    long endMs = new DeadlineSchedule(context.compiled().job()).endMs(startMs);
    for (int source = 0; source < losses.size(); source++) {
      List<MergeDecision.Used> used = usedOf(decision, source);
      boolean isBounded = !used.isEmpty() && used.stream().noneMatch(ShardInput::isOpen);
      if (isBounded && !losses.get(source).hold().admitsBound(startMs, endMs)) {
        throw new TimeoutException(
            "It is not yet known whether Kafka kept every event of "
                + context.compiled().job().topics().get(source));
      }
    }
  }

  private boolean leavesOpen(MergeDecision decision, int source) {
    return usedOf(decision, source).stream().allMatch(ShardInput::isOpen);
  }

  private List<MergeDecision.Used> usedOf(MergeDecision decision, int source) {
    return decision.used().stream()
        .filter(used -> context.compiled().job().sourceOf(used.partition()) == source)
        .toList();
  }

  private static boolean isOpen(MergeDecision.Used used) {
    return used.lossy() || (!used.extent().closed() && used.mayReach() == 0);
  }

  @Override
  public void close() {
    inputProbe.close();
  }
}
