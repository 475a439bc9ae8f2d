package dev.weir.engine.table;

import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.TableHistory;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps the history of a budget's table as nodes keep those of joins: it reads it, and writes it
 * whenever nobody else does. One thread owns an instance.
 */
public final class HistoryFollower implements AutoCloseable {

  /** Changes are written at once. This is how soon another gateway notices that a writer died. */
  private static final SettlingSchedule SCHEDULE = new SettlingSchedule(List.of(2000L));

  private final TableKeeper keeper;

  /**
   * Connects to nothing yet.
   *
   * @param onNewHistory is given each history that it begins to read, before that has any row
   */
  public HistoryFollower(
      KafkaSettings kafka,
      FollowedTable table,
      JobHistory job,
      LongSupplier nowMs,
      Consumer<TableHistory> onNewHistory) {
    // A gateway's own rows of the budget are several times as large, so these need no limit.
    var host =
        new TableKeeper.Host(
            kafka,
            topic -> new TopicEndsProbe(kafka, topic),
            nowMs,
            Runtime.getRuntime()::maxMemory);
    Forerunners others = Forerunners.all(table, job);
    keeper = new TableKeeper(host, table, () -> SCHEDULE, others, others);
    keeper.onNewHistory(onNewHistory);
  }

  /** Does what is due, and rests for a moment if that was nothing. It logs Kafka's failures. */
  public void step() {
    keeper.step();
  }

  @Override
  public void close() {
    keeper.finish();
  }
}
