package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableStep;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * One node's turn at writing a table's history. It is of no use once one of its steps has not
 * counted, or may not have. One thread owns an instance.
 */
final class StepWriter implements AutoCloseable {

  private final KafkaSettings kafka;
  private final FollowedTable table;
  private final TableHistory history;
  private final TableCopier copier;
  private final Producer<byte[], byte[]> producer;
  private final StepComposer composer;
  private boolean hasMarked;

  StepWriter(TableKeeper.Host host, FollowedTable table, TableHistory history, TableCopier copier) {
    kafka = host.kafka();
    this.table = table;
    this.history = history;
    this.copier = copier;
    composer =
        new StepComposer(
            history, copier, StepComposer.Sizes.USUAL, this::isMarked, host.spareBytes());
    producer =
        kafka.producer(
            Map.of(
                "acks",
                "all",
                "enable.idempotence",
                false,
                "linger.ms",
                0,
                "compression.type",
                "lz4",
                "max.block.ms",
                2000,
                "request.timeout.ms",
                2000,
                "delivery.timeout.ms",
                2000,
                "max.request.size",
                TopicNames.LARGEST_RECORD_BYTES));
  }

  TableCopier copier() {
    return copier;
  }

  /**
   * Writes the step after the history's last, if there is anything to say, and gives its offset.
   */
  OptionalLong write(SettlingSchedule schedule, long nowMs) {
    if (!hasMarked && history.chapter().fromMs() == Long.MIN_VALUE) {
      hasMarked = true; // Each writer of the first chapter tries once, so no pane waits for it.
      var record = new ProducerRecord<byte[], byte[]>(jobTopic(), 0, null, mark());
      var unused = producer.send(record);
    }
    return composer.next(schedule, nowMs).stream().mapToLong(this::send).findAny();
  }

  /**
   * The job topic is kept for ever, so a mark there tells a history that was lost from one that
   * never was. After a loss, the rows of earlier panes are unknown.
   */
  private boolean isMarked() {
    AtomicBoolean found = new AtomicBoolean();
    byte[] mark = mark();
    try (TopicReader reader = new TopicReader(kafka)) {
      reader.readAll(
          jobTopic(),
          RecordSink.of(record -> found.compareAndSet(false, Arrays.equals(record.value(), mark))));
    }
    return found.get();
  }

  private String jobTopic() {
    return new TopicNames(table.namespace()).job();
  }

  private byte[] mark() {
    return "{\"table_copied\":\"%s\"}".formatted(table.id()).getBytes(UTF_8);
  }

  private long send(TableStep step) {
    var record =
        new ProducerRecord<byte[], byte[]>(HistoryTopic.nameOf(table), 0, null, step.toBytes());
    return KafkaFutures.await(producer.send(record)).offset();
  }

  @Override
  public void close() {
    copier.close();
    producer.close(Duration.ZERO);
  }
}
