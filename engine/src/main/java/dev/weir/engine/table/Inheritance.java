package dev.weir.engine.table;

import dev.weir.kafka.KafkaSettings;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableStep;
import dev.weir.query.table.TableStep.SourceReach;
import java.time.Duration;
import java.util.Optional;

/**
 * What a new history takes over from that of a table with the same topic and other columns. The
 * topic alone would not do: it may have lost a row's record to retention, or kept a deleted row's
 * in another partition than its tombstone was in. So the new table begins with the rows and offsets
 * that the other had by the new one's first pane, and then reads those rows' records again. Later
 * records are changes, and are copied as after an outage.
 */
final class Inheritance {

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final FollowedTable table;
  private final TableHistory history;
  private final long firstPaneMs;
  private final RowCursor cursor = new RowCursor();
  private boolean hasEnough;

  /** For the other table's steps from an offset on, where a chapter begins. */
  Inheritance(FollowedTable table, long startOffset, long firstPaneMs) {
    this.table = table;
    this.firstPaneMs = firstPaneMs;
    history = new TableHistory(table, startOffset, /* staysInChapter= */ false);
  }

  /** From the first of them that has a history. */
  static Optional<Inheritance> read(KafkaSettings kafka, Forerunners forerunners) {
    long firstPaneMs = forerunners.firstPaneMs();
    for (FollowedTable table : forerunners.tables()) {
      try (HistoryTopic topic = new HistoryTopic(kafka, table, PATIENCE)) {
        if (topic.exists()) {
          long start =
              topic
                  .chapters()
                  .filter(chapter -> chapter.fromMs() <= firstPaneMs)
                  .findFirst()
                  .orElseGet(topic::latestChapter)
                  .offset();
          var found = new Inheritance(table, start, firstPaneMs);
          topic.read(
              start,
              topic.end(),
              (record, step) -> found.take(record.offset(), step),
              () -> found.hasEnough);
          if (found.history.chapter().isWhole()) {
            return Optional.of(found);
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Once it has all rows, it stops before the first step that the first pane must not see. */
  void take(long offset, TableStep step) {
    hasEnough |=
        history.chapter().isWhole()
            && ((step.completesFromMs() != TableStep.NEVER && step.completesFromMs() > firstPaneMs)
                || step.changes().stream().anyMatch(change -> change.fromMs() > firstPaneMs));
    if (!hasEnough) {
      history.take(offset, step);
    }
  }

  /** The other table's, as far as the first pane. */
  TableHistory history() {
    return history;
  }

  /** Where the copy goes on once it has the rows. */
  SourceReach reach() {
    SourceReach its = history.source();
    return new SourceReach(
        its.topicId(),
        its.offsets(),
        its.freshMs(),
        its.sweeps(),
        its.isAbsent(),
        /* rereads= */ true,
        its.lastRecords());
  }

  /** Whether its rows are later than the first pane's, since the other history lacks those. */
  boolean isTooNew() {
    return Math.max(history.chapter().fromMs(), history.rows().lastChangeMs()) > firstPaneMs;
  }

  /** States the rows. False if the batch had no room for all. */
  boolean state(RowParser heir, ChangeBatch batch) {
    var conversion = heir.conversionFrom(table);
    return cursor.visit(history.rows(), batch, row -> batch.add(conversion.apply(row)));
  }
}
