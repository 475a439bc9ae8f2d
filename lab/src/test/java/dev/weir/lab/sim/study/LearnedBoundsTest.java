package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.control.Plans;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import dev.weir.core.merge.Answering;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import dev.weir.lab.sim.model.EventBlock;
import dev.weir.lab.sim.model.Jobs;
import dev.weir.lab.sim.model.Packed;
import dev.weir.lab.sim.model.PackedDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** What a merger makes of small, hand-made logs in which blocks were skipped. */
class LearnedBoundsTest {

  private static final int BLOCKS = 200;
  private static final int BLOCK_EVENTS = 200;
  private static final int EVENTS = BLOCKS * BLOCK_EVENTS;
  private static final int PARTIALS = 10;
  private static final long PRICE = 2_000;
  private static final int SPEND = 0;

  /** Gives the next event of a block. */
  private interface Events {
    long next(int block);
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private Layout layout = new Layout(Jobs.pacing(95));
  private Merger merger = merger(Ledger.startingAt(Jobs.START_MS));
  private long windowMs = Jobs.START_MS;
  private long sent;

  @Test
  void aGroupWhosePartitionWasReadInFullIsTightButNotExact() {
    read(0, ofCampaigns(0, 4), block -> 1);
    read(1, ofCampaigns(4, 4), block -> 0.05);
    Result result = publish().result();

    assertThat(rows(result)).allMatch(row -> row.basis() == Result.Basis.EXTRAPOLATED);
    assertThat(spend(result, 0).isWithin(0.002)).isTrue();
    assertThat(spend(result, 0).isExact()).isFalse();
    assertThat(spend(result, 4).isWithin(0.02)).isFalse();
    assertThat(spend(result, 4).isWithin(0.3)).isTrue();
  }

  @Test
  void withSpreadKeysAGroupMayHaveEventsWhereItWasNeverSeen() {
    read(0, block -> event(random.nextInt(1000) == 0 ? 9 : random.nextInt(4), PRICE), block -> 1);
    read(1, ofCampaigns(0, 4), block -> 0.05);
    Bound rare = spend(publish().result(), 9);

    assertThat(rare.high()).isGreaterThan(rare.estimate() + 30 * PRICE);
  }

  @Test
  void whatWasReadForCertainStandsInWhenNoBlockWasOpened() {
    read(0, ofCampaigns(0, 4), block -> block < BLOCKS - 4 ? 1 : 1e-9);
    Result result = publish().result();

    assertThat(result.eventsUnopened()).isEqualTo(4 * BLOCK_EVENTS);
    assertThat(result.eventsMissing()).hasValue(0);
    assertThat(total(result)).isCloseTo(EVENTS * PRICE, withinPercentage(1e-6));
    assertThat(spend(result, 0).isWithin(0.03)).isTrue();
    assertThat(spend(result, 0).isWithin(0.019)).as("the last 2%% may hold nothing").isFalse();
  }

  @Test
  void aPartitionOfWhichNothingWasReadIsMissingInput() {
    read(0, ofCampaigns(0, 4), block -> 1);
    read(1, ofCampaigns(0, 4), block -> 1e-9);
    Result result = publish().result();

    assertThat(result.events()).isEqualTo(2 * EVENTS);
    assertThat(result.eventsMissing()).hasValue(EVENTS);
    assertThat(result.eventsUnopened()).isZero();
    assertThat(total(result)).isEqualTo(EVENTS * PRICE);
    assertThat(spend(result, 0).high()).isGreaterThan(EVENTS * 1e6);
    assertThat(rows(result)).allMatch(row -> row.reasons().contains(Result.Reason.MISSING_INPUT));
  }

  @Test
  void anOutlierIsRememberedByAMergerThatStartsFromTheLedger() {
    Bound before = spend(skipPlainWindow().result(), 0);
    Events oneDearBlock = block -> event(random.nextInt(4), block == 99 ? 1_000_000 : PRICE);
    read(0, oneDearBlock, block -> block == 99 ? 1 - 1e-9 : 0.2);
    publish();
    assertThat(merger.ledger().outliers().residuals()).isNotEmpty();

    merger = merger(Ledger.parse(merger.ledger().toBytes()).orElseThrow());
    Merger.Draft after = skipPlainWindow();

    assertThat(spend(after.result(), 0).high()).isGreaterThan(2 * before.high());
    Decision recorded = Decision.parse(merger.decide(after, 0).toBytes()).orElseThrow();
    assertThat(Answering.result(layout, recorded.windowMs(), 0, after.sums(), recorded.doubts()))
        .isEqualTo(after.result());
  }

  @Test
  void lightTailsLeaveNothingToRemember() {
    for (int window = 0; window < 5; window++) {
      skipPlainWindow();
    }

    assertThat(merger.ledger().outliers().residuals()).isEmpty();
  }

  @Test
  void theStrataOfAGroupAreAddedBlockByBlock() {
    use(Jobs.byCampaign(95));
    // Each region's share of a block varies widely, but together they always fill it.
    read(0, block -> Packed.withGroup(event(0, PRICE), 0, block * block % 7), block -> 0.2);
    Bound spend = spend(publish().result(), 0);

    assertThat(spend.estimate()).isCloseTo(EVENTS * PRICE, withinPercentage(1e-6));
    assertThat(spend.isWithin(0.005)).isTrue();
  }

  @Test
  void aJobMayAskForTheWorstCase() {
    use(Jobs.pacingForTheWorstCase(95));
    Result result = skipPlainWindow().result();

    assertThat(spend(result, 0).high()).isGreaterThan(10 * BLOCK_EVENTS * 1e6);
  }

  @Test
  void unlistedKeepsTheWorstCase() {
    Result result = skipPlainWindow().result();

    assertThat(result.answers().get(0).unlisted().get("spend").together())
        .isEqualTo(result.eventsUnopened() * 1e6);
  }

  @Test
  void thePlanCountsSkippedEventsWhereTheyWere() {
    read(0, ofCampaigns(0, 1), block -> 1);
    read(1, ofCampaigns(0, 1), block -> 0.1);

    assertThat(publish().sums().strata().iterator().next().largestShare())
        .isCloseTo(0.5, withinPercentage(1));
  }

  private Merger.Draft skipPlainWindow() {
    read(0, ofCampaigns(0, 4), block -> 0.2);
    return publish();
  }

  private void use(Job job) {
    layout = new Layout(job);
    merger = merger(Ledger.startingAt(Jobs.START_MS));
  }

  private Merger merger(Ledger ledger) {
    return new Merger(layout, new Merger.Settings(0, false, 1000, 1 << 30), ledger, 1, 0);
  }

  private Events ofCampaigns(int first, int count) {
    return block -> event(first + random.nextInt(count), PRICE);
  }

  private static long event(int campaign, long cost) {
    return Packed.withGroup(Packed.withCost(0, cost), campaign, 0);
  }

  private void read(int partition, Events events, IntToDoubleFunction keep) {
    var setup =
        new Scanner.Setup(layout, new PackedDecoder(layout.job()), windowMs, 1, (p, o, why) -> {});
    Scanner scanner = new Scanner(setup, partition);
    for (int partial = 0; partial < PARTIALS; partial++) {
      long from = (long) partial * EVENTS / PARTIALS;
      scanner.begin(windowMs, from, 1000, new Plans(layout, 1));
      for (int i = 0; i < BLOCKS / PARTIALS; i++) {
        int block = partial * BLOCKS / PARTIALS + i;
        long[] packed = new long[BLOCK_EVENTS];
        Arrays.setAll(packed, event -> events.next(block));
        scanner.offer(
            new EventBlock((long) block * BLOCK_EVENTS, windowMs, packed, false),
            new Budget(keep.applyAsDouble(block), Double.POSITIVE_INFINITY));
      }
      long to = from + EVENTS / PARTIALS;
      Span span = new Span(sent, windowMs, partition, from, to, from == 0, to == EVENTS, false);
      byte[] bytes = scanner.finish(span).partials().get(0).toBytes();
      merger.accept(Partial.parse(bytes).orElseThrow(), sent++, 0);
    }
  }

  private Merger.Draft publish() {
    Merger.Draft draft = merger.draft(windowMs);
    merger.settle(merger.ledgerWith(windowMs), 0);
    windowMs += Jobs.WINDOW_MS;
    return draft;
  }

  private static List<Result.Row> rows(Result result) {
    return result.answers().get(0).rows();
  }

  private static double total(Result result) {
    return rows(result).stream().mapToDouble(row -> row.measures().get(SPEND).estimate()).sum();
  }

  private static Bound spend(Result result, int campaign) {
    return rows(result).stream()
        .filter(row -> row.group().get(0).equals("c000" + campaign))
        .findAny()
        .orElseThrow()
        .measures()
        .get(SPEND);
  }
}
