package dev.weir.core.compose;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.LateAge;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The counts of events and the input flags of a run of panes, for one query. */
final class PaneInputCounts {

  /** It is saved above the reasons' bits, which older builds pass over. */
  private static final int ERROR_SHIFT = 3;

  private static final int MOST_ERROR = Integer.MAX_VALUE >> ERROR_SHIFT;

  /** The bits of the reasons that older builds know. The next is saved above the error. */
  private static final int FIRST_REASONS = (1 << ERROR_SHIFT) - 1;

  private static final int NEXT_REASON_SHIFT = Integer.SIZE - 1;

  private static final int NO_AGE = LateAge.bitOf(EventTime.LATE);

  /** Written where the number of events is expected. */
  private static final long SUBSETS_FOLLOW = -1;

  private static final long GROUPS_FOLLOW = -2;

  /** Stands for the one reason that has no bit. */
  private static final long UNCONFIRMED = -3;

  long events;
  long decoded;
  long unopened;
  long unread;
  InvalidEvents invalid = InvalidEvents.NONE;

  /** Infinite if even their number is unknown. */
  double missing;

  // Estimates, if the panes were sampled.
  double late;
  double wild;

  /** The late events' ages, as a set of {@link LateAge#bitOf}. */
  int lateAges;

  /** How far either may be from the truth, but for missing events. At its most, it is unknown. */
  private int lateError;

  /** The most events that one missing record may hold. */
  private final int mostItems;

  /** By the name of each of the query's {@link SourceSubset}s. */
  final Map<String, SubsetCounts> bySource = new TreeMap<>();

  /** Whose the late and wild events were. */
  UnusedByGroup lateByGroup = UnusedByGroup.NONE;

  boolean recounted;

  /** Empty until it has a pane. */
  Optional<WindowEdges> edges = Optional.empty();

  Optional<UnrecountableReason> obstacle = Optional.empty();

  /** The trouble with input. Accuracy is judged afresh for each window. */
  final Set<Result.Reason> reasons = EnumSet.noneOf(Result.Reason.class);

  /** By measure, the most that all the groups without a row add up to. */
  final double[] unlisted;

  PaneInputCounts(PaneColumns columns) {
    unlisted = new double[columns.measures()];
    mostItems = columns.limits.mostItems();
  }

  /** From every shard's result for one pane. Only the invalid events add up over shards. */
  static PaneInputCounts of(PaneColumns columns, List<PaneResult> shards) {
    PaneInputCounts all = new PaneInputCounts(columns);
    for (PaneResult pane : shards) {
      Result result = pane.result().seenBy(columns.job, columns.query);
      all.events = Math.max(all.events, result.events());
      all.decoded = Math.max(all.decoded, result.eventsDecoded());
      all.unopened = Math.max(all.unopened, result.eventsUnopened());
      all.unread = Math.max(all.unread, result.eventsUnread());
      all.invalid = all.invalid.plus(result.invalid().only(columns.query));
      result
          .countsOf(columns.sources.subsets, columns.query)
          .forEach((name, its) -> all.bySource.merge(name, its, PaneInputCounts::ofBothShards));
      all.recounted |= pane.recounted();
      all.extendBy(result.edges()); // Shards have the same, unless one did not know them.
      all.obstacle = all.obstacle.or(() -> pane.obstacleTo(columns.query.name()));
      Optional<Result.Answer> answer = pane.answerTo(columns.query.name());
      if (answer.isEmpty()) {
        all.missUncounted();
      } else if (result.eventsMissing().isEmpty()) {
        all.missing = Double.POSITIVE_INFINITY; // The answer says which measures that leaves open.
        all.reasons.add(Result.Reason.MISSING_INPUT);
      } else {
        all.missing = Math.max(all.missing, (double) result.eventsMissing().getAsLong());
      }
      answer.ifPresent(found -> all.note(columns, found));
    }
    return all;
  }

  /** Only the first knows how many events the records held. */
  private static SubsetCounts ofBothShards(SubsetCounts one, SubsetCounts other) {
    return new SubsetCounts(one.events(), one.invalid() + other.invalid(), 0, 0);
  }

  /** Counts a row of late or wild events for the sources that they may be of. */
  void countBySource(RowSources sources, ResultRows rows, int row, boolean isWild) {
    for (SourceSubset subset : sources.subsets) {
      long most = sources.mostOf(subset, measure -> rows.estimate(row, measure));
      var more = new SubsetCounts(0, 0, isWild ? 0 : most, isWild ? most : 0);
      bySource.merge(subset.name(), more, SubsetCounts::plus);
    }
  }

  private void note(PaneColumns columns, Result.Answer answer) {
    reasons.addAll(answer.reasons());
    reasons.remove(Result.Reason.ACCURACY);
    for (int measure : columns.sums) {
      unlisted[measure] += answer.unlisted().get(columns.nameOf(measure)).together();
    }
  }

  /** Notes that the late or the wild may be so many more events, or fewer. */
  void doubtLateCounts(double error) {
    lateError = (int) Math.min(MOST_ERROR, lateError + Math.ceil(error));
  }

  /** How far the counts of late and wild events may be from the truth about those in the log. */
  long lateError() {
    double error =
        lateError == MOST_ERROR ? Double.POSITIVE_INFINITY : lateError + missing * mostItems;
    return (long)
        Math.ceil(Math.min(error, Math.max((double) events * mostItems, Math.max(late, wild))));
  }

  /** Notes that an unknown number of events is missing. */
  void missUncounted() {
    missing = Double.POSITIVE_INFINITY;
    reasons.add(Result.Reason.MISSING_INPUT);
    Arrays.fill(unlisted, Double.POSITIVE_INFINITY);
  }

  private void extendBy(WindowEdges next) {
    edges = next.following(edges);
  }

  /** Adds the panes that follow these. */
  void add(PaneInputCounts other) {
    events += other.events;
    decoded += other.decoded;
    unopened += other.unopened;
    unread += other.unread;
    invalid = invalid.plus(other.invalid);
    missing += other.missing;
    late += other.late;
    wild += other.wild;
    lateByGroup = lateByGroup.plus(other.lateByGroup);
    other.bySource.forEach((name, its) -> bySource.merge(name, its, SubsetCounts::plus));
    doubtLateCounts(other.lateError);
    recounted |= other.recounted;
    other.edges.ifPresent(this::extendBy);
    obstacle = obstacle.or(() -> other.obstacle);
    reasons.addAll(other.reasons);
    lateAges |= other.lateAges;
    Arrays.setAll(unlisted, measure -> unlisted[measure] + other.unlisted[measure]);
  }

  void write(WireWriter out) {
    if (reasons.contains(Result.Reason.UNCONFIRMED_SCHEMA)) {
      out.number(UNCONFIRMED);
    }
    if (!lateByGroup.isEmpty()) {
      lateByGroup.write(out.number(GROUPS_FOLLOW));
    }
    if (!bySource.isEmpty()) {
      SubsetCounts.writeAll(bySource, out.number(SUBSETS_FOLLOW));
    }
    invalid.write(out.number(events).number(decoded).number(unopened).number(unread));
    out.real(missing).real(late).real(wild);
    edges.orElse(WindowEdges.SOUND).write(out.flag(recounted));
    out.text(obstacle.map(Enum::name).orElse(null));
    // Before job format 4 no age is known, and the number must fit an int.
    long ages = lateAges == NO_AGE ? 0 : (long) lateAges << Integer.SIZE;
    long bits = PaneResult.bitsOf(reasons);
    bits = (bits & FIRST_REASONS) | (bits >> ERROR_SHIFT & 1) << NEXT_REASON_SHIFT;
    out.number(ages | bits | (long) lateError << ERROR_SHIFT);
    Arrays.stream(unlisted).forEach(out::real);
  }

  static PaneInputCounts read(PaneColumns columns, WireReader in) {
    PaneInputCounts read = new PaneInputCounts(columns);
    read.events = in.number();
    if (read.events == UNCONFIRMED) {
      read.reasons.add(Result.Reason.UNCONFIRMED_SCHEMA);
      read.events = in.number();
    }
    if (read.events == GROUPS_FOLLOW) {
      read.lateByGroup = UnusedByGroup.read(in);
      read.events = in.number();
    }
    if (read.events == SUBSETS_FOLLOW) {
      read.bySource.putAll(SubsetCounts.readAll(in));
      read.events = in.number();
    }
    read.decoded = in.number();
    read.unopened = in.number();
    read.unread = in.number();
    read.invalid = InvalidEvents.read(in);
    read.missing = in.real();
    read.late = in.real();
    read.wild = in.real();
    var ofAny =
        SubsetCounts.ofAnySource(
            read.invalid.of(columns.query).rounded(), Math.round(read.late), Math.round(read.wild));
    if (ofAny.unused() > 0) {
      columns.sources.subsets.forEach(subset -> read.bySource.putIfAbsent(subset.name(), ofAny));
    }
    read.recounted = in.flag();
    read.edges = Optional.of(WindowEdges.read(in));
    read.obstacle = Optional.ofNullable(in.text()).map(UnrecountableReason::valueOf);
    long saved = in.number();
    int bits = (int) saved;
    read.lateAges = Math.max((int) (saved >> Integer.SIZE), read.late > 0 ? NO_AGE : 0);
    read.reasons.addAll(
        PaneResult.reasonsIn((bits & FIRST_REASONS) | (bits >>> NEXT_REASON_SHIFT) << ERROR_SHIFT));
    read.lateError = (bits >> ERROR_SHIFT) & MOST_ERROR;
    Arrays.setAll(read.unlisted, measure -> in.real());
    return read;
  }
}
