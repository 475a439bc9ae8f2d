package dev.weir.engine.table;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.kafka.probe.TopicEnds;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.table.FollowedTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/** A table's topic on real brokers. It takes over a probe of that topic, and closes it. */
public record KafkaTableTopic(KafkaSettings kafka, TopicEndsProbe probe, String name)
    implements TableTopic {

  private static final Duration PATIENCE = Duration.ofSeconds(6);

  public static KafkaTableTopic of(KafkaSettings kafka, FollowedTable table) {
    return new KafkaTableTopic(kafka, new TopicEndsProbe(kafka, table.topic()), table.topic());
  }

  @Override
  public CompletableFuture<TopicEnds> askForEnds() {
    return probe.ask(PATIENCE);
  }

  @Override
  public CompletableFuture<Long> askForEpochEnd(TopicEnds ends, int partition, int epoch) {
    return probe.askForEpochEnd(ends, partition, epoch);
  }

  @Override
  public Records open(List<Node> leaders, long[] from) {
    return new TimeOrderedRecords(kafka, name, leaders, from);
  }

  @Override
  public long tombstoneLifeMs() {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    var options = new DescribeConfigsOptions().timeoutMs((int) PATIENCE.toMillis());
    try (Admin admin = ProvenAdmin.of(kafka)) {
      var configs = KafkaFutures.await(admin.describeConfigs(List.of(topic), options).all());
      return Long.parseLong(configs.get(topic).get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value());
    } catch (AuthorizationException refused) {
      return 0;
    }
  }

  @Override
  public void close() {
    probe.close();
  }
}
