package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The results, recounts and corrections that Kafka still has. */
public interface PastResults {
  /** Chooses windows, by the key of their query's version. */
  interface Windows {
    boolean has(String query, long positionMs);
  }

  /**
   * Hands over what a topic got from a time until now, while the receiver answers true. It may
   * leave out what is not wanted. It blocks, and throws if it cannot read.
   */
  void read(ResultTopic topic, long sinceMs, Windows wanted, Predicate<ShardResult> receiver);

  /** The first result from a time on that passes a test. */
  default Optional<ShardResult> first(long sinceMs, Predicate<ShardResult> test) {
    List<ShardResult> found = new ArrayList<>();
    read(
        ResultTopic.RESULTS,
        sinceMs,
        (query, positionMs) -> true,
        each -> !(test.test(each) && found.add(each)));
    return found.stream().findFirst();
  }
}
