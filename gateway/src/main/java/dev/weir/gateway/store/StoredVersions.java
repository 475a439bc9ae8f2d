package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.gateway.totals.TotalsRules;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a {@link ResultStore} knows of the job's versions, and of each query's windows across them.
 * Thread safe, by the store's lock.
 */
public final class StoredVersions {

  private final ResultStore store;
  private final QueryHistoryCatalog catalog;

  StoredVersions(ResultStore store, QueryHistoryCatalog catalog) {
    this.store = store;
    this.catalog = catalog;
  }

  /** How many versions of the job it knows of. The last may not have begun. */
  public int count() {
    synchronized (store) {
      return catalog.versions();
    }
  }

  /** The number of the version that holds now. */
  public int current() {
    synchronized (store) {
      return catalog.current();
    }
  }

  /** The last version so far that has had a query of this name, or 0. */
  public int lastWith(String query) {
    synchronized (store) {
      return catalog.lastVersionWith(query, catalog.current());
    }
  }

  public Optional<Job> job(int version) {
    synchronized (store) {
      return version <= catalog.versions() ? Optional.of(catalog.job(version)) : Optional.empty();
    }
  }

  /** The version of the job that a query was taken from. */
  public Job jobOf(Query query) {
    synchronized (store) {
      return catalog.history(query).job();
    }
  }

  /** The query as it is in the job's other versions that read or published any of a time. */
  public List<Query> othersDuring(Query query, long fromMs, long toMs) {
    synchronized (store) {
      return catalog.otherVersionsDuring(query, fromMs, toMs);
    }
  }

  /** The version of a query that publishes the window in which a time lies, if any does. */
  public Optional<Query> publisherOf(String name, long timeMs) {
    synchronized (store) {
      return catalog.all().stream()
          .filter(each -> each.firstPositionMs() <= timeMs && timeMs < each.endPositionMs())
          .map(QueryResultHistory::query)
          .filter(query -> query.name().equals(name))
          .reduce((earlier, later) -> later);
    }
  }

  /** The {@link LateCounter}s that serve a query, or a later one of its name, in any version. */
  public List<Query> lateCountersOf(Query query) {
    synchronized (store) {
      int first = catalog.lineage(query).versions().get(0).jobVersion();
      List<LateCounter.Served> served =
          IntStream.rangeClosed(first, catalog.versions())
              .mapToObj(version -> new LateCounter.Served(query.name(), version))
              .toList();
      return IntStream.rangeClosed(1, catalog.versions())
          .mapToObj(catalog::job)
          .flatMap(job -> job.lateCounters().stream())
          .filter(counter -> !Collections.disjoint(counter.serves(), served))
          .map(LateCounter::query)
          .toList();
    }
  }

  /** Tells a query apart from those of the same name in other versions. */
  public String keyOf(Query query) {
    synchronized (store) {
      return catalog.key(query);
    }
  }

  /** The rules for saved sums with a key, or null if no version has such a query. */
  public TotalsRules rulesOfSaved(String key) {
    synchronized (store) {
      return catalog.history(key).map(QueryResultHistory::rules).orElse(null);
    }
  }

  /** The start of the first window of the version that holds now. */
  public long changedMs() {
    synchronized (store) {
      return catalog.firstWindowMs(catalog.current());
    }
  }

  /** The start of a version's first window. */
  public long firstWindowMs(int version) {
    synchronized (store) {
      return catalog.firstWindowMs(version);
    }
  }

  /** Each number of shards that the job has had, or is about to have. */
  public List<Integer> shardCounts() {
    synchronized (store) {
      return catalog.shardCounts();
    }
  }

  public ResultSchedule schedule(Query query) {
    synchronized (store) {
      return catalog.history(query).schedule();
    }
  }

  /** The schedule that the query had at a time. */
  public ResultSchedule scheduleAt(Query query, long timeMs) {
    synchronized (store) {
      return catalog.lineage(query).scheduleAt(timeMs);
    }
  }

  /** Where the ranges of a query begin at the earliest: the position of its first window. */
  public long firstPositionMs(Query query) {
    synchronized (store) {
      return catalog.lineage(query).firstPositionMs();
    }
  }

  /** Whether a query's ranges begin at a change of the job, and not at its start. */
  public boolean beganWithAChange(Query query) {
    synchronized (store) {
      return catalog.lineage(query).beganWithAChange();
    }
  }

  public long windowsIn(Query query, long fromMs, long toMs) {
    synchronized (store) {
      return catalog.lineage(query).windowsIn(fromMs, toMs);
    }
  }

  /** Whether every window in a range has this query's measures, and no others. */
  public boolean isUniform(Query query, long fromMs, long toMs) {
    synchronized (store) {
      return catalog.lineage(query).isUniform(catalog.history(query), fromMs, toMs);
    }
  }

  /** Whether a query was removed or replaced, and all its windows have come. */
  public boolean isOver(Query query) {
    synchronized (store) {
      return catalog.lineage(query).isOver();
    }
  }
}
