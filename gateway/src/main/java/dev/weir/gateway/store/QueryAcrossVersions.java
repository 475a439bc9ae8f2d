package dev.weir.gateway.store;

import dev.weir.core.job.JobTrait;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.Query;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SourceSubset;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.ShardContribution;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.UnusedEvents;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One query through consecutive versions of the job, for as long as it keeps its groups and its
 * windows follow on from each other. Ranges and streams run across those versions. Its measures,
 * target, deadline and window length may differ between them. Guarded by the {@link ResultStore}.
 */
final class QueryAcrossVersions {

  /** The part of a range that lies in one version. */
  record Part(QueryResultHistory history, long fromMs, long toMs) {

    /** Whether its sums may be too high as well as too low. */
    boolean isMisread() {
      return history.isMisreadIn(fromMs, toMs) || history.facts().hasMisreadIn(fromMs, toMs);
    }
  }

  /** Gives the rows of single windows, or throws {@link UnanswerableException}. */
  interface Rows {
    List<ShardResult> at(QueryResultHistory history, List<ResultLocation> wanted);
  }

  /** Oldest first. */
  private final List<QueryResultHistory> versions = new ArrayList<>();

  /** The query that last had this name before and is not continued here, or null. */
  private final QueryAcrossVersions replaced;

  private final QueryHistoryCatalog catalog;

  QueryAcrossVersions(
      QueryResultHistory first, QueryAcrossVersions replaced, QueryHistoryCatalog catalog) {
    this.catalog = catalog;
    this.replaced = replaced;
    versions.add(first);
  }

  /** Takes the query's next version if it continues this one, and says whether it did. */
  boolean extend(QueryResultHistory next) {
    QueryResultHistory last = last();
    ResultSchedule before = last.schedule();
    ResultSchedule after = next.schedule();
    boolean continues =
        last.endPositionMs() == next.firstPositionMs()
            && last.meaning().groups().equals(next.meaning().groups())
            && eventTimeOf(last).equals(eventTimeOf(next))
            && last.query().isSelective() == next.query().isSelective()
            && rankedWithin(last.query()).equals(rankedWithin(next.query()))
            && (before.windows().equals(after.windows())
                || !(before.overlaps() || after.overlaps()));
    return continues && versions.add(next);
  }

  private static Optional<String> eventTimeOf(QueryResultHistory version) {
    return Optional.of(version.query())
        .filter(Query::isInEventTime)
        .flatMap(Query::composition)
        .map(how -> QueryMeaning.clockOf(version.job(), how));
  }

  /** The positions of the fields that a top-N is partitioned by, which decide who may read it. */
  private static Optional<Set<Integer>> rankedWithin(Query query) {
    List<Integer> groupBy = query.stated().groupBy();
    return query
        .ranking()
        .map(top -> top.partitionBy().stream().map(groupBy::indexOf).collect(Collectors.toSet()));
  }

  List<QueryResultHistory> versions() {
    return versions;
  }

  private QueryResultHistory last() {
    return versions.get(versions.size() - 1);
  }

  long firstPositionMs() {
    return versions.get(0).firstPositionMs();
  }

  /** Whether the job had been running without this query. */
  boolean beganWithAChange() {
    return versions.get(0).jobVersion() > 1;
  }

  /** The schedule of the version whose windows cover a time, or else of the nearest. */
  ResultSchedule scheduleAt(long timeMs) {
    return versions.stream()
        .filter(each -> timeMs < each.endPositionMs())
        .findFirst()
        .orElse(last())
        .schedule();
  }

  private List<Part> parts(long fromMs, long toMs) {
    return versions.stream()
        .map(
            each ->
                new Part(
                    each,
                    Math.max(fromMs, each.firstPositionMs()),
                    Math.min(toMs, each.endPositionMs())))
        .filter(part -> part.fromMs < part.toMs)
        .toList();
  }

  Optional<WindowResult> latest() {
    return versions.stream()
        .flatMap(each -> each.latest().map(each::asBelieved).stream())
        .reduce((older, newer) -> newer);
  }

  /** Whether a version of the job removes or replaces the query. */
  boolean hasAnEnd() {
    return last().endPositionMs() < Long.MAX_VALUE;
  }

  /** The position of the first window that has a durable rollup, if any has. */
  Optional<Long> savedFromMs() {
    return versions.stream()
        .flatMap(each -> each.periods().saved().quarters().values().stream().limit(1))
        .flatMap(first -> first.summary().stream())
        .map(QuarterSummary::firstMs)
        .findFirst();
  }

  /** The end of the newest complete window in the sums. */
  Optional<Long> summedToMs() {
    return versions.stream()
        .flatMap(each -> each.periods().newestEndMs().stream())
        .max(Long::compare);
  }

  /** Whether the query was removed or replaced, and all its windows have come or been given up. */
  boolean isOver() {
    long endMs = last().endPositionMs();
    return versions.stream().allMatch(QueryResultHistory::isLongOver)
        || (latest().map(WindowResult::endMs).orElse(firstPositionMs()) >= endMs
            && !lacksAWindow(endMs));
  }

  /**
   * Whether any window is absent that is newer than all that were forgotten. After an outage,
   * windows are published out of order, so even the first may come last.
   */
  private boolean lacksAWindow(long endMs) {
    long fromMs = Math.max(firstPositionMs(), endMs - RetentionHorizons.ofTotalsMs(last().job()));
    for (QueryResultHistory version : versions) {
      fromMs = Math.max(fromMs, version.resultsFromMs());
    }
    return parts(scheduleAt(fromMs).roundUp(fromMs), endMs).stream()
        .anyMatch(
            part ->
                part.history.periods().windows(part.fromMs, part.toMs).stream()
                        .filter(window -> window.size() == part.history.shards())
                        .count()
                    < windowsIn(part.fromMs, part.toMs));
  }

  long windowsIn(long fromMs, long toMs) {
    return parts(fromMs, toMs).stream()
        .mapToLong(part -> (part.toMs - part.fromMs) / part.history.schedule().slideMs())
        .sum();
  }

  /** Whether every window in a range has the same measures as one version's. */
  boolean isUniform(QueryResultHistory like, long fromMs, long toMs) {
    return parts(fromMs, toMs).stream()
        .allMatch(part -> part.history.meaning().equals(like.meaning()));
  }

  /**
   * Whether the windows in a range can be added up as one version's, with nothing else to allow
   * for: they have its measures and strata and at least its confidence, and lack no stragglers.
   */
  boolean windowsSuffice(QueryResultHistory as, long fromMs, long toMs) {
    return isUniform(as, fromMs, toMs)
        && limits(as, fromMs, toMs).equals(as.rules().limits())
        && parts(fromMs, toMs).stream()
            .allMatch(
                part ->
                    part.history.isSampledLike(as)
                        && !part.history.isMisreadIn(part.fromMs, part.toMs)
                        && part.history.facts().edges(part.fromMs, part.toMs).isSound()
                        && part.history.facts().shortIn(part.fromMs, part.toMs).isEmpty());
  }

  List<WindowResult> windows(long fromMs, long toMs) {
    return parts(fromMs, toMs).stream()
        .flatMap(
            part ->
                part.history.windows(part.fromMs, part.toMs).stream().map(part.history::asBelieved))
        .toList();
  }

  List<WindowResult> held(long fromMs) {
    return versions.stream()
        .flatMap(each -> each.held(fromMs, Long.MAX_VALUE).stream().map(each::asBelieved))
        .toList();
  }

  /** The same as {@link #windows}, with the recount in place of each result that has one. */
  List<WindowResult> recountedWindows(long fromMs, long toMs, Rows rows) {
    List<WindowResult> recounted = new ArrayList<>();
    for (Part part : parts(fromMs, toMs)) {
      QueryResultHistory history = part.history;
      List<WindowResult> windows = history.windows(part.fromMs, part.toMs);
      List<ResultLocation> best =
          windows.stream().flatMap(window -> window.shards().stream()).map(history::best).toList();
      Iterator<ShardResult> found = rows.at(history, best).iterator();
      for (WindowResult window : windows) {
        List<ShardResult> shards = window.shards().stream().map(any -> found.next()).toList();
        recounted.add(history.asBelieved(history.rules().windowOf(shards).inPlaceOf(window)));
      }
    }
    return recounted;
  }

  WindowCountsByCertainty counts(long fromMs, long toMs) {
    return parts(fromMs, toMs).stream()
        .map(
            part -> {
              var counts = part.history.facts().counts(part.fromMs, part.toMs);
              return part.history.isMisreadIn(part.fromMs, part.toMs)
                  ? counts.plus(counts.toDisbelieve())
                  : counts;
            })
        .reduce(WindowCountsByCertainty.NONE, WindowCountsByCertainty::plus);
  }

  RangeTotals.Inputs inputsOf(long fromMs, long toMs) {
    List<Part> parts = parts(fromMs, toMs);
    return new RangeTotals.Inputs(
        counts(fromMs, toMs),
        unusedFor(fromMs, toMs),
        parts.stream().mapToLong(its -> its.history.facts().uses(its.fromMs, its.toMs)).sum(),
        parts.stream().anyMatch(Part::isMisread));
  }

  /** The unused events that a range may lack. Any version may have counted them. */
  UnusedEvents unusedFor(long fromMs, long toMs) {
    return unusedFor(fromMs, toMs, LateEventAccount.NEVER_MS);
  }

  /** The same without the late events that came from a time on, by the log's clock. */
  UnusedEvents unusedFor(long fromMs, long toMs, long untilMs) {
    // A column that only some versions have has no upper bound anyway.
    List<SourceSubset> throughout =
        parts(fromMs, toMs).stream()
            .map(part -> part.history.rules().subsets())
            .reduce((some, others) -> some.stream().filter(others::contains).toList())
            .orElse(List.of());
    boolean countsItems = parts(fromMs, toMs).stream().anyMatch(part -> countsItems(part.history));
    UnusedEvents own =
        versions.stream()
            .map(each -> weighed(each.facts().unusedFor(fromMs, toMs, untilMs), each, countsItems))
            .reduce(invalidAfterUpgrade(toMs), UnusedEvents::plus);
    return lateEventsOf(fromMs, toMs)
        .map(later -> own.plus(later.beyondOwn(untilMs)))
        .orElse(own)
        .judgedBy(throughout);
  }

  /** Under a WHERE, a query's own events are worked out from its sums, which are of items. */
  private static boolean countsItems(QueryResultHistory version) {
    return !version.job().has(JobTrait.UNWEIGHED_RECORDS)
        || !version.job().takesEveryEvent(version.query());
  }

  /** An older version's invalid records must not be set against items as if each were one. */
  private static UnusedEvents weighed(
      UnusedEvents unused, QueryResultHistory version, boolean isAmongItems) {
    return isAmongItems && version.job().has(JobTrait.UNWEIGHED_RECORDS)
        ? unused.weighingInvalidAs(RecordLimits.of(version.job(), version.query()).mostItems())
        : unused;
  }

  /**
   * An older result does not give the invalid events that came between its window's end and its
   * close. Those of the last such windows are counted by a later version, as its own close.
   */
  private UnusedEvents invalidAfterUpgrade(long toMs) {
    boolean endsInOlder =
        parts(toMs - 1, toMs).stream()
            .anyMatch(
                last ->
                    last.history.job().has(JobTrait.UNUSED_IN_TOTAL)
                        && last.history.query().isInEventTime());
    return versions.stream()
        .filter(each -> endsInOlder && !each.job().has(JobTrait.UNUSED_IN_TOTAL))
        .map(
            each ->
                isOpenBefore(each, toMs + each.schedule().latenessMs())
                    ? UnusedEvents.ofUnread(UnusedEvents.UNCOUNTED)
                    : each.facts().invalidAfter(toMs).ofAnyGroup())
        .reduce(UnusedEvents.NONE, UnusedEvents::plus);
  }

  /** Whether a version has yet to publish some window that starts before a time. */
  private static boolean isOpenBefore(QueryResultHistory version, long timeMs) {
    return version.periods().newestEndMs().orElse(version.firstPositionMs())
        < Math.min(timeMs, version.endPositionMs());
  }

  /** Empty unless the range has windows that late events can make short. */
  Optional<LateEventAccount> lateEventsOf(long fromMs, long toMs) {
    return Optional.of(parts(fromMs, toMs))
        .filter(parts -> !parts.isEmpty())
        .filter(any -> LateCounter.isNeededBy(last().job(), last().query()))
        .map(parts -> new LateEventAccount(catalog, this, parts));
  }

  /** The query under one version of the job, if it continues there. */
  Optional<QueryResultHistory> inVersion(int number) {
    return versions.stream().filter(each -> each.jobVersion() == number).findAny();
  }

  /** The loosest limits of the versions that read a range's input, in the fields of one. */
  RecordLimits limits(QueryResultHistory as, long fromMs, long toMs) {
    return versions.stream()
        .filter(each -> each.firstPositionMs() < toMs && fromMs < feedsUntilMs(each))
        .map(each -> each.limitsAs(as))
        .reduce(RecordLimits::or)
        .orElse(as.rules().limits());
  }

  /** A version's panes are also in the first windows of the next. */
  private long feedsUntilMs(QueryResultHistory version) {
    long nextMs =
        inVersion(version.jobVersion() + 1)
            .map(next -> next.rules().predatesChangeUntilMs())
            .orElse(0L);
    return Math.max(version.endPositionMs(), nextMs);
  }

  /** Covers each range between some window boundaries, in the measures of one version. */
  List<RangeContributions> spans(QueryResultHistory as, List<Long> boundsMs, Rows rows) {
    List<Part> parts = parts(boundsMs.get(0), boundsMs.get(boundsMs.size() - 1));
    TotalsRules rules =
        OtherVersionContribution.rulesFor(parts.stream().map(Part::history).toList(), as)
            .within(limits(as, boundsMs.get(0), boundsMs.get(boundsMs.size() - 1)));
    List<RangeContributions> spans =
        boundsMs.stream().skip(1).map(any -> new RangeContributions(rules)).toList();
    for (Part part : parts) {
      QueryResultHistory history = part.history;
      List<Long> within =
          boundsMs.stream().map(ms -> Math.max(part.fromMs, Math.min(part.toMs, ms))).toList();
      List<RangeContributions> own =
          history.cover().spans(within, wanted -> rows.at(history, wanted));
      UnaryOperator<ShardContribution> convert =
          OtherVersionContribution.converter(history, as, rules, part.isMisread());
      for (int index = 0; index < spans.size(); index++) {
        spans.get(index).addAll(own.get(index), convert);
        if (history.isMisreadIn(part.fromMs, part.toMs)) {
          spans.get(index).count(own.get(index).counts().toDisbelieve());
        }
      }
    }
    return spans;
  }

  /**
   * How the bounds in a range have held, leaving out versions whose measures differ from those of
   * {@code as}.
   */
  CoverageAudit audit(QueryResultHistory as, long fromMs, long toMs) {
    List<BoundMissCounts> checks =
        parts(fromMs, toMs).stream()
            .filter(part -> part.history.meaning().equals(as.meaning()))
            .flatMap(part -> part.history.periods().checks(part.fromMs, part.toMs).stream())
            .toList();
    return CoverageAudit.of(checks, as.query());
  }

  /** A cursor that covers the query's results so far, and none that is still to be added. */
  ResultsCursor head(ResultsCursor tail) {
    ResultsCursor head = replaced == null ? tail : replaced.head(tail);
    for (QueryResultHistory version : versions) {
      head = version.head(head);
    }
    return head;
  }

  /**
   * Throws if a subscriber at a cursor has yet to get windows of a query that this one replaced.
   */
  void requirePastReplaced(ResultsCursor cursor, int shards, boolean rebuilding) {
    for (QueryAcrossVersions old = replaced; old != null; old = old.replaced) {
      old.requireResumable(cursor);
      // After an outage its last windows may be published later than this one's first.
      boolean isOwedMore = !old.isOver();
      if (isOwedMore && rebuilding) {
        throw StoreLoadProgress.stillRebuilding();
      }
      if (isOwedMore || old.after(cursor, shards) != null) {
        throw new UnanswerableException(
            UnanswerableException.Why.FORGOTTEN,
            "The query was replaced after this event id. Resume with job_version=%d to get its last windows, and then subscribe without Last-Event-ID."
                .formatted(old.last().jobVersion()));
      }
      if (old.hasLedPast(this, cursor, shards)) {
        throw new UnanswerableException(
            UnanswerableException.Why.FORGOTTEN,
            "The query was replaced, and some of its new windows came before this event id."
                + " Subscribe again without Last-Event-ID, and use history for the gap.");
      }
    }
  }

  /**
   * Whether a stream of this query may have taken a cursor past results of its replacement, as it
   * does if those were published before its own last.
   */
  private boolean hasLedPast(QueryAcrossVersions replacement, ResultsCursor cursor, int shards) {
    return IntStream.range(0, shards).anyMatch(shard -> replacement.lastOffset(cursor, shard) >= 0)
        && IntStream.range(0, shards)
            .allMatch(shard -> replacement.lastOffset(cursor, shard) <= lastOffset(cursor, shard));
  }

  /** Where the last of a shard's results that a cursor covers is, or -1. */
  private long lastOffset(ResultsCursor cursor, int shard) {
    return versions.stream()
        .mapToLong(each -> each.lastOffset(cursor, shard))
        .reduce(-1, Math::max);
  }

  /** When the last of the results that are held up to a cursor was committed, or 0. */
  long lastCommitMs(ResultsCursor cursor) {
    return versions.stream().mapToLong(version -> version.lastCommitMs(cursor)).max().orElse(0);
  }

  void requireResumable(ResultsCursor cursor) {
    versions.forEach(version -> version.requireResumable(cursor));
  }

  /**
   * The first window after a cursor. The cursor moves over one result at a time, so each move
   * completes at most one window, and the cursor that comes with a window covers no other new one.
   *
   * @param loadedFromMs results of earlier windows may be in the log and not yet in the store
   */
  Optional<StreamCursors.Step> next(ResultsCursor cursor, int shards, long loadedFromMs) {
    requireResumable(cursor);
    for (ShardResult result = after(cursor, shards);
        result != null;
        result = after(cursor, shards)) {
      cursor = cursor.with(result.shard(), result.offset());
      int number = result.jobVersion() - versions.get(0).jobVersion();
      QueryResultHistory version = versions.get(number);
      Optional<WindowResult> window = version.windowOf(result).map(version::asBelieved);
      if (window.isEmpty() && result.positionMs() < loadedFromMs) {
        break;
      }
      if (window.isPresent() && window.get().shards().stream().allMatch(cursor::covers)) {
        return Optional.of(new StreamCursors.Step(window.get(), cursor));
      }
    }
    return Optional.empty();
  }

  /** Of each shard's next result, the one that was committed first; null if there is none. */
  private ShardResult after(ResultsCursor cursor, int shards) {
    ShardResult first = null;
    for (int shard = 0; shard < shards; shard++) {
      ShardResult next = null;
      for (QueryResultHistory version : versions) {
        ShardResult its = version.after(shard, cursor.offset(shard));
        next = its != null && (next == null || its.offset() < next.offset()) ? its : next;
      }
      if (next != null && (first == null || next.committedMs() < first.committedMs())) {
        first = next;
      }
    }
    return first;
  }
}
