package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.OffsetSpan.Doubt;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.LogMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PartialSelectionTest {

  private static final int END = 8;
  private static final int PARTITIONS = 3;

  private long ids;

  @Property
  void neverCountsAnOffsetTwiceAndLeavesOutNothingThatFits(@ForAll long seed) {
    Random random = new Random(seed);
    List<Partial> candidates = new ArrayList<>();
    for (int source = random.nextInt(6); source > 0; source--) {
      candidates.addAll(reports(source, random.nextInt(END), random.nextInt(END + 1), random));
    }

    List<Partial> chosen = PartialSelection.of(candidates).partials();

    assertThat(overlaps(chosen)).isFalse();
    assertThat(candidates)
        .filteredOn(partial -> !chosen.contains(partial))
        .allMatch(left -> overlaps(Stream.concat(chosen.stream(), Stream.of(left)).toList()));
  }

  @Property
  void findsTheReaderThatHasEverythingAmongAnyThatDoNot(@ForAll long seed) {
    Random random = new Random(seed);
    List<Partial> candidates = new ArrayList<>(reports(0, 0, END, random));
    for (int source = random.nextInt(6); source > 0; source--) {
      candidates.addAll(reports(source, random.nextInt(END), random.nextInt(END + 1), random));
    }
    Collections.shuffle(candidates, random);

    assertThat(PartialSelection.of(candidates).isFinished(PARTITIONS)).isTrue();
  }

  @Property
  void readingItsGapsFinishesAWindow(@ForAll long seed) {
    Random random = new Random(seed);
    List<Partial> candidates = new ArrayList<>();
    for (int source = random.nextInt(6); source > 0; source--) {
      candidates.addAll(reports(source, random.nextInt(END), random.nextInt(END + 1), random));
    }
    candidates.removeIf(lost -> random.nextInt(4) == 0);
    PartialSelection selection = PartialSelection.of(candidates);

    for (int partition = 0; partition < PARTITIONS; partition++) {
      for (Gap gap : selection.gaps(Toy.FIRST_MS, partition, false)) {
        OffsetSpan read = span(partition, Math.max(0, gap.from()), Math.min(END, gap.to()));
        candidates.add(partial(100, read));
      }
    }

    assertThat(PartialSelection.of(candidates).isFinished(PARTITIONS)).isTrue();
  }

  @Test
  void findsTheRescuersOfAZoneWhoseLastPartialsCameUnannounced() {
    List<Partial> candidates = new ArrayList<>();
    for (int owner = 0; owner < 13; owner++) {
      int[] its = IntStream.range(30 * owner, 30 * owner + 30).toArray();
      candidates.add(partial(owner, spans(its, 0, 2)));
      candidates.add(partial(owner, spans(its, 2, 6)));
    }
    for (int helper = 0; helper < 27; helper++) {
      int[] its = IntStream.iterate(helper, p -> p < 390, p -> p + 27).toArray();
      candidates.add(partial(100 + helper, spans(its, 2, END)));
    }

    assertThat(PartialSelection.of(candidates).isFinished(390)).isTrue();
  }

  @Test
  void eachOfManyRescuesIsSettledByItself() {
    List<Partial> candidates = new ArrayList<>();
    for (int owner = 0; owner < 1000; owner++) {
      int[] its = {2 * owner, 2 * owner + 1};
      candidates.add(partial(owner, spans(its, 0, 2)));
      if (owner % 2 == 0) { // It died, and its two rescuers are needed.
        candidates.add(partial(owner, spans(its, 2, 6)));
        candidates.add(partial(2000 + owner, span(its[0], 2, END)));
        candidates.add(partial(4000 + owner, span(its[1], 2, END)));
      } else { // It was only slow, and its rescuer was called off.
        candidates.add(partial(owner, spans(its, 2, END)));
        candidates.add(partial(2000 + owner, span(its[0], 2, 6)));
      }
    }

    assertThat(PartialSelection.of(candidates).isFinished(2000)).isTrue();
  }

  @Property
  void takingPartialsOneByOneIsAsGoodAsTakingThemTogether(@ForAll long seed) {
    Random random = new Random(seed);
    List<Partial> candidates = new ArrayList<>(reports(0, 0, END, random));
    for (int source = random.nextInt(6); source > 0; source--) {
      candidates.addAll(reports(source, random.nextInt(END), random.nextInt(END + 1), random));
    }
    Collections.shuffle(candidates, random);
    PartialSelection selection = PartialSelection.of(List.of());

    for (Partial partial : candidates) {
      assertThat(selection.extend(partial)).isTrue();
      assertThat(random.nextBoolean() && overlaps(selection.partials())).isFalse();
    }

    assertThat(overlaps(selection.partials())).isFalse();
    assertThat(selection.isFinished(PARTITIONS)).isTrue();
  }

  @Test
  void aLossHasAllPartialsJudgedAgain() {
    Partial lossy = partial(2, new OffsetSpan(0, 0, 2, true, false, true));

    assertThat(PartialSelection.of(List.of()).extend(lossy)).isFalse();
    assertThat(PartialSelection.of(List.of(lossy)).extend(partial(1, span(1, 0, END)))).isFalse();
  }

  private OffsetSpan[] spans(int[] partitions, long from, long to) {
    return IntStream.of(partitions).mapToObj(p -> span(p, from, to)).toArray(OffsetSpan[]::new);
  }

  @Test
  void aGapSaysInWhichLogItsStartWasReached() {
    LogMark mark = new LogMark("topic", 3);
    Partial first =
        partial(1, new OffsetSpan(0, 0, 2, true, false, false, Doubt.NONE, mark, false, false));
    Partial sent = Partial.parse(first.toBytes()).orElseThrow();

    assertThat(
            PartialSelection.of(List.of(sent, partial(1, span(0, 5, END))))
                .gaps(Toy.FIRST_MS, 0, false))
        .containsExactly(new Gap(Toy.FIRST_MS, 0, 2, false, 5, mark, false));
  }

  @Test
  void aStartThatNoBatchHasProvenMustBeFoundAgain() {
    Partial reminder = partial(1, new OffsetSpan(0, 3, 3, true, false, false));

    assertThat(PartialSelection.of(List.of(reminder)).gaps(Toy.FIRST_MS, 0, false))
        .containsExactly(Gap.fromStart(Toy.FIRST_MS, 0, Gap.END));
  }

  @Test
  void whatIsLostOrCannotBeDecodedIsNoGap() {
    var afterUnreadable =
        new OffsetSpan(0, 5, END, false, true, false, Doubt.NONE, LogMark.UNKNOWN, true, false);
    var lossy = new OffsetSpan(1, 0, 2, true, false, true);
    PartialSelection selection =
        PartialSelection.of(List.of(partial(1, span(0, 0, 2), afterUnreadable, lossy)));

    assertThat(selection.gaps(Toy.FIRST_MS, 0, false)).isEmpty();
    assertThat(selection.gaps(Toy.FIRST_MS, 1, true)).isEmpty();
    assertThat(selection.gaps(Toy.FIRST_MS, 0, true))
        .as("where windows wait for a late schema")
        .extracting(Gap::to)
        .containsExactly(5L);
  }

  @Test
  void partialsOfAWindowThatWasReadAgainAreFoundTogether() {
    List<Partial> candidates =
        List.of(
            partial(1, span(0, 0, END), span(1, 0, END), span(2, 0, END)),
            partial(2, span(3, 0, END), span(4, 0, END), span(5, 0, END)),
            partial(3, span(6, 0, END), span(7, 0, END), span(8, 0, END - 1)),
            partial(4, span(2, 0, END), span(3, 0, END)),
            partial(5, span(5, 0, END), span(6, 0, END)),
            partial(6, span(8, 0, END), span(0, 0, END)),
            partial(7, span(1, 0, END)),
            partial(8, span(4, 0, END)),
            partial(9, span(7, 0, END)));

    assertThat(PartialSelection.of(candidates).isFinished(9)).isTrue();
  }

  @Test
  void rescuersReplaceALatePartialOnlyOnceTheyCoverMoreBetweenThem() {
    Partial first = partial(1, span(0, 0, 2), span(1, 0, 2));
    Partial late = partial(1, span(0, 2, 7), span(1, 2, 7));
    Partial rescue = partial(2, span(0, 2, END));
    Partial otherRescue = partial(3, span(1, 2, END));

    assertThat(PartialSelection.of(List.of(first, rescue, late)).partials())
        .containsExactly(first, late);
    assertThat(PartialSelection.of(List.of(first, rescue, late, otherRescue)).partials())
        .containsExactly(first, rescue, otherRescue);
  }

  @Test
  void aRescueNeverDisplacesAFullerSample() {
    BatchScanner scanner = new BatchScanner(Toy.scanning(Toy.COMPILED));
    scanner.begin(Toy.FIRST_MS, 1, new LatestSamplePlans(Toy.COMPILED, 1));
    scanner.readInRange(0, Toy.block(6, END, Toy.FIRST_MS), true);
    scanner.endRange(0, 0, 2, 6);
    var header = new Partial.Header(-1, 0, Toy.FIRST_MS, List.of(span(0, 0, END)));
    Partial rescue = scanner.finish(header).partials().get(0);
    Partial own = partial(1, span(0, 0, END));

    assertThat(PartialSelection.of(List.of(rescue, own)).partials()).containsExactly(own);
    assertThat(PartialSelection.of(List.of(own, rescue)).partials()).containsExactly(own);
  }

  @Test
  void readersThatDisagreeAboutAnEdgeAreNotBothUsed() {
    Partial closedEarly = partial(1, new OffsetSpan(0, 0, 5, true, true, false));
    Partial beyond = partial(2, span(0, 5, END));

    assertThat(PartialSelection.of(List.of(closedEarly, beyond)).partials())
        .containsExactly(closedEarly);
  }

  @Test
  void anEmptyWindowIsFinishedByAnEmptySpan() {
    assertThat(
            PartialSelection.of(List.of(partial(1, new OffsetSpan(0, 5, 5, true, true, false))))
                .isFinished(1))
        .isTrue();
  }

  @Test
  void aLossCountsEvenIfThePartialThatFoundItIsNotUsed() {
    Partial whole = partial(1, span(0, 0, END));
    PartialSelection selection =
        PartialSelection.of(List.of(whole, partial(2, new OffsetSpan(0, 0, 2, true, false, true))));

    assertThat(selection.partials()).containsExactly(whole);
    assertThat(selection.isLossy(0)).isTrue();
  }

  @Test
  void aLogThatWasCutBackWithdrawsEveryPartialThatReadItAndNothingIsWaitedFor() {
    OffsetSpan voids = new OffsetSpan(0, 0, 0, true, true, true);
    Partial before = partial(1, span(0, 0, 4), span(1, 0, 4));
    Partial withVoid = partial(1, span(0, 4, 5), voids, span(1, 4, 6));
    Partial after = partial(1, span(1, 6, END));
    PartialSelection selection = PartialSelection.of(List.of(before, withVoid, after));

    assertThat(selection.partials()).containsExactly(after);
    assertThat(selection.isFinished(2)).isTrue();
  }

  /** One reader's partials of some offsets of every partition, each cut at its own places. */
  private List<Partial> reports(long source, int from, int to, Random random) {
    List<Partial> partials = new ArrayList<>();
    int[] positions = new int[PARTITIONS];
    Arrays.fill(positions, from);
    while (Arrays.stream(positions).anyMatch(position -> position < to)) {
      List<OffsetSpan> spans = new ArrayList<>();
      for (int partition = 0; partition < PARTITIONS; partition++) {
        int next = Math.min(to, positions[partition] + 1 + random.nextInt(4));
        if (next > positions[partition]) {
          spans.add(span(partition, positions[partition], next));
          positions[partition] = next;
        }
      }
      partials.add(partial(source, spans.toArray(OffsetSpan[]::new)));
    }
    return partials;
  }

  private static boolean overlaps(List<Partial> partials) {
    List<Long> all =
        partials.stream()
            .flatMap(partial -> partial.spans().stream())
            .flatMap(
                s ->
                    LongStream.range(s.from(), s.to())
                        .mapToObj(at -> (long) END * s.partition() + at))
            .toList();
    return Set.copyOf(all).size() < all.size();
  }

  private static OffsetSpan span(int partition, long from, long to) {
    return new OffsetSpan(partition, from, to, from == 0, to == END, false);
  }

  private Partial partial(long source, OffsetSpan... spans) {
    return Toy.partial(new Partial.Header(ids++, source, Toy.FIRST_MS, List.of(spans)));
  }
}
