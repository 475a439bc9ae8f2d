package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultPart;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.late.ReceiptWriter;
import dev.weir.engine.merge.ResultParts;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.follow.LastResultBatches;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.produce.ReadyBatchWriter;
import dev.weir.query.JobFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class OverdueResultIT {

  private static final long DUE_MS = 2000;
  private static final int ROWS = 30_000;

  private final KafkaSettings kafka = SharedKafka.get().settings().patient();
  private final TopicNames topics = new TopicNames("overdue-" + UUID.randomUUID());
  private final Job job = JobFile.parse(JobFile.defaultText());
  private long lastOffset;

  @Test
  void pastItsDeadlineOnlyAMarkedResultIsCommittedWhateverItsSize() throws Exception {
    var partition = new TopicPartition(topics.results(), 0);
    try (Admin admin = kafka.admin()) {
      admin.createTopics(List.of(new NewTopic(topics.results(), 1, (short) 1))).all().get();
      var id = WriterIds.ofLateMarkers(kafka, admin, topics, List.of(), 0);
      try (var writer = new FencedWriter(kafka, id, () -> WriterTimeouts.OF_EXPORTS);
          var results = new ReceiptWriter(kafka, writer, partition, () -> DUE_MS + 1)) {
        writer.claim();

        for (int rows : new int[] {1, ROWS}) {
          write(results, rows, DUE_MS);
          assertThatThrownBy(results::commit).hasMessageContaining("deadline");
          writer.abort();
        }
        write(results, ROWS, Transactions.NO_DEADLINE);
        results.commit();
      }
    }
    List<byte[]> committed = new ArrayList<>();
    try (var reader = new TopicReader(kafka)) {
      reader.readRange(
          partition, 0, lastOffset + 1, RecordSink.of(record -> committed.add(record.value())));
    }
    assertThat(committed).hasSize(ROWS + 1).filteredOn(RecordKind.WINDOW::isOf).hasSize(1);
  }

  @Test
  void aLongWriteStopsOnceItIsLateAndCannotBeCommittedEvenIfTheClockStepsBack() throws Exception {
    int rows = 5 * ROWS;
    long[] nowMs = {DUE_MS};
    var partition = new TopicPartition(topics.results(), 0);
    ResultPart part = ResultParts.of(job, 1, result(rows), List.of(false)).get(0);
    try (Admin admin = kafka.admin()) {
      admin.createTopics(List.of(new NewTopic(topics.results(), 1, (short) 1))).all().get();
      var id = WriterIds.ofLateMarkers(kafka, admin, topics, List.of(), 0);
      try (var writer = new FencedWriter(kafka, id, () -> WriterTimeouts.OF_EXPORTS);
          var results = new ReceiptWriter(kafka, writer, partition, () -> nowMs[0])) {
        writer.claim();
        results.begin(ResultLayout.of(job), ReadyBatchWriter.USUAL_BATCH_BYTES);
        results.send(part.rows().orElseThrow(), List.of(), DUE_MS);
        var last =
            results.send(new ProducerRecord<>(topics.results(), 0, null, part.window()), DUE_MS);
        results.flush();
        nowMs[0] = 0;

        assertThat(last.get().offset()).isBetween(1L, rows / 2L);
        assertThatThrownBy(results::commit).hasMessageContaining("cut short");

        writer.abort();
        write(results, ROWS, Transactions.NO_DEADLINE);
        results.commit();
      }
    }
  }

  @Test
  void aSuccessorFindsTheLastResultThatIsNotAbortedWithoutItsRows() throws Exception {
    var partition = new TopicPartition(topics.results(), 0);
    try (Admin admin = kafka.admin()) {
      admin.createTopics(List.of(new NewTopic(topics.results(), 1, (short) 1))).all().get();
      var id = WriterIds.ofLateMarkers(kafka, admin, topics, List.of(), 0);
      try (var writer = new FencedWriter(kafka, id, () -> WriterTimeouts.OF_EXPORTS);
          var results = new ReceiptWriter(kafka, writer, partition, () -> 0)) {
        writer.claim();
        assertThat(lastRecordIn(partition)).isEmpty();

        write(results, ROWS, Transactions.NO_DEADLINE);
        results.commit();
        long committed = lastOffset;
        write(results, ROWS, Transactions.NO_DEADLINE);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> lastRecordIn(partition).equals(Optional.of(lastOffset)));

        writer.claim(); // It aborts the open one.
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> lastRecordIn(partition).equals(Optional.of(committed)));
      }
    }
  }

  /** Otherwise its next attempt would not know to send smaller batches. */
  @Test
  void theFlushOfAMarkedResultFailsIfItWasNotWritten() throws Exception {
    var partition = new TopicPartition(topics.results(), 0);
    ResultPart part = ResultParts.of(job, 1, result(0), List.of(true)).get(0);
    try (Admin admin = kafka.admin()) {
      admin.createTopics(List.of(new NewTopic(topics.results(), 1, (short) 1))).all().get();
      var id = WriterIds.ofLateMarkers(kafka, admin, topics, List.of(), 0);
      try (var writer = new FencedWriter(kafka, id, () -> WriterTimeouts.OF_EXPORTS);
          var rival = new FencedWriter(kafka, id, () -> WriterTimeouts.OF_EXPORTS);
          var results = new ReceiptWriter(kafka, writer, partition, () -> 0)) {
        writer.claim();
        rival.claim();
        results.begin(ResultLayout.of(job), ReadyBatchWriter.USUAL_BATCH_BYTES);
        var window = new ProducerRecord<byte[], byte[]>(topics.results(), 0, null, part.window());
        var unused = results.send(window, Transactions.NO_DEADLINE);

        assertThatThrownBy(results::flush).isInstanceOf(KafkaException.class);
      }
    }
  }

  private Optional<Long> lastRecordIn(TopicPartition partition) {
    return LastResultBatches.find(
        kafka,
        partition,
        record -> {
          assertThat(RecordKind.WINDOW.isOf(record.value())).isTrue();
          return Optional.of(record.offset());
        });
  }

  private void write(ReceiptWriter results, int rows, long dueMs) throws Exception {
    ResultPart part = ResultParts.of(job, 1, result(rows), List.of(dueMs != DUE_MS)).get(0);
    results.begin(ResultLayout.of(job), ReadyBatchWriter.USUAL_BATCH_BYTES);
    results.send(part.rows().orElseThrow(), List.of());
    var last = results.send(new ProducerRecord<>(topics.results(), 0, null, part.window()), dueMs);
    results.flush();
    lastOffset = last.get().offset();
  }

  private Result result(int size) {
    List<Bound> ones = Collections.nCopies(4, Bound.exact(1));
    List<Result.Row> rows =
        IntStream.range(0, size)
            .mapToObj(
                n -> new Result.Row(List.of("c" + n, "eu"), ones, Result.Basis.EXACT, Set.of()))
            .toList();
    var answer = new Result.Answer(job.queries().get(0), rows, Map.of(), Set.of());
    return new Result(0, 0, 0, 0, 0, OptionalLong.of(0), 0, 0, List.of(answer));
  }
}
