package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TilingTest {

  private static final int END = 8;

  @Property
  void takesAsManyOffsetsAsAnyChoiceWithoutOverlap(@ForAll long seed) {
    Random random = new Random(seed);
    List<Partial> candidates = new ArrayList<>();
    for (int id = random.nextInt(9); id > 0; id--) {
      int from = random.nextInt(END + 1);
      int to = Math.min(END, from + 1 + random.nextInt(4));
      candidates.add(
          partial(id, from, to, from == 0, to == END && (from == to || random.nextBoolean())));
    }

    Tiling tiling = Tiling.of(candidates);

    List<List<Partial>> choices = subsets(candidates).filter(each -> offsets(each) >= 0).toList();
    assertThat(offsets(tiling.partials()))
        .isEqualTo(choices.stream().mapToInt(TilingTest::offsets).max().orElseThrow());
    assertThat(tiling.isFinished()).isEqualTo(choices.stream().anyMatch(TilingTest::isWhole));
    if (tiling.bounded()) {
      assertThat(tiling.gaps()).isEqualTo(END - offsets(tiling.partials()));
    }
    Collections.shuffle(candidates, random);
    assertThat(Tiling.of(candidates)).as("in another order").isEqualTo(tiling);
  }

  @Test
  void anEmptyWindowIsFinishedByOneEmptyPartial() {
    Tiling tiling = Tiling.of(List.of(partial(1, 5, 5, true, true), partial(2, 5, 5, true, true)));

    assertThat(tiling.isFinished()).isTrue();
    assertThat(tiling.partials()).hasSize(1);
  }

  @Test
  void aLossCountsEvenIfThePartialThatFoundItIsNotUsed() {
    Partial whole = partial(1, 0, END, true, true);
    Partial lossy = Toy.partial(new Span(2, Toy.FIRST_MS, 0, 0, 2, true, false, true));

    assertThat(Tiling.of(List.of(whole, lossy)))
        .isEqualTo(new Tiling(List.of(whole), 0, true, true));
  }

  private static boolean isWhole(List<Partial> partials) {
    return offsets(partials) == END && partials.stream().anyMatch(each -> each.span().closes());
  }

  /** How many offsets the partials cover, or -1 if they cover any twice. */
  private static int offsets(List<Partial> partials) {
    List<Long> all =
        partials.stream()
            .flatMap(p -> LongStream.range(p.span().from(), p.span().to()).boxed())
            .toList();
    return Set.copyOf(all).size() == all.size() ? all.size() : -1;
  }

  private static Stream<List<Partial>> subsets(List<Partial> all) {
    return LongStream.range(0, 1L << all.size())
        .mapToObj(bits -> BitSet.valueOf(new long[] {bits}).stream().mapToObj(all::get).toList());
  }

  private static Partial partial(long id, long from, long to, boolean opens, boolean closes) {
    return Toy.partial(new Span(id, Toy.FIRST_MS, 0, from, to, opens, closes, false));
  }
}
