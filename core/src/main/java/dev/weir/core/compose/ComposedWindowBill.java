package dev.weir.core.compose;

import dev.weir.core.job.Field;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.core.recount.ExactGroup;
import dev.weir.core.recount.ExactTotals;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * A composed query's windows that start in a range of time, computed from {@link ExactTotals} and
 * so with no limit on groups or digits. Windows that neither overlap nor choose among their rows
 * are added up into one total. Any others are given one by one.
 *
 * <p>The job may have changed within the range. The bill then has the columns of the version that
 * publishes its last window. Each pane is read under the version that held in it, with that
 * version's fields and lookup tables. Where that has no such query, as before the query was added,
 * it is read under the nearest version that publishes a window of the bill.
 */
public final class ComposedWindowBill {

  /** The rows for the time from one window's start to its end, or to the end of the last. */
  public record Period(long fromMs, long toMs, Map<List<String>, List<BigDecimal>> rows) {}

  /**
   * Some whole panes of one version of the job, and how to add them up.
   *
   * @param job the version under which they are read, which may be another
   * @param paneMs the classifier must be given the start of each event's pane of this length
   * @param splitsPanes whether a window begins or ends inside one of the version's own panes
   * @param opensEventTime whether windows in event time open with it
   * @param closesEventTime whether windows in event time close with it, so that their late events
   *     may lie anywhere after it
   * @param laterReadings how later versions would find such late events
   */
  public record Part(
      long fromMs,
      long toMs,
      Job job,
      Query query,
      long paneMs,
      boolean splitsPanes,
      boolean opensEventTime,
      boolean closesEventTime,
      ExactTotals.Classifier classifier,
      List<LaterVersion> laterReadings) {}

  /** A version of the job. It has no reading if it lacks the query, or has it by another clock. */
  public record LaterVersion(long firstMs, Job job, Optional<Reading> reading) {}

  /** How one version of the job tells which of the bill's windows an event is of. */
  public record Reading(Job job, Query query, ExactTotals.Classifier classifier) {}

  private final JobVersions versions;
  private final String name;
  private final List<BilledWindows> billed;
  private final List<QueryVersion> publishers;
  private final QueryVersion newest;
  private final BilledColumns columns;

  /**
   * For the windows that start in [fromMs, toMs).
   *
   * @throws SetupException if there are none, or the bill would not hold all of that time
   */
  public ComposedWindowBill(JobVersions versions, String name, long fromMs, long toMs) {
    this.versions = versions;
    this.name = name;
    billed = windowsIn(fromMs, toMs);
    publishers = billed.stream().flatMap(each -> each.publishers().stream()).toList();
    newest = publishers.get(publishers.size() - 1);
    BilledColumns shared = new BilledColumns(newest, publishers);
    if (!shared.isUsable() || (billed.size() > 1 && !addsUp())) {
      throw cannotBeAdded();
    }
    // An added column may read an added field, without which the earlier events would be invalid.
    BilledColumns safer =
        new BilledColumns(newest, Stream.concat(publishers.stream(), readOtherwise()).toList());
    columns = safer.isUsable() ? safer : shared;
  }

  private List<BilledWindows> windowsIn(long fromMs, long toMs) {
    List<BilledWindows> found = new ArrayList<>();
    long atMs = fromMs;
    for (WindowSeries series : WindowSeries.of(versions, name)) {
      if (atMs < toMs && atMs < series.toMs()) {
        BilledWindows windows = windowsIn(series, fromMs, toMs);
        // The rest of a window that a change has cut can be billed only as time on the log's clock.
        boolean billsCuts = windows.addsUp() && !series.any().query().isInEventTime();
        long firstMs = billsCuts ? series.fromMs() : series.firstStartMs();
        if (atMs < firstMs) {
          throw hasNoWindows(atMs, Math.min(firstMs, toMs));
        }
        if (!windows.isEmpty()) {
          requireUnmixed(windows);
          found.add(windows);
        }
        atMs = series.toMs();
      }
    }
    if (atMs < toMs) {
      throw hasNoWindows(atMs, toMs);
    }
    if (found.isEmpty()) {
      throw new SetupException("No window starts between --from and --to. Give a longer range.");
    }
    return found;
  }

  private void requireUnmixed(BilledWindows windows) {
    if (windows.areMixed()) {
      throw new SetupException(
          ("The clock, lateness or earliness of '%s' was changed among the windows that start at %s."
                  + " Leave that time out with --from and --to.")
              .formatted(name, Instant.ofEpochMilli(windows.fromMs())));
    }
  }

  private static BilledWindows windowsIn(WindowSeries series, long fromMs, long toMs) {
    QueryVersion any = series.any();
    BilledWindows each = new BilledWindows(series, fromMs, toMs, false);
    List<QueryVersion> publishing = each.isEmpty() ? List.of(any) : each.publishers();
    boolean addsUp =
        !ResultSchedule.of(any.job(), any.query()).overlaps()
            && !publishing.get(publishing.size() - 1).query().isSelective();
    return addsUp ? new BilledWindows(series, fromMs, toMs, true) : each;
  }

  private SetupException hasNoWindows(long fromMs, long toMs) {
    return new SetupException(
        "The query '%s' has no windows from %s to %s. Leave that time out with --from and --to."
            .formatted(name, Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(toMs)));
  }

  private SetupException cannotBeAdded() {
    return new SetupException(
        ("The query '%s' was changed among these windows, so its totals before and after cannot be"
                + " added. Recount each side by itself; 'weir apply --list' gives the times.")
            .formatted(name));
  }

  private boolean addsUp() {
    return billed.stream().allMatch(BilledWindows::addsUp);
  }

  /** The versions of the query that hold in the bill's panes, and take other events to be valid. */
  private Stream<QueryVersion> readOtherwise() {
    return billed.stream()
        .flatMap(windows -> versionsIn(windows).stream())
        .flatMap(version -> QueryVersion.in(version.compiled().job(), name).stream())
        .filter(query -> query.hasSameGroups(newest) && !query.readsTheSameAs(newest));
  }

  private List<JobVersions.Version> versionsIn(BilledWindows windows) {
    return versions.between(windows.openMs(), windows.closeMs());
  }

  /** Whether every version that publishes one of its windows has the query as a plain one. */
  public boolean isPlain() {
    return publishers.stream().allMatch(each -> each.query().composition().isEmpty());
  }

  /** Whether the query was edited between its first window and its last. */
  public boolean spansAnEdit() {
    return !publishers.stream().allMatch(each -> each.composition().equals(newest.composition()));
  }

  public long fromMs() {
    return billed.get(0).fromMs();
  }

  public long toMs() {
    return billed.get(billed.size() - 1).toMs();
  }

  /** The boundaries on the log's clock at which any of its sums begins or ends. */
  public List<Long> edgesByArrivalMs() {
    if (newest.query().isInEventTime()) {
      return List.of();
    }
    return addsUp()
        ? List.of(fromMs(), toMs())
        : billed.get(0).each().stream()
            .flatMap(window -> Stream.of(window.fromMs(), window.toMs()))
            .distinct()
            .toList();
  }

  /** The version of the job that publishes its last window. */
  public Job job() {
    return newest.job();
  }

  /** That version's query of each aggregate, as in a {@link Part}. Empty unless windows add up. */
  public Optional<Query> sums() {
    return columns.sumsIn(newest).filter(any -> addsUp());
  }

  public List<Field> groupFields() {
    return newest.job().groupFields(newest.query().stated());
  }

  public List<String> columns() {
    return columns.names();
  }

  /** The query's other columns, whose aggregates were added or changed within the range. */
  public List<String> leftOut() {
    return columns.leftOut();
  }

  /** What must be read, oldest first. */
  public List<Part> parts() {
    return parts(Set.of());
  }

  private List<Part> parts(Set<List<String>> undecided) {
    return billed.stream()
        .flatMap(
            windows ->
                versionsIn(windows).stream().map(version -> part(windows, version, undecided)))
        .toList();
  }

  /**
   * Gives the totals of each part. If sketches cannot tell which groups have rows, it reads again
   * and keeps every value of those in question.
   */
  public List<ExactTotals> read(Function<Part, ExactTotals> reader) {
    List<ExactTotals> totals = parts().stream().map(reader).toList();
    Set<List<String>> undecided = Collections.newSetFromMap(new GroupMap<>());
    if (columns.selectsBySketch()) {
      billed
          .get(0)
          .each()
          .forEach(window -> undecided.addAll(columns.undecided(groups(totals, window.classes()))));
    }
    return undecided.isEmpty() ? totals : parts(undecided).stream().map(reader).toList();
  }

  private Part part(
      BilledWindows windows, JobVersions.Version version, Set<List<String>> undecided) {
    Job own = version.compiled().job();
    List<QueryVersion> publishing = windows.publishers();
    boolean isFirst = version.firstMs() < windows.fromMs() || version.endMs() <= windows.toMs();
    QueryVersion nearest = publishing.get(isFirst ? 0 : publishing.size() - 1);
    boolean inEventTime = nearest.query().isInEventTime();
    QueryVersion reading =
        QueryVersion.in(own, name)
            .filter(query -> columns.sumsIn(query).isPresent())
            .filter(query -> !inEventTime || query.hasSameTiming(nearest))
            .orElse(nearest);
    boolean holdsTheOpening = versions.at(windows.openMs()).firstMs() == version.firstMs();
    long ownPaneMs = own.windowLengthMs();
    long fromMs = holdsTheOpening ? own.windowOf(windows.openMs()) : version.firstMs();
    long toMs = Math.min(version.endMs(), WindowArithmetic.ceiling(windows.closeMs(), ownPaneMs));
    boolean splitsPanes = !inEventTime && !nearest.windows().fitsPanesOf(ownPaneMs);
    long paneMs = splitsPanes ? nearest.job().windowLengthMs() : ownPaneMs;
    boolean closes = inEventTime && toMs >= windows.closeMs();
    return new Part(
        fromMs,
        toMs,
        reading.job(),
        columns.sumsIn(reading).orElseThrow(),
        inEventTime ? reading.job().windowLengthMs() : paneMs,
        splitsPanes,
        inEventTime && holdsTheOpening,
        closes,
        windows.classifier(reading, undecided),
        closes ? laterReadings(windows, toMs) : List.of());
  }

  /** A late event may be written as any later version expects. */
  private List<LaterVersion> laterReadings(BilledWindows windows, long sinceMs) {
    List<LaterVersion> all = new ArrayList<>();
    for (JobVersions.Version version : versions.between(sinceMs, Long.MAX_VALUE)) {
      Job job = version.compiled().job();
      Optional<Reading> reading =
          QueryVersion.in(job, name)
              .filter(later -> later.query().isInEventTime())
              .map(
                  later ->
                      new Reading(
                          later.job(),
                          later.query().stated(),
                          windows.classifier(later, Set.of())));
      all.add(new LaterVersion(version.firstMs(), job, reading));
    }
    return all;
  }

  /** Builds the rows from the totals of all the {@link #parts}. */
  public List<Period> periods(List<ExactTotals> totals) {
    if (addsUp()) {
      return List.of(new Period(fromMs(), toMs(), rows(totals, any -> true)));
    }
    return billed.get(0).each().stream()
        .map(window -> new Period(window.fromMs(), window.toMs(), rows(totals, window.classes())))
        .toList();
  }

  private static Map<List<String>, List<ExactGroup>> groups(
      List<ExactTotals> totals, LongPredicate classes) {
    Map<List<String>, List<ExactGroup>> parts = new GroupMap<>();
    for (ExactTotals part : totals) {
      part.forEachGroup(
          classes, (group, its) -> parts.computeIfAbsent(group, g -> new ArrayList<>(1)).add(its));
    }
    return parts;
  }

  private Map<List<String>, List<BigDecimal>> rows(
      List<ExactTotals> totals, LongPredicate classes) {
    Map<List<String>, List<BigDecimal>> sums = new GroupMap<>();
    groups(totals, classes).forEach((group, its) -> sums.put(group, columns.total(its)));
    return columns.rows(sums);
  }
}
