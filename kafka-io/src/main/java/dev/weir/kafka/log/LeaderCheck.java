package dev.weir.kafka.log;

import dev.weir.core.fetch.InputLog.Question;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds out whether the leaders that a client asks still lead, and moves it on from any that do
 * not. For the client's thread.
 */
public record LeaderCheck(BrokerClient brokers) {
  /**
   * The partitions whose epochs, as asked, were the newest at some time after this call. Those of
   * which a {@link TopicQuorum} cannot say so are left out.
   */
  public CompletableFuture<Set<Integer>> current(List<Question> questions) {
    Map<String, CompletableFuture<TopicLeaders>> rounds = new HashMap<>();
    Set<Integer> current = new HashSet<>();
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (Question question : questions) {
      TopicPartition partition = brokers.partitions().at(question.partition());
      if (brokers.isOnlyBroker()) {
        current.add(question.partition());
      } else {
        checks.add(
            rounds
                .computeIfAbsent(partition.topic(), brokers::proveLeaders)
                .thenApply(
                    proven ->
                        proven.epochOf(partition.partition()) <= question.leaderEpoch()
                            && current.add(question.partition())));
      }
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .handle((none, unproven) -> current);
  }

  /** A handler that passes on only the answers of leaders who are {@link #current}. */
  @SuppressWarnings("FutureReturnValueIgnored") // It cannot fail.
  public <T> Consumer<Map<Integer, T>> screening(
      List<Question> questions, Consumer<Map<Integer, T>> handler) {
    var current = current(questions);
    return answers ->
        current.thenAccept(
            partitions -> {
              Map<Integer, T> believed = new HashMap<>(answers);
              believed.keySet().retainAll(partitions);
              brokers.handleInThisPoll(() -> handler.accept(believed));
            });
  }
}
