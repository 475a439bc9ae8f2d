package dev.weir.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.PartitionTail;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportProgressTest {

  private static final TopicPartition OUTPUT = new TopicPartition("rows", 0);
  private static final TopicPartition SOURCE = new TopicPartition("results", 0);
  private static final long KEY = 7;

  /**
   * Three rows have reached offsets 10, 20 and 30. A power cut can leave the group on either side.
   */
  @ParameterizedTest
  @CsvSource({"2, 30, 30", "2, 10, 20", "1, 40, 30", "-1, 40, 30"})
  void theGroupsOffsetCountsOnlyIfTheLastRowIsDamaged(long damaged, long saved, long goesOnAt) {
    var tail = new PartitionTail(level -> threeRows(damaged), OUTPUT, 0);

    var said =
        ExportProgress.positionsIn(
            tail, Map.of(SOURCE, KEY), Map.of(SOURCE, SourcePosition.START.at(saved)));

    assertThat(said).contains(Map.of(SOURCE, SourcePosition.START.at(goesOnAt)));
  }

  private static Consumer<byte[], byte[]> threeRows(long damaged) {
    var consumer = new MockConsumer<byte[], byte[]>("earliest");
    consumer.updatePartitions("rows", List.of(new PartitionInfo("rows", 0, null, null, null)));
    consumer.updateBeginningOffsets(Map.of(OUTPUT, 0L));
    consumer.updateEndOffsets(Map.of(OUTPUT, 3L));
    for (long offset = 0; offset < 3; offset++) {
      var row = new ConsumerRecord<>("rows", 0, offset, new byte[0], new byte[0]);
      SourcePosition at = SourcePosition.START.at(10 * (offset + 1));
      row.headers().add("weir.exported", SourcePosition.toHeader(Map.of(KEY, at)));
      consumer.schedulePollTask(
          () -> {
            if (row.offset() == damaged) {
              throw new KafkaException(
                  "Bad record from rows-0. If needed, please seek past the record");
            }
            consumer.addRecord(row);
          });
    }
    return consumer;
  }
}
