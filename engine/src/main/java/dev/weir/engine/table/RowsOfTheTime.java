package dev.weir.engine.table;

import dev.weir.core.job.Misreading;
import dev.weir.core.job.SetupException;
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowsOfPanes;
import dev.weir.query.table.TableRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The rows that some tables had at any past time. They are those that a job recorded, where it has
 * them, and otherwise {@linkplain DatedRows those that the topic shows}. For any thread.
 */
public final class RowsOfTheTime implements RowsOfPanes.Finder {

  private final class Past {
    final FollowedTable table;
    final PastRows recorded;
    final Set<JobManifest> versions;
    private volatile long unsettledFromMs = Long.MAX_VALUE;
    private volatile TableRows dated;

    Past(FollowedTable table, int tables) {
      this.table = table;
      recorded = new PastRows(kafka, table, () -> Runtime.getRuntime().maxMemory() / 4 / tables);
      versions =
          history.stream()
              .flatMap(
                  job ->
                      job.versions().stream()
                          .filter(
                              version ->
                                  FollowedTable.of(job.outline(version)).stream()
                                      .anyMatch(its -> its.id().equals(table.id()))))
              .collect(Collectors.toSet());
    }

    boolean wasJoinedAt(long timeMs) {
      return history
          .map(job -> job.at(timeMs))
          .filter(version -> timeMs >= version.firstWindowMs() && versions.contains(version))
          .isPresent();
    }

    Optional<TableRows> recordedAt(long paneMs) {
      if (paneMs >= unsettledFromMs
          || !wasJoinedAt(paneMs)
          || isWrong(history.orElseThrow(), table, paneMs)) {
        return Optional.empty();
      }
      try {
        Optional<TableRows> found = recorded.find(paneMs);
        if (found.isEmpty() && !recorded.isGone(paneMs)) {
          unsettledFromMs = paneMs;
        }
        return found;
      } catch (AuthorizationException hidden) {
        unsettledFromMs = Long.MIN_VALUE;
        return Optional.empty();
      }
    }

    synchronized TableRows dated() {
      if (dated == null) {
        try (var topic = KafkaTableTopic.of(kafka, table)) {
          dated = DatedRows.read(topic, table, System.currentTimeMillis());
        } catch (UnknownTopicOrPartitionException e) {
          throw new SetupException(TableSnapshot.lacksTopic(table), e);
        }
      }
      return dated;
    }
  }

  private final KafkaSettings kafka;
  private final Optional<JobHistory> history;
  private final Map<String, Past> byId = new HashMap<>();
  private final Map<FollowedTable, String> ids = new ConcurrentHashMap<>();

  /** The history is that of the job in the tables' namespace, if there is one. */
  public RowsOfTheTime(
      KafkaSettings kafka, Optional<JobHistory> history, List<FollowedTable> tables) {
    this.kafka = kafka;
    this.history = history;
    tables.forEach(table -> byId.put(table.id(), new Past(table, tables.size())));
  }

  /** Whether a job's history of a table is marked as wrong in a pane. */
  static boolean isWrong(JobHistory history, FollowedTable table, long paneMs) {
    JobManifest version = history.at(paneMs);
    return history.marks().stream()
        .filter(
            mark ->
                mark.cause() == Misreading.WRONG_ROW
                    && mark.ofVersion() == version.jobVersion()
                    && mark.overlaps(paneMs, paneMs + 1))
        .flatMap(
            mark ->
                history.job(version).queries().stream()
                    .filter(query -> query.name().equals(mark.query())))
        .flatMap(query -> FollowedTable.joinedBy(history.job(version), query).stream())
        .anyMatch(joined -> joined.topic().equals(table.topic()));
  }

  /**
   * The time whose rows an event sees: the start of its pane if a job joined them, or else its own.
   */
  public long rowsMsOf(long eventMs) {
    for (Past past : byId.values()) {
      if (past.wasJoinedAt(eventMs)) {
        JobHistory job = history.orElseThrow();
        return job.outline(job.at(eventMs)).windowOf(eventMs);
      }
    }
    return eventMs;
  }

  /**
   * Those of whose rows some event needed one that only the topic could have shown, and does not.
   */
  public List<String> tablesThatLackedRows() {
    return byId.values().stream()
        .filter(past -> past.dated != null && past.dated.hasLackedRow())
        .map(past -> past.table.name())
        .distinct()
        .toList();
  }

  @Override
  public TableRows find(FollowedTable table, long rowsMs) {
    Past past = byId.get(ids.computeIfAbsent(table, FollowedTable::id));
    return past.recordedAt(rowsMs).orElseGet(past::dated);
  }
}
