package dev.weir.core.sketch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.RationalFactor;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SketchTest {
  private static final int[] SIZES = {1, 2, 7, 300, 449, 2_000, 50_000};

  private final Random random = new Random(1);

  private record Event(long item, double odds, long draw) {}

  @Test
  void anySplitAndOrderGiveTheSameBytes() {
    for (int size : SIZES) {
      for (double odds : new double[] {0, 0.01, 2.3, 99}) {
        assertOrderFree(PercentileSketch::new, () -> logNormal(3) - 500, size, odds);
        assertOrderFree(
            DistinctSketch::new, () -> DistinctSketch.hash(random.nextInt(2 * size)), size, odds);
      }
    }
  }

  private void assertOrderFree(Supplier<Sketch> empty, Supplier<Long> item, int size, double odds) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      events.add(new Event(item.get(), i % 50 % 3 * odds, i % 50));
    }
    Sketch whole = empty.get();
    events.forEach(event -> whole.add(event.item, event.odds, event.draw));
    for (int readers : new int[] {1, 2, 7, 40}) {
      Collections.shuffle(events, random);
      List<Sketch> parts = Stream.generate(empty).limit(readers).toList();
      events.forEach(it -> parts.get(random.nextInt(readers)).add(it.item, it.odds, it.draw));
      Sketch merged = empty.get();
      parts.forEach(part -> merged.merge(Sketch.fromBytes(part.toBytes())));
      assertThat(merged.copy().toBytes()).isEqualTo(whole.toBytes());
    }
  }

  @Test
  void oddsThatComeAfterwardsGiveTheSameBytes() {
    for (Supplier<Sketch> empty :
        List.<Supplier<Sketch>>of(PercentileSketch::new, DistinctSketch::new)) {
      Sketch known = empty.get();
      Sketch even = empty.get();
      for (int i = 0; i < 1000; i++) {
        long item = DistinctSketch.hash(random.nextInt(900));
        known.add(item, 70.3, i / 20);
        even.add(item, 1, i / 20);
      }
      assertThat(even.atOdds(70.3).toBytes()).isEqualTo(known.toBytes());
    }
  }

  @Test
  void anExactPercentileIsTheNearestDoubleInAnyUnit() {
    for (int size = 1; size < 200; size++) {
      long[] values = random.longs(size, -100, 100).sorted().toArray();
      PercentileSketch sketch = new PercentileSketch();
      Arrays.stream(values).forEach(sketch::add);
      for (double fraction : new double[] {0.07, 0.9, 0.99, 1 / 3.0, 1e-20}) {
        for (BigDecimal unit : List.of(BigDecimal.ONE, new BigDecimal("0.001"))) {
          double truth = percentile(values, fraction).multiply(unit).doubleValue();
          assertThat(sketch.boundOfComplete(fraction, RationalFactor.of(unit)))
              .isEqualTo(new Bound(truth, truth, truth));
        }
      }
    }
  }

  @Test
  void bucketsHoldTheirValuesToTheEndsOfALong() {
    LongStream.concat(
            LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, 127, 128, -128, -129),
            random.longs(10_000).map(value -> value >> random.nextInt(64)))
        .forEach(
            value -> {
              int bucket = LogBuckets.of(value);
              assertThat(value).isBetween(LogBuckets.lowest(bucket), LogBuckets.highest(bucket));
              assertThat(LogBuckets.of(LogBuckets.lowest(bucket))).isEqualTo(bucket);
              assertThat(LogBuckets.of(LogBuckets.highest(bucket))).isEqualTo(bucket);
            });
  }

  @Test
  void aPercentileOfAllEventsNeverMissesAndIsWithinOnePercent() {
    for (int size : SIZES) {
      for (int sign : new int[] {1, -1}) {
        long[] values = LongStream.generate(() -> sign * logNormal(3)).limit(size).toArray();
        PercentileSketch sketch = percentilesOf(values);
        assertThat(sketch.toBytes().length).isLessThanOrEqualTo(Math.min(4096, 10 + 4 * size));
        Arrays.sort(values);
        for (double fraction : new double[] {0, 0.01, 0.5, 0.95, 0.999, 1}) {
          Bound bound = bound(sketch, fraction);
          assertThat(percentile(values, fraction).doubleValue())
              .isBetween(bound.low(), bound.high());
          assertThat(bound.isWithin(0.008)).isTrue();
        }
      }
    }
  }

  @Test
  void smallWholeNumbersHaveExactPercentilesAndNoValuesHaveNone() {
    assertThat(bound(percentilesOf(-3, 0, 1, 100), 0.5)).isEqualTo(Bound.exact(0.5));
    assertThat(bound(percentilesOf(), 0.5)).isEqualTo(Bound.UNDEFINED);
    assertThat(new DistinctSketch().bound(0.95)).isEqualTo(Bound.exact(0));
  }

  @Test
  void missingEventsGetTheirWorstCase() {
    PercentileSketch sketch = percentilesOf(LongStream.rangeClosed(0, 100).toArray());
    sketch.allowForMissing(20);
    assertThat(bound(sketch, 0.5)).isEqualTo(new Bound(50, 40, 60));
    assertThat(sketch.bound(0.9, 0.95, 0, 500).high()).isEqualTo(500);
    sketch.allowForMissing(Double.POSITIVE_INFINITY);
    assertThat(bound(sketch, 0.5)).isEqualTo(new Bound(50, Bound.NO_LOW, Double.POSITIVE_INFINITY));

    DistinctSketch users = usersFrom(0, 10);
    users.allowForMissing(5);
    assertThat(users.bound(0.95).low()).isEqualTo(10);
    assertThat(users.bound(0.95).high()).isBetween(15.0, 16.0);
    assertThat(users.isComplete()).isFalse();
  }

  @Test
  void aSampleOfEqualValuesIsNotExact() {
    PercentileSketch sketch = new PercentileSketch();
    for (int i = 0; i < 10_000; i++) {
      sketch.add(7, 1, i / 100);
    }
    assertThat(bound(sketch, 0.5).estimate()).isEqualTo(7);
    assertThat(bound(sketch, 0.5).isExact()).isFalse();
  }

  @Test
  void aDistinctCountOfAllEventsHoldsWithinItsStatedError() {
    for (int size : SIZES) {
      int held = 0;
      for (int trial = 0; trial < 400; trial++) {
        DistinctSketch sketch = usersFrom(random.nextLong(), size);
        Bound bound = sketch.bound(0.95);
        held += bound.low() <= size && size <= bound.high() ? 1 : 0;
        assertThat(bound.isWithin(0.026) && !bound.isExact()).isTrue();
        assertThat(sketch.toBytes().length).isLessThanOrEqualTo(8 + (size < 449 ? 5 * size : 4096));
      }
      assertThat(held).isGreaterThanOrEqualTo(380);
    }
  }

  private long logNormal(double spread) {
    return (long) (2000 * Math.exp(spread * random.nextGaussian()));
  }

  private static PercentileSketch percentilesOf(long... values) {
    PercentileSketch sketch = new PercentileSketch();
    Arrays.stream(values).forEach(sketch::add);
    return sketch;
  }

  private static DistinctSketch usersFrom(long first, int count) {
    DistinctSketch sketch = new DistinctSketch();
    for (int i = 0; i < count; i++) {
      sketch.add(DistinctSketch.hash(first + i));
    }
    return sketch;
  }

  private static BigDecimal percentile(long[] sorted, double fraction) {
    BigDecimal position = BigDecimal.valueOf(fraction).multiply(new BigDecimal(sorted.length - 1));
    BigDecimal before = new BigDecimal(sorted[position.intValue()]);
    BigDecimal after = new BigDecimal(sorted[Math.min(position.intValue() + 1, sorted.length - 1)]);
    return before.add(position.remainder(BigDecimal.ONE).multiply(after.subtract(before)));
  }

  private static Bound bound(PercentileSketch sketch, double fraction) {
    return sketch.bound(fraction, 0.95, Long.MIN_VALUE, Long.MAX_VALUE);
  }
}
