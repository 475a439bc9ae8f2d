package dev.weir.query.table;

import dev.weir.core.job.FieldFormula;
import dev.weir.core.job.Job;
import java.util.List;
import java.util.Map;

/**
 * Notices whether any event looks for one of some rows. It has its own way to a job's tables, so a
 * node may use it beside its readers. One thread owns an instance.
 */
public final class RowWatch {

  private final class Probe implements FieldFormula {
    private final FollowedRowProbe real;

    /** Null until it is given a pane, and for a table that is not watched. */
    private final FollowedRowProbe ofWatched;

    Probe(FollowedRowProbe real, FollowedRowProbe ofWatched) {
      this.real = real;
      this.ofWatched = ofWatched;
    }

    @Override
    public List<Integer> inputs() {
      return real.inputs();
    }

    @Override
    public boolean findsFollowedRow() {
      return true;
    }

    @Override
    public FieldFormula inPane(long startMs, Map<Object, Object> shared) {
      FollowedTable table = real.table();
      var rows = (TableRows) shared.computeIfAbsent(table, any -> finder.find(table, startMs));
      return new Probe(
          real.among(rows, startMs),
          watched.containsKey(table) ? real.among(watched.get(table), startMs) : null);
    }

    @Override
    public Object evaluate(Object[] fields) {
      try {
        hasSeenOne = hasSeenOne || (ofWatched != null && ofWatched.evaluate(fields) != null);
      } catch (IllegalArgumentException mayBeItsRow) {
        hasSeenOne = true;
      }
      return real.evaluate(fields);
    }
  }

  private final Map<FollowedTable, TableRows> watched;
  private final RowsOfPanes.Finder finder;
  private boolean hasSeenOne;

  public RowWatch(Map<FollowedTable, TableRows> watched, RowsOfPanes.Finder finder) {
    this.watched = watched;
    this.finder = finder;
  }

  /** The job whose decoders it watches. */
  public Job over(Job job) {
    return job.withFormulas(
        formula -> formula instanceof FollowedRowProbe probe ? new Probe(probe, null) : formula);
  }

  public boolean hasSeenOne() {
    return hasSeenOne;
  }
}
