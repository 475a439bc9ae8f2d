package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import java.util.function.Predicate;

/** The results, recounts and corrections that Kafka still has. */
public interface PastResults {
  /**
   * Hands over what a topic got from a time until now, while the receiver answers true. It may
   * leave out what is in no gap. It blocks, and throws if it cannot read.
   */
  void read(ResultTopic topic, long sinceMs, RollupGaps wanted, Predicate<ShardResult> receiver);
}
