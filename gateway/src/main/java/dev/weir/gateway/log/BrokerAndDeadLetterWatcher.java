package dev.weir.gateway.log;

import dev.weir.core.job.Job;
import dev.weir.core.sample.EventBatch;
import dev.weir.gateway.health.BrokerLivenessProbe;
import dev.weir.gateway.health.ClusterState;
import dev.weir.gateway.health.DeadLetter;
import dev.weir.gateway.health.InputProbeConfig;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.FetchedBatch;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;

/**
 * Keeps a {@link ClusterState} up to date with the state of the brokers and with the dead letters.
 * Each has a thread of its own, so that the brokers are still watched while no topic can be read.
 */
public final class BrokerAndDeadLetterWatcher implements AutoCloseable {

  private final KafkaSettings kafka;
  private final InputProbeConfig input;
  private final TopicNames topics;
  private final ClusterState cluster;
  private final LongSupplier clock;
  private final RetryingThread probing = new RetryingThread("weir-probe", this::probe);
  private final RetryingThread reading =
      new RetryingThread("weir-dead-letters", this::readDeadLetters);

  public BrokerAndDeadLetterWatcher(
      KafkaSettings kafka, Job job, boolean byArrival, ClusterState cluster, LongSupplier clock) {
    this.kafka = kafka;
    this.input = new InputProbeConfig(job.topic(), byArrival);
    this.topics = new TopicNames(job.namespace());
    this.cluster = cluster;
    this.clock = clock;
  }

  public void start() {
    probing.start();
    reading.start();
  }

  private void probe() throws InterruptedException {
    try (BrokerLivenessProbe probe =
        new BrokerLivenessProbe(kafka, topics, Optional.of(input), clock)) {
      while (true) {
        RetryingThread.stopIfClosed();
        cluster.saw(probe.step());
      }
    }
  }

  private void readDeadLetters() throws InterruptedException {
    long[] position;
    try (Admin admin = kafka.admin()) {
      long sinceMs = clock.getAsLong() - ClusterState.TIMELINE_MS;
      position = new OffsetsByTime(admin, topics.deadLetters(), 1).at(sinceMs);
    }
    try (TopicTailer letters = new TopicTailer(kafka, topics.deadLetters(), position, this::take)) {
      while (true) {
        RetryingThread.stopIfClosed();
        letters.poll(partition -> true, TopicTailer.WAIT_MS);
      }
    }
  }

  private void take(FetchedBatch batch, int partition) {
    if (batch.events() == 0) {
      return;
    }
    for (EventBatch.Events at = batch.open(); at.next(); ) {
      int end = at.valueStart() + at.valueLength();
      DeadLetter.parse(Arrays.copyOfRange(at.buffer(), at.valueStart(), end))
          .ifPresent(letter -> cluster.add(letter, batch.timestampMs()));
    }
  }

  @Override
  public void close() {
    probing.close();
    reading.close();
  }
}
