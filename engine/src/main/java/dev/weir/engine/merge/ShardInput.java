package dev.weir.engine.merge;

import dev.weir.core.failover.InputStatus;
import dev.weir.core.job.InputIds;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.merge.MergeDecision;
import dev.weir.engine.NodeContext;
import dev.weir.engine.loss.InputLossWatcher;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * What one merger replica knows of the input's topics: their status before it drafts a result, and
 * the proof, before it commits one, that no partition was overlooked. The replica's thread owns it.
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
    return Optional.of(
        new InputStatus(partitions, replacedMs, gaps(), checkedToMs, transactions.hasSeenAny()));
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

  private List<InputGaps> gaps() {
    return IntStream.range(0, losses.size())
        .mapToObj(
            s ->
                losses
                    .get(s)
                    .gapsOfMergers()
                    .lostUntil(losses.size() == 1 ? -1 : replacedMs(s))
                    .plus(partitionCount.lacksNumbers(s) ? InputGaps.ALL_IN_DOUBT : InputGaps.NONE))
        .toList();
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

  private boolean leavesOpen(MergeDecision decision, int source) {
    return decision.used().stream()
        .filter(used -> context.compiled().job().sourceOf(used.partition()) == source)
        .allMatch(used -> used.lossy() || (!used.extent().closed() && used.mayReach() == 0));
  }

  @Override
  public void close() {
    inputProbe.close();
  }
}
