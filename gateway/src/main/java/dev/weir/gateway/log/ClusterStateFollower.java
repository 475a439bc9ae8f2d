package dev.weir.gateway.log;

import dev.weir.core.job.Job;
import dev.weir.gateway.health.BrokerLivenessProbe;
import dev.weir.gateway.health.ClusterState;
import dev.weir.gateway.health.DeadLetter;
import dev.weir.gateway.health.InputProbeConfig;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicFollower;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps a {@link ClusterState} up to date with the state of the brokers, the nodes' reports and the
 * dead letters.
 */
public final class ClusterStateFollower implements AutoCloseable {

  private final KafkaSettings kafka;
  private final Supplier<InputProbeConfig> input;
  private final TopicNames topics;
  private final ClusterState cluster;
  private final LongSupplier clock;
  private final RetryingThread probing = new RetryingThread("weir-probe", this::probe);
  private final List<TopicFollower.Following> following = new CopyOnWriteArrayList<>();

  public ClusterStateFollower(
      KafkaSettings kafka,
      Job job,
      Supplier<InputProbeConfig> input,
      ClusterState cluster,
      LongSupplier clock) {
    this.kafka = kafka;
    this.input = input;
    this.topics = new TopicNames(job.namespace());
    this.cluster = cluster;
    this.clock = clock;
  }

  public void start() {
    probing.start();
    follow(
        topics.status(),
        RecordSink.of(record -> cluster.offer(record.value(), record.timestamp())));
    follow(
        topics.deadLetters(),
        RecordSink.of(
            record ->
                DeadLetter.parse(record.value())
                    .ifPresent(letter -> cluster.add(letter, record.timestamp()))));
  }

  private void probe() throws InterruptedException {
    while (true) {
      InputProbeConfig watched = input.get();
      try (BrokerLivenessProbe probe =
          new BrokerLivenessProbe(kafka, topics, Optional.of(watched), clock)) {
        while (watched.equals(input.get())) { // A change of job may add a source.
          RetryingThread.stopIfClosed();
          cluster.saw(probe.step());
        }
      }
    }
  }

  private void follow(String topic, RecordSink sink) {
    following.add(
        TopicFollower.follow(
            kafka,
            TopicFollower.Lane.CONTROL,
            new TopicPartition(topic, 0),
            FollowFrom.time(clock.getAsLong() - ClusterState.TIMELINE_MS),
            sink,
            bug ->
                Thread.currentThread()
                    .getUncaughtExceptionHandler()
                    .uncaughtException(Thread.currentThread(), bug)));
  }

  @Override
  public void close() {
    probing.close();
    following.forEach(TopicFollower.Following::close);
  }
}
