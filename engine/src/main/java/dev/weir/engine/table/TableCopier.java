package dev.weir.engine.table;

import dev.weir.kafka.probe.TopicEnds;
import dev.weir.query.binary.ReusedIdGate;
import dev.weir.query.message.InvalidEventMessages;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep.LastRecord;
import dev.weir.query.table.TableStep.SourceReach;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.record.TimestampType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns what a table's topic holds beyond some offsets into changes. It waits for a broker only to
 * explain a gap in the offsets. Each batch of changes must be applied before the next is asked for.
 * One thread owns an instance.
 *
 * <p>Where records were {@linkplain LostRecords lost} before they were copied, the rows that they
 * may have changed are unknown for a time, and no pane is settled until all of those are found.
 */
final class TableCopier implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(TableCopier.class);
  private static final long LOOK_EVERY_MS = 100;

  /** Kafka's cleaner needs two passes, 15 s apart, to remove a tombstone. */
  private static final long SWEEP_AFTER_MS = 15_000;

  /** A topic that goes within this time of being read to its end is taken to have been whole. */
  private static final long WATCHED_WITHIN_MS = 15_000;

  /** So many records in a row are not all those of one broker whose clock is ahead. */
  private static final int ORDERLY_RECORDS = 64;

  /** It is plain text, since operators end the doubt with its tombstone. */
  private static final String MISREAD_ROWS_KEY = "weir-reused-id";

  private record Look(long askedMs, List<Long> copied, CompletableFuture<TopicEnds> ends) {}

  /** Hears of each new record, with its change and the row that this replaces, or null. */
  interface Listener {
    void take(ConsumerRecord<byte[], byte[]> record, RowChange change, byte[] replaced);
  }

  private final TableTopic topic;
  private final Supplier<SettlingSchedule> schedule;
  private final AppendTimes appendTimes;
  private final FollowedTable table;
  private final RowParser parser;
  private final ReusedIdGate reusedIds;
  private final UndatedChanges undatedChanges;
  private TableTopic.Records records;
  private List<Long> heardEnds = List.of();
  private List<Node> leaders = List.of();
  private List<Integer> leaderEpochs = List.of();
  private long heardMs;
  private String topicId;
  private long freshMs;
  private Look look;
  private boolean hasHeard;

  /**
   * The look whose ends it is reading to, or null. It stays, so that a busy topic's are reached.
   */
  private Look goal;

  /** The oldest look that found records which an open transaction still holds back, or null. */
  private Look held;

  private boolean isAbsent;
  private Throwable failure;
  private String badRow;
  private Listener listener = (record, change, replaced) -> {};

  // By partition: the next to copy, and the next to read, which is before that in a sweep.
  private long[] offsets;
  private long[] positions = {};
  private final Map<Integer, LastRecord> lastRecords = new TreeMap<>();

  /** Null unless one is under way. No record is copied meanwhile. */
  private TailCheck tailCheck;

  /** What was lost since it was last fresh, or null. */
  private LostRecords lost;

  private LostStretches unread = new LostStretches();

  /** When this very copier was last fresh, or began with no rows; or else 0. */
  private long watchedMs;

  // For the first copy: where it found the ends, and whether it has met a gap.
  private List<Long> firstEnds = List.of();
  private boolean hasMetGap;

  /** The record that displaced a lost one may be beyond this look's ends. */
  private Look beforeLoss;

  /** Null unless its rows are yet to be stated. */
  private Inheritance inheritance;

  /** Null unless one is under way. */
  private Sweep sweep;

  private BooleanSupplier hadCopy = () -> false;
  private boolean hasSwept;
  private boolean hasCaughtUp;

  /** Whether records that nobody had copied were trimmed away, since it was last fresh. */
  private boolean hasLostToTrimming;

  // How many of the last records were each as late as any before, and the latest of their times.
  private int inOrder;
  private long lastChangeMs;

  // Whether it has been asked to date no more changes, and until when all rows are then unknown.
  private boolean stopsDating;
  private long undatedUntilMs;

  /** Null unless that is yet to be stated. */
  private LostRecords undated;

  /** Null unless it is yet to be asked. */
  private Supplier<List<RowChange>> audit;

  private final Queue<RowChange> repairs = new ArrayDeque<>();

  // The batch in hand.
  private ChangeBatch batch;
  private long earliestMs;
  private long latestMs;

  /** For a copy with no panes. It takes over the topic, and closes it. */
  TableCopier(TableTopic topic, FollowedTable table, SourceReach from, long nowMs) {
    this(
        topic,
        table,
        from,
        Optional.empty(),
        () -> new SettlingSchedule(List.of(1L)),
        new AppendTimes(),
        nowMs);
  }

  /**
   * Takes over a topic, and closes it.
   *
   * @param schedule changes that none of its panes can tell apart get one time, and share memory
   */
  TableCopier(
      TableTopic topic,
      FollowedTable table,
      SourceReach reached,
      Optional<Inheritance> inherited,
      Supplier<SettlingSchedule> schedule,
      AppendTimes appendTimes,
      long nowMs) {
    this.topic = topic;
    this.table = table;
    this.schedule = schedule;
    this.appendTimes = appendTimes;
    parser = new RowParser(table);
    reusedIds = new ReusedIdGate(table.encoding());
    undatedChanges = new UndatedChanges(parser);
    parser.consult(() -> batch.rows());
    inheritance = inherited.orElse(null);
    SourceReach from = inherited.map(Inheritance::reach).orElse(reached);
    topicId = from.topicId();
    freshMs = from.freshMs();
    offsets = from.offsets().stream().mapToLong(Long::longValue).toArray();
    from.lastRecords().forEach(each -> lastRecords.put(each.partition(), each));
    isAbsent = from.isAbsent();
    watchedMs = topicId.isEmpty() ? nowMs : 0;
    if (from.sweeps() || from.rereads()) {
      begin(new Sweep(from.sweeps(), from.rereads()));
    }
  }

  /** Where the changes so far reach. It stays before a loss until all its effects are stated. */
  SourceReach reach() {
    if (inheritance != null) {
      return SourceReach.NOTHING;
    } else if (lost != null) {
      return lost.before();
    }
    // Any other sweep ends before the copy is fresh, so another copier would begin it unasked.
    boolean sweeps = sweep != null && sweep.isOfNewTopic();
    boolean rereads = sweep != null && sweep.rereads();
    boolean isStillEmpty = sweeps && !sweep.hasMetRecord();
    return new SourceReach(
        topicId,
        copied(),
        freshMs,
        sweeps,
        isAbsent || isStillEmpty,
        rereads,
        List.copyOf(lastRecords.values()));
  }

  /** Whether it goes on from some earlier copy's rows, so that new records are changes to those. */
  boolean hasEarlierRows() {
    return freshMs > 0;
  }

  /** Whether this very copier has once read to the topic's end. */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /** Whether nothing suggests that a later change will hold from before those so far. */
  boolean readsInTimeOrder() {
    return lost == null && sweep == null && inOrder >= ORDERLY_RECORDS;
  }

  /** Makes every row unknown until now, so that each key's changes so far take one row's memory. */
  void stopDatingChanges() {
    stopsDating = true;
  }

  /** Tells it whether an earlier copy is lost, which may have had rows that have expired since. */
  void followLostCopyIf(BooleanSupplier wasOne) {
    hadCopy = wasOne;
  }

  /** Has it begin with some {@link HistoryRepairs}. */
  void repairFirst(Supplier<List<RowChange>> found) {
    audit = found;
  }

  void onRecord(Listener listener) {
    this.listener = listener;
  }

  RowParser parser() {
    return parser;
  }

  /** Whether some offsets have given no record. */
  boolean hasMetGap() {
    return hasMetGap;
  }

  /** Whether retention has taken records of the topic. Ask once it has caught up. */
  boolean isTrimmed() {
    return trimmed().findAny().isPresent();
  }

  private List<Long> copied() {
    return LongStream.of(offsets).boxed().toList();
  }

  /** It changes whenever a record is read, also in a sweep. */
  long progress() {
    return LongStream.of(positions).sum();
  }

  /** Since when an open transaction has held records back, or {@link Long#MAX_VALUE}. */
  long heldSinceMs() {
    return held == null ? Long.MAX_VALUE : held.askedMs;
  }

  boolean isAbsent() {
    return isAbsent;
  }

  /** Why the topic could not be read, unless it has been since. */
  Optional<Throwable> failure() {
    return Optional.ofNullable(failure);
  }

  /**
   * The next changes to some rows.
   *
   * @param earliestMs each holds from this time or its broker's stamp, but no later than {@code
   *     latestMs}
   */
  List<RowChange> next(TableRows rows, long earliestMs, long latestMs, int mostBytes, long nowMs) {
    batch = new ChangeBatch(rows, mostBytes);
    this.earliestMs = earliestMs;
    this.latestMs = latestMs;
    try {
      if (audit != null) {
        repairs.addAll(audit.get());
        audit = null;
      } else if (!repairs.isEmpty()) {
        while (!repairs.isEmpty() && batch.hasRoom()) {
          RowChange row = repairs.remove();
          batch.add(new RowChange(row.recordKey(), row.cells(), earliestMs));
        }
      } else if (inheritance != null) {
        inherit();
      } else if (reusedIds.findsMisreading()) {
        doubtMisreadRows();
      } else if (stopsDating && undatedUntilMs < earliestMs) {
        doubtEveryRow();
      } else if (undated != null) {
        undated = undated.state(earliestMs, undatedUntilMs, batch) ? null : undated;
      } else if (lost != null && lost.isBeingStated()) {
        conclude();
      } else {
        lookAtEnds(nowMs);
        checkTail(nowMs);
        copy(mostBytes / 16, nowMs);
      }
    } catch (KafkaException e) {
      failure = e;
      closeConsumer();
    }
    return batch.changes();
  }

  private void inherit() {
    if (inheritance.state(parser, batch)) {
      if (inheritance.isTooNew()) {
        LostRecords all = newLoss();
        all.addEveryRow();
        all.state(earliestMs, latestMs, batch);
      }
      inheritance = null;
    }
  }

  private void doubtEveryRow() {
    LOG.warn(
        "The changes that table {} has missed do not fit in this node's heap. Events that joined it"
            + " meanwhile are invalid",
        table.name());
    undated = newLoss();
    undated.addEveryRow();
    undatedUntilMs = Math.max(earliestMs, latestMs);
  }

  /** A misread record may have changed any row, since its join key may be misread too. */
  private void doubtMisreadRows() {
    byte[] key = MISREAD_ROWS_KEY.getBytes(StandardCharsets.UTF_8);
    batch.add(new RowChange(key, parser.lostOfEveryJoinKey(), earliestMs));
    LOG.warn(
        "The registry reused a schema's id while it was silent, so every row of table {} is unknown."
            + " Write its rows again with another id, and then a tombstone with the key {}",
        table.name(),
        MISREAD_ROWS_KEY);
  }

  private LostRecords loss() {
    lost = lost == null ? newLoss() : lost;
    return lost;
  }

  private LostRecords newLoss() {
    return new LostRecords(parser, reach());
  }

  private void copy(int mostRecords, long nowMs) {
    if (lost != null && lost.hasRowsToWithdraw()) {
      lost.withdraw(earliestMs, batch);
      return;
    }
    if (sweep != null && !sweep.hasMetRecord()) {
      doubtIfRereadComesAfterChanges();
    }
    if (records != null && !isEndingReread()) {
      int left = mostRecords;
      while (left > 0 && batch.hasRoom() && takeNext(nowMs)) {
        left--;
      }
      IntStream.range(0, positions.length).forEach(p -> skipTo(p, records.position(p)));
    }
    if (batch.rowOf(parser.namelessKey()) != null && parser.rowsHaveKeys()) {
      batch.add(new RowChange(parser.namelessKey(), null, earliestMs)); // It is junk, and no row.
    }
    if (isAbsent) {
      conclude();
    } else if (hasReachedEnds() && needsSweep(nowMs)) {
      begin(new Sweep(/* isOfNewTopic= */ false, /* rereads= */ false));
    } else if (hasReachedEnds() && (sweep == null || endSweep(nowMs))) {
      if (mayHaveMissedTombstone(nowMs)) {
        lost.addUntracedRecords(positions.length);
      }
      if (hasLostToTrimming) {
        doubtAbsentRows(parser.lostOfAnyJoinKey());
      } else if (freshMs == 0 && isTrimmed() && hadCopy.getAsBoolean()) {
        // What is left of one partition may be older than what has expired in another.
        boolean mayBeSuperseded = table.isOfBudget() && positions.length > 1;
        doubtAbsentRows(mayBeSuperseded ? parser.lostOfEveryJoinKey() : parser.lostOfAnyJoinKey());
      }
      conclude();
    }
  }

  /** Nothing takes the place of a trimmed record, so its row may be lacking from now on. */
  private void doubtAbsentRows(byte[] unknown) {
    byte[] key = LostRecords.TRIMMED_ROWS_KEY.getBytes(StandardCharsets.UTF_8);
    batch.add(new RowChange(key, unknown, earliestMs));
    LOG.warn(
        "Records of topic {} expired unread, so events that find no row in table {} are invalid."
            + " Write its rows again, and then a tombstone with the key {}",
        table.topic(),
        table.name(),
        LostRecords.TRIMMED_ROWS_KEY);
  }

  /** No record may come between the rows that it has postponed, or their order would be lost. */
  private boolean isEndingReread() {
    return sweep != null && sweep.rereads() && !sweep.isOfNewTopic() && hasReachedEnds();
  }

  private boolean needsSweep(long nowMs) {
    return !hasSwept
        && (freshMs == 0
            ? hasMetGap && outlastsTombstones(nowMs - watchedMs)
            : hasLostToTrimming || (lost != null && nowMs - freshMs > SWEEP_AFTER_MS));
  }

  private boolean mayHaveMissedTombstone(long nowMs) {
    return lost != null && (hasLostToTrimming || outlastsTombstones(nowMs - freshMs));
  }

  /** States what was lost, and then counts the goal as reached. */
  private void conclude() {
    if (lost != null && lost.state(earliestMs, latestMs, batch)) {
      lost = null;
    }
    if (lost == null && goal != null) {
      freshMs = Math.max(freshMs, goal.askedMs);
      watchedMs = freshMs;
      hasCaughtUp = true;
      hasSwept = sweep != null;
      hasLostToTrimming = false;
      unread = new LostStretches();
      stopsDating = false;
      goal = null;
      failure = null;
    }
  }

  private void lookAtEnds(long nowMs) {
    if (look != null && !hasHeard && look.ends.isDone()) {
      hasHeard = true;
      hear(nowMs);
    } else if (look == null || (hasHeard && Math.abs(nowMs - look.askedMs) > LOOK_EVERY_MS)) {
      look = new Look(nowMs, copied(), topic.askForEnds());
      hasHeard = false;
    }
  }

  private void hear(long nowMs) {
    TopicEnds ends;
    try {
      ends = look.ends.join();
    } catch (CompletionException e) {
      failure = e.getCause();
      if (failure instanceof UnknownTopicOrPartitionException) {
        loseTopic(nowMs);
        isAbsent = true;
        goal = null;
        closeConsumer();
        if (freshMs > 0 && lost == null) {
          freshMs = Math.max(freshMs, look.askedMs); // Nobody can have changed a row.
        }
      }
      return;
    }
    if (!topicId.isEmpty() && (!topicId.equals(ends.topicId()) || ends.isBefore(look.copied))) {
      startOver(nowMs);
    } else if (isAbsent && (lost != null || LostRecords.hasWithdrawn(batch))) {
      // It never went: brokers had only not heard of it yet.
      begin(new Sweep(sweep != null && sweep.isOfNewTopic(), /* rereads= */ true));
    }
    isAbsent = false;
    firstEnds = firstEnds.isEmpty() ? ends.offsets() : firstEnds;
    topicId = ends.topicId();
    if (held == null || ends.releases(held.ends.join())) {
      held = ends.releases(ends) ? null : look;
    }
    if (goal == null && !look.equals(beforeLoss)) {
      goal = look;
      if (lost != null) {
        lost.boundGapsBy(ends.offsets());
      }
    }
    heardEnds = ends.offsets();
    // A consumer would stay with a deposed leader, which answers with nothing new.
    boolean isUnbroken =
        leaders.equals(ends.leaders())
            && leaderEpochs.equals(ends.leaderEpochs())
            && (nowMs - heardMs <= TailCheck.UNBROKEN_WITHIN_MS || lastRecords.isEmpty());
    heardMs = nowMs;
    if ((records == null && tailCheck == null) || !isUnbroken) {
      leaders = ends.leaders();
      leaderEpochs = ends.leaderEpochs();
      closeConsumer();
      tailCheck =
          lastRecords.isEmpty() ? null : new TailCheck(topic, ends, offsets, lastRecords.values());
      if (tailCheck == null) {
        open();
      }
    }
  }

  private void checkTail(long nowMs) {
    TailCheck.Verdict verdict = tailCheck == null ? TailCheck.Verdict.PENDING : tailCheck.advance();
    if (verdict == TailCheck.Verdict.CUT_BACK) {
      startOver(nowMs);
    } else if (verdict == TailCheck.Verdict.KEPT) {
      open();
    }
  }

  private void startOver(long nowMs) {
    LOG.warn(
        "Topic {} was made again or has lost records, so table {} is read from its start",
        table.topic(),
        table.name());
    loseTopic(nowMs);
    offsets = new long[0];
    lastRecords.clear();
    begin(new Sweep(/* isOfNewTopic= */ true, /* rereads= */ false));
  }

  /** A topic that went while nobody was reading it may have had changes to any row. */
  private void loseTopic(long nowMs) {
    if (lost != null) {
      lost.unbound();
    }
    if (freshMs > 0 && !isAbsent && nowMs - watchedMs > WATCHED_WITHIN_MS) {
      LOG.warn(
          "Topic {} lost its last records while no node read it. Events that join table {} are"
              + " invalid until their rows are written again",
          table.topic(),
          table.name());
      loss().addWholeTopic();
    }
  }

  private void begin(Sweep next) {
    closeConsumer();
    goal = null;
    held = null;
    hasSwept = true;
    positions = new long[0];
    reusedIds.forgetAnswers();
    sweep = next;
  }

  /** It takes over the consumer of a check that has passed, unless a sweep must read earlier. */
  private void open() {
    int partitions = leaders.size();
    if (tailCheck != null && sweep == null) {
      records = tailCheck.records();
      tailCheck = null;
    } else {
      closeConsumer();
    }
    offsets = Arrays.copyOf(offsets, Math.max(offsets.length, partitions));
    positions = Arrays.copyOf(sweep == null ? offsets : positions, partitions);
    records = records == null ? topic.open(leaders, positions) : records;
    if (sweep != null && sweep.rereads()) {
      trimmed().forEach(partition -> sweep.gone().add(partition, 0));
    }
  }

  private IntStream trimmed() {
    return IntStream.range(0, positions.length).filter(records::isTrimmed);
  }

  private TopicPartition partition(int number) {
    return new TopicPartition(table.topic(), number);
  }

  /** Takes the oldest record that is left, if it can. */
  private boolean takeNext(long nowMs) {
    var record = records.peek(heardEnds).orElse(null);
    // One of a new leader waits for the next look, which has the log checked.
    if (record == null || record.leaderEpoch().orElse(-1) > leaderEpochs.get(record.partition())) {
      return false;
    }
    if (needsValue(record) && !parser.hasSchemaOf(record.value(), nowMs - record.timestamp())) {
      failure =
          new KafkaException(
              "the registry does not give the schema of offset %d of %s"
                  .formatted(record.offset(), partition(record.partition())));
      return false;
    }
    if (needsValue(record)
        && !reusedIds.passes(record.value(), record.partition(), record.offset(), heardEnds)) {
      return false;
    }
    skipTo(record.partition(), record.offset());
    take(record, nowMs);
    records.remove(record);
    return true;
  }

  /**
   * Moves over offsets that gave no record. It must then read on to whatever displaced theirs, so
   * its goal begins again. The first copy and a sweep lose nothing by such a gap.
   */
  private void skipTo(int partition, long offset) {
    long from = offsets[partition];
    // A compacted topic is full of old gaps, and asking about each would fetch it twice.
    if (freshMs == 0 && partition < firstEnds.size()) {
      from = Math.max(from, firstEnds.get(partition));
    }
    boolean isNew = records.mayHaveHadRecord(partition, from, offset, heardEnds.get(partition));
    boolean isOld = positions[partition] < Math.min(from, offset);
    if (isOld && sweep != null) {
      sweep.meetGap(partition);
    }
    if (isNew || isOld) {
      hasMetGap = true;
      beforeLoss = look;
      goal = null;
    }
    if (isNew && freshMs > 0) {
      loseOffsets(partition, from, offset);
    }
    readTo(partition, offset);
  }

  private void loseOffsets(int partition, long from, long to) {
    if (lost == null) {
      lost = newLoss();
      LOG.warn(
          "Records of table {} were removed before any node read them, first among offsets {} to"
              + " {} of {}. Events whose rows they may have been are invalid. Keep that topic's"
              + " min.compaction.lag.ms above your longest outage",
          table.name(),
          from,
          to - 1,
          partition(partition));
    }
    lost.addGap(partition);
    unread.add(partition, to);
    hasLostToTrimming |= records.hasMetDeletion();
  }

  private void readTo(int partition, long offset) {
    positions[partition] = offset;
    offsets[partition] = Math.max(offsets[partition], offset);
  }

  private boolean isNew(ConsumerRecord<byte[], byte[]> record) {
    return record.offset() >= offsets[record.partition()];
  }

  /** An old record never brings back a row that has been deleted, unless it has no key to tell. */
  private boolean needsValue(ConsumerRecord<byte[], byte[]> record) {
    return isNew(record)
        || record.key() == null
        || (sweep.rereads() && batch.rowOf(record.key()) != null);
  }

  private void take(ConsumerRecord<byte[], byte[]> record, long nowMs) {
    byte[] key = record.key();
    boolean isOldDeletion = false;
    if (needsValue(record)) {
      RowChange change =
          parser.parse(key, record.value(), record.timestamp(), earliestMs, batch::rowOf);
      if (table.isOfBudget()) {
        change = dateByStamp(record, change, nowMs);
      } else if (isNew(record)) {
        change = date(record, change);
      }
      key = change.recordKey();
      if (isNew(record)) {
        listener.take(record, change, batch.rowOf(key));
      }
      if (isNew(record) && rereadsInOutage()) {
        doubtIfOldRecordsAreGone(change, record.partition());
      }
      if (isNew(record) && lost != null) {
        lost.addRecord(record.partition(), record.offset(), change, batch.rowOf(key));
      }
      // An old record that cannot be read leaves its row alone, unless an older one has just set
      // it.
      if (isNew(record) || (sweep.rereads() && (!parser.wasUnreadable() || sweep.hasMet(key)))) {
        boolean isPostponed = postpones(record, change);
        // It waits for the sweep's end, since a later record of its key counts only beside a row.
        isOldDeletion = !isNew(record) && !isPostponed && change.cells() == null;
        if (table.isOfBudget() && isInFirstReread(record) && !isPostponed && !isOldDeletion) {
          batch.add(new RowChange(key, null, 0)); // An inherited row takes its record's date.
        }
        if (isPostponed || (!isOldDeletion && batch.add(change))) {
          noteIfBad(record, key);
        }
      }
    }
    if (sweep != null) {
      sweep.meet(record, key, isOldDeletion, positions.length, nowMs);
      unread.meet(record.partition(), record.offset(), sweep.turn());
    }
    if (isNew(record)) {
      lastRecords.put(record.partition(), TailCheck.traceOf(record));
    }
    readTo(record.partition(), record.offset() + 1);
  }

  /** Whether some pane will see the rows that are made of old records, before the new ones. */
  private boolean rereadsInOutage() {
    return sweep != null && sweep.rereads() && freshMs > 0 && earliestMs < latestMs;
  }

  /**
   * If old records are gone, a row that a new one changes may have been made of a stale record, or
   * be in the wrong place among its rivals. The new record mends that only from its own time on.
   */
  private void doubtIfOldRecordsAreGone(RowChange change, int partition) {
    byte[] key = change.recordKey();
    byte[] before = batch.rowOf(key);
    boolean isStale = before != null && sweep.mayHaveMetStaleRecord(key, partition);
    if (isStale && !parser.keysNameRows()) {
      loss().addEveryRow(); // The stale record may have had any join key.
    } else if (isStale || (sweep.hasMetGap() && !parser.keysNameRows())) {
      Stream.of(before, change.cells())
          .filter(Objects::nonNull)
          .forEach(row -> loss().addRow(key, row));
    }
  }

  /** Old records cannot put rivals in order again for a time before a change that is stated. */
  private void doubtIfRereadComesAfterChanges() {
    if (rereadsInOutage() && batch.rows().lastChangeMs() > earliestMs && !parser.keysNameRows()) {
      loss().addEveryRow();
    }
  }

  /** Sets an old record aside if its row may have been made, or doubted, for a later one. */
  private boolean postpones(ConsumerRecord<byte[], byte[]> record, RowChange change) {
    if (sweep == null) {
      return false;
    }
    byte[] row = batch.rowOf(change.recordKey());
    boolean isInOrder = !sweep.isBeforeGoneRecords(record.partition());
    if (isNew(record) || (isInOrder && !parser.isLost(row))) {
      sweep.postponed().remove(change.recordKey());
      return false;
    }
    if (isInOrder) {
      batch.add(new RowChange(change.recordKey(), row, earliestMs)); // It passes its rivals now.
    }
    sweep.postponed().put(change, record.value() == null);
    return true;
  }

  private boolean isInFirstReread(ConsumerRecord<byte[], byte[]> record) {
    return !isNew(record) && latestMs == 0;
  }

  /**
   * A change with the time when it was made. Whatever its stamp says, that is by now, and after the
   * last look at the topic that did not find it. A producer's stamp may be slow, so then only the
   * present is sure to be no earlier.
   */
  private RowChange dateByStamp(
      ConsumerRecord<byte[], byte[]> record, RowChange change, long nowMs) {
    long madeMs = Math.max(isNew(record) ? freshMs : 0, Math.min(record.timestamp(), nowMs));
    boolean isSure = record.timestampType() == TimestampType.LOG_APPEND_TIME;
    return new RowChange(change.recordKey(), change.cells(), madeMs, isSure ? 0 : nowMs);
  }

  /** A new record's change, with the time from which it holds. */
  private RowChange date(ConsumerRecord<byte[], byte[]> record, RowChange change) {
    SettlingSchedule times = schedule.get();
    long firstMs = Math.max(earliestMs, undatedUntilMs);
    boolean hasPaneBegun = times.earliestLike(latestMs) > firstMs;
    if (hasPaneBegun && record.timestampType() != TimestampType.LOG_APPEND_TIME) {
      inOrder = 0;
      AppendTimes.Span span = appendTimes.spanOf(topicId, record, latestMs);
      return undatedChanges.date(
          new RowChange(change.recordKey(), change.cells(), firstMs),
          times.settledBy(span.afterMs()) + 1,
          times.earliestLike(span.beforeMs()),
          batch);
    }
    long fromMs = Math.max(firstMs, times.earliestLike(Math.min(record.timestamp(), latestMs)));
    lastChangeMs = Math.max(fromMs, Math.max(lastChangeMs, batch.rows().lastChangeMs()));
    inOrder = fromMs < lastChangeMs ? 0 : Math.min(inOrder + 1, ORDERLY_RECORDS);
    return new RowChange(change.recordKey(), change.cells(), fromMs);
  }

  private boolean outlastsTombstones(long durationMs) {
    return durationMs > SWEEP_AFTER_MS && durationMs > topic.tombstoneLifeMs();
  }

  private void noteIfBad(ConsumerRecord<byte[], byte[]> record, byte[] key) {
    if (parser.problem() != null) {
      badRow =
          "that of key '%s', at offset %d of %s: %s"
              .formatted(
                  InvalidEventMessages.value(new String(key, StandardCharsets.UTF_8)),
                  record.offset(),
                  partition(record.partition()),
                  parser.problem());
    }
  }

  /** Describes the last bad row that it has copied. */
  Optional<String> badRow() {
    return Optional.ofNullable(badRow);
  }

  private boolean hasReachedEnds() {
    return goal != null && records != null && goal.ends.join().isReachedBy(positions);
  }

  /** Deals with the rows that the sweep has not met. False if the batch had no room for all. */
  private boolean endSweep(long nowMs) {
    // Nothing says when, in an absence, the old rows that a new topic lacks were to go.
    boolean wasAway = freshMs > 0 && nowMs - freshMs > WATCHED_WITHIN_MS;
    if (sweep.awaitsRefill(nowMs)) {
      return !(wasAway && sweep.hasMetRecord())
          || sweep.visit(batch, this::delete, this::doubt, row -> {});
    }
    boolean hasMissed =
        hasLostToTrimming || (!unread.isEmpty() && outlastsTombstones(nowMs - freshMs));
    boolean byAnyKey = hasLostToTrimming && !parser.keysNameRows();
    Predicate<byte[]> isReplacedUnread =
        key -> hasMissed && !sweep.isOfNewTopic() && sweep.mayBeReplaced(key, unread, byAnyKey);
    if (!sweep
        .postponed()
        .state(isReplacedUnread.or(this::mayBeOfGoneRecord), parser, earliestMs, batch)) {
      return false;
    }
    Consumer<RowChange> unmet = this::delete;
    boolean hadRows = freshMs > 0 || sweep.rereads();
    if (hadRows && isTrimmed()) {
      // Retention takes a row's record and leaves the row. After a new start, nothing tells such a
      // row from one whose record went with the old topic or its tail.
      unmet = sweep.isOfNewTopic() || mayHaveMissedTombstone(nowMs) ? this::doubt : row -> {};
    }
    Consumer<RowChange> met =
        row -> {
          if (isReplacedUnread.test(row.recordKey())) {
            noteVanished(row);
            doubt(row);
          }
        };
    if (sweep.visit(batch, this::delete, unmet, met)) {
      LostRecords.endWithdrawal(earliestMs, batch);
      sweep = null;
    }
    return sweep == null;
  }

  private boolean mayBeOfGoneRecord(byte[] key) {
    boolean isDoubted = parser.isBlank(batch.rowOf(key));
    return (isDoubted && sweep.mayHaveMoved(key, positions.length))
        || sweep.mayBeReplaced(key, sweep.gone(), isDoubted && !parser.keysNameRows());
  }

  private void noteVanished(RowChange row) {
    if (lost != null) {
      lost.addVanished(row);
    }
  }

  private void delete(RowChange row) {
    noteVanished(row);
    batch.add(new RowChange(row.recordKey(), null, earliestMs));
  }

  /** Makes a row unknown until its key is written again. */
  private void doubt(RowChange row) {
    batch.addIfDifferent(parser.lost(row, earliestMs));
  }

  private void closeConsumer() {
    if (tailCheck != null) {
      tailCheck.records().close();
      tailCheck = null;
    }
    if (records != null) {
      records.close();
      records = null;
    }
  }

  @Override
  public void close() {
    closeConsumer();
    topic.close();
  }
}
