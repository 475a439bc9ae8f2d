package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowReservoirTest {

  private static final int CAPACITY = 8;

  @Property(tries = 200)
  void survivorsAreTheHighestPrioritiesHoweverTheRowsWereSplitMergedAndShrunk(@ForAll long seed) {
    Random random = new Random(seed);
    List<RowReservoir.Row> all = new ArrayList<>();
    RowReservoir merged = new RowReservoir(4 * CAPACITY);
    for (int partial = random.nextInt(5); partial > 0; partial--) {
      RowReservoir own = new RowReservoir(CAPACITY + random.nextInt(20));
      for (int left = random.nextInt(30); left > 0; left--) {
        RowReservoir.Row row = row(random);
        all.add(row);
        if (own.admits(row.priority())) {
          own.add(row);
        }
      }
      Out out = new Out();
      own.write(out);
      merged.add(new In(out.toBytes()), 2);
    }
    merged.shrinkTo(CAPACITY);

    all.sort(Comparator.comparingDouble(RowReservoir.Row::priority));
    int turnedAway = Math.max(0, all.size() - CAPACITY);
    assertThat(merged.rows()).isEqualTo(all.subList(turnedAway, all.size()));
    assertThat(merged.threshold())
        .isEqualTo(turnedAway == 0 ? 0 : all.get(turnedAway - 1).priority());
  }

  @Test
  void stagesMultiplyButARowThresholdOnlyRaisesTheWeight() {
    double weight = Stage.weight(10, 0.5, 0.1);

    assertThat(Stage.keep(10, weight, 100)).isEqualTo(0.05);
    assertThat(Stage.keep(10, weight, 1000)).isEqualTo(0.01);
  }

  private static RowReservoir.Row row(Random random) {
    boolean thinned = random.nextBoolean();
    return new RowReservoir.Row(
        1 / (1 - random.nextDouble()),
        1 + random.nextInt(9),
        random.nextDouble(),
        thinned ? random.nextLong() : 0,
        thinned ? 0.5 : 1,
        random.nextLong(),
        Arrays.asList(null, "é" + random.nextInt()));
  }
}
