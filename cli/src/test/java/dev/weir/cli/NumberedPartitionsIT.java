package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.LocalKafka;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.Fetcher;
import dev.weir.kafka.log.OffsetRequests;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Here rather than beside its subject because it needs a broker. */
class NumberedPartitionsIT {
  private static final InputPartitions INPUT =
      InputPartitions.of("wins").covering(Map.of("wins", 2, "clicks", 1));

  @Test
  @Timeout(120)
  void oneRequestAboutSeveralTopicsIsAnsweredByPartitionNumber(@TempDir Path folder)
      throws Exception {
    Map<Integer, Long> ends = Map.of(0, 1L, 1, 2L, 2, 3L);
    try (LocalKafka cluster = LocalKafka.in(folder).heap("256m").start();
        Admin admin = cluster.settings().admin();
        var producer = cluster.settings().producer(Map.of());
        BrokerClient brokers = new BrokerClient(cluster.settings(), INPUT)) {
      var topics =
          List.of(new NewTopic("wins", 2, (short) 1), new NewTopic("clicks", 1, (short) 1));
      admin.createTopics(topics).all().get();
      for (TopicPartition to : Stream.of(0, 1, 1, 2, 2, 2).map(INPUT::at).toList()) {
        producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, new byte[1])).get();
      }
      while (brokers.leaderOf(0).isEmpty() || brokers.leaderOf(2).isEmpty()) {
        brokers.poll(10);
      }
      Node broker = brokers.leaderOf(2).orElseThrow().node();
      var questions = ends.keySet().stream().map(p -> new Question(p, 0, 0)).toList();
      var wants = ends.keySet().stream().map(p -> new Want(p, 0, 0, Optional.empty())).toList();
      var offsets = new OffsetRequests(brokers);

      assertThat(brokers.partitionCount()).isEqualTo(3);
      assertThat(ask(brokers, to -> offsets.ends(broker, questions, to::putAll))).isEqualTo(ends);
      assertThat(ask(brokers, to -> offsets.logEnds(broker, questions, to::putAll)))
          .isEqualTo(ends);
      Consumer<Map<Integer, Long>> fetch =
          to ->
              new Fetcher(brokers)
                  .fetch(
                      broker, wants, all -> all.forEach((p, got) -> to.put(p, got.visibleEnd())));
      assertThat(ask(brokers, fetch)).isEqualTo(ends);
    }
  }

  private static Map<Integer, Long> ask(
      BrokerClient brokers, Consumer<Map<Integer, Long>> request) {
    Map<Integer, Long> answer = new HashMap<>();
    request.accept(answer);
    while (answer.isEmpty() && !Thread.currentThread().isInterrupted()) {
      brokers.poll(10);
    }
    return answer;
  }
}
