package dev.weir.gateway.budget;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.ResultStore;
import dev.weir.query.table.FollowedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The budgets of a job, each with its table. A table is read as soon as a change of the job
 * announces it, and is kept through any change that leaves its budget alone. Thread safe.
 */
public final class Budgets implements AutoCloseable {

  /** Keeps a table up to date until it is closed. */
  public interface Feed extends AutoCloseable {

    /** Empty until it has been read to its end. */
    Optional<BudgetTable> table();

    @Override
    default void close() {}
  }

  /** Begins to follow a topic into a table, and into a new one whenever it has to begin again. */
  public interface Follower {
    Feed follow(FollowedTable topic, Supplier<BudgetTable> empty);
  }

  /** The same name, columns and group fields make the same rows. */
  private record Key(Budget budget, List<Field> fields) {
    BudgetTable newTable() {
      return new BudgetTable(budget, fields);
    }
  }

  private record Current(Budget budget, Feed feed, long definedMs) {}

  /** The rows that older versions listed are taken to be too old for any period that is judged. */
  private static final int VERSIONS_REPLAYED = 16;

  private final ResultStore store;
  private final Follower follower;
  private final Map<Key, Feed> feeds = new HashMap<>();

  private List<Integer> versionsSeen = List.of();
  private Job job;
  private Map<String, Current> byName = Map.of();
  private boolean isClosed;

  public Budgets(ResultStore store, Follower follower) {
    this.store = store;
    this.follower = follower;
  }

  /** Those of the version that holds now. */
  public synchronized List<Budget> all() {
    int current = store.versions().current();
    List<Integer> versions =
        IntStream.rangeClosed(current, store.versions().count()).boxed().toList();
    if (!versions.equals(versionsSeen) && !isClosed) {
      versionsSeen = versions;
      job = jobOf(current);
      Map<Key, Feed> old = new HashMap<>(feeds);
      for (int version : versions) {
        Job its = jobOf(version);
        for (Budget budget : its.budgets()) {
          Key key = keyOf(its, budget);
          FollowedTable.ofBudget(its, budget)
              .ifPresent(
                  topic ->
                      feeds.computeIfAbsent(key, any -> follower.follow(topic, key::newTable)));
          old.remove(key);
        }
      }
      old.keySet().forEach(key -> feeds.remove(key).close());
      byName = new HashMap<>();
      for (Budget budget : job.budgets()) {
        int first = firstVersionOf(budget, current);
        Key key = keyOf(job, budget);
        Feed feed = feeds.containsKey(key) ? feeds.get(key) : listed(key, first, current);
        byName.put(budget.name(), new Current(budget, feed, store.versions().firstWindowMs(first)));
      }
    }
    return job == null ? List.of() : job.budgets();
  }

  private Job jobOf(int version) {
    return store.versions().job(version).orElseThrow();
  }

  private static Key keyOf(Job job, Budget budget) {
    return new Key(budget, BudgetView.fieldsOf(job, budget));
  }

  /** Since which version the job has had a budget, whichever rows it listed for it. */
  private int firstVersionOf(Budget budget, int current) {
    int first = current;
    while (first > 1 && likeIn(first - 1, budget).isPresent()) {
      first--;
    }
    return first;
  }

  private Optional<Budget> likeIn(int version, Budget budget) {
    return jobOf(version).budgets().stream()
        .filter(its -> its.withoutRows().equals(budget.withoutRows()))
        .findAny();
  }

  /** A table whose rows are in the job, so that each version is a change to it. */
  private Feed listed(Key key, int first, int current) {
    BudgetTable table = key.newTable();
    for (int version = Math.max(first, current - VERSIONS_REPLAYED);
        version <= current;
        version++) {
      table.list(
          likeIn(version, key.budget).orElseThrow().table().cells(),
          store.versions().firstWindowMs(version));
    }
    table.freshAt(Long.MAX_VALUE);
    return () -> Optional.of(table);
  }

  /**
   * A budget as of the latest window, or empty if the job has none of that name.
   *
   * @throws UnanswerableException while its table or the results are still being read
   */
  public synchronized Optional<BudgetView> view(String name) {
    all();
    Current its = byName.get(name);
    if (its == null) {
      return Optional.empty();
    }
    BudgetTable table = its.feed.table().orElseThrow(() -> unread(its.budget.table()));
    Query query = job.query(its.budget.query());
    long revision = store.revisionOfWholeWindows();
    long toMs = store.latestEndMs(query).orElseGet(() -> store.versions().firstPositionMs(query));
    return Optional.of(
        new BudgetView(store, job, its.budget, table, its.definedMs, toMs, revision, true));
  }

  private static UnanswerableException unread(Budget.Table table) {
    return new UnanswerableException(
        UnanswerableException.Why.CATCHING_UP,
        "This gateway has not read table %s yet. If that lasts, check that topic %s exists and that gateways may read it."
            .formatted(table.name(), table.topic().orElseThrow()));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    feeds.values().forEach(Feed::close);
  }
}
