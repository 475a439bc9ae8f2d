package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.LocalKafka;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Damages the first segment of a topic's first partition, under a running broker. */
final class LogDamage {
  private LogDamage() {}

  static Path logOf(LocalKafka kafka, int broker, String topic) {
    return kafka.broker(broker).dataDir().resolve(topic + "-0/" + "0".repeat(20) + ".log");
  }

  static void damageBatches(Path log, Predicate<RecordBatch> isChosen) throws IOException {
    try (var file = new RandomAccessFile(log.toFile(), "rw")) {
      long end = 0;
      for (RecordBatch batch : batchesOf(log)) {
        end += batch.sizeInBytes();
        if (isChosen.test(batch)) {
          invertByte(file, end - 1);
        }
      }
    }
  }

  static List<RecordBatch> batchesOf(Path log) throws IOException {
    List<RecordBatch> batches = new ArrayList<>();
    MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(log)))
        .batches()
        .forEach(batches::add);
    return batches;
  }

  static void damageLargestBatch(LocalKafka kafka, String topic) throws IOException {
    Path log = logOf(kafka, 0, topic);
    long offset =
        Collections.max(batchesOf(log), Comparator.comparing(RecordBatch::sizeInBytes))
            .baseOffset();
    damageBatches(log, batch -> batch.baseOffset() == offset);
  }

  static void invertByte(RandomAccessFile file, long at) throws IOException {
    file.seek(at);
    int sound = file.read();
    file.seek(at);
    file.write(~sound);
  }

  static void damage(LocalKafka kafka, String topic, String text, int... brokers)
      throws IOException {
    for (int broker : brokers) {
      Path log = logOf(kafka, broker, topic);
      int at =
          await()
              .atMost(Site.PATIENCE)
              .ignoreExceptions()
              .until(() -> Files.readString(log, ISO_8859_1).indexOf(text), found -> found >= 0);
      try (var file = new RandomAccessFile(log.toFile(), "rw")) {
        file.seek(at);
        file.write('?');
      }
    }
  }
}
