package dev.weir.cli.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.NullNode;
import dev.weir.cli.export.ResultFlattener.Row;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportProgressTest {

  private static final TopicPartition FIRST = new TopicPartition("results", 0);
  private static final TopicPartition SECOND = new TopicPartition("results", 1);
  private static final Map<TopicPartition, Long> KEYS = Map.of(FIRST, 7L, SECOND, 8L);

  private final List<ConsumerRecord<byte[], byte[]>> rows = new ArrayList<>();
  private final Map<TopicPartition, OffsetAndMetadata> saved = new HashMap<>();

  // Of the first partition.
  private long logStart;
  private long damaged = -1;

  /**
   * Three rows have reached offsets 10, 20 and 30. A power cut can leave the group on either side.
   * An older build's offsets do not say which row they reach.
   */
  @ParameterizedTest
  @CsvSource({"2, 30, 30", "2, 10, 20", "1, 40, 30", "-1, 40, 30"})
  void theGroupsOffsetCountsOnlyIfTheLastRowIsDamaged(long damaged, long saved, long goesOnAt) {
    export(start(1), FIRST, 10, 20, 30);
    this.damaged = damaged;
    this.saved.put(FIRST, new OffsetAndMetadata(saved));

    assertThat(start(1).next(FIRST)).isEqualTo(SourcePosition.START.at(goesOnAt));
  }

  @ParameterizedTest
  @CsvSource({"4, 3, 40", "3, 2, 20"})
  void damageDoesNotHideThatAPowerCutTookLaterRows(int rowsLeft, long damaged, long goesOnAt) {
    export(start(1), FIRST, 10, 20, 30, 40);
    rows.subList(rowsLeft, rows.size()).clear();
    this.damaged = damaged;

    assertThat(start(1).next(FIRST).offset()).isEqualTo(goesOnAt);
  }

  @Test
  void damagedRowsWhoseOffsetsAreLostAreWrittenAgainRatherThanLeftOut() {
    export(start(1), FIRST, 10, 20, 30);
    saved.clear();
    damaged = 2;

    assertThat(start(1).next(FIRST).offset()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdleShardKeepsItsPlaceWhenPartitionsAreAdded(boolean rowsHaveExpired) {
    ExportProgress before = start(1);
    export(before, SECOND, 50);
    export(before, FIRST, 10);
    logStart = rowsHaveExpired ? 2 : 0;

    export(start(2), FIRST, 20);

    ExportProgress after = start(2);
    assertThat(after.next(FIRST).offset()).isEqualTo(20);
    assertThat(after.next(SECOND).offset()).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 50"})
  void aShardWhoseRowsAreAllLostBeginsAgain(int rowsLeft, long goesOnAt) {
    ExportProgress before = start(2);
    export(before, FIRST, 10);
    export(before, SECOND, 50);
    assertThat(rows).map(ConsumerRecord::partition).containsExactly(0, 1);
    rows.subList(1 + rowsLeft, rows.size()).clear();

    assertThat(start(2).next(SECOND).offset()).isEqualTo(goesOnAt);
  }

  @Test
  void aTopicWithTheRowsOfAnotherJobIsRefused() {
    export(start("removed", 1), SECOND, 50);

    assertThatThrownBy(() -> start("loaded", 1))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("rows of another job");
  }

  private ExportProgress start(int partitions) {
    return start("job", partitions);
  }

  private ExportProgress start(String job, int partitions) {
    var progress = new ExportProgress(job, "rows", partitions, KEYS, Map.copyOf(saved));
    progress.followRows(
        p -> {
          var output = new TopicPartition("rows", p);
          return new PartitionTail(
              level ->
                  new TopicReader(
                      new KafkaSettings("unused:9092", Map.of()),
                      consumerOf(output),
                      Duration.ofSeconds(5)),
              output,
              0);
        });
    return progress;
  }

  /** Writes a row for each offset that is reached, and commits. */
  private void export(ExportProgress progress, TopicPartition source, long... reached) {
    for (long offset : reached) {
      var made =
          progress.rowFrom(source, SourcePosition.START.at(offset), new Row("", NullNode.instance));
      int partition = made.partition();
      var row = new ConsumerRecord<>("rows", partition, end(partition), made.key(), made.value());
      made.headers().forEach(row.headers()::add);
      rows.add(row);
      progress.noteRow(partition, row.offset());
    }
    KEYS.keySet().forEach(s -> saved.put(s, progress.toGroupOffset(s, progress.next(s))));
  }

  private long end(int partition) {
    return rows.stream().filter(row -> row.partition() == partition).count();
  }

  private Consumer<byte[], byte[]> consumerOf(TopicPartition output) {
    var consumer = new MockConsumer<byte[], byte[]>("earliest");
    long start = output.partition() == 0 ? logStart : 0;
    consumer.updatePartitions("rows", List.of(new PartitionInfo("rows", 0, null, null, null)));
    consumer.updateBeginningOffsets(Map.of(output, start));
    consumer.updateEndOffsets(Map.of(output, end(output.partition())));
    for (var row : rows) {
      if (row.partition() == output.partition() && row.offset() >= start) {
        consumer.schedulePollTask(
            () -> {
              if (row.offset() == damaged) {
                throw new KafkaException(
                    "Bad record from rows-0. If needed, please seek past the record");
              }
              consumer.addRecord(row);
            });
      }
    }
    return consumer;
  }
}
