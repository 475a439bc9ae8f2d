package dev.weir.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.LongRange;

class AggregateFunctionTest {
  private static final Job JOB = Toy.COMPILED.job();
  private static final int FIELD = Toy.COMPILED.fieldOf(1);

  @Property
  void theExactValueIsTheSameHoweverEventsAreSplitAndSent(
      @ForAll("exactKinds") Aggregate.Kind kind,
      @ForAll List<Long> sent,
      @ForAll List<Long> merged) {
    StateColumn all = stateOf(kind, List.of());
    WireWriter out = new WireWriter();
    stateOf(kind, sent).write(new int[] {1, 0}, 2, out);
    all.merge(new int[] {2, 0}, 2, new WireReader(out.toBytes()));
    all.merge(2, stateOf(kind, merged), 1);
    all.retain(new int[] {2});

    assertThat(all.exact(0)).isEqualTo(truth(kind, Stream.concat(sent.stream(), merged.stream())));
    assertThat(all.exact(2)).isEqualTo(truth(kind, Stream.empty()));
  }

  @Property(tries = 200)
  void aTotalOfTwoWindowsIsTheBoundOnAllTheirEvents(
      @ForAll("exactKinds") Aggregate.Kind kind,
      @ForAll List<@LongRange(max = 100) Long> first,
      @ForAll List<@LongRange(max = 100) Long> second,
      @ForAll boolean missesOne) {
    Measure measure = Measure.of("m", new Aggregate(FIELD, Condition.ALWAYS, kind));
    TotalColumn totals = AggregateFunction.of(measure.numerator()).newTotals(JOB, measure, 0.95);
    totals.reserve(3);
    for (int window = 0; window < 2; window++) {
      Bound bound = boundOf(stateOf(kind, window == 0 ? first : second), measure, 0);
      totals.add(window, bound, BoundAccumulator.Kind.WORST_CASE, Double.NaN);
    }
    WireWriter out = new WireWriter();
    totals.write(0, out);
    totals.read(2, new WireReader(out.toBytes()));
    totals.merge(2, totals, 1);
    totals.mergeGroup(0, totals, 1);
    totals.allowForUnseen(2, missesOne ? JOB.mostPerEvent(measure.numerator()) : 0);
    totals.retain(new int[] {0, 2});

    StateColumn all = stateOf(kind, Stream.concat(first.stream(), second.stream()).toList());
    assertThat(totals.bound(0)).isEqualTo(boundOf(all, measure, 0));
    assertThat(totals.bound(1)).isEqualTo(boundOf(all, measure, missesOne ? 1 : 0));
  }

  @Provide
  Arbitrary<Aggregate.Kind> exactKinds() {
    return Arbitraries.of(Aggregate.Kind.SUM, Aggregate.Kind.MIN, Aggregate.Kind.MAX);
  }

  private static Bound boundOf(StateColumn column, Measure measure, int unseenEvents) {
    return column instanceof ExtremeColumn extremes
        ? extremes.bound(1, JOB, measure, unseenEvents)
        : Bound.exact(((SumColumn) column).value(1))
            .plusAtMost(unseenEvents * JOB.mostPerEvent(measure.numerator()));
  }

  /** A column of three groups, of which the middle one has some values. */
  private static StateColumn stateOf(Aggregate.Kind kind, List<Long> values) {
    StateColumn column =
        AggregateFunction.of(new Aggregate(FIELD, Condition.ALWAYS, kind)).newState();
    column.reserve(3);
    column.add(
        values.stream().mapToInt(value -> 1).toArray(),
        values.stream().mapToLong(value -> value).toArray(),
        values.size());
    return column;
  }

  private static Optional<BigDecimal> truth(Aggregate.Kind kind, Stream<Long> values) {
    Stream<BigDecimal> numbers = values.map(BigDecimal::valueOf);
    return switch (kind) {
      case PERCENTILE, DISTINCT -> throw new IllegalArgumentException("It is never exact");
      case SUM -> Optional.of(numbers.reduce(BigDecimal.ZERO, BigDecimal::add));
      case MIN -> numbers.reduce(BigDecimal::min);
      case MAX -> numbers.reduce(BigDecimal::max);
    };
  }
}
