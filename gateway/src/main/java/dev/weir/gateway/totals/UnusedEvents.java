package dev.weir.gateway.totals;

import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The events that a query could not use, in all of its groups together. Counts are estimates where
 * input was sampled.
 *
 * @param all the events of which they are a share
 * @param late in event time, those that came after their window had closed
 * @param wild in event time, those with no time or one too far ahead
 * @param lateError how far {@code late} and {@code wild} together may be from the truth
 * @param bySource by the name of each {@link SourceSubset} that is held to the tolerance too
 */
public record UnusedEvents(
    long all,
    long invalid,
    long late,
    long wild,
    long lateError,
    Map<String, SubsetCounts> bySource) {

  public static final UnusedEvents NONE = new UnusedEvents(0, 0, 0, 0, 0, Map.of());

  public UnusedEvents {
    bySource = Map.copyOf(bySource);
  }

  /** What one shard counted for a window, whichever windows lack them. */
  public static UnusedEvents of(ShardWindowRecord window) {
    return new UnusedEvents(
        window.events(),
        Math.max(window.eventsInvalid(), window.eventsInvalidEstimate()),
        window.eventsLate(),
        window.eventsWild(),
        window.eventsLateError(),
        window.bySource());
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
        sums);
  }

  private SubsetCounts countsOf(String subset) {
    return bySource.getOrDefault(subset, SubsetCounts.ofAnySource(invalid, late, wild));
  }

  public SubsetCounts ofAllSources() {
    return new SubsetCounts(all, invalid, late, wild);
  }

  /** The most that a subset may have lost. Sampled late events may be of any source. */
  public SubsetCounts mostOf(String subset) {
    SubsetCounts own = countsOf(subset);
    return lateError == 0
        ? own
        : new SubsetCounts(own.events(), own.invalid(), late + lateError, wild);
  }

  UnusedEvents with(Map<String, SubsetCounts> subsets) {
    return new UnusedEvents(all, invalid, late, wild, lateError, subsets);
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

  /** Changes the counts of all sources and those of each subset alike. */
  private UnusedEvents map(long error, UnaryOperator<SubsetCounts> change) {
    SubsetCounts whole = change.apply(ofAllSources());
    return new UnusedEvents(
        whole.events(), whole.invalid(), whole.late(), whole.wild(), error, bySource(change));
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
    return worstSubset().map(bySource::get).orElse(ofAllSources()).share();
  }

  /** The subset that has lost the largest share, if that is more than the share of all events. */
  public Optional<String> worstSubset() {
    return bySource.keySet().stream()
        .sorted()
        .filter(subset -> countsOf(subset).share() > ofAllSources().share())
        .max(Comparator.comparingDouble(subset -> countsOf(subset).share()));
  }

  /** Why a total that lacks these is degraded. Empty if they are within the tolerance. */
  public List<ShortfallCause> causes(double tolerance) {
    if (share() <= tolerance) {
      return List.of();
    }
    List<ShortfallCause> causes = new ArrayList<>();
    if (invalid > 0) {
      causes.add(ShortfallCause.INVALID_INPUT);
    }
    if (late > 0 || wild > invalid) { // An invalid event has no time, and so may be wild too.
      causes.add(ShortfallCause.LATE_INPUT);
    }
    return List.copyOf(causes);
  }

  /** For a reader who may not know how many events other groups have. */
  public UnusedEvents roundedUp() {
    return map(
        roundUp(lateError),
        its ->
            new SubsetCounts(0, roundUp(its.invalid()), roundUp(its.late()), roundUp(its.wild())));
  }

  private static long roundUp(long events) {
    return (long) PowerOfTen.aboveUnlessZero((double) events);
  }
}
