package dev.weir.gateway.budget;

import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableStep.SourceReach;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Makes a budget's table of the history of its topic, so it has the rows that a join has.
 *
 * <p>The table is fresh as of the latest <i>look</i> at the topic whose committed records the
 * history has. Only this gateway's own looks count, so one that has just started is never surer
 * than one that kept running. One thread feeds an instance, and any may ask for its table.
 */
public final class TableFeed implements Budgets.Feed {

  /** A new table that is behind its topic is held back for so long, and then served as stale. */
  private static final long PATIENCE_MS = 5000;

  private static final ByteBuffer WITHDRAWAL_KEY =
      ByteBuffer.wrap(TableHistory.WITHDRAWAL_KEY.getBytes(StandardCharsets.UTF_8));

  private record Look(long askedMs, String topicId, List<Long> ends) {
    boolean isReachedBy(SourceReach reach) {
      List<Long> copied = reach.offsets();
      return topicId.equals(reach.topicId())
          && copied.size() >= ends.size()
          && IntStream.range(0, ends.size()).allMatch(at -> copied.get(at) >= ends.get(at));
    }
  }

  private final FollowedTable followed;
  private final RowParser parser;
  private final Supplier<BudgetTable> empty;

  /** Those that the history has yet to reach, from the oldest. */
  private final Deque<Look> looks = new ArrayDeque<>();

  /**
   * A topic that is read again from its start gives superseded values first. So each key's last
   * change waits here, in order, until the copy is fresher than it was at the first of them.
   */
  private final Map<Object, RowChange> held = new LinkedHashMap<>();

  private long heldAtFreshMs;
  private boolean isWithdrawn;

  private volatile BudgetTable served;

  // Null until there is a history.
  private TableHistory history;
  private BudgetTable rows;

  private long freshMs;
  private long servesAtMs;

  public TableFeed(FollowedTable followed, Supplier<BudgetTable> empty) {
    this.followed = followed;
    this.empty = empty;
    parser = new RowParser(followed);
  }

  @Override
  public Optional<BudgetTable> table() {
    return Optional.ofNullable(served);
  }

  /** Begins a new table, of a history that has no row yet. It serves the old one meanwhile. */
  public void follow(TableHistory next) {
    history = next;
    rows = empty.get();
    held.clear();
    isWithdrawn = false;
    freshMs = 0;
    servesAtMs = Long.MAX_VALUE;
    next.reportTo(this::take);
  }

  private void take(RowChange change) {
    ByteBuffer key = ByteBuffer.wrap(change.recordKey());
    if (isReadAgain() && rows.equals(served)) {
      heldAtFreshMs = held.isEmpty() ? history.source().freshMs() : heldAtFreshMs;
      held.remove(key);
      // A doubt says what is unknown of the past, so no later change takes its place.
      boolean isDoubt = change.cells() != null && parser.isLost(change.cells());
      held.put(isDoubt ? new Object() : key, change);
    } else {
      release();
      apply(change);
    }
    if (key.equals(WITHDRAWAL_KEY)) {
      isWithdrawn = change.cells() != null;
    }
  }

  private boolean isReadAgain() {
    return isWithdrawn || history.source().sweeps();
  }

  private void release() {
    held.values().forEach(this::apply);
    held.clear();
  }

  private void apply(RowChange change) {
    ByteBuffer key = ByteBuffer.wrap(change.recordKey());
    byte[] row = change.cells();
    var made = new ChangeTime(change.fromMs(), Math.max(change.fromMs(), change.foundMs()));
    if (row == null) {
      rows.remove(key, made);
    } else if (!parser.isLost(row)) {
      rows.put(key, parser.cellsOf(row), column -> parser.isBad(row, column), made);
    } else if (followed.keyColumns().stream().anyMatch(column -> parser.isBad(row, column))) {
      rows.doubtEveryRow(key);
    } else {
      rows.put(key, parser.cellsOf(row), column -> true, made);
    }
  }

  /**
   * Takes a look at the topic.
   *
   * @param ends by partition, after its last committed record, even if that cannot be read yet
   */
  public void look(long askedMs, String topicId, List<Long> ends) {
    looks.removeIf(old -> old.askedMs < askedMs - BudgetTable.STALE_MS);
    looks.addLast(new Look(askedMs, topicId, ends));
  }

  /** Works out how fresh the table is, after the history has taken some steps or none. */
  public void update(long nowMs) {
    if (history == null || !history.chapter().isWhole()) {
      return;
    }
    SourceReach reach = history.source();
    // The rows of a topic that was deleted stay, but are no evidence until it is filled again.
    if (!reach.isAbsent()) {
      looks.stream()
          .filter(look -> look.isReachedBy(reach))
          .forEach(look -> freshMs = Math.max(freshMs, look.askedMs));
      looks.removeIf(look -> look.askedMs <= freshMs);
    }
    if (!isReadAgain() || reach.freshMs() > heldAtFreshMs) {
      release();
    }
    if (held.isEmpty()) {
      rows.freshAt(Math.min(freshMs, reach.freshMs()));
    }
    servesAtMs = Math.min(servesAtMs, nowMs + PATIENCE_MS);
    if (!rows.isStale(nowMs) || nowMs >= servesAtMs) {
      served = rows;
    }
  }
}
