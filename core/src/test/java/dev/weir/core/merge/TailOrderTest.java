package dev.weir.core.merge;

import static java.util.Comparator.comparingDouble;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.aggregate.GroupNames;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailOrderTest {
  @Test
  void rowsGoByTheirCountsThenTheirLengthsAndThenTheirSums() {
    Random random = new Random(1);
    double[] events = random.ints(5000, 1, 4).asDoubleStream().toArray();
    double[] sums = random.ints(5000, 0, 100_000).asDoubleStream().toArray();
    double[] clicks = random.ints(5000, 0, 3).asDoubleStream().toArray();
    GroupNames names = new GroupNames();
    random.ints(5000, 1, 4).forEach(length -> names.add(new byte[length], 0, length));
    List<Integer> listed = IntStream.range(0, 5000).filter(n -> n % 7 > 0).boxed().toList();

    int[] ordered =
        TailOrder.of(
            listed.stream().mapToInt(n -> n).toArray(),
            new double[][] {events, sums, clicks},
            null,
            null,
            source -> source != 1,
            names);

    Comparator<Integer> rising =
        comparingDouble((Integer n) -> clicks[n])
            .thenComparingDouble(n -> events[n])
            .thenComparingInt(names::length)
            .thenComparingDouble(n -> sums[n]);
    assertThat(IntStream.of(ordered).boxed().toList())
        .isEqualTo(listed.stream().sorted(rising.reversed()).toList());
  }
}
