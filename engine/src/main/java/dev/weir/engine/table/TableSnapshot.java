package dev.weir.engine.table;

import dev.weir.core.job.SetupException;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep.SourceReach;
import java.util.List;
import java.util.Optional;

/**
 * A table as its topic has it now, read with no node and no history.
 *
 * @param badRow describes one, if it has any
 */
public record TableSnapshot(FollowedTable table, TableRows rows, Optional<String> badRow) {

  private static final long PATIENCE_MS = 15_000;
  private static final int BATCH_BYTES = 1 << 20;

  /**
   * Changes rows that are thrown away if this throws. They grow by copying one large array, and
   * only the collector knows whether that fits. Its failure leaves the rest of the heap as it was.
   */
  static void grow(FollowedTable table, TableRows rows, Runnable change) {
    try {
      change.run();
    } catch (OutOfMemoryError noRoomForTheCopy) {
      throw tooLarge(table);
    }
    if (rows.bytes() > Runtime.getRuntime().maxMemory() / 2) {
      throw tooLarge(table);
    }
  }

  private static SetupException tooLarge(FollowedTable table) {
    return new SetupException(
        "Table %s needs a larger heap, such as WEIR_JAVA_OPTS=-Xmx4g.".formatted(table.name()));
  }

  static String lacksTopic(FollowedTable table) {
    return "There is no topic %s for table %s. Check its name, or create and fill it."
        .formatted(table.topic(), table.name());
  }

  /**
   * Reads the whole topic.
   *
   * @throws SetupException if that is absent, cannot be read or is too large for this process
   */
  public static TableSnapshot take(KafkaSettings kafka, FollowedTable table) {
    try (var copier =
        new TableCopier(
            KafkaTableTopic.of(kafka, table),
            table,
            SourceReach.NOTHING,
            System.currentTimeMillis())) {
      return take(copier, table);
    }
  }

  /** The same through a copier that has read nothing yet. */
  static TableSnapshot take(TableCopier copier, FollowedTable table) {
    TableRows rows = new TableRows(table);
    long progressMs = System.currentTimeMillis();
    while (copier.reach().freshMs() == 0) {
      long nowMs = System.currentTimeMillis();
      long before = copier.progress();
      List<RowChange> changes = copier.next(rows, 0, 0, BATCH_BYTES, nowMs);
      grow(table, rows, () -> rows.apply(changes));
      if (before != copier.progress()) {
        progressMs = nowMs;
      } else if (copier.isAbsent()) {
        throw new SetupException(lacksTopic(table));
      } else if (nowMs - progressMs > PATIENCE_MS) {
        throw new SetupException(
            "Topic %s of table %s cannot be read: %s"
                .formatted(
                    table.topic(),
                    table.name(),
                    copier.failure().map(Throwable::getMessage).orElse("no broker answers")));
      } else {
        WorkerThread.rest(5);
      }
    }
    return new TableSnapshot(table, rows, copier.badRow().filter(any -> rows.badRows() > 0));
  }
}
