package dev.weir.kafka.probe;

import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.OffsetRequests;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Asks a given broker how far consumers of committed records can read a partition. It waits for no
 * metadata, and so for no other broker. For one thread.
 */
public final class ReadableEndProbe implements AutoCloseable {
  private static final int ANY_EPOCH = -1;

  private final ProbeClient client;
  private final TopicPartition partition;
  private final Node leader;

  /** Null unless a question is open. It is completed with null if the broker refuses. */
  private CompletableFuture<Long> answer;

  public ReadableEndProbe(KafkaSettings kafka, TopicPartition partition, Node leader) {
    client = new ProbeClient(kafka);
    this.partition = partition;
    this.leader = leader;
  }

  public boolean asks(Node broker) {
    return leader.equals(broker);
  }

  /** Empty if it refuses, or does not answer in time. The next call then gets that answer. */
  public OptionalLong end(long timeoutMs) {
    if (answer == null) {
      var reply = new CompletableFuture<Long>();
      answer = reply;
      var question = List.of(new Question(partition.partition(), ANY_EPOCH, 0));
      client.execute(
          brokers ->
              new OffsetRequests(brokers, partition.topic())
                  .ends(leader, question, ends -> reply.complete(ends.get(partition.partition()))));
    }
    if (!KafkaFutures.isDoneWithin(answer, Duration.ofMillis(timeoutMs))) {
      return OptionalLong.empty();
    }
    Long end = answer.join();
    answer = null;
    return end == null ? OptionalLong.empty() : OptionalLong.of(end);
  }

  @Override
  public void close() {
    client.close();
  }
}
