package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.SetupException;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.probe.TopicEnds;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep;
import dev.weir.query.table.TableStep.Chapter;
import dev.weir.query.table.TableStep.SourceReach;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.record.TimestampType;

/**
 * Carries a followed table across a save and a load, which writes the first chapter of its history.
 * The table's topic alone would not do: it has later rows, and may have lost a row's record.
 *
 * <p>On the topic that the job followed, that chapter is the saved rows and offsets, and nodes go
 * on as after an outage. On any other it is the topic's rows. Those that are not as they were saved
 * are unknown from the save until the load, and those that the topic lacks are until they are
 * written. If the copy has no rows, only brokers' timestamps can show that a row is as it was.
 */
public final class TableAtMove {

  private static final int MOST_TAIL_TRIES = 500;

  private final FollowedTable table;
  private final long untilMs;
  private final List<String> warnings = new ArrayList<>();

  // The first chapter: the changes of its steps so far, and of the next.
  private final List<List<RowChange>> parts = new ArrayList<>();
  private final TableRows rows;
  private ChangeBatch batch;
  private SourceReach reach;

  /** What is unknown from the save until the load. Null on the topic that the job followed. */
  private LostRecords changed;

  private TableAtMove(FollowedTable table, long untilMs) {
    this.table = table;
    this.untilMs = untilMs;
    rows = new TableRows(table);
    batch = new ChangeBatch(rows, StepComposer.Sizes.USUAL.partBytes());
  }

  /** A table's rows and offsets at a time, as steps. Empty if its history does not have them. */
  public static Optional<List<byte[]>> save(
      KafkaSettings kafka, FollowedTable table, long untilMs) {
    return Inheritance.read(kafka, new Forerunners(List.of(table), untilMs))
        .flatMap(found -> save(found, table, untilMs));
  }

  static Optional<List<byte[]>> save(Inheritance found, FollowedTable table, long untilMs) {
    if (found.isTooNew()) {
      return Optional.empty();
    }
    var saving = new TableAtMove(table, untilMs);
    saving.keep(found.history());
    List<byte[]> steps = new ArrayList<>();
    saving.write(0, untilMs, 0, step -> add(step, steps));
    return Optional.of(steps);
  }

  private static long add(TableStep step, List<byte[]> steps) {
    steps.add(step.toBytes());
    return steps.size() - 1L;
  }

  /**
   * Reads what a load needs of the table's topic, and writes nothing.
   *
   * @param saved what {@link #save} gave
   * @throws SetupException if the topic is absent or cannot be read
   */
  public static TableAtMove read(
      KafkaSettings kafka, FollowedTable table, Optional<List<byte[]>> saved, long untilMs) {
    return read(KafkaTableTopic.of(kafka, table), table, saved, untilMs);
  }

  /** It takes over the topic, and closes it. */
  static TableAtMove read(
      TableTopic topic, FollowedTable table, Optional<List<byte[]>> saved, long untilMs) {
    var loading = new TableAtMove(table, untilMs);
    try (var copier =
        new TableCopier(topic, table, SourceReach.NOTHING, System.currentTimeMillis())) {
      Optional<TableHistory> then = saved.map(steps -> historyIn(steps, table));
      if (then.isPresent() && goesOnIn(topic, then.get().source())) {
        loading.keep(then.get());
      } else {
        loading.compare(copier, then.map(TableHistory::rows));
      }
    }
    return loading;
  }

  private static TableHistory historyIn(List<byte[]> steps, FollowedTable table) {
    var history = new TableHistory(table, 0, /* staysInChapter= */ false);
    for (int offset = 0; offset < steps.size(); offset++) {
      history.take(offset, TableStep.parse(steps.get(offset)).orElseThrow());
    }
    return history;
  }

  /** Whether a topic is as the job left it, but for later records. */
  private static boolean goesOnIn(TableTopic topic, SourceReach saved) {
    try {
      TopicEnds ends = KafkaFutures.await(topic.askForEnds());
      return ends.topicId().equals(saved.topicId())
          && !ends.isBefore(saved.offsets())
          && keepsTail(topic, ends, saved);
    } catch (UnknownTopicOrPartitionException absent) {
      return saved.isAbsent();
    }
  }

  private static boolean keepsTail(TableTopic topic, TopicEnds ends, SourceReach saved) {
    long[] copied = saved.offsets().stream().mapToLong(Long::longValue).toArray();
    var check = new TailCheck(topic, ends, copied, saved.lastRecords());
    try {
      for (int tries = 0; tries < MOST_TAIL_TRIES; tries++) {
        TailCheck.Verdict verdict = check.advance();
        if (verdict != TailCheck.Verdict.PENDING) {
          return verdict == TailCheck.Verdict.KEPT;
        }
        WorkerThread.rest(20);
      }
      return true; // Nodes make the same check before they go on.
    } finally {
      check.records().close();
    }
  }

  private void keep(TableHistory then) {
    then.rows().restateAll().forEach(this::add);
    reach = then.source();
  }

  private void compare(TableCopier copier, Optional<TableRows> then) {
    changed = new LostRecords(copier.parser(), SourceReach.NOTHING);
    Set<ByteBuffer> deleted = new HashSet<>();
    copier.onRecord(
        (record, change, replaced) -> {
          noteIfSinceTheSave(record, change, replaced, then);
          if (change.cells() == null) {
            deleted.add(ByteBuffer.wrap(change.recordKey()));
          }
        });
    TableRows now = TableSnapshot.take(copier, table).rows();
    reach = copier.reach();
    if (then.isPresent()) {
      keepAsUnknown(then.get(), now, deleted, copier);
      now.restateAll().forEach(row -> noteIfOther(row, then.get().rowOf(row.recordKey())));
    } else {
      allowForUnsavedRows(copier);
    }
    now.restateAll().forEach(this::add);
  }

  /** A row may have changed, and then changed back. */
  private void noteIfSinceTheSave(
      ConsumerRecord<byte[], byte[]> record,
      RowChange change,
      byte[] replaced,
      Optional<TableRows> then) {
    if (then.isEmpty() && record.timestampType() != TimestampType.LOG_APPEND_TIME) {
      changed.addEveryRow();
    } else if (record.timestamp() >= untilMs) {
      noteIfOther(change, then.isPresent() ? then.get().rowOf(change.recordKey()) : replaced);
    }
  }

  private void noteIfOther(RowChange row, byte[] before) {
    if (!Arrays.equals(before, row.cells())) {
      Stream.of(before, row.cells())
          .filter(Objects::nonNull)
          .forEach(cells -> changed.addRow(row.recordKey(), cells));
    }
  }

  /** Nothing says whether a saved row that the topic lacks was deleted, or only not copied. */
  private void keepAsUnknown(
      TableRows then, TableRows now, Set<ByteBuffer> deleted, TableCopier copier) {
    int lacked = 0;
    for (RowChange row :
        then.restateAll().filter(its -> now.rowOf(its.recordKey()) == null).toList()) {
      changed.addRow(row.recordKey(), row.cells());
      if (!deleted.contains(ByteBuffer.wrap(row.recordKey()))) {
        add(row.recordKey(), copier.parser().lost(row.recordKey(), row.cells()));
        lacked++;
      }
    }
    LostRecords.endWithdrawal(0, batch); // No sweep will come to end it.
    if (lacked > 0) {
      warnings.add(
          ("Topic %s lacks %,d of the rows that table %s had at the save. %s until you"
                  + " write its key again, with a value or a tombstone.")
              .formatted(
                  table.topic(),
                  lacked,
                  table.name(),
                  table.isOfBudget()
                      ? "The budget of each is not safe"
                      : "Events that need one are invalid"));
    }
  }

  private void allowForUnsavedRows(TableCopier copier) {
    if (copier.hasMetGap()) {
      changed.addUntracedRecords(1);
    }
    warnings.add(
        ("The copy lacks the rows of table %s. Events from the save until now are invalid, unless"
                + " brokers' timestamps in topic %s show that their row has not changed.")
            .formatted(table.name(), table.topic()));
    if (copier.isTrimmed()) {
      add(LostRecords.TRIMMED_ROWS_KEY.getBytes(UTF_8), copier.parser().lostOfAnyJoinKey());
      warnings.add(
          ("Records of topic %s have expired, so events that find no row in table %s are invalid."
                  + " Write its rows again, and then a tombstone with the key %s.")
              .formatted(table.topic(), table.name(), LostRecords.TRIMMED_ROWS_KEY));
    }
  }

  private void add(byte[] key, byte[] cells) {
    add(new RowChange(key, cells, 0));
  }

  /** A budget's row keeps its date, or its limit would be held against earlier days. */
  private void add(RowChange row) {
    batch.add(table.isOfBudget() ? row : new RowChange(row.recordKey(), row.cells(), 0));
    if (!batch.hasRoom()) {
      endPart();
    }
  }

  private void endPart() {
    parts.add(batch.changes());
    rows.apply(batch.changes());
    batch = new ChangeBatch(rows, StepComposer.Sizes.USUAL.partBytes());
  }

  /** What the operator should know of rows that are unknown. */
  public List<String> warnings() {
    return List.copyOf(warnings);
  }

  /** Says that the table has a history, so that its loss would be noticed. */
  public ProducerRecord<byte[], byte[]> mark() {
    return CopyMark.of(table);
  }

  /**
   * Writes the chapter, after whatever an interrupted load has left. Call it once.
   *
   * @param loadMs by the log's clock, a time since {@link #read}
   * @param aheadMs how far that clock is ahead of this machine's
   */
  public void write(KafkaSettings kafka, long loadMs, long aheadMs) {
    Map<String, Object> settings =
        Map.of("compression.type", "lz4", "max.request.size", TopicNames.LARGEST_RECORD_BYTES);
    try (var history = new HistoryTopic(kafka, table, Duration.ofSeconds(30));
        var producer = kafka.patient().producer(settings)) {
      write(
          history.end(),
          loadMs,
          aheadMs,
          step -> KafkaFutures.await(producer.send(recordOf(step))).offset());
    }
  }

  private ProducerRecord<byte[], byte[]> recordOf(TableStep step) {
    return new ProducerRecord<>(HistoryTopic.nameOf(table), 0, null, step.toBytes());
  }

  /** The same from an offset on, through something that gives each step's offset. */
  void write(long startOffset, long loadMs, long aheadMs, ToLongFunction<TableStep> send) {
    long settledMs = untilMs - 1;
    if (changed != null) {
      while (!changed.state(untilMs, loadMs, batch)) {
        endPart();
      }
      long freshMs = reach.freshMs() + aheadMs;
      reach =
          new SourceReach(
              reach.topicId(), reach.offsets(), freshMs, false, false, false, reach.lastRecords());
      settledMs = Math.max(settledMs, freshMs);
    }
    endPart();
    var none = new Chapter(startOffset, TableStep.NEVER);
    long after = TableStep.NO_OFFSET;
    for (int part = 0; part < parts.size(); part++) {
      long fromMs = part == parts.size() - 1 ? untilMs : TableStep.NEVER;
      after =
          send.applyAsLong(
              new TableStep(after, none, part == 0, fromMs, settledMs, reach, parts.get(part)));
    }
  }
}
