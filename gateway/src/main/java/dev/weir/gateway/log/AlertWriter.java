package dev.weir.gateway.log;

import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.gateway.budget.Alert;
import dev.weir.gateway.budget.AlertOutbox;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes each alert once, however many gateways find it and whichever of them die.
 *
 * <p>All gateways share one transactional id, so only the last to claim it can commit. That one
 * commits an alert only after it has read every record before it, and found none with its id. A
 * gateway claims when it starts, and whenever an alert of its own has waited while nobody wrote
 * any. So there is no election, and a writer's death delays an alert by that wait.
 */
final class AlertWriter implements RetryingThread.Work {

  private static final int ALERTS_PER_TRANSACTION = 5000;
  private static final long LEAST_WAIT_MS = 1500;
  private static final long STEP_MS = 100;

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private final String jobId;
  private final AlertOutbox outbox;
  private final RepeatedFailure failures;
  private final TopicPartition partition;
  private final RecordSink sink;

  // Kept from one attempt to the next.
  private long position;
  private boolean hasClaimed;

  /** When it will claim, unless another gateway writes something or nothing is waiting. */
  private long claimsAtMs;

  AlertWriter(
      KafkaSettings kafka,
      TopicNames topics,
      String jobId,
      AlertOutbox outbox,
      RepeatedFailure failures) {
    this.kafka = kafka;
    this.topics = topics;
    this.jobId = jobId;
    this.outbox = outbox;
    this.failures = failures;
    partition = new TopicPartition(topics.alerts(), 0);
    sink =
        RecordSink.of(
                record -> {
                  outbox.noteWritten(record.value(), record.timestamp());
                  position = record.offset() + 1;
                  putOffClaim();
                })
            .mending();
  }

  /** The wait differs each time, so that two gateways seldom fence each other. */
  private void putOffClaim() {
    claimsAtMs =
        BatchFollower.nowMs()
            + ThreadLocalRandom.current().nextLong(LEAST_WAIT_MS, 2 * LEAST_WAIT_MS);
  }

  @Override
  public void run() throws InterruptedException {
    try (Admin admin = ProvenAdmin.of(kafka);
        TopicReader reader = TopicReader.lasting(kafka, ALERTS_PER_TRANSACTION);
        FencedWriter writer =
            new FencedWriter(
                kafka,
                new TransactionalId(
                    kafka, admin, topics.alertTransactionalId(), List.of(partition)),
                () -> WriterTimeouts.OF_ALERTS)) {
      long end = reader.end(partition);
      reader.begin(List.of(partition), any -> position > end ? 0 : position);
      reader.stepTo(partition, end, sink);
      putOffClaim();
      while (true) {
        RetryingThread.stopIfClosed();
        boolean holds = writer.holdsClaim();
        List<Alert> due = outbox.first(ALERTS_PER_TRANSACTION, holds ? STEP_MS : 0);
        if (holds && !due.isEmpty()) {
          write(due, writer, reader);
        } else if (!holds
            && (!hasClaimed || (!due.isEmpty() && BatchFollower.nowMs() >= claimsAtMs))) {
          writer.prepareAtLeadersOf(partition.topic());
          writer.claim();
          hasClaimed = true;
          writer.leaders(partition.topic());
          reader.stepTo(partition, reader.end(partition), sink);
        } else {
          reader.step(sink, Duration.ofMillis(holds ? 0 : STEP_MS));
        }
        if (due.isEmpty()) {
          putOffClaim();
          failures.succeeded();
        }
      }
    }
  }

  private void write(List<Alert> alerts, FencedWriter writer, TopicReader reader) {
    List<ProducerRecord<byte[], byte[]>> records =
        alerts.stream()
            .map(alert -> new ProducerRecord<>(partition.topic(), 0, alert.key(), alert.toJson()))
            .map(record -> JobIdHeader.mark(record, jobId))
            .toList();
    writer.begin();
    var sent = records.stream().map(writer::send).toList();
    writer.flush();
    // A broker may have given an old end, but the offset of a write is the true one.
    reader.stepTo(partition, KafkaFutures.await(sent.get(0)).offset(), sink);
    if (outbox.areAllNews(alerts)) {
      writer.commit();
      for (int at = 0; at < records.size(); at++) {
        // An alert comes after the cut that it tells of, even if this broker's clock is slow.
        long stampMs =
            Math.max(KafkaFutures.await(sent.get(at)).timestamp(), alerts.get(at).cutFromMs());
        outbox.noteWritten(records.get(at).value(), stampMs);
      }
    } else {
      writer.abort();
    }
  }
}
