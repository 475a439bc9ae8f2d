package dev.weir.lab.tap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.Home;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Scanner;
import dev.weir.lab.tap.TappedRun.Letter;
import dev.weir.lab.tap.TappedRun.Post;
import dev.weir.lab.traffic.Bursts;
import dev.weir.lab.traffic.Load;
import dev.weir.lab.traffic.Scenario;
import dev.weir.lab.traffic.Traffic;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tap changes cost and nothing else: whatever it does, partials are what the log alone gives. */
class DigestsTest {

  private static final long WINDOW_MS = 2000;
  private static final int WINDOWS = 3;
  private static final Load LOAD = new Load(25_000, 1, 2, 3);
  private static final Job PACING = job(JobFile.defaultText());

  private static Budget onTarget(long timeMs) {
    return Budget.ON_TARGET;
  }

  /** Every kind of budget, changing in the middle of partials and windows. */
  private static Budget restless(long timeMs) {
    Budget full = Budget.ON_TARGET;
    return List.of(full, new Budget(1, 0.3), new Budget(0.5, 0.5), full, Budget.EXACT)
        .get((int) (timeMs / 340 % 5));
  }

  /** Short windows and a loose target, so that little traffic is a heavy load. */
  private static Job job(String text) {
    return JobFile.parse(
        text.replace("'10' SECOND", "'2' SECOND").replace("target: 1%", "target: 10%"));
  }

  private static Job breakdown(int rows) throws IOException {
    String text = Files.readString(Home.path().resolve("examples/pacing-breakdown.yaml"));
    return job(text.replaceAll("(?m)^rows_per_stratum:.*$", "") + "\nrows_per_stratum: " + rows);
  }

  private static Traffic traffic(String scenarios, long seed) {
    Set<Scenario> set =
        Arrays.stream(scenarios.split(",")).map(Scenario::valueOf).collect(Collectors.toSet());
    return new Traffic(LOAD, Bursts.step(3000, 1500, 3), set, seed);
  }

  private static double digestedShare(TappedRun run) {
    return (double) run.stats().digested() / (double) run.stats().events();
  }

  private static void assertSameAsTheLog(TappedRun run) {
    for (Scanner.Output output : run.outputs) {
      Scanner.Output again = run.replay(output.trail());
      assertThat(again.trail().toBytes()).isEqualTo(output.trail().toBytes());
      assertThat(again.partials().get(0).toBytes()).isEqualTo(output.partials().get(0).toBytes());
    }
    for (Result result : run.results) {
      assertThat(result.events()).isEqualTo(run.exact(result.windowMs(), PACING).events());
      assertThat(result.eventsMissing()).hasValue(0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REFERENCE",
        "BROKEN,DECOYS,ESCAPES",
        "HEAVY_TAIL,SPREAD_KEYS",
        "CHURN,FLOOD,CLUMPED"
      })
  void partialsAreThoseOfTheLogUnderEveryBudget(String scenarios) throws IOException {
    TappedRun run =
        new TappedRun(breakdown(32), traffic(scenarios, 1), 3, 1, DigestsTest::restless)
            .play(WINDOWS, Post.SOUND);

    assertThat(digestedShare(run)).isGreaterThan(0.2);
    assertSameAsTheLog(run);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSamplingReaderTakesNearlyEverythingFromSmallDigests(int producers) {
    TappedRun run =
        new TappedRun(PACING, traffic("REFERENCE", 2), producers, 2, DigestsTest::onTarget)
            .play(WINDOWS, Post.SOUND);

    assertThat(digestedShare(run)).isGreaterThan(0.8);
    assertThat((double) run.digestBytes / (double) run.inputBytes).isLessThan(0.15);
  }

  @Test
  void aTapNeedsMemoryForEachKeyAndNotForEachKeyInEachPartition() {
    Traffic spread =
        new Traffic(new Load(50_000, 1, 2, 16), Bursts.NONE, Set.of(Scenario.SPREAD_KEYS), 8);
    long fewerThanAllPairs = 1 << 20; // Room for 280 of the 768.
    TappedRun run =
        new TappedRun(PACING, spread, 12, 8, DigestsTest::onTarget, fewerThanAllPairs)
            .play(2 * WINDOWS, Post.SOUND);

    assertThat(digestedShare(run)).isGreaterThan(0.5);
    assertThat((double) run.digestBytes / (double) run.inputBytes).isLessThan(0.03);
    assertSameAsTheLog(run);
  }

  @Test
  void aReaderThatHasShedBlocksStillTakesDigests() {
    Budget desperate = new Budget(0.01, 0.05);
    Post notAtFirst =
        (producer, nowMs, digest) ->
            (nowMs - 100) % WINDOW_MS < 400 ? List.of() : List.of(new Letter(digest, 0));
    TappedRun run =
        new TappedRun(PACING, traffic("REFERENCE", 7), 4, 7, timeMs -> desperate)
            .play(WINDOWS, notAtFirst);

    assertThat(digestedShare(run)).isGreaterThan(0.6);
    assertSameAsTheLog(run);
  }

  @Test
  void aReaderThatIsBehindClosesEveryPartitionBeforeItFetchesAgain() {
    TappedRun run = behindAtTheClose(2 * WINDOW_MS + 100);

    assertThat(run.fetchedBeforeCloseMs).isLessThan(2 * WINDOW_MS);
    assertSameAsTheLog(run);
  }

  @Test
  void oneThatNeedsTheLogToCloseLeavesTheNextWindowUntilItHas() {
    TappedRun run = behindAtTheClose(2 * WINDOW_MS - 100);

    long published = run.results.stream().mapToLong(Result::events).sum();
    // One block in each partition, which is 20 ms of one producer's events.
    assertThat(run.stats().events() - published).isBetween(1L, 750L);
    assertSameAsTheLog(run);
  }

  /** The next window's start has no digests, as is usual while reservoirs are empty. */
  private static TappedRun behindAtTheClose(long digestsUntilMs) {
    Post post =
        (producer, nowMs, digest) ->
            nowMs < digestsUntilMs ? List.of(new Letter(digest, 0)) : List.of();
    return new TappedRun(PACING, traffic("SPREAD_KEYS", 8), 2, 8, DigestsTest::onTarget)
        .stalling(2 * WINDOW_MS - 200, 2 * WINDOW_MS + 700)
        .play(2, post);
  }

  @Test
  void aReaderWithCapacityToSpareIgnoresDigests() {
    TappedRun run =
        new TappedRun(PACING, traffic("REFERENCE", 3), 2, 3, timeMs -> Budget.EXACT)
            .play(2, Post.SOUND);

    assertThat(run.digestBytes).isPositive();
    assertThat(run.results).allMatch(result -> result.eventsDecoded() == result.events());
  }

  @Test
  void eventsWithoutKeysAreNotWorthADigest() {
    TappedRun run =
        new TappedRun(PACING, traffic("NO_KEYS", 4), 2, 4, DigestsTest::onTarget)
            .play(1, Post.SOUND);

    assertThat(run.digestBytes).isZero();
  }

  @Test
  void tapsThatCrashStallRepeatOrCorruptChangeNothing() {
    SplittableRandom random = new SplittableRandom(5);
    Post faulty =
        (producer, nowMs, digest) ->
            switch (producer) {
              case 0 -> List.of(); // It has no tap.
              case 1 -> nowMs < 3300 ? List.of(new Letter(digest, 0)) : List.of();
              case 2 ->
                  List.of(new Letter(digest, random.nextInt(4) == 0 ? random.nextInt(4000) : 0));
              case 3 ->
                  List.of(new Letter(digest, 0), new Letter(digest, 20), new Letter(digest, 2000));
              case 4 -> {
                digest[random.nextInt(digest.length)] ^= (byte) random.nextInt(2);
                yield List.of(new Letter(digest, 0));
              }
              default -> List.of(new Letter(digest, 0));
            };
    TappedRun run =
        new TappedRun(PACING, traffic("BROKEN", 5), 6, 5, DigestsTest::onTarget)
            .play(WINDOWS, faulty);

    assertThat(digestedShare(run)).isBetween(0.2, 0.8);
    assertSameAsTheLog(run);
  }

  @Test
  void windowsAreWholeAndOnTimeWhenEveryTapDiesAtThePeak() {
    Post dying =
        (producer, nowMs, digest) -> nowMs < 3900 ? List.of(new Letter(digest, 0)) : List.of();
    TappedRun run =
        new TappedRun(PACING, traffic("REFERENCE", 6), 2, 6, DigestsTest::onTarget)
            .play(WINDOWS, dying);

    assertThat(digestedShare(run)).isBetween(0.2, 0.8);
    assertSameAsTheLog(run);
  }

  @Test
  void boundsCoverWithTapReaderAndMergerAllShedding() throws IOException {
    Job job = breakdown(32);
    Job unbounded = breakdown(100_000);
    Map<String, int[]> coveredOfAll = new HashMap<>();
    Post oneUntapped =
        (producer, nowMs, digest) -> producer == 0 ? List.of() : List.of(new Letter(digest, 0));
    for (int seed = 0; seed < 4; seed++) {
      Budget budget = new Budget(seed % 2 == 0 ? 1 : 0.5, 0.5);
      TappedRun run =
          new TappedRun(job, traffic("HEAVY_TAIL,BROKEN_DEAR", seed), 3, seed, timeMs -> budget)
              .play(WINDOWS, oneUntapped);
      assertThat(digestedShare(run)).isGreaterThan(0.2);
      for (Result result : run.results) {
        assertThat(result.eventsUnopened() > 0).isEqualTo(budget.blockKeep() < 1);
        score(result, run.exact(result.windowMs(), unbounded), coveredOfAll);
      }
    }

    assertThat(coveredOfAll).hasSize(job.queries().size());
    coveredOfAll.forEach(
        (query, count) -> assertThat((double) count[0] / count[1]).as(query).isGreaterThan(0.95));
  }

  /** Counts only bounds that are not exact, which are the ones that could be wrong. */
  private static void score(Result result, Result truth, Map<String, int[]> coveredOfAll) {
    for (int query = 0; query < result.answers().size(); query++) {
      Map<List<String>, List<Bound>> exact = new HashMap<>();
      truth.answers().get(query).rows().forEach(row -> exact.put(row.group(), row.measures()));
      Result.Answer answer = result.answers().get(query);
      int[] count = coveredOfAll.computeIfAbsent(answer.query().name(), name -> new int[2]);
      for (Result.Row row : answer.rows()) {
        Bound spend = row.measures().get(0);
        Bound actual = exact.get(row.group()).get(0);
        assertThat(actual.isExact()).isTrue();
        boolean covers = spend.low() <= actual.estimate() && actual.estimate() <= spend.high();
        assertThat(covers || !spend.isExact()).as("an exact answer is right").isTrue();
        count[0] += covers && !spend.isExact() ? 1 : 0;
        count[1] += spend.isExact() ? 0 : 1;
      }
    }
  }
}
