package dev.weir.gateway.store;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.JobTrait;
import dev.weir.core.merge.Stragglers;
import dev.weir.gateway.totals.RangeEvents;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.UnusedEvents;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import dev.weir.gateway.totals.WindowEvents;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What one version of a query knows about a range of windows, apart from their rows. A quarter of
 * an hour that lies wholly in the range is taken from its summary, and any other from its single
 * windows. If those must be read first, a method throws {@code UnanswerableException}. Guarded by
 * the {@link ResultStore}.
 */
record RangeFacts(
    TotalsRules rules,
    int shards,
    DaySums periods,
    ShortWindows shortWindows,
    RollupArchive archive) {

  private long windowMs() {
    return rules.schedule().slideMs();
  }

  /** The entries of each window of a quarter that starts in a range. */
  Collection<List<WindowIndexEntry>> windows(QuarterSummary quarter, long fromMs, long toMs) {
    return inDetail(quarter)
        .orElseThrow(() -> RollupArchive.gone(quarter.startMs()))
        .windows(fromMs, toMs);
  }

  /** Empty if Kafka has only its summary. */
  Optional<QuarterHourSums> inDetail(QuarterSummary quarter) {
    Optional<SavedPeriod> saved = periods.toRevive(quarter.startMs());
    Optional<QuarterHourSums> held = periods.usable(quarter.startMs());
    if (held.isEmpty() && saved.isPresent()) {
      throw archive.mustRevive(saved.get());
    }
    return held;
  }

  WindowCountsByCertainty counts(long fromMs, long toMs) {
    WindowCountsByCertainty counts = WindowCountsByCertainty.NONE;
    NavigableSet<Long> lacking = shortIn(fromMs, toMs);
    for (QuarterSummary quarter : periods.summaries(fromMs, toMs)) {
      counts =
          counts.plus(
              quarter.isWithin(fromMs, toMs)
                  ? quarter.counts()
                  : QuarterHourSums.counts(windows(quarter, fromMs, toMs), shards));
      Set<Long> own = lacking.subSet(quarter.firstMs(), quarter.lastMs() + 1);
      counts = own.isEmpty() ? counts : counts.plus(countsOf(quarter, own).toReopen());
    }
    counts = counts.outOf((int) ((toMs - fromMs) / windowMs()));
    if (counts.missing() > 0 && periods.isOld(fromMs) && archive.awaitsSearch()) {
      throw StoreLoadProgress.stillRebuilding();
    }
    return counts;
  }

  /** Of some of a quarter's windows or, where those can no longer be told apart, of all. */
  private WindowCountsByCertainty countsOf(QuarterSummary quarter, Set<Long> positionsMs) {
    return inDetail(quarter)
        .map(its -> positionsMs.stream().flatMap(ms -> its.windows(ms, ms + 1).stream()).toList())
        .map(windows -> QuarterHourSums.counts(windows, shards))
        .orElse(quarter.counts());
  }

  /** How many results, recounts and corrections a range's windows have had, from all shards. */
  long uses(long fromMs, long toMs) {
    return periods.summaries(fromMs, toMs).stream()
        .mapToLong(
            quarter ->
                divided(quarter, fromMs, toMs)
                    .map(its -> QuarterSummary.progressOf(its.windows(fromMs, toMs)))
                    .orElse(quarter.progress()))
        .sum();
  }

  RangeEvents events(long fromMs, long toMs) {
    return periods.summaries(fromMs, toMs).stream()
        .map(
            each ->
                each.isWithin(fromMs, toMs)
                    ? each.events()
                    : WindowIndexEntry.eventsOf(windows(each, fromMs, toMs)))
        .reduce(RangeEvents.ofCutByChange(cutByChange(fromMs, toMs)), RangeEvents::plus);
  }

  /** How many windows in a range lack what came before their version, and are not yet recounted. */
  private int cutByChange(long fromMs, long toMs) {
    return uncountedIn(fromMs, Math.min(toMs, rules.predatesChangeUntilMs()));
  }

  private int uncountedIn(long fromMs, long untilMs) {
    return periods.summaries(fromMs, untilMs).stream()
        .filter(quarter -> quarter.counts().uncounted() > 0)
        .map(
            quarter ->
                divided(quarter, fromMs, untilMs)
                    .map(its -> QuarterHourSums.counts(its.windows(fromMs, untilMs), shards))
                    .orElse(quarter.counts()))
        .mapToInt(WindowCountsByCertainty::uncounted)
        .sum();
  }

  /** Empty if the summary will do, or must. It then counts too much, and never too little. */
  private Optional<QuarterHourSums> divided(QuarterSummary quarter, long fromMs, long toMs) {
    return quarter.isWithin(fromMs, toMs) ? Optional.empty() : inDetail(quarter);
  }

  /**
   * The events that were counted here as unused, and that a range of windows may lack. The range
   * may be of another version.
   *
   * <p>In event time a window counts the late and wild events that came while it was the next to
   * close. A range may lack those that came during it, whose times may be wrong, and those that
   * came after it with times that may be in it.
   *
   * @param untilMs the counts of windows that close after this time are not wanted
   */
  UnusedEvents unusedFor(long fromMs, long toMs, long untilMs) {
    UnusedEvents unused = unusedAsCounted(fromMs, toMs, untilMs);
    return rules.job().has(JobTrait.UNUSED_IN_TOTAL) ? unused.ofAnyGroup() : unused;
  }

  private UnusedEvents unusedAsCounted(long fromMs, long toMs, long untilMs) {
    UnusedEvents own = counted(fromMs, toMs);
    if (!rules.query().isInEventTime() || fromMs == toMs) {
      return own;
    }
    long latenessMs = rules.schedule().latenessMs();
    UnusedEvents during = counted(fromMs - latenessMs - windowMs() + 1, toMs - latenessMs);
    long endMs = rules.schedule().windows().endAtOrBefore(untilMs - latenessMs);
    return own.withoutLateAndWild()
        .plus(invalidAround(fromMs, toMs))
        .plus(during.onlyLateAndWild())
        .plus(lateFor(fromMs, toMs, toMs - latenessMs, endMs));
  }

  /** The late events among {@link #unusedFor} of the windows that closed in one time. */
  UnusedEvents lateChargedTo(long fromMs, long toMs, ExactSums.Stretch closed) {
    long latenessMs = rules.schedule().latenessMs();
    long firstMs = rules.schedule().windows().endAtOrBefore(closed.fromMs() - latenessMs);
    long endMs = rules.schedule().windows().endAtOrBefore(closed.toMs() - latenessMs);
    long afterMs = Math.max(firstMs, Math.min(endMs, toMs - latenessMs));
    return counted(firstMs, afterMs).onlyLate().plus(lateFor(fromMs, toMs, afterMs, endMs));
  }

  /** The late events that the windows in [firstMs, endMs) counted, and that may be a range's. */
  UnusedEvents lateFor(long fromMs, long toMs, long firstMs, long endMs) {
    return periods.summaries(firstMs, endMs).stream()
        .filter(quarter -> quarter.counted().mayHaveLateEventsOf(fromMs, toMs))
        .flatMap(quarter -> countedIn(quarter, firstMs, endMs))
        .filter(events -> events.mayHaveLateEventsOf(fromMs, toMs))
        .map(WindowEvents::unused)
        .reduce(UnusedEvents.NONE, UnusedEvents::plus)
        .onlyLate();
  }

  /** Older results do not give these, so all those of the neighbouring windows stand in. */
  private UnusedEvents invalidAround(long fromMs, long toMs) {
    if (!rules.job().has(JobTrait.UNUSED_IN_TOTAL)) {
      return UnusedEvents.ofInvalid(
          counted(fromMs, fromMs + 1)
              .owners()
              .nearby()
              .before()
              .plus(counted(toMs - windowMs(), toMs).owners().nearby().after()));
    }
    long earlinessMs =
        rules.query().composition().orElseThrow().eventTime().orElseThrow().earlinessMs();
    return counted(fromMs - earlinessMs - windowMs() + 1, fromMs)
        .onlyInvalid()
        .plus(invalidAfter(toMs));
  }

  /** Those that came while a window that ends at a time was still open. */
  UnusedEvents invalidAfter(long endMs) {
    return counted(endMs, endMs + rules.schedule().latenessMs()).onlyInvalid();
  }

  /** Adds up one count over a range. It looks only into the quarters in which that is not 0. */
  long sum(ToLongFunction<UnusedEvents> count, long fromMs, long toMs) {
    return periods.summaries(fromMs, toMs).stream()
        .filter(quarter -> count.applyAsLong(quarter.counted().unused()) > 0)
        .flatMap(quarter -> countedIn(quarter, fromMs, toMs))
        .mapToLong(events -> count.applyAsLong(events.unused()))
        .sum();
  }

  /** Whether some window in a range misses input, and cannot say how much. */
  boolean hasUncounted(long fromMs, long toMs) {
    return uncountedIn(fromMs, toMs) > 0;
  }

  /** The first window in a range that lacks a shard's result. */
  Optional<Long> firstWithoutResult(long fromMs, long toMs) {
    long atMs = fromMs;
    for (QuarterSummary quarter : periods.summaries(fromMs, toMs)) {
      if (atMs < quarter.firstMs()) {
        break;
      } else if (quarter.hasNoHoles(windowMs())) {
        atMs = quarter.lastMs() + windowMs();
        continue;
      }
      var windows = inDetail(quarter).map(its -> its.windows(fromMs, toMs));
      for (List<WindowIndexEntry> window : windows.orElse(List.of())) {
        if (window.get(0).positionMs() == atMs && window.size() == shards) {
          atMs += windowMs();
        }
      }
    }
    return atMs < toMs ? Optional.of(atMs) : Optional.empty();
  }

  /** The first window in a range whose count of late events is an estimate, or unknown. */
  Optional<Long> firstWithLateError(long fromMs, long toMs) {
    return periods.summaries(fromMs, toMs).stream()
        .filter(
            quarter -> quarter.counted().unused().lateError() > 0 || quarter.counts().open() > 0)
        .flatMap(
            quarter ->
                inDetail(quarter)
                    .map(
                        its ->
                            its.windows(fromMs, toMs).stream()
                                .flatMap(List::stream)
                                .filter(WindowIndexEntry::mayMiscountLate)
                                .map(WindowIndexEntry::positionMs))
                    .orElse(Stream.of(Math.max(fromMs, quarter.firstMs()))))
        .findFirst();
  }

  /** Recent late events are told apart by window, and older ones by quarter. */
  private Stream<WindowEvents> countedIn(QuarterSummary quarter, long fromMs, long toMs) {
    Optional<QuarterHourSums> detail =
        periods.isOld(quarter.startMs()) ? divided(quarter, fromMs, toMs) : inDetail(quarter);
    return detail.map(its -> its.events(fromMs, toMs)).orElse(Stream.of(quarter.counted()));
  }

  /** What the windows that start in a range have counted. */
  UnusedEvents counted(long fromMs, long toMs) {
    return periods.summaries(fromMs, toMs).stream()
        .flatMap(
            quarter ->
                divided(quarter, fromMs, toMs)
                    .map(its -> its.events(fromMs, toMs))
                    .orElse(Stream.of(quarter.counted())))
        .map(WindowEvents::unused)
        .reduce(UnusedEvents.NONE, UnusedEvents::plus);
  }

  /** The doubt about the cuts at which a range begins and ends, and about its copies. */
  WindowEdges edges(long fromMs, long toMs) {
    return edgesOfWindow(fromMs)
        .then(edgesOfWindow(toMs - windowMs()))
        .withCopies(copiesInDoubt(fromMs, toMs));
  }

  long copiesInDoubt(long fromMs, long toMs) {
    return periods.summaries(fromMs, toMs).stream()
        .filter(quarter -> quarter.copiesInDoubt() > 0)
        .mapToLong(
            quarter ->
                divided(quarter, fromMs, toMs)
                    .map(its -> QuarterSummary.copiesInDoubtOf(its.windows(fromMs, toMs)))
                    .orElse(quarter.copiesInDoubt()))
        .sum();
  }

  private WindowEdges edgesOfWindow(long atMs) {
    QuarterSummary quarter = quarterOf(atMs).orElse(null);
    if (quarter == null) {
      return WindowEdges.SOUND;
    }
    if (atMs == quarter.firstMs() || atMs == quarter.lastMs()) {
      return atMs == quarter.firstMs() ? quarter.firstEdges() : quarter.lastEdges();
    }
    return QuarterSummary.edgesOf(
        windows(quarter, atMs, atMs + 1).stream().flatMap(List::stream).toList());
  }

  private Optional<QuarterSummary> quarterOf(long positionMs) {
    return periods.summaries(positionMs, positionMs + 1).stream().findAny();
  }

  /** Whether a window in a range was read by the wrong schema, and has not been corrected. */
  boolean hasMisreadIn(long fromMs, long toMs) {
    return shortIn(fromMs, toMs).stream().anyMatch(atMs -> shortWindows.isMisread(rules, atMs));
  }

  /** The positions of the windows in a range that lack stragglers. */
  NavigableSet<Long> shortIn(long fromMs, long toMs) {
    return shortWindows.in(
        rules,
        fromMs,
        toMs,
        atMs ->
            quarterOf(atMs)
                .map(its -> its.stragglers().getOrDefault(atMs, Stragglers.NONE).included())
                .orElse(Long.MAX_VALUE));
  }
}
