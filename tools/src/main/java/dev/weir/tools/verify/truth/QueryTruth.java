package dev.weir.tools.verify.truth;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The exact answers to one query, for any of its windows, from a census of panes. A window is named
 * by its end, and takes an event whose time is inside it, if the event arrived before the window
 * closed and not too long before that time. On the log's clock an event's time is its arrival.
 */
public final class QueryTruth {

  /** Counts of events that pass WHERE: those that missed a window, and those that fit none. */
  public record Unplaced(long late, long wild) {}

  private final Job job;
  private final Query query;
  private final InputCensus census;
  private final ResultSchedule schedule;
  private final long earlinessMs;

  public QueryTruth(Job job, Query query, InputCensus census) {
    this.job = job;
    this.query = query;
    this.census = census;
    schedule = ResultSchedule.of(job, query);
    earlinessMs =
        query
            .composition()
            .flatMap(ComposedQuery::eventTime)
            .map(EventTime::earlinessMs)
            .orElse(0L);
  }

  /** The panes in which a window's events can arrive. */
  public WindowRange arrivals(long endMs) {
    return new WindowRange(
        job.windowOf(schedule.windows().startOf(endMs) - earlinessMs),
        endMs + schedule.latenessMs());
  }

  /** The last window that an earlier version of a query closed, and that version's earliness. */
  public record Predecessor(long endMs, long closeMs, long earlinessMs) {
    public static final Predecessor NONE = new Predecessor(0, 0, 0);
  }

  /** A query's first window, and what it follows. */
  public record FirstWindow(long endMs, Predecessor predecessor) {}

  /**
   * The panes whose late and wild events a window reports: those of its last slide or, if it is its
   * query's first, all that it draws on.
   *
   * @param firsts by query; one that is absent began with the census
   */
  public WindowRange reportedBy(long endMs, Map<String, FirstWindow> firsts) {
    long closeMs = endMs + schedule.latenessMs();
    return endMs == firstIn(firsts).endMs()
        ? arrivals(endMs)
        : new WindowRange(closeMs - schedule.slideMs(), closeMs);
  }

  private FirstWindow firstIn(Map<String, FirstWindow> firsts) {
    return firsts.getOrDefault(
        query.name(),
        new FirstWindow(schedule.firstEndMs(census.span().fromMs()), Predecessor.NONE));
  }

  /** Whether the census has all that the log was given for a window. */
  public boolean isIntact(long endMs) {
    WindowRange panes = arrivals(endMs);
    return panes.fromMs() >= census.span().fromMs()
        && Arrays.stream(panes.windows(job.windowLengthMs())).allMatch(census::isIntact);
  }

  /** The counts of the records between a window's start and end by the log's clock. */
  public WindowTruth counts(long endMs) {
    WindowTruth counts = new WindowTruth();
    panes(new WindowRange(schedule.windows().startOf(endMs), endMs))
        .values()
        .forEach(counts::addCounts);
    counts.keepOnlyThoseOf(query);
    if (panes(arrivals(endMs)).values().stream().anyMatch(WindowTruth::mayHoldUnplaced)) {
      counts.noteUnplaced();
    }
    return counts;
  }

  public ExactWindowResult answer(long endMs) {
    return answer(new WindowRange(schedule.windows().startOf(endMs), endMs));
  }

  /** The answer for the times that {@link #total} takes. */
  public ExactWindowResult answer(WindowRange times) {
    return ExactWindowResult.of(job, query, total(times));
  }

  /** Each group's totals over one window or, if they do not overlap, over consecutive ones. */
  public Map<List<String>, ExactGroupTotals> total(WindowRange times) {
    if (!query.isInEventTime()) {
      return census.total(query, times);
    }
    Map<List<String>, ExactGroupTotals> all = new GroupMap<>();
    WindowRange arrivals =
        new WindowRange(
            job.windowOf(times.fromMs() - earlinessMs), times.toMs() + schedule.latenessMs());
    panes(arrivals)
        .forEach(
            (paneMs, pane) ->
                pane.groups(query)
                    .forEach(
                        (key, totals) -> {
                          String time = key.get(key.size() - 1);
                          if (!isWild(time, paneMs, earlinessMs)
                              && isTaken(Long.parseLong(time), paneMs, times)) {
                            all.computeIfAbsent(
                                    key.subList(0, key.size() - 1),
                                    group -> ExactGroupTotals.zero(query.stated()))
                                .absorb(totals);
                          }
                        }));
    return all;
  }

  private boolean isTaken(long timeMs, long paneMs, WindowRange times) {
    return times.contains(timeMs) && (schedule.overlaps() || !missedItsFirstWindow(timeMs, paneMs));
  }

  /**
   * For a query in event time, what arrived in some panes and was not its predecessor's to count.
   */
  public Unplaced unplaced(WindowRange arrivals, Map<String, FirstWindow> firsts) {
    Predecessor before = firstIn(firsts).predecessor();
    long late = 0;
    long wild = 0;
    for (var pane : panes(arrivals).entrySet()) {
      for (var group : pane.getValue().groups(query).entrySet()) {
        String time = group.getKey().get(group.getKey().size() - 1);
        long paneMs = pane.getKey();
        boolean wasSettled =
            paneMs < before.closeMs()
                && (isWild(time, paneMs, before.earlinessMs())
                    || Long.parseLong(time) < before.endMs());
        if (wasSettled) {
          continue;
        }
        if (isWild(time, paneMs, earlinessMs)) {
          wild += group.getValue().events();
        } else if (missedItsFirstWindow(Long.parseLong(time), paneMs)
            || schedule.roundUp(Long.parseLong(time) + 1) <= before.endMs()) {
          late += group.getValue().events();
        }
      }
    }
    return new Unplaced(late, wild);
  }

  private boolean isWild(String time, long paneMs, long allowedMs) {
    return time == null || Long.parseLong(time) >= paneMs + job.windowLengthMs() + allowedMs;
  }

  private boolean missedItsFirstWindow(long timeMs, long paneMs) {
    return schedule.roundUp(timeMs + 1) + schedule.latenessMs() <= paneMs;
  }

  private Map<Long, WindowTruth> panes(WindowRange range) {
    return census.windows().subMap(range.fromMs(), range.toMs());
  }
}
