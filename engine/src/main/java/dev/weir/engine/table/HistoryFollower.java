package dev.weir.engine.table;

import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.TableHistory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.KafkaException;

/**
 * Keeps the history of a budget's table as nodes keep those of joins: it reads it, and writes it
 * whenever nobody else does. While Kafka refuses nodes its topic, it keeps one in memory alone. One
 * thread owns an instance.
 */
public final class HistoryFollower implements AutoCloseable {

  /** Changes are written at once. This is how soon another gateway notices that a writer died. */
  private static final SettlingSchedule SCHEDULE = new SettlingSchedule(List.of(2000L));

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final long ASK_EVERY_MS = 10_000;
  private static final long REST_MS = 30;

  /** A history that is in no topic. It leaves its mark, since the next one will lack its rows. */
  private final class Unsaved {
    final TableHistory history = new TableHistory(table, 0, /* staysInChapter= */ false);
    final TableCopier copier;
    final StepComposer composer;

    Unsaved(long nowMs) {
      Optional<Inheritance> inheritance = Inheritance.read(host.kafka(), others);
      boolean hadHistory = CopyMark.existsOrWrite(host.kafka(), table);
      var topic = KafkaTableTopic.of(host.kafka(), table);
      copier =
          new TableCopier(
              topic,
              table,
              history.source(),
              inheritance,
              () -> SCHEDULE,
              new AppendTimes(),
              nowMs);
      composer =
          new StepComposer(
              history,
              copier,
              StepComposer.Sizes.USUAL,
              Long.MAX_VALUE,
              () -> hadHistory,
              host.spareBytes());
      onNewHistory.accept(history);
    }
  }

  private final TableKeeper.Host host;
  private final FollowedTable table;
  private final Forerunners others;
  private final Consumer<TableHistory> onNewHistory;
  private final TableKeeper keeper;

  private boolean hasTopic;
  private long asksAtMs;

  /** Null unless the topic was found to be absent. */
  private Unsaved unsaved;

  /**
   * Connects to nothing yet.
   *
   * @param onNewHistory is given each history that it begins, before that has any row
   */
  public HistoryFollower(
      KafkaSettings kafka,
      FollowedTable table,
      JobHistory job,
      LongSupplier nowMs,
      Consumer<TableHistory> onNewHistory) {
    this.table = table;
    this.onNewHistory = onNewHistory;
    // A gateway's own rows of the budget are several times as large, so these need no limit.
    host =
        new TableKeeper.Host(
            kafka,
            topic -> new TopicEndsProbe(kafka, topic),
            nowMs,
            Runtime.getRuntime()::maxMemory);
    others = Forerunners.all(table, job);
    keeper = new TableKeeper(host, table, () -> SCHEDULE, others, others);
    keeper.onNewHistory(onNewHistory);
  }

  /**
   * Does what is due, and rests for a moment if that was nothing.
   *
   * @throws KafkaException only before it has begun any history
   */
  public void step() {
    long nowMs = host.nowMs().getAsLong();
    if (!hasTopic && nowMs >= asksAtMs) {
      hasTopic = findsTopic();
      asksAtMs = host.nowMs().getAsLong() + ASK_EVERY_MS;
    }
    if (hasTopic) {
      dropUnsaved();
      keeper.step();
      return;
    }
    unsaved = unsaved == null ? new Unsaved(nowMs) : unsaved;
    TableHistory history = unsaved.history;
    unsaved
        .composer
        .next(SCHEDULE, nowMs)
        .ifPresentOrElse(
            step -> history.take(history.lastOffset() + 1, step), () -> WorkerThread.rest(REST_MS));
    history.forgetPreviousChapter();
  }

  private boolean findsTopic() {
    try (var topic = new HistoryTopic(host.kafka(), table, PATIENCE)) {
      return topic.exists();
    } catch (KafkaException e) {
      if (unsaved == null) {
        throw e;
      }
      return false;
    }
  }

  private void dropUnsaved() {
    if (unsaved != null) {
      unsaved.copier.close();
      unsaved = null;
    }
  }

  @Override
  public void close() {
    dropUnsaved();
    keeper.finish();
  }
}
