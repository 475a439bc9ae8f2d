package dev.weir.engine.table;

import dev.weir.core.format.Migrations;
import dev.weir.core.job.SetupException;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.ProvenEnd;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableStep;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one table's history in a node's memory, and writes it too whenever no other node does.
 * Nothing elects the writer: the history says whose step counted, and the others stand by.
 */
final class TableKeeper implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(TableKeeper.class);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final long LONGEST_SILENCE_MS = 2000;
  private static final long PREVIOUS_CHAPTER_MS = 120_000;
  private static final long COMPLAIN_EVERY_MS = 60_000;
  private static final long WRITERS_REST_MS = 30;

  /** What a keeper needs of its node. Any thread may call these. */
  record Host(
      KafkaSettings kafka,
      Function<String, TopicEndsProbe> probeOf,
      LongSupplier nowMs,
      LongSupplier spareBytes) {}

  private final Host host;
  private final FollowedTable table;
  private final Supplier<SettlingSchedule> schedule;
  private final Forerunners earlier;
  private final Forerunners all;
  private final RepeatedFailure failures;
  private final RepeatedFailure lackOfRoom;
  private final AppendTimes appendTimes = new AppendTimes();

  /** Of the lead, what is left when this node steps in. It differs, so that few do at once. */
  private final double stepsInAt = ThreadLocalRandom.current().nextDouble(0.4, 0.6);

  private volatile LongFunction<FollowedTable> readingAt;
  private volatile TableHistory history;
  private volatile long bytes;
  private volatile boolean hasLoaded;
  private volatile boolean hasSeenHistory;
  private volatile long heldSinceMs = Long.MAX_VALUE;
  private Consumer<TableHistory> onNewHistory = any -> {};
  private HistoryTopic topic;
  private StepWriter writer;

  /** The table by which the writer reads records. It has the id of {@link #table}. */
  private FollowedTable reading;

  private long next = TableStep.NO_OFFSET;
  private long ownOffset;
  private long lastStepMs;
  private long complainedMs;
  private String badRow = "";
  private long badRowMs;
  private boolean isOfAnotherTopic;

  /** The history's record that it last read, or null. */
  private TableStep.LastRecord lastRead;

  // When it last asked for the history's end, and the leader epoch that it is reading.
  private long followedMs;
  private int leaderEpoch;

  /** Whether other steps may have taken the offsets of the last ones that it read. */
  private boolean mayBeCutBack;

  private volatile SetupException tooLarge;

  TableKeeper(Host host, FollowedTable table, Supplier<SettlingSchedule> schedule) {
    this(host, table, schedule, Forerunners.NONE, Forerunners.NONE);
  }

  /** For a table that may {@linkplain Inheritance inherit} from one of some others. */
  TableKeeper(
      Host host,
      FollowedTable table,
      Supplier<SettlingSchedule> schedule,
      Forerunners earlier,
      Forerunners all) {
    this.earlier = earlier;
    this.all = all;
    this.host = host;
    this.table = table;
    this.schedule = schedule;
    readingAt = anyMs -> table;
    history = new TableHistory(table, 0, false);
    failures = RepeatedFailure.tolerated("The history of table " + table.name() + " is held up");
    lackOfRoom = new RepeatedFailure("Table " + table.name() + " does not fit in this node");
  }

  /** It hands over each history that it begins to read, before that has taken any step. */
  void onNewHistory(Consumer<TableHistory> listener) {
    onNewHistory = listener;
  }

  /**
   * Tells it how the job declares the table at each time. One id covers tables that differ in how
   * records are read, as in their registry. For any thread.
   */
  void readAs(LongFunction<FollowedTable> declaredAt) {
    readingAt = declaredAt;
  }

  /** For any thread, as are the next seven. */
  TableHistory history() {
    return history;
  }

  AppendTimes appendTimes() {
    return appendTimes;
  }

  long bytes() {
    return bytes;
  }

  /** As {@link TableCopier#heldSinceMs}, which only the node that writes the history knows. */
  long heldSinceMs() {
    return heldSinceMs;
  }

  /** Whether it has once read all of the history that it can. */
  boolean hasLoaded() {
    return hasLoaded;
  }

  /** Whether the table has had a history, even if that has been lost since. */
  boolean hasSeenHistory() {
    return hasSeenHistory;
  }

  boolean isTooLarge() {
    return tooLarge != null;
  }

  void requireThatItFits() {
    if (tooLarge != null) {
      throw tooLarge;
    }
  }

  @Override
  public void step() {
    long restMs = schedule.get().leadMs() / 20;
    try {
      if (tooLarge != null) {
        lackOfRoom.failed(tooLarge);
      } else if (follow() && write()) {
        restMs = 0;
      }
      failures.succeeded();
    } catch (KafkaException e) {
      failures.failed(e);
      finish();
    }
    WorkerThread.rest(writer == null ? restMs : Math.min(restMs, WRITERS_REST_MS));
  }

  /** Reads to the end of the history, and says whether it could. */
  private boolean follow() {
    if (topic == null) {
      topic = new HistoryTopic(host.kafka, table, PATIENCE);
    }
    long end = topic.end();
    long nowMs = host.nowMs.getAsLong();
    mayBeCutBack |= nowMs - followedMs > TailCheck.UNBROKEN_WITHIN_MS;
    if (mayBeCutBack && lastRead != null && end >= next) {
      isOfAnotherTopic |= !topic.stillHas(lastRead);
    }
    mayBeCutBack = false;
    followedMs = nowMs;
    if (next == TableStep.NO_OFFSET || end < next || isOfAnotherTopic) {
      stopWriting();
      next = topic.latestChapter().offset();
      history = new TableHistory(table, next, false);
      onNewHistory.accept(history);
      isOfAnotherTopic = false;
      lastRead = null;
    }
    topic.read(next, end, this::take, () -> isOfAnotherTopic || mayBeCutBack || tooLarge != null);
    if (mayBeCutBack) {
      return follow();
    }
    next = Math.max(next, end);
    if (host.nowMs.getAsLong() - history.wholeSinceMs() > PREVIOUS_CHAPTER_MS) {
      history.forgetPreviousChapter();
    }
    bytes = history.bytes();
    if (history.chapter().isWhole()) {
      hasSeenHistory = true;
    }
    hasLoaded = true;
    return !isOfAnotherTopic && tooLarge == null;
  }

  private void take(ConsumerRecord<byte[], byte[]> record, TableStep step) {
    TableStep.LastRecord trace = TailCheck.traceOf(record);
    if (!mayBeCutBack && trace.leaderEpoch() != leaderEpoch) {
      leaderEpoch = trace.leaderEpoch();
      mayBeCutBack = lastRead != null;
    }
    if (mayBeCutBack) {
      return;
    }
    lastRead = trace;
    long last = history.lastOffset();
    // Only if the topic was replaced or has expired can a step follow one that this node missed.
    isOfAnotherTopic = last != TableStep.NO_OFFSET && step.after() > last;
    history.take(record.offset(), step);
    next = record.offset() + 1;
    if (history.lastOffset() == record.offset()) {
      lastStepMs = record.timestamp();
      if (record.offset() != ownOffset) {
        stopWriting();
      }
    }
    requireRoom();
  }

  private void requireRoom() {
    bytes = history.bytes();
    if (host.spareBytes.getAsLong() < 0) {
      history.forgetPreviousChapter();
      bytes = history.bytes();
    }
    if (host.spareBytes.getAsLong() < 0) {
      tooLarge =
          new SetupException(
              ("Table %s has outgrown this node's room at %,d rows and %d MiB, so it reads no"
                      + " events. Start it with a larger heap, such as WEIR_JAVA_OPTS=-Xmx%dg, or"
                      + " declare fewer columns.")
                  .formatted(
                      table.name(),
                      history.rows().rows(),
                      bytes >> 20,
                      2 * (Runtime.getRuntime().maxMemory() >> 30) + 2));
      LOG.error("{}", tooLarge.getMessage());
      stopWriting();
      history = new TableHistory(table, 0, false);
    }
  }

  /** Whether it wrote a step. */
  private boolean write() {
    long nowMs = host.nowMs.getAsLong();
    SettlingSchedule times = schedule.get();
    FollowedTable declared = readingAt.apply(nowMs);
    if (!declared.equals(reading)) {
      stopWriting();
      reading = declared;
    }
    if (writer == null && isOverdue(times, nowMs)) {
      // A history that replaces a lost one serves no past pane, so the latest rows are the best.
      Forerunners forerunners = history.chapter().isWhole() || hadHistory() ? all : earlier;
      TableCopier copier = newCopier(forerunners, nowMs);
      writer =
          new StepWriter(host, table, history, copier, forerunners.firstPaneMs(), this::hadHistory);
      ownOffset = TableStep.NO_OFFSET;
    }
    if (writer == null) {
      return false;
    }
    OptionalLong written = writer.write(times, nowMs);
    heldSinceMs = writer.copier().heldSinceMs();
    complain(writer.copier(), nowMs);
    writer.copier().badRow().ifPresent(row -> complainOf(row, nowMs));
    if (written.isPresent()) {
      ownOffset = written.getAsLong();
      follow();
      if (history.lastOffset() != ownOffset) {
        stopWriting();
        // If it reads from a deposed leader, this throws, and it connects again.
        new ProvenEnd(topic.partition(), ownOffset + 1).requireReachedBy(topic.end());
      }
    }
    return written.isPresent();
  }

  private boolean hadHistory() {
    return hasSeenHistory || CopyMark.exists(host.kafka, table);
  }

  private TableCopier newCopier(Forerunners forerunners, long nowMs) {
    Optional<Inheritance> inheritance =
        history.source().topicId().isEmpty()
            ? Inheritance.read(host.kafka, forerunners)
            : Optional.empty();
    var source = new KafkaTableTopic(host.kafka, host.probeOf.apply(table.topic()), table.topic());
    var copier =
        new TableCopier(
            source, reading, history.source(), inheritance, schedule, appendTimes, nowMs);
    if (history.chapter().isWhole() && history.source().rereads()) {
      copier.repairFirst(
          () ->
              Migrations.of(HistoryRepairs.class)
                  .map(
                      repairs ->
                          repairs.of(
                              host.kafka, reading, all.tables(), host.spareBytes.getAsLong()))
                  .orElse(List.of()));
    }

    return copier;
  }

  private boolean isOverdue(SettlingSchedule times, long nowMs) {
    double marginMs = stepsInAt * (double) times.leadMs();
    if (!history.chapter().isWhole()) {
      return (double) (nowMs - lastStepMs) > 2 * stepsInAt * LONGEST_SILENCE_MS;
    }
    return (double) (times.nextDueMs(history) - nowMs) < marginMs
        && (double) (nowMs - lastStepMs) > Math.min(marginMs, LONGEST_SILENCE_MS);
  }

  private void complain(TableCopier copier, long nowMs) {
    boolean isStale = nowMs - copier.reach().freshMs() > SettlingSchedule.LONGEST_STEP_MS;
    if (copier.failure().isEmpty()
        || !(isStale || copier.isAbsent())
        || nowMs - complainedMs < COMPLAIN_EVERY_MS) {
      return;
    }
    complainedMs = nowMs;
    if (copier.isAbsent() && history.chapter().isWhole()) {
      LOG.warn(
          "Topic {} has been deleted. Table {} keeps its rows until that is made and filled again",
          table.topic(),
          table.name());
    } else {
      LOG.warn(
          "Topic {} of table {} cannot be read ({}). {}",
          table.topic(),
          table.name(),
          copier.isAbsent() ? "it does not exist" : copier.failure().get().getMessage(),
          table.isOfBudget()
              ? "Its budgets are not safe until it can"
              : "Windows whose rows are unknown are flagged missing_input, and recounted once it can");
    }
  }

  private void complainOf(String row, long nowMs) {
    if (!row.equals(badRow) && nowMs - badRowMs > COMPLAIN_EVERY_MS) {
      badRow = row;
      badRowMs = nowMs;
      LOG.warn(
          "Table {} has a bad row, {}. {} until it is written again",
          table.name(),
          row,
          table.isOfBudget()
              ? "A budget that needs its bad values is not safe"
              : "Events that need its bad values are invalid");
    }
  }

  private void stopWriting() {
    if (writer != null) {
      writer.close();
      writer = null;
      heldSinceMs = Long.MAX_VALUE;
    }
  }

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  @Override
  public void finish() {
    stopWriting();
    if (topic != null) {
      topic.close();
      topic = null;
    }
  }
}
