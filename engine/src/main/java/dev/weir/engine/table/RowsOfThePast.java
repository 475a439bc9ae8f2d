package dev.weir.engine.table;

import dev.weir.core.job.Job;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowsOfPanes;
import dev.weir.query.table.TableRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Gives a query the rows that a job recorded for each pane, and other rows where it recorded none.
 * For any thread.
 */
public final class RowsOfThePast implements RowsOfPanes.Finder {
  private final Map<String, PastRows> recorded = new HashMap<>();
  private final Map<String, Long> unrecordedFromMs = new ConcurrentHashMap<>();
  private final RowsOfPanes.Finder otherwise;
  private final Set<String> unrecorded = new ConcurrentSkipListSet<>();

  public RowsOfThePast(KafkaSettings kafka, Job asking, RowsOfPanes.Finder otherwise) {
    this.otherwise = otherwise;
    LongSupplier room = () -> Runtime.getRuntime().maxMemory() / 4 / recorded.size();
    FollowedTable.of(asking)
        .forEach(table -> recorded.put(table.id(), new PastRows(kafka, table, room)));
  }

  @Override
  public TableRows find(FollowedTable table, long paneMs) {
    Optional<TableRows> rows = recordedAt(table.id(), paneMs);
    if (rows.isEmpty()) {
      unrecorded.add(table.name());
    }
    return rows.orElseGet(() -> otherwise.find(table, paneMs));
  }

  private Optional<TableRows> recordedAt(String id, long paneMs) {
    if (paneMs >= unrecordedFromMs.getOrDefault(id, Long.MAX_VALUE)) {
      return Optional.empty();
    }
    PastRows past = recorded.get(id);
    Optional<TableRows> rows;
    try {
      rows = past.find(paneMs);
    } catch (AuthorizationException hidden) {
      rows = Optional.empty();
    }
    if (rows.isEmpty() && !past.isGone(paneMs)) {
      unrecordedFromMs.merge(id, paneMs, Math::min);
    }
    return rows;
  }

  /** The names of the tables for which it has given the other rows. */
  public Set<String> unrecorded() {
    return unrecorded;
  }
}
