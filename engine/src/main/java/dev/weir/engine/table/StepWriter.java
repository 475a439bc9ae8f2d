package dev.weir.engine.table;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.produce.Producers;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableStep;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * One node's turn at writing a table's history. It is of no use once one of its steps has not
 * counted, or may not have. One thread owns an instance.
 */
final class StepWriter implements AutoCloseable {

  private final FollowedTable table;
  private final TableHistory history;
  private final TableCopier copier;
  private final Producer<byte[], byte[]> producer;
  private final StepComposer composer;
  private volatile boolean hasMarked;

  StepWriter(
      TableKeeper.Host host,
      FollowedTable table,
      TableHistory history,
      TableCopier copier,
      long firstPaneMs,
      BooleanSupplier hadHistory) {
    KafkaSettings kafka = host.kafka();
    this.table = table;
    this.history = history;
    this.copier = copier;
    composer =
        new StepComposer(
            history, copier, StepComposer.Sizes.USUAL, firstPaneMs, hadHistory, host.spareBytes());
    producer = Producers.open(kafka, ProducerKind.prompt(Duration.ofSeconds(2)).compressed("lz4"));
  }

  TableCopier copier() {
    return copier;
  }

  /**
   * Writes the step after the history's last, if there is anything to say, and gives its offset.
   */
  OptionalLong write(SettlingSchedule schedule, long nowMs) {
    if (!hasMarked && history.chapter().fromMs() == Long.MIN_VALUE) {
      hasMarked = true; // Each writer of the first chapter sends it, and no pane waits for it.
      var unused =
          producer.send(CopyMark.of(table), (sent, failure) -> hasMarked = failure == null);
    }
    return composer.next(schedule, nowMs).stream().mapToLong(this::send).findAny();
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
