package dev.weir.core.adhoc;

import dev.weir.core.compose.AdHocQuery;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.job.Sources;
import dev.weir.core.recount.ExactGroup;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes the rounds of a plan in order, and answers the query from those so far. The answer depends
 * only on the plan and their number. One thread at a time uses an instance.
 */
public final class GrowingSample {

  private final AdHocQuery query;
  private final RoundPlan plan;
  private final RoundSums all;
  private final boolean estimates;
  private final SortedMap<AdHocQuery.Period, Map<List<String>, List<RoundMoments>>> moments =
      new TreeMap<>(RoundSums.IN_ORDER);
  private long rounds;

  /**
   * Begins with no round.
   *
   * @param empty takes the sums of all rounds
   * @param estimates false if only the exact answer will be asked for, which costs less
   */
  public GrowingSample(AdHocQuery query, RoundPlan plan, RoundSums empty, boolean estimates) {
    this.query = query;
    this.plan = plan;
    this.estimates = estimates;
    all = empty;
  }

  /** It must come before any answer, if the plan has one. */
  public void addCensus(RoundSums census) {
    add(census, true);
  }

  public void add(RoundSums round) {
    add(round, false);
    rounds++;
  }

  private void add(RoundSums round, boolean isCensus) {
    if (estimates) {
      round
          .byPeriod()
          .forEach(
              (period, sums) -> sums.forEach((group, row) -> add(period, group, row, isCensus)));
    }
    all.absorb(round);
  }

  private void add(AdHocQuery.Period period, List<String> group, ExactGroup row, boolean isCensus) {
    List<RoundMoments> its =
        moments
            .computeIfAbsent(period, any -> new GroupMap<>())
            .computeIfAbsent(group, any -> newMoments());
    for (int i = 0; i < its.size(); i++) {
      BigDecimal value = row.values().get(i);
      Aggregate aggregate = query.aggregates().get(i);
      if (aggregate.isSketch()) {
        if (isCensus) {
          its.get(i).certainValues = row.sketch(i).copy();
        } else {
          its.get(i).add(row.drawn(i).skippedEvents()); // At even odds, its number of values.
        }
      } else if (value != null && isCensus && aggregate.kind() == Aggregate.Kind.SUM) {
        its.get(i).certain = value.doubleValue();
      } else if (value != null) {
        its.get(i).add(value.doubleValue());
      }
    }
  }

  private List<RoundMoments> newMoments() {
    return Stream.generate(RoundMoments::new).limit(query.aggregates().size()).toList();
  }

  public long rounds() {
    return rounds;
  }

  public AdHocAnswer answer() {
    SortedMap<AdHocQuery.Period, List<AdHocQuery.Row>> rows = new TreeMap<>(RoundSums.IN_ORDER);
    if (rounds == plan.rounds()) {
      all.byPeriod().forEach((period, sums) -> rows.put(period, query.exactRows(sums)));
    } else {
      int rivals = moments.values().stream().mapToInt(Map::size).max().orElse(1);
      var own = boundsAt(query.confidenceOfSums(1));
      var joint = query.isSelective() ? boundsAt(query.confidenceOfSums(rivals)) : null;
      for (AdHocQuery.Period period : moments.keySet()) {
        AdHocQuery.GroupBounds its = own.apply(period);
        rows.put(period, query.boundedRows(its, joint == null ? its : joint.apply(period)));
      }
    }
    return new AdHocAnswer(rows, rounds, plan.rounds(), all.totals());
  }

  private Function<AdHocQuery.Period, AdHocQuery.GroupBounds> boundsAt(double confidence) {
    List<RoundBounds> bounds =
        IntStream.range(0, query.aggregates().size())
            .mapToObj(i -> boundsOf(i, confidence))
            .toList();
    Map<AdHocQuery.Period, Map<List<String>, ExactGroup>> read =
        query.sums().hasSketches() ? all.byPeriod() : Map.of();
    return period -> {
      Map<List<String>, List<RoundMoments>> groups = moments.get(period);
      Map<List<String>, List<Bound>> sums = new GroupMap<>();
      groups.forEach((group, its) -> sums.put(group, bound(bounds, its)));
      List<Bound> ofUnseen = bound(bounds, newMoments());
      for (int i = 0; i < bounds.size(); i++) {
        if (query.aggregates().get(i).isSketch()) {
          boundSketch(i, confidence, read.get(period), groups, sums, ofUnseen);
        }
      }
      return new AdHocQuery.GroupBounds(sums, ofUnseen);
    };
  }

  /** Replaces each bound on a sketch's number of values by that on the sketch's own measure. */
  private void boundSketch(
      int index,
      double confidence,
      Map<List<String>, ExactGroup> read,
      Map<List<String>, List<RoundMoments>> groups,
      Map<List<String>, List<Bound>> bounds,
      List<Bound> ofUnseen) {
    var drawn = read.values().stream().map(row -> row.drawn(index)).toList();
    var sketches =
        new RoundSketches(query, query.aggregates().get(index), confidence, sample(index), drawn);
    ofUnseen.set(index, sketches.ofUnseenGroup(ofUnseen.get(index)));
    bounds.forEach(
        (group, its) -> {
          ExactGroup row = read.get(group);
          its.set(
              index,
              sketches.of(
                  row.sketch(index),
                  row.drawn(index),
                  groups.get(group).get(index).certainValues,
                  its.get(index)));
        });
  }

  private RoundBounds.Sample sample(int aggregate) {
    return new RoundBounds.Sample(
        rounds,
        plan.rounds(),
        isAllInCensus(query.aggregates().get(aggregate)) ? 0 : plan.offsets() - all.offsets(),
        plan.blocksInARound(),
        plan.meetsEveryPartitionIn(rounds));
  }

  /** Whether only topics that were read in full can add to it. */
  private boolean isAllInCensus(Aggregate aggregate) {
    return SourceSubset.of(query.job(), query.sums(), aggregate)
        .filter(
            subset ->
                plan.sampledPartitions()
                    .map(query.job()::sourceOf)
                    .noneMatch(
                        source -> source == Sources.NONE || Sources.has(subset.sources(), source)))
        .isPresent();
  }

  private RoundBounds boundsOf(int aggregate, double confidence) {
    Aggregate asked = query.aggregates().get(aggregate);
    return new RoundBounds(
        query.job(),
        asked.isSketch() ? Aggregate.count(asked.filter()) : asked,
        confidence,
        sample(aggregate),
        moments.values().stream()
            .flatMap(groups -> groups.values().stream())
            .map(its -> its.get(aggregate))
            .toList());
  }

  private static List<Bound> bound(List<RoundBounds> bounds, List<RoundMoments> group) {
    return IntStream.range(0, group.size())
        .mapToObj(i -> bounds.get(i).of(group.get(i)))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
