package dev.weir.gateway.store;

import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Brings a job's rollups up to one time for all its queries and shards, in a log that is not
 * Kafka's. It takes those that gateways have saved, and makes the rest from results as a gateway
 * would. For one thread, with a store of its own.
 */
public final class WholeRollups {

  /**
   * What one version of a query has.
   *
   * @param missing the windows that lack a result in some shard
   * @param inexact the others that are neither exact nor recounted
   */
  public record Tally(String query, long windows, long missing, long inexact) {}

  private final ResultStore store;
  private final PastResults past;
  private final RollupWriter writer;
  private final GapFiller filler;
  private final List<SavedPeriod> toMakeAgain = new ArrayList<>();
  private long untilMs = Long.MAX_VALUE;

  /** The store must have been given Kafka's index of rollups, and nothing else. */
  public WholeRollups(ResultStore store, PastResults past, RollupLog log) {
    this.store = store;
    this.past = past;
    writer = new RollupWriter(store, log);
    writer.finish();
    filler = new GapFiller(store, this::readUpToTheEnd, this::save);
    store.archive().readFrom(log);
    store.archive().setWritten(true);
  }

  /** The best rollup of each period. Some may have parts that are gone. */
  public List<SavedPeriod> periods() {
    return store.catalog().totalled().stream()
        .flatMap(each -> each.periods().saved().all())
        .toList();
  }

  /**
   * Takes copies of the {@link #periods} in their place. A quarter whose parts are gone is made
   * again, if the results reach back so far.
   */
  public void takeCopies(List<SavedPeriod> copies, Predicate<SavedPart> isGone) {
    long oldestMs = past.first(0, any -> true).map(ShardResult::positionMs).orElse(Long.MAX_VALUE);
    long savedBeforeMs = store.archive().savedBeforeMs();
    List<SavedPeriod> kept = new ArrayList<>();
    for (SavedPeriod each : copies) {
      boolean isRecent = each.summary().filter(its -> its.lastMs() >= oldestMs).isPresent();
      (isRecent && each.parts().stream().anyMatch(isGone) ? toMakeAgain : kept).add(each);
    }
    kept.add(
        SavedPeriod.allBefore(
            toMakeAgain.stream().mapToLong(SavedPeriod::startMs).reduce(savedBeforeMs, Math::min)));
    store.archive().replaceIndex(kept);
    store.archive().noteGone(isGone);
    store.loaded(ResultsCursor.start(store.shards()), 0);
  }

  /**
   * Adds what Kafka has now. The first call fixes the end, at the newest window of any query and
   * shard. Later ones add only the windows that had closed by then.
   */
  public void catchUp() {
    // A search leaves out the last day, which a gateway has by other means.
    writer.advanceTo(System.currentTimeMillis() + 2 * store.horizonMs());
    filler.search();
    if (untilMs == Long.MAX_VALUE) {
      untilMs =
          store.catalog().totalled().stream()
              .flatMap(each -> quartersOf(each).map(its -> closeMs(each, its.lastMs())))
              .max(Long::compare)
              .orElseThrow(() -> new SetupException("The job has no totals to save yet."));
    }
  }

  private void readUpToTheEnd(
      ResultTopic topic, long sinceMs, PastResults.Windows wanted, Predicate<ShardResult> to) {
    past.read(
        topic,
        sinceMs,
        wanted,
        result ->
            closeMs(store.catalog().history(result), result.positionMs()) > untilMs
                || to.test(result));
  }

  private static Stream<QuarterSummary> quartersOf(QueryResultHistory history) {
    return history.periods().summaries(0, Long.MAX_VALUE).stream();
  }

  /** The end of the pane with which a window is published. */
  private long closeMs(QueryResultHistory history, long positionMs) {
    ResultSchedule schedule = history.schedule();
    long closeMs = positionMs + schedule.slideMs() + schedule.latenessMs();
    int next = history.jobVersion() + 1;
    return Math.min(
        WindowArithmetic.ceiling(closeMs, history.job().windowLengthMs()),
        next > store.catalog().versions() ? Long.MAX_VALUE : store.catalog().firstWindowMs(next));
  }

  public long untilMs() {
    return untilMs;
  }

  public List<Tally> tallies() {
    return store.catalog().totalled().stream().map(this::tallyOf).toList();
  }

  private Tally tallyOf(QueryResultHistory history) {
    ResultSchedule schedule = history.schedule();
    long endMs = schedule.windows().endAtOrBefore(untilMs - schedule.latenessMs());
    long owedMs = Math.min(endMs, history.endPositionMs()) - history.firstPositionMs();
    long owed = Math.max(0, owedMs / schedule.slideMs());
    WindowCountsByCertainty counts =
        quartersOf(history)
            .map(QuarterSummary::counts)
            .reduce(WindowCountsByCertainty.NONE, WindowCountsByCertainty::plus);
    return new Tally(
        history.query().name(),
        counts.all(),
        Math.max(0, owed - counts.all()),
        counts.estimated() + counts.open());
  }

  private void save() {
    writer.saveQuarters();
    store.catalog().totalled().stream()
        .flatMap(each -> each.periods().unsaved())
        .findFirst()
        .ifPresent(
            unsaved -> {
              throw new SetupException(
                  "The quarter of an hour from %s could not be saved, for the reason above."
                      .formatted(Instant.ofEpochMilli(unsaved.summary().startMs())));
            });
  }

  /** Writes what it has added, and gives the best rollup of each period. */
  public List<SavedPeriod> finish() {
    save();
    List<SavedPeriod> made = periods();
    // One that could not be made again in full stays gone, so that no total is short in silence.
    toMakeAgain.forEach(store.archive()::note);
    made.forEach(store.archive()::note);
    return periods();
  }
}
