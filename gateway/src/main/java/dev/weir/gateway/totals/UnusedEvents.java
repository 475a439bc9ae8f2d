package dev.weir.gateway.totals;

import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.recount.LackingEvents;
import dev.weir.core.recount.Shortfall;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.sample.UnusedByGroup.Counts;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The events that a query could not use, in all of its groups together. Counts are estimates where
 * input was sampled.
 *
 * @param all the records of its sources
 * @param late in event time, those that came after their window had closed
 * @param wild in event time, those with no time or one too far ahead
 * @param lateError how far {@code late} and {@code wild} together may be from the truth
 * @param bySource by the name of each {@link SourceSubset} that is held to the tolerance too
 * @param unsampled the late events that samples of the input after a range may have missed. No
 *     window has any of its own, so it is never saved.
 */
public record UnusedEvents(
    long all,
    long invalid,
    long late,
    long wild,
    long lateError,
    Map<String, SubsetCounts> bySource,
    EventOwners owners,
    long unsampled) {
  public static final UnusedEvents NONE = new UnusedEvents(0, 0, 0, 0, 0, Map.of());

  /** In place of a number of unread events that nothing limits. It leaves room to add others. */
  public static final long UNCOUNTED = Shortfall.UNCOUNTED;

  public UnusedEvents {
    bySource = Map.copyOf(bySource);
  }

  public UnusedEvents(
      long all,
      long invalid,
      long late,
      long wild,
      long lateError,
      Map<String, SubsetCounts> bySource) {
    this(all, invalid, late, wild, lateError, bySource, EventOwners.of(all));
  }

  UnusedEvents(
      long all,
      long invalid,
      long late,
      long wild,
      long lateError,
      Map<String, SubsetCounts> bySource,
      EventOwners owners) {
    this(all, invalid, late, wild, lateError, bySource, owners, 0);
  }

  /** What one shard counted for a window, whichever windows lack them. */
  public static UnusedEvents of(ShardWindowRecord window) {
    return new UnusedEvents(
        window.events(),
        Math.max(window.eventsInvalid(), window.eventsInvalidEstimate()),
        window.eventsLate(),
        window.eventsWild(),
        window.eventsLateError(),
        window.bySource(),
        EventOwners.of(window));
  }

  public UnusedEvents plus(UnusedEvents more) {
    Map<String, SubsetCounts> sums = new HashMap<>(bySource);
    sums.putAll(more.bySource);
    sums.replaceAll((subset, any) -> countsOf(subset).plus(more.countsOf(subset)));
    return new UnusedEvents(
        all + more.all,
        invalid + more.invalid,
        late + more.late,
        wild + more.wild,
        lateError + more.lateError,
        sums,
        owners.plus(more.owners),
        unsampled + more.unsampled);
  }

  private SubsetCounts countsOf(String subset) {
    return bySource.getOrDefault(subset, SubsetCounts.ofAnySource(invalid, late, wild));
  }

  /** Those that somebody has counted, among all of the query's own. */
  public LackingEvents counted() {
    return LackingEvents.among(owners.own(), ownInvalid(), late + wild);
  }

  /** The same for a subset. */
  public LackingEvents counted(String subset) {
    SubsetCounts own = countsOf(subset);
    return LackingEvents.among(
        own.events(), Math.min(own.invalid(), ownInvalid()), own.late() + own.wild());
  }

  /** The invalid events that may pass the query's WHERE. */
  public long ownInvalid() {
    return Math.max(0, invalid - owners.unselected());
  }

  UnusedEvents with(EventOwners others) {
    return new UnusedEvents(all, invalid, late, wild, lateError, bySource, others, unsampled);
  }

  /** The most that the query may have lost. */
  public LackingEvents mostCounted() {
    return counted().plusLate(lateError);
  }

  /** The same for a subset. Sampled late events may be of any source. */
  public LackingEvents mostCounted(String subset) {
    LackingEvents own = counted(subset);
    return lateError == 0
        ? own
        : new LackingEvents(own.used(), own.invalid(), late + wild + lateError);
  }

  UnusedEvents with(Map<String, SubsetCounts> subsets) {
    return new UnusedEvents(all, invalid, late, wild, lateError, subsets, owners, unsampled);
  }

  /** With counts for just these subsets, whether or not its windows had them. */
  public UnusedEvents judgedBy(List<SourceSubset> subsets) {
    return with(
        subsets.stream()
            .collect(Collectors.toMap(SourceSubset::name, each -> countsOf(each.name()))));
  }

  private Map<String, SubsetCounts> bySource(UnaryOperator<SubsetCounts> change) {
    Map<String, SubsetCounts> changed = new HashMap<>(bySource);
    changed.replaceAll((subset, its) -> change.apply(its));
    return changed;
  }

  /** Changes the counts of all sources and those of each subset and group alike. */
  private UnusedEvents map(long error, UnaryOperator<SubsetCounts> change) {
    SubsetCounts whole = change.apply(new SubsetCounts(all, invalid, late, wild));
    SubsetCounts own = change.apply(new SubsetCounts(owners.own(), owners.unselected(), 0, 0));
    UnusedByGroup groups =
        owners
            .byGroup()
            .only(
                its -> {
                  SubsetCounts kept =
                      change.apply(new SubsetCounts(0, its.invalid(), its.late(), its.wild()));
                  return new UnusedByGroup.Counts(kept.invalid(), kept.late(), kept.wild());
                });
    return new UnusedEvents(
        whole.events(),
        whole.invalid(),
        whole.late(),
        whole.wild(),
        error,
        bySource(change),
        new EventOwners(own.events(), own.invalid(), 0, groups));
  }

  /** Invalid events that came just outside a range, and may be its own. */
  public static UnusedEvents ofInvalid(UnusedByGroup events) {
    return new UnusedEvents(0, events.all(), 0, 0, 0, Map.of(), new EventOwners(0, 0, 0, events));
  }

  /** Events that came after a range and that nobody has read, so that they may be late for it. */
  public static UnusedEvents ofUnread(long events) {
    return NONE.with(new EventOwners(0, 0, events, UnusedByGroup.NONE));
  }

  /** The same, if a sample of later input may also have missed so many late events. */
  public static UnusedEvents ofUnseen(long unread, long unsampled) {
    var whose = new EventOwners(0, 0, unread, UnusedByGroup.NONE);
    return new UnusedEvents(0, 0, 0, 0, 0, Map.of(), whose, unsampled);
  }

  /** As an exact total must take them, since an estimate of none is no proof. */
  public UnusedEvents withUnsampledAsUnread() {
    return new UnusedEvents(all, invalid, late, wild, lateError, bySource, owners, 0)
        .plus(ofUnread(unsampled));
  }

  /** Only those that somebody has counted. */
  UnusedEvents withoutUnseen() {
    var whose =
        new EventOwners(owners.own(), owners.unselected(), 0, owners.byGroup(), owners.nearby());
    return new UnusedEvents(all, invalid, late, wild, lateError, bySource, whose, 0);
  }

  /** For results that do not say whose these were, so that any one group may lack them all. */
  public UnusedEvents ofAnyGroup() {
    var counts = new UnusedByGroup.Counts(ownInvalid(), late, wild);
    var groups = new UnusedByGroup(Map.of(), counts, counts.all());
    return with(
        new EventOwners(
            owners.own(), owners.unselected(), owners.unread(), groups, owners.nearby()));
  }

  /** For results that count an invalid record as one event, though it may have had so many. */
  public UnusedEvents weighingInvalidAs(int items) {
    return plus(map(0, its -> new SubsetCounts(0, its.invalid() * (items - 1), 0, 0)));
  }

  /** Whether any number of unread events may be late. */
  public boolean isUncounted() {
    return owners.unread() >= UNCOUNTED;
  }

  /** What a bill says of its unread events. */
  public Optional<Shortfall> ofUnseenInput() {
    return Optional.of(owners.unread())
        .filter(events -> events > 0)
        .map(events -> Shortfall.ofUnseenInput(events, "later input was sampled or never read"));
  }

  /** By how many its late events outnumber another count of them, in all and in each group. */
  public UnusedEvents lateBeyond(UnusedEvents other) {
    var groups = new UnusedByGroup.Tally();
    UnusedByGroup own = owners.byGroup();
    own.listed()
        .forEach(
            (group, its) -> {
              var known = other.owners.byGroup().listed().getOrDefault(group, Counts.NONE);
              if (its.late() > known.late()) {
                groups.add(group, new Counts(0, its.late() - known.late(), 0));
              }
            });
    long slack = own.unlistedOfOne().late() - other.owners.byGroup().unlistedOfOne().late();
    return new UnusedEvents(
            0,
            0,
            Math.max(0, late - other.late),
            0,
            Math.max(0, lateError - other.lateError),
            Map.of(),
            new EventOwners(0, 0, 0, groups.result()))
        .withLateOfAnyGroup(slack);
  }

  /** With so many late events that any one group may lack. They must be in its count already. */
  public UnusedEvents withLateOfAnyGroup(long events) {
    var anyones = new UnusedByGroup(Map.of(), new Counts(0, events, 0), events);
    return events <= 0 ? this : with(owners.plus(new EventOwners(0, 0, 0, anyones)));
  }

  public UnusedEvents withoutLateAndWild() {
    return map(0, its -> new SubsetCounts(its.events(), its.invalid(), 0, 0));
  }

  public UnusedEvents onlyInvalid() {
    return map(0, its -> new SubsetCounts(0, its.invalid(), 0, 0));
  }

  public UnusedEvents onlyLateAndWild() {
    return map(lateError, its -> new SubsetCounts(0, 0, its.late(), its.wild()));
  }

  public UnusedEvents onlyLate() {
    return map(lateError, its -> new SubsetCounts(0, 0, its.late(), 0));
  }

  public long count() {
    return invalid + late + wild;
  }

  /** Of all events, or of the subset that has lost a larger share. */
  public double share() {
    return worst().share();
  }

  private LackingEvents worst() {
    return withUnread(worstSubset().map(this::counted).orElse(counted()));
  }

  /** The subset that has lost the largest share, if that is more than the share of all events. */
  public Optional<String> worstSubset() {
    ToDoubleFunction<String> share = subset -> withUnread(counted(subset)).share();
    return bySource.keySet().stream()
        .sorted()
        .filter(subset -> share.applyAsDouble(subset) > withUnread(counted()).share())
        .max(Comparator.comparingDouble(share));
  }

  /** Unread events may be late ones of any source. */
  private LackingEvents withUnread(LackingEvents counted) {
    return counted.plusLate(owners.unread());
  }

  /** Why a total that lacks these is degraded. Empty if they are within the tolerance. */
  public List<ShortfallCause> causes(double tolerance) {
    if (!worst().exceed(tolerance)) {
      return List.of();
    }
    List<ShortfallCause> causes = new ArrayList<>();
    if (ownInvalid() > 0) {
      causes.add(ShortfallCause.INVALID_INPUT);
    }
    if (late + owners.unread() > 0
        || wild > invalid) { // An invalid event has no time, and so may be wild too.
      causes.add(ShortfallCause.LATE_INPUT);
    }
    return List.copyOf(causes);
  }

  /** For a reader who may not know how many events other groups have. */
  public UnusedEvents roundedUp() {
    return map(
            roundUp(lateError),
            its ->
                new SubsetCounts(
                    0, roundUp(its.invalid()), roundUp(its.late()), roundUp(its.wild())))
        .with(new EventOwners(0, 0, roundUp(owners.unread()), UnusedByGroup.NONE));
  }

  static long roundUp(long events) {
    return (long) PowerOfTen.aboveUnlessZero((double) events);
  }
}
