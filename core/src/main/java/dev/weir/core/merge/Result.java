package dev.weir.core.merge;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.sample.InvalidEvents;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * One shard's final result for one window. The counts are of all shards together, but for {@code
 * invalid}.
 *
 * @param eventsUnopened the offsets that were skipped
 * @param eventsMissing empty if even their number is unknown
 * @param eventsUnread those of the missing events that are safe in the log, which estimates include
 * @param edges how its window was cut. The answers are about the offsets between the cuts.
 * @param bySource empty unless the job has several sources
 */
public record Result(
    long windowMs,
    int shard,
    long events,
    long eventsDecoded,
    long eventsUnopened,
    OptionalLong eventsMissing,
    long eventsUnread,
    InvalidEvents invalid,
    List<Answer> answers,
    WindowEdges edges,
    Stragglers stragglers,
    List<InputCounts> bySource) {

  /** One whose window has sound edges. */
  public Result(
      long windowMs,
      int shard,
      long events,
      long eventsDecoded,
      long eventsUnopened,
      OptionalLong eventsMissing,
      long eventsUnread,
      long eventsInvalid,
      List<Answer> answers) {
    this(
        windowMs,
        shard,
        events,
        eventsDecoded,
        eventsUnopened,
        eventsMissing,
        eventsUnread,
        new InvalidEvents(eventsInvalid),
        answers,
        WindowEdges.SOUND,
        Stragglers.NONE,
        List.of());
  }

  public Result withEdges(WindowEdges cut) {
    return with(answers, cut, stragglers);
  }

  public Result withStragglers(Stragglers found) {
    return with(answers, edges, found);
  }

  public Result withInvalid(InvalidEvents counts) {
    return new Result(
        windowMs,
        shard,
        events,
        eventsDecoded,
        eventsUnopened,
        eventsMissing,
        eventsUnread,
        counts,
        answers,
        edges,
        stragglers,
        bySource);
  }

  /** The same with an unknown number of events missing, from every source. */
  public Result withUncountedLoss() {
    return new Result(
        windowMs,
        shard,
        events,
        eventsDecoded,
        eventsUnopened,
        OptionalLong.empty(),
        eventsUnread,
        invalid,
        answers,
        edges,
        stragglers,
        List.of());
  }

  public Result withSources(List<InputCounts> counts) {
    return new Result(
        windowMs,
        shard,
        events,
        eventsDecoded,
        eventsUnopened,
        eventsMissing,
        eventsUnread,
        invalid,
        answers,
        edges,
        stragglers,
        counts);
  }

  /** The same with the counts of only the sources that a query reads. */
  public Result seenBy(Job job, Query query) {
    if (bySource.isEmpty()) {
      return this;
    }
    long read = job.sourcesOf(query);
    InputCounts own = InputCounts.total(bySource, read);
    InvalidEvents others = InputCounts.total(bySource, ~read).invalid().orElse(InvalidEvents.NONE);
    return new Result(
        windowMs,
        shard,
        own.events(),
        own.decoded(),
        own.skipped().events(),
        own.missing(),
        own.unread(),
        invalid.without(others.tombstones(), others.furtherItems()),
        answers,
        edges.seenBy(read),
        stragglers,
        bySource);
  }

  /** Those of this shard's events that were seen to be invalid for any query. */
  public long eventsInvalid() {
    return invalid.seen();
  }

  public InvalidEvents.Count invalidIn(Query query) {
    return invalid.of(query);
  }

  /** By name, a query's counts for some subsets. Empty if it knows nothing of any source. */
  public Map<String, SubsetCounts> countsOf(List<SourceSubset> subsets, Query query) {
    Map<String, SubsetCounts> counts = new TreeMap<>();
    for (SourceSubset subset : bySource.isEmpty() ? List.<SourceSubset>of() : subsets) {
      InputCounts own = InputCounts.total(bySource, subset.sources());
      long held = own.invalid().orElse(InvalidEvents.NONE).eventsIn(own.events());
      InvalidEvents.Count count = own.invalid().orElse(invalid).of(query);
      long invalidOnes = Math.max(0, count.rounded() - count.unselected());
      counts.put(subset.name(), new SubsetCounts(held, invalidOnes, 0, 0));
    }
    return counts;
  }

  public Result withAnswers(List<Answer> others) {
    return with(others, edges, stragglers);
  }

  private Result with(List<Answer> others, WindowEdges cut, Stragglers found) {
    return new Result(
        windowMs,
        shard,
        events,
        eventsDecoded,
        eventsUnopened,
        eventsMissing,
        eventsUnread,
        invalid,
        others,
        cut,
        found,
        bySource);
  }

  /** Why something is degraded. */
  public enum Reason {
    ACCURACY,
    MISSING_INPUT,
    INVALID_INPUT,
    UNCERTAIN_CUT,
    LATE_INPUT,
    TOO_MANY_GROUPS,
    MISREAD,
    UNCONFIRMED_SCHEMA
  }

  /** What a row's bounds rest on. */
  public enum Basis {
    /** Every measure is exact. */
    EXACT,
    /** Every event of the window was seen, but not every one was decoded. */
    SAMPLED,
    /** Some events of the window were never looked at: they were skipped, or are missing. */
    EXTRAPOLATED,
    /** Every measure is exact, or is read off a sketch that has every event. */
    SKETCHED;

    /** Whether a recount could add nothing. */
    public boolean isSettled() {
      return this == EXACT || this == SKETCHED;
    }
  }

  /**
   * One query's part of the result.
   *
   * @param unlisted for each sum and count, and perhaps for {@link Unlisted#EVENTS}
   * @param absentParts for a breakdown's pane: for each whole, the bounds on a part without a row
   */
  public record Answer(
      Query query,
      List<Row> rows,
      Map<String, Unlisted> unlisted,
      Set<Reason> reasons,
      List<Row> absentParts) {

    public Answer(
        Query query, List<Row> rows, Map<String, Unlisted> unlisted, Set<Reason> reasons) {
      this(query, rows, unlisted, reasons, List.of());
    }
  }

  /**
   * The most that the groups without a row can have: all together, and each alone.
   *
   * @param each in a breakdown's pane, only for the parts of wholes that were not seen at all
   * @param likely what a total of any groups must allow for them, beyond its rows' bounds, to hold
   *     at the query's confidence. It is no more than {@code together}.
   */
  public record Unlisted(double together, double each, double likely) {

    /** The name under which a query with sketches counts events. No measure can have it. */
    public static final String EVENTS = "\0events";

    /** With nothing known but the worst case. */
    public Unlisted(double together, double each) {
      this(together, each, together);
    }

    public Unlisted plus(double worstCase) {
      return new Unlisted(together + worstCase, each + worstCase, likely + worstCase);
    }
  }

  /** A value, which may be null, for each GROUP BY field, and a bound for each measure. */
  public record Row(List<String> group, List<Bound> measures, Basis basis, Set<Reason> reasons) {}
}
