package dev.weir.engine.table;

import dev.weir.core.job.Job;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.SetupException;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowsOfPanes;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The rows that some tables had at any past time. They are those that a job recorded, where it has
 * them, and otherwise {@linkplain DatedRows those that the topic shows}. For any thread.
 */
public final class RowsOfTheTime implements RowsOfPanes.Finder {

  private record Converted(TableRows rows, long toPaneMs) {}

  private final class Past {
    final FollowedTable table;

    /** By the number of each version of the job, its table whose history serves for this one. */
    final Map<Integer, FollowedTable> joined = new HashMap<>();

    private final Map<TableRows, Converted> converted = new WeakHashMap<>();
    private FollowedTable firstJoined;
    private long firstJoinedMs = Long.MAX_VALUE;
    private volatile long unsettledFromMs = Long.MAX_VALUE;
    private volatile DatedRows dated;
    private volatile boolean hasJoinedDated;

    Past(FollowedTable table, Job asking) {
      this.table = table;
      for (JobManifest version : history.map(JobHistory::versions).orElse(List.of())) {
        Job job = history.orElseThrow().outline(version);
        for (FollowedTable its : FollowedTable.of(job)) {
          if (its.topic().equals(table.topic())) {
            firstJoined = firstJoined == null ? its : firstJoined;
            // A job begins at some time within its first window.
            firstJoinedMs = Math.min(firstJoinedMs, version.firstWindowMs() + job.windowLengthMs());
          }
          if (table.canBeMadeOf(its, asking)) {
            joined.put(version.jobVersion(), its);
          }
        }
      }
    }

    Optional<FollowedTable> joinedAt(long timeMs) {
      return history
          .map(job -> job.at(timeMs))
          .filter(version -> timeMs >= version.firstWindowMs())
          .map(version -> joined.get(version.jobVersion()));
    }

    long rowsMs(long eventMs) {
      return history
          .filter(job -> joinedAt(eventMs).isPresent())
          .map(job -> job.outline(job.at(eventMs)).windowOf(eventMs))
          .orElse(eventMs);
    }

    Optional<TableRows> recordedAt(long paneMs) {
      FollowedTable its = joinedAt(paneMs).orElse(null);
      if (paneMs >= unsettledFromMs || its == null || isWrong(history.orElseThrow(), paneMs)) {
        return Optional.empty();
      }
      PastRows recorded =
          histories.computeIfAbsent(
              idOf(its),
              any ->
                  new PastRows(
                      kafka, its, () -> Runtime.getRuntime().maxMemory() / 4 / histories.size()));
      try {
        Optional<TableRows> found =
            idOf(its).equals(idOf(table)) ? recorded.find(paneMs) : convert(recorded, paneMs);
        if (found.isEmpty() && !recorded.isGone(paneMs)) {
          unsettledFromMs = paneMs;
        }
        return found.filter(rows -> !isMisread(rows, paneMs));
      } catch (AuthorizationException hidden) {
        unsettledFromMs = Long.MIN_VALUE;
        return Optional.empty();
      }
    }

    /** The latest chapter may grow, so a copy serves only the panes that were settled by then. */
    private synchronized Optional<TableRows> convert(PastRows recorded, long paneMs) {
      synchronized (recorded) {
        return recorded
            .find(paneMs)
            .map(
                rows ->
                    converted.compute(
                            rows,
                            (any, known) ->
                                known != null && paneMs <= known.toPaneMs
                                    ? known
                                    : new Converted(rows.as(table), recorded.settledMs(paneMs)))
                        .rows);
      }
    }

    private Optional<TableStep.SourceReach> firstCopy() {
      if (firstJoined == null) {
        return Optional.empty();
      }
      try (var steps = new HistoryTopic(kafka, firstJoined, Duration.ofSeconds(30))) {
        return steps.firstCopy();
      } catch (AuthorizationException hidden) {
        return Optional.empty();
      }
    }

    synchronized TableRows dated() {
      if (dated == null) {
        try (var topic = KafkaTableTopic.of(kafka, table)) {
          dated =
              DatedRows.read(topic, table, firstJoinedMs, firstCopy(), System.currentTimeMillis());
        } catch (UnknownTopicOrPartitionException e) {
          throw new SetupException(TableSnapshot.lacksTopic(table), e);
        }
      }
      return dated.rows();
    }
  }

  private final KafkaSettings kafka;
  private final Optional<JobHistory> history;
  private final Map<String, Past> byId = new HashMap<>();
  private final Map<String, PastRows> histories = new ConcurrentHashMap<>();
  private final Map<FollowedTable, String> ids = new ConcurrentHashMap<>();

  private final Map<TableRows, Boolean> hasHadMark =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** For some jobs' tables. The history is that of their namespace, if there is one. */
  public RowsOfTheTime(KafkaSettings kafka, Optional<JobHistory> history, List<Job> asking) {
    this.kafka = kafka;
    this.history = history;
    asking.forEach(
        job ->
            FollowedTable.of(job)
                .forEach(table -> byId.computeIfAbsent(idOf(table), any -> new Past(table, job))));
  }

  private String idOf(FollowedTable table) {
    return ids.computeIfAbsent(table, FollowedTable::id);
  }

  /** Whether a job's histories of its tables are unverified in a pane. */
  static boolean isWrong(JobHistory history, long paneMs) {
    return history.unverified().has(Misreading.WRONG_ROW, history.at(paneMs).jobVersion(), paneMs);
  }

  /** Whether recorded rows are unverified in a pane, and show that they were misread. */
  boolean isMisread(TableRows recorded, long paneMs) {
    JobHistory job = history.orElseThrow();
    return job.unverified().has(Misreading.UNSENT_COLUMN, job.at(paneMs).jobVersion(), paneMs)
        && hasHadMark.computeIfAbsent(recorded, TableRows::hasHadMark);
  }

  /**
   * The time whose rows an event sees: the start of its pane if a job joined them, or else its own.
   */
  @Override
  public long rowsMs(FollowedTable table, long eventMs) {
    return byId.get(idOf(table)).rowsMs(eventMs);
  }

  /** The latest of those times, which gives each table the same rows as the event's own does. */
  public long rowsMsOf(long eventMs) {
    return byId.values().stream().mapToLong(past -> past.rowsMs(eventMs)).max().orElse(eventMs);
  }

  /** Throws if an event has needed a row that only a topic could have shown, and does not. */
  public void requireThatNoneLacked(String advice) {
    String tables =
        byId.values().stream()
            .filter(past -> past.dated != null && past.dated.rows().hasLackedRow())
            .map(past -> past.table.name())
            .distinct()
            .collect(Collectors.joining(" and "));
    if (!tables.isEmpty()) {
      throw new SetupException(
          "Some rows that %s had in this range are no longer known. %s".formatted(tables, advice));
    }
  }

  /** The tables whose changes were dated by nothing but their producers' clocks. */
  public List<String> datedByProducers() {
    return byId.values().stream()
        .filter(past -> past.hasJoinedDated && past.dated.trustsProducers())
        .map(past -> past.table.name())
        .distinct()
        .toList();
  }

  @Override
  public TableRows find(FollowedTable table, long rowsMs) {
    Past past = byId.get(idOf(table));
    return past.recordedAt(rowsMs)
        .orElseGet(
            () -> {
              TableRows rows = past.dated();
              past.hasJoinedDated = true;
              return rows;
            });
  }

  /** Loads a time's rows, so that a failure comes early. No answer rests on them yet. */
  public void prepare(FollowedTable table, long rowsMs) {
    Past past = byId.get(idOf(table));
    if (past.recordedAt(rowsMs).isEmpty()) {
      past.dated();
    }
  }
}
