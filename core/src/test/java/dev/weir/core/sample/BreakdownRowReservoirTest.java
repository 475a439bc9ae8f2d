package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.estimate.HorvitzThompsonEstimator;
import dev.weir.core.job.Event;
import dev.weir.core.sample.BreakdownRowReservoir.Capacity;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BreakdownRowReservoirTest {

  private static final int ROWS = 8;

  @Property(tries = 200)
  void survivorsAreTheHighestPrioritiesHoweverTheRowsWereSplitMergedAndShrunk(@ForAll long seed) {
    Random random = new Random(seed);
    List<BreakdownRow> all = new ArrayList<>();
    BreakdownRowReservoir merged = new BreakdownRowReservoir(new Capacity(0, 4 * ROWS));
    for (int partial = random.nextInt(5); partial > 0; partial--) {
      BreakdownRowReservoir own =
          new BreakdownRowReservoir(new Capacity(0, ROWS + random.nextInt(20)));
      for (int left = random.nextInt(30); left > 0; left--) {
        BreakdownRow row = row(all.size(), 1 + random.nextInt(9), random);
        all.add(row);
        own.add(row);
      }
      send(own, merged);
    }
    merged.shrinkTo(new Capacity(0, ROWS));

    all.sort(Comparator.comparingDouble(BreakdownRow::priority));
    int turnedAway = Math.max(0, all.size() - ROWS);
    assertThat(estimators(merged).keySet())
        .containsExactlyInAnyOrderElementsOf(
            all.stream().skip(turnedAway).map(row -> row.label.values()).toList());
    assertThat(merged.threshold())
        .isEqualTo(turnedAway == 0 ? 0 : all.get(turnedAway - 1).priority());
  }

  @Test
  void theSampleShrinksOnlyOnceTheLabelsAreAsFew() {
    assertThat(new Capacity(512, 256).halved()).isEqualTo(new Capacity(256, 256));
    assertThat(new Capacity(256, 256).halved()).isEqualTo(new Capacity(128, 128));
  }

  @Test
  void fewLabelsAreSummedExactlyHoweverManyRowsThereAre() {
    Random random = new Random(1);
    BreakdownRowReservoir merged = new BreakdownRowReservoir(new Capacity(3, ROWS));
    for (int partial = 0; partial < 10; partial++) {
      BreakdownRowReservoir own = new BreakdownRowReservoir(new Capacity(3, ROWS));
      for (int event = 0; event < 3000; event++) {
        own.add(row(event % 3, 7, random));
      }
      send(own, merged);
    }

    assertThat(merged.size()).isEqualTo(3);
    assertThat(estimators(merged).values())
        .extracting(HorvitzThompsonEstimator::estimate)
        .containsOnly(70_000.0);
  }

  @Test
  void sumsThatLoseTheirPlacesAreStillEstimatedWithoutBias() {
    Random random = new Random(1);
    int runs = 20_000;
    double estimates = 0;
    for (int run = 0; run < runs; run++) {
      BreakdownRowReservoir reservoir = new BreakdownRowReservoir(new Capacity(12, ROWS));
      for (int event = 0; event < 100; event++) {
        reservoir.add(row(event % 20, 1 + event % 20, random));
      }
      reservoir.shrinkTo(new Capacity(2, ROWS / 2));
      estimates +=
          estimators(reservoir).getOrDefault(labels(4), new HorvitzThompsonEstimator()).estimate();
    }

    assertThat(estimates / runs).isCloseTo(5 * 5, withinPercentage(6));
  }

  @Test
  void stagesMultiplyButARowThresholdOnlyRaisesTheWeight() {
    double weight = 10 / (0.5 * 0.1);

    assertThat(SamplingStage.keep(10, weight, 100)).isEqualTo(0.05);
    assertThat(SamplingStage.keep(10, weight, 1000)).isEqualTo(0.01);
  }

  private static void send(BreakdownRowReservoir from, BreakdownRowReservoir to) {
    WireWriter out = new WireWriter();
    from.write(out);
    to.add(new WireReader(out.toBytes()));
  }

  private static Map<List<String>, HorvitzThompsonEstimator> estimators(
      BreakdownRowReservoir reservoir) {
    Map<List<String>, HorvitzThompsonEstimator> estimators = new HashMap<>();
    reservoir.addTo(
        labels -> estimators.computeIfAbsent(labels, any -> new HorvitzThompsonEstimator()));
    return estimators;
  }

  private static List<String> labels(int number) {
    return Arrays.asList(null, Integer.toString(number));
  }

  private static BreakdownRow row(int label, int value, Random random) {
    Event event = new Event(2);
    event.setNumber(1, label);
    BreakdownRow row = new BreakdownRow();
    row.label = BreakdownLabel.withRoomFor(2);
    row.label.spell(new int[] {0, 1}, event, 256);
    row.rank = 1 - random.nextDouble();
    row.value = value;
    row.weight = value;
    return row;
  }
}
