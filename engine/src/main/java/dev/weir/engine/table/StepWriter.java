package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  /** Of changes, and of rows that are stated again. A step fits in Kafka's usual megabyte. */
  private static final int PART_BYTES = 350_000;

  private static final long LONGEST_CHAPTER_MS = Duration.ofDays(1).toMillis();

  /** Readers are done with the chapter before by then, and nodes may forget it. */
  private static final long SHORTEST_CHAPTER_MS = 20_000;

  private static final int NOT_RESTATING = -1;

  private final KafkaSettings kafka;
  private final FollowedTable table;
  private final TableHistory history;
  private final TableCopier copier;
  private final Producer<byte[], byte[]> producer;
  private int restated = NOT_RESTATING;
  private int toRestate;
  private boolean hasMarked;

  StepWriter(
      KafkaSettings kafka,
      TopicEndsProbe probe,
      FollowedTable table,
      TableHistory history,
      long nowMs) {
    this.kafka = kafka;
    this.table = table;
    this.history = history;
    copier = new TableCopier(kafka, probe, table, history.source(), nowMs);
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
    TableStep step =
        history.chapter().isWhole() ? later(schedule, nowMs) : ofFirst(schedule, nowMs);
    boolean saysSomething =
        !step.changes().isEmpty()
            || restated != NOT_RESTATING
            || step.completesFromMs() != TableStep.NEVER
            || (history.chapter().isWhole()
                && step.settledMs() >= schedule.nextAfter(history.settledMs()));
    return saysSomething ? OptionalLong.of(send(step)) : OptionalLong.empty();
  }

  /** The rows that the topic has when it is first read hold for all earlier panes too. */
  private TableStep ofFirst(SettlingSchedule schedule, long nowMs) {
    List<RowChange> changes = copier.next(history.rows(), 0, 0, 2 * PART_BYTES, nowMs);
    long freshMs = copier.reach().freshMs();
    long fromMs = TableStep.NEVER;
    if (freshMs > 0) {
      fromMs = isMarked() ? freshMs : Long.MIN_VALUE;
    }
    boolean begins = history.lastOffset() == TableStep.NO_OFFSET;
    return step(begins, fromMs, freshMs + schedule.leadMs(), changes);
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

  private TableStep later(SettlingSchedule schedule, long nowMs) {
    TableRows rows = history.rows();
    boolean begins = restated == NOT_RESTATING && isChapterDue(nowMs);
    if (begins) {
      restated = 0;
      toRestate = rows.versions();
    }
    List<RowChange> changes = restate(rows);
    changes.addAll(copier.next(rows, history.settledMs() + 1, nowMs, PART_BYTES, nowMs));
    // Never on rows that may be stale, since answers from those would pass for exact.
    long settledMs = Math.max(history.settledMs(), copier.reach().freshMs() + schedule.leadMs());
    // Only the last version of each row is stated again, so none may hold from after the chapter.
    boolean completes = restated == toRestate && settledMs >= nowMs;
    restated = completes ? NOT_RESTATING : restated;
    return step(begins, completes ? settledMs + 1 : TableStep.NEVER, settledMs, changes);
  }

  private boolean isChapterDue(long nowMs) {
    long ageMs = nowMs - history.wholeSinceMs();
    return nowMs <= history.settledMs()
        && (ageMs > LONGEST_CHAPTER_MS
            || (ageMs > SHORTEST_CHAPTER_MS && history.hasOutgrownChapter()));
  }

  private List<RowChange> restate(TableRows rows) {
    List<RowChange> again = new ArrayList<>();
    for (int bytes = 0; restated != NOT_RESTATING && restated < toRestate && bytes < PART_BYTES; ) {
      RowChange row = rows.restate(restated++);
      if (row != null) {
        again.add(row);
        bytes += row.bytes();
      }
    }
    return again;
  }

  private TableStep step(boolean begins, long fromMs, long settledMs, List<RowChange> changes) {
    return new TableStep(
        history.lastOffset(),
        history.chapter(),
        begins,
        fromMs,
        settledMs,
        copier.reach(),
        changes);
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
