package dev.weir.kafka.log;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.kafka.batch.FetchedBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;

/**
 * Holds back a leader's word that the log lacks an offset, until a {@link TopicQuorum} has said
 * that it still leads. One that was deposed unawares lacks all that its successor has taken.
 */
final class LossConfirmations {
  private record Claim(int epoch, long offset, CompletableFuture<TopicLeaders> leaders) {
    /** The quorum was asked after this offset had been heard of, and so after any before it. */
    boolean covers(int askedEpoch, long askedOffset) {
      return epoch == askedEpoch && askedOffset <= offset && !leaders.isCompletedExceptionally();
    }
  }

  private final BrokerClient brokers;
  private final Map<TopicPartition, Claim> claims = new HashMap<>();

  LossConfirmations(BrokerClient brokers) {
    this.brokers = brokers;
  }

  /** Turns each loss that is not confirmed into a retry, and sets about confirming it. */
  void screen(
      Map<TopicPartition, PartitionData> asked, Map<Integer, Fetched<FetchedBatch>> answers) {
    Map<String, CompletableFuture<TopicLeaders>> rounds = new HashMap<>();
    answers.replaceAll(
        (number, fetched) -> {
          boolean isLoss =
              fetched.outcome() == Outcome.OUT_OF_RANGE || fetched.outcome() == Outcome.DIVERGED;
          if (!isLoss || brokers.isOnlyBroker()) {
            return fetched;
          }
          TopicPartition partition = brokers.partitions().at(number);
          return isConfirmed(partition, asked.get(partition), rounds)
              ? fetched
              : Fetched.failed(Outcome.RETRY);
        });
  }

  private boolean isConfirmed(
      TopicPartition partition,
      PartitionData asked,
      Map<String, CompletableFuture<TopicLeaders>> rounds) {
    int epoch = asked.currentLeaderEpoch.orElse(-1);
    Claim claim = claims.get(partition);
    if (claim == null || !claim.covers(epoch, asked.fetchOffset)) {
      var leaders = rounds.computeIfAbsent(partition.topic(), brokers::proveLeaders);
      claims.put(partition, new Claim(epoch, asked.fetchOffset, leaders));
      return false;
    }
    return claim.leaders().isDone()
        && claim.leaders().join().epochOf(partition.partition()) <= epoch;
  }
}
