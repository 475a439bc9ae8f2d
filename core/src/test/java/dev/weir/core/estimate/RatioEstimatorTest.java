package dev.weir.core.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RatioEstimatorTest {

  private static final ConfidenceConstants SURE = ConfidenceConstants.stated(0.95);

  private final RatioEstimator estimator = new RatioEstimator();

  @Test
  void noEventsAreExactlyZero() {
    assertThat(bound()).isEqualTo(Bound.exact(0));
  }

  @Test
  void aSampleThatHappenedToKeepEverythingIsExact() {
    estimator.addDecoded(30, 40, 0.1);
    estimator.addDecoded(5, 5, 0.5);

    assertThat(bound()).isEqualTo(Bound.exact(35));
  }

  @Test
  void sheddingEventsOfNoSizeLosesNothing() {
    estimator.addKnown(7);
    estimator.addShed(0, RatioEstimator.reach(0, 0.01));

    assertThat(bound()).isEqualTo(Bound.exact(7));
  }

  @Test
  void withNothingDecodedAnyValueUpToTheSizesIsPossible() {
    estimator.addShed(100, RatioEstimator.reach(100, 0.01));

    assertThat(bound().low()).isZero();
    assertThat(bound().high()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"1,10", "2,10", "1,0", "2,0"})
  void oneOrTwoDecodesThatAgreeProveLittle(int decodes, double value) {
    for (int i = 0; i < decodes; i++) {
      estimator.addDecoded(value, 10, 0.01);
    }
    for (int i = 0; i < 100 * decodes; i++) {
      estimator.addShed(10, RatioEstimator.reach(10, 0.01));
    }

    assertThat(bound().high() - bound().low()).isGreaterThan(0.5 * estimator.size());
  }

  @Property
  void aBoundStaysWithinWhatIsPossibleAndIsAPointOnlyIfNothingIsHidden(@ForAll long seed) {
    Sample sample = Sample.draw(new Random(seed), new RatioEstimator());
    Bound bound = sample.estimator().bound(SURE);

    assertThat(bound.low()).isBetween(sample.seen(), bound.estimate());
    assertThat(bound.high()).isBetween(bound.estimate(), sample.seen() + sample.hidden());
    assertThat(bound.isExact()).isEqualTo(sample.hidden() == 0);
  }

  @Property
  void estimatorsMergeAlikeInMemoryAndOverTheWire(@ForAll long seed) {
    Random random = new Random(seed);
    RatioEstimator inMemory = new RatioEstimator();
    RatioEstimator overWire = new RatioEstimator();
    RatioEstimator reused = new RatioEstimator();
    for (int part = 0; part < 3; part++) {
      long partSeed = random.nextLong();
      inMemory.add(Sample.draw(new Random(partSeed), new RatioEstimator()).estimator());
      reused.clear();
      Sample.draw(new Random(partSeed), reused);
      WireWriter out = new WireWriter();
      reused.write(out);
      overWire.add(new WireReader(out.toBytes()));
    }

    Bound sent = inMemory.bound(SURE);
    Bound got = overWire.bound(SURE);
    var rounding = within(1e-3 * (sent.high() - sent.low())); // So an exact one stays exact.
    assertThat(overWire.decodedValue()).isEqualTo(inMemory.decodedValue());
    assertThat(overWire.most()).isEqualTo(inMemory.most());
    assertThat(got.estimate()).isCloseTo(sent.estimate(), rounding);
    assertThat(got.low()).isCloseTo(sent.low(), rounding);
    assertThat(got.high()).isCloseTo(sent.high(), rounding);
    assertThat(overWire.ratioVariance()).isCloseTo(inMemory.ratioVariance(), within(1e-6));
  }

  @Test
  void momentsTooLargeForAFloatAreSentWhole() {
    estimator.addDecoded(0x1p59, 0x1p60, 1e-3);
    estimator.addShed(0x1p61, 0x1p70);
    WireWriter out = new WireWriter();
    estimator.write(out);
    RatioEstimator read = new RatioEstimator();
    read.add(new WireReader(out.toBytes()));

    assertThat(read).usingRecursiveComparison().isEqualTo(estimator);
  }

  @Test
  void aSampleWhoseValuesWereItsSizesIsWrittenShortAndStaysSmooth() {
    estimator.addDecoded(30, 30, 0.3);
    estimator.addDecoded(700, 700, 0.9);
    estimator.addShed(5000, 80);
    WireWriter out = new WireWriter();
    estimator.write(out);
    RatioEstimator read = new RatioEstimator();
    read.add(new WireReader(out.toBytes()));

    assertThat(read.bound(SURE)).isEqualTo(estimator.bound(SURE));
    assertThat(read.ratio()).isEqualTo(1);
    assertThat(read.ratioVariance()).isZero();
    assertThat(out.size()).isLessThan(25);
  }

  @Test
  void rowsAreExactWhenNoEventIsWithoutOne() {
    HorvitzThompsonEstimator rows = new HorvitzThompsonEstimator();
    rows.add(10, 20, 200, 0, 1);

    assertThat(rows.arms(SURE, 20).within(10, 10)).isEqualTo(Bound.exact(10));
    assertThat(rows.arms(SURE, 20).within(10, 11).isExact()).isFalse();
  }

  @Test
  void aSubgroupWithNoRowsMayStillHaveEvents() {
    Bound bound = new HorvitzThompsonEstimator().arms(SURE, 50).within(0, 10_000);

    assertThat(bound.low()).isZero();
    assertThat(bound.high()).isBetween(3 * 50.0, 10_000.0);
  }

  @Test
  void rowsFromOneBlockAreLessEvidenceThanRowsFromMany() {
    HorvitzThompsonEstimator clumped = new HorvitzThompsonEstimator();
    HorvitzThompsonEstimator spread = new HorvitzThompsonEstimator();
    for (int row = 0; row < 100; row++) {
      clumped.add(1, 10, 0, 0, 0.1);
      spread.add(1, 10, 0, row, 0.1);
    }

    assertThat(clumped.arms(SURE, 0).above())
        .isCloseTo(10 * spread.arms(SURE, 0).above(), withinPercentage(1));
  }

  private Bound bound() {
    return estimator.bound(SURE);
  }

  /** A few events: the value that was decoded, and the most that the rest can be worth. */
  private record Sample(RatioEstimator estimator, double seen, double hidden) {

    static Sample draw(Random random, RatioEstimator estimator) {
      double seen = 0;
      double hidden = 0;
      for (int events = random.nextInt(10); events > 0; events--) {
        int size = random.nextInt(3) * random.nextInt(500);
        int value = random.nextBoolean() ? size : random.nextInt(size + 1);
        double keep = new double[] {1e-6, 0.5, 0.999, 1}[random.nextInt(4)];
        if (keep == 1 || random.nextBoolean()) {
          estimator.addDecoded(value, size, keep);
          seen += value;
        } else {
          estimator.addShed(size, RatioEstimator.reach(size, keep));
          hidden += size;
        }
      }
      return new Sample(estimator, seen, hidden);
    }
  }
}
