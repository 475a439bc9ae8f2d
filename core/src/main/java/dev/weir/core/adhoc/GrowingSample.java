package dev.weir.core.adhoc;

import dev.weir.core.compose.AdHocQuery;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.GroupMap;
import dev.weir.core.recount.EventTiming;
import dev.weir.core.recount.ExactGroup;
import dev.weir.core.recount.ExactTotals;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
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

  public void add(RoundSums round) {
    if (estimates) {
      round
          .byPeriod()
          .forEach(
              (period, sums) -> add(moments.computeIfAbsent(period, p -> new GroupMap<>()), sums));
    }
    all.absorb(round);
    rounds++;
  }

  private void add(
      Map<List<String>, List<RoundMoments>> groups, Map<List<String>, ExactGroup> sums) {
    sums.forEach(
        (group, row) -> {
          List<BigDecimal> values = row.values();
          List<RoundMoments> its = groups.computeIfAbsent(group, any -> newMoments());
          for (int i = 0; i < values.size(); i++) {
            if (query.aggregates().get(i).isSketch()) {
              its.get(i).add(row.drawn(i).skippedEvents()); // At even odds, its number of values.
            } else if (values.get(i) != null) {
              its.get(i).add(values.get(i).doubleValue());
            }
          }
        });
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
      List<RoundBounds> bounds =
          IntStream.range(0, query.aggregates().size()).mapToObj(this::boundsOf).toList();
      List<Bound> unseen = bound(bounds, newMoments());
      Map<AdHocQuery.Period, Map<List<String>, ExactGroup>> read =
          query.sums().hasSketches() ? all.byPeriod() : Map.of();
      moments.forEach(
          (period, groups) -> {
            Map<List<String>, List<Bound>> sums = new GroupMap<>();
            groups.forEach((group, its) -> sums.put(group, bound(bounds, its)));
            List<Bound> ofUnseen = new ArrayList<>(unseen);
            for (int i = 0; i < bounds.size(); i++) {
              if (query.aggregates().get(i).isSketch()) {
                boundSketch(i, read.get(period), sums, ofUnseen);
              }
            }
            rows.put(period, query.boundedRows(sums, ofUnseen));
          });
    }
    ExactTotals totals = all.totals();
    long late =
        Stream.of(EventTiming.values())
            .filter(timing -> timing != EventTiming.COUNTED && timing != EventTiming.ELSEWHERE)
            .mapToLong(totals::events)
            .sum();
    return new AdHocAnswer(rows, rounds, plan.rounds(), totals.events(), totals.invalid(), late);
  }

  /** Replaces each bound on a sketch's number of values by that on the sketch's own measure. */
  private void boundSketch(
      int index,
      Map<List<String>, ExactGroup> read,
      Map<List<String>, List<Bound>> bounds,
      List<Bound> ofUnseen) {
    var drawn = read.values().stream().map(row -> row.drawn(index)).toList();
    var sketches = new RoundSketches(query, query.aggregates().get(index), sample(), drawn);
    ofUnseen.set(index, sketches.ofUnseenGroup(ofUnseen.get(index)));
    bounds.forEach(
        (group, its) -> {
          ExactGroup row = read.get(group);
          its.set(index, sketches.of(row.sketch(index), row.drawn(index), its.get(index)));
        });
  }

  private RoundBounds.Sample sample() {
    return new RoundBounds.Sample(
        rounds, plan.rounds(), plan.offsets() - all.offsets(), plan.blocksInARound());
  }

  private RoundBounds boundsOf(int aggregate) {
    Aggregate asked = query.aggregates().get(aggregate);
    return new RoundBounds(
        query.job(),
        asked.isSketch() ? Aggregate.count(asked.filter()) : asked,
        query.confidenceOfSums(),
        sample(),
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
