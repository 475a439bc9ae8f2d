package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.produce.Producers;
import dev.weir.query.table.FollowedTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

/**
 * The record in the job topic which says that a table has had a history. It tells a history that
 * was lost from one that never was. After a loss, the rows of earlier panes are unknown.
 */
final class CopyMark {

  private CopyMark() {}

  static ProducerRecord<byte[], byte[]> of(FollowedTable table) {
    byte[] mark = "{\"table_copied\":\"%s\"}".formatted(table.id()).getBytes(UTF_8);
    return new ProducerRecord<>(new TopicNames(table.namespace()).job(), 0, null, mark);
  }

  /** Writes it unless it exists, and says whether an earlier copy cannot be ruled out. */
  static boolean existsOrWrite(KafkaSettings kafka, FollowedTable table) {
    if (exists(kafka, table)) {
      return true;
    }
    try (var producer = Producers.open(kafka, ProducerKind.prompt(Duration.ofSeconds(2)))) {
      KafkaFutures.await(producer.send(of(table)));
      return false;
    } catch (InterruptException e) {
      throw e;
    } catch (KafkaException e) {
      return true; // The last gateway may have failed to write it too.
    }
  }

  /** A batch that no replica has may have been the mark. */
  static boolean exists(KafkaSettings kafka, FollowedTable table) {
    AtomicBoolean found = new AtomicBoolean();
    var mark = of(table);
    try (TopicReader reader = new TopicReader(kafka)) {
      reader.readAll(
          mark.topic(),
          RecordSink.of(
                  record -> found.compareAndSet(false, Arrays.equals(record.value(), mark.value())))
              .withTombstones()
              .mending()
              .whenPassedOver((any, offset) -> found.set(true)));
    }
    return found.get();
  }
}
