package dev.weir.gateway.log;

import dev.weir.core.job.Job;
import dev.weir.engine.InputFindings.Silence;
import dev.weir.engine.job.JobHistory;
import dev.weir.gateway.health.BrokerLivenessProbe;
import dev.weir.gateway.health.ClusterState;
import dev.weir.gateway.health.DeadLetter;
import dev.weir.gateway.health.InputProbeConfig;
import dev.weir.gateway.health.SilenceWatch;
import dev.weir.gateway.health.SilentSource;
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
 * Keeps a {@link ClusterState} up to date with the state of the brokers and sources, the nodes'
 * reports and the dead letters.
 */
public final class ClusterStateFollower implements AutoCloseable {

  private static final long SILENCE_STEP_MS = 500;

  private final KafkaSettings kafka;
  private final Supplier<JobHistory> history;
  private final TopicNames topics;
  private final ClusterState cluster;
  private final LongSupplier clock;
  private final RetryingThread probing = new RetryingThread("weir-probe", this::probe);
  private final RetryingThread listening = new RetryingThread("weir-silence", this::watchSilence);
  private final List<TopicFollower.Following> following = new CopyOnWriteArrayList<>();
  private volatile boolean hasSoughtSilence;

  public ClusterStateFollower(
      KafkaSettings kafka,
      Job job,
      Supplier<JobHistory> history,
      ClusterState cluster,
      LongSupplier clock) {
    this.kafka = kafka;
    this.history = history;
    this.topics = new TopicNames(job.namespace());
    this.cluster = cluster;
    this.clock = clock;
  }

  public void start() {
    probing.start();
    listening.start();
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
      InputProbeConfig watched = inputs();
      try (BrokerLivenessProbe probe =
          new BrokerLivenessProbe(kafka, topics, Optional.of(watched), clock)) {
        while (watched.equals(inputs())) { // A change of job may add a source.
          RetryingThread.stopIfClosed();
          cluster.saw(probe.step());
        }
      }
    }
  }

  private InputProbeConfig inputs() {
    JobHistory now = history.get();
    return InputProbeConfig.of(now.outline(now.latest()), now.latest());
  }

  private void watchSilence() throws InterruptedException {
    while (true) {
      JobHistory watched = history.get();
      SilenceWatch watch = new SilenceWatch(kafka, watched);
      while (watched.latest().equals(history.get().latest())) {
        cluster.sawSilent(watch.step(cluster.kafka(), clock.getAsLong()));
        hasSoughtSilence = true;
        Thread.sleep(SILENCE_STEP_MS);
      }
    }
  }

  /** Those that it is sure of. */
  public List<Silence> silences() {
    return cluster.silentSources().stream()
        .filter(SilentSource::isSure)
        .map(source -> new Silence(source.topic(), source.sinceMs()))
        .toList();
  }

  /** Until then, a total could seem fresh though a source is silent. */
  public boolean hasSoughtSilence() {
    return hasSoughtSilence;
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
    listening.close();
    following.forEach(TopicFollower.Following::close);
  }
}
