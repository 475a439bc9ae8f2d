package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Misreading;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.step.Step;
import dev.weir.gateway.step.StepMark;
import dev.weir.gateway.step.StepSweeper;
import dev.weir.gateway.step.StepTotals;
import dev.weir.gateway.store.OldData;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.GroupTotal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StepSweeperTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 3_600_000;

  private static final class Table implements StepSweeper.Table {
    final Map<String, StepTotals> steps = new TreeMap<>();
    final Map<String, StepMark> marks = new HashMap<>();
    final List<StepTotals> written = new ArrayList<>();
    final List<Long> unbounded = new ArrayList<>();
    int writes;

    @Override
    public Optional<StepMark> markOf(Step step) {
      return Optional.ofNullable(marks.get(step.id()));
    }

    @Override
    public void write(StepTotals totals, StepMark mark) {
      writes++;
      written.add(totals);
      steps.put(totals.step().id(), totals);
      confirm(totals.step(), mark);
    }

    @Override
    public void confirm(Step step, StepMark mark) {
      marks.put(step.id(), mark);
    }

    @Override
    public void dropBounds(Step step, StepMark mark) {
      unbounded.add(step.startMs());
      confirm(step, mark);
    }
  }

  private final Log log = new Log(1);
  private final ResultStore store = log.store(Long.MAX_VALUE);
  private final Table table = new Table();

  /** By window, each campaign's true spend. */
  private final List<Map<String, Long>> truth = new ArrayList<>();

  private final Map<ResultLocation, ShardResult> kafka = new HashMap<>();
  private long nowMs;

  @ParameterizedTest
  @ValueSource(longs = {20_000, MINUTE, 15 * MINUTE, HOUR})
  void stepsHoldTheTruthThroughoutAndEndAsItThroughRecountsCorrectionsAndRestarts(long stepMs) {
    Random random = new Random(stepMs);
    store.readOldRowsFrom((wanted, found) -> wanted.stream().map(kafka::get).forEach(found));
    StepSweeper sweeper = new StepSweeper(store, "pacing", stepMs, table);
    List<Runnable> owed = new ArrayList<>();
    for (int nth = 0; nth < 230; nth++) {
      publish(nth, random, owed);
      while (!owed.isEmpty() && random.nextInt(5) == 0) {
        owed.remove(random.nextInt(owed.size())).run();
      }
      sweeper = random.nextInt(20) == 0 ? new StepSweeper(store, "pacing", stepMs, table) : sweeper;
      sweeper.sweep(nowMs += WINDOW);
      table.written.forEach(this::assertHoldsTheTruth);
      table.written.clear();
    }
    owed.forEach(Runnable::run);
    settle(sweeper);
    assertIsTheTruth(stepMs);

    for (int nth : new int[] {3, 200, 3}) {
      truth.get(nth).merge("straggler", 7L, Long::sum);
      OldData.addRecount(
          store,
          saved(
              exact(nth)
                  .with("stragglers_included", truth.get(nth).get("straggler"))
                  .correction()));
      settle(sweeper);
      assertIsTheTruth(stepMs);
    }
    int writes = table.writes;
    settle(new StepSweeper(store, "pacing", stepMs, table));
    assertThat(table.writes).as("a restart writes nothing again").isEqualTo(writes);
  }

  /** A window is exact, or sampled, or lacks input, or comes late. What mends it is owed. */
  private void publish(int nth, Random random, List<Runnable> owed) {
    Map<String, Long> spend = new TreeMap<>();
    random
        .ints(4, 0, 12)
        .forEach(campaign -> spend.put("c" + campaign, 100L + random.nextInt(900)));
    truth.add(spend);
    Log.Draft draft = log.window(nth, 0);
    switch (random.nextInt(12)) {
      case 0 -> {
        spend.forEach(
            (campaign, its) ->
                draft.row(campaign, "east", Log.bound(its, its - 50, its + 50), 1, 0));
        store.add(saved(draft.commit()));
        owed.add(() -> OldData.addRecount(store, saved(exact(nth).recount())));
      }
      case 1 -> {
        store.add(saved(draft.missingInput().commit()));
        owed.add(() -> OldData.addRecount(store, saved(exact(nth).recount())));
      }
      case 2 -> owed.add(() -> store.add(saved(exact(nth).commitAfter(MINUTE))));
      default -> store.add(saved(exact(nth).commit()));
    }
  }

  private ShardResult saved(ShardResult result) {
    kafka.put(result.location(), result);
    return result;
  }

  private Log.Draft exact(int nth) {
    Log.Draft draft = log.window(nth, 0);
    truth.get(nth).forEach((campaign, spend) -> draft.row(campaign, "east", spend));
    return draft;
  }

  private void settle(StepSweeper sweeper) {
    for (int round = 0; round < 2; round++) {
      while (sweeper.sweep(nowMs += HOUR)) {}
    }
  }

  private Map<String, Long> truthOf(long fromMs, long toMs) {
    Map<String, Long> spend = new TreeMap<>();
    IntStream.range(0, truth.size())
        .filter(nth -> fromMs <= START + nth * WINDOW && START + nth * WINDOW < toMs)
        .forEach(
            nth ->
                truth.get(nth).forEach((campaign, its) -> spend.merge(campaign, its, Long::sum)));
    return spend;
  }

  private static Map<String, ServedBound> spendOf(StepTotals totals) {
    Map<String, ServedBound> spend = new TreeMap<>();
    totals.forEach(row -> spend.put(row.group().value(0), row.bounds().get(0)));
    return spend;
  }

  private void assertHoldsTheTruth(StepTotals totals) {
    Map<String, ServedBound> spend = spendOf(totals);
    truthOf(totals.step().fromMs(), totals.step().toMs())
        .forEach(
            (campaign, its) -> {
              ServedBound bound = spend.getOrDefault(campaign, totals.absent().bounds().get(0));
              assertThat((double) its).isBetween(bound.low(), bound.high());
            });
  }

  private void assertIsTheTruth(long stepMs) {
    long endMs = START + truth.size() * WINDOW;
    assertThat(table.steps).hasSize((int) ((endMs - START + stepMs - 1) / stepMs));
    for (StepTotals totals : table.steps.values()) {
      Step step = totals.step();
      Map<String, ServedBound> expected = new TreeMap<>();
      truthOf(step.startMs(), step.startMs() + stepMs)
          .forEach((campaign, its) -> expected.put(campaign, exactly((double) its)));
      assertThat(spendOf(totals)).isEqualTo(expected);
      assertThat(totals.absent().bounds().get(0).orZero()).isEqualTo(exactly(0));
      assertThat(table.marks.get(step.id()).isComplete()).isEqualTo(step.endMs() <= endMs);
    }
  }

  private static ServedBound exactly(double value) {
    return new ServedBound(value, value, value);
  }

  @Test
  void anHourThatGrowsIsWrittenEveryFiveMinutesAndAtOnceWhenItIsComplete() {
    StepSweeper sweeper = new StepSweeper(store, "pacing", HOUR, table);
    for (int nth = 0; nth < 360; nth++) {
      store.add(log.window(nth, 0).row("a", "east", 1).commit());
      sweeper.sweep(nowMs += WINDOW);
    }

    assertThat(table.writes).isEqualTo(13);
    assertThat(table.steps.values())
        .singleElement()
        .satisfies(hour -> assertThat(spendOf(hour)).containsEntry("a", exactly(360)));
  }

  @Test
  void aStepOfFarMoreGroupsThanOneAnswerMayHaveIsWrittenWhole() {
    ResultStore small = log.store(16 << 20);
    for (int nth = 0; nth < 2; nth++) {
      Log.Draft draft = log.window(nth, 0);
      IntStream.range(0, 20_000).forEach(campaign -> draft.row("c" + campaign, "east", campaign));
      small.add(draft.commit());
    }

    settle(new StepSweeper(small, "pacing", 2 * WINDOW, table));

    StepTotals totals = table.steps.values().iterator().next();
    assertThat(totals.groups()).isEqualTo(20_000);
    assertThat(spendOf(totals))
        .hasSize(20_000)
        .allSatisfy(
            (campaign, spend) ->
                assertThat(spend)
                    .isEqualTo(exactly(2.0 * Integer.parseInt(campaign.substring(1)))));
  }

  @Test
  void aStepIsNotReplacedByAStoreThatHasLostSomeOfItsWindows() {
    List<ShardResult> results =
        IntStream.range(0, 6)
            .mapToObj(nth -> log.window(nth, 0).row("a", "east", 1).commit())
            .toList();
    results.forEach(store::add);
    settle(new StepSweeper(store, "pacing", MINUTE, table));
    ResultStore poorer = log.store(Long.MAX_VALUE);
    results.subList(2, 6).forEach(poorer::add);

    settle(new StepSweeper(poorer, "pacing", MINUTE, table));

    assertThat(table.writes).isOne();
  }

  @Test
  void aChangeOfTheGroupsDividesAStepAndAChangeOfTheTargetDoesNot() {
    store.add(log.window(0, 0).row("a", "east", 1).commit());
    log.change(store, 1, text -> text.replace("target: 1%", "target: 2%"));
    store.add(log.window(1, 0).row("a", "east", 2).commit());
    log.change(store, 2, text -> text.replace("campaign_id, region", "campaign_id"));
    var measures =
        Map.of(
            "spend",
            Log.exact(4),
            "impressions",
            Log.exact(1),
            "clicks",
            Log.exact(0),
            "ctr",
            Log.exact(0));
    store.add(log.window(2, 0).row(Map.of("campaign_id", "a"), measures).commit());

    settle(new StepSweeper(store, "pacing", HOUR, table));

    assertThat(table.steps.values())
        .map(
            its ->
                List.of(
                    its.step().fromMs() - START,
                    its.fields().size(),
                    spendOf(its).get("a"),
                    its.step().isOver()))
        .containsExactly(
            List.of(0L, 2, exactly(3), true), List.of(2 * WINDOW, 1, exactly(4), false));
  }

  @Test
  void aBreakdownsStepGoesOnOnceItsFirstWindowsAreForgotten() {
    int windows = (int) (2 * HOUR / WINDOW);
    for (int nth = 0; nth < windows; nth++) {
      store.add(log.window(nth, 0).row("c1", "east", 5).commit());
      store.add(log.window(nth, 0).phone("c1", Log.exact(5)).commit());
    }

    settle(new StepSweeper(store, "pacing_by_device", 24 * HOUR, table));

    List<GroupTotal> totals = new ArrayList<>();
    table.steps.values().forEach(step -> step.forEach(totals::add));
    assertThat(totals).map(total -> total.bounds().get(0).high()).containsExactly(5.0 * windows);
  }

  /** The news comes while no export runs, and the next one finds the single windows deleted. */
  @ParameterizedTest
  @CsvSource({"nothing, false", "correction, true", "misreading, true"})
  void stepsWhoseWindowsAreGoneLoseTheirBoundsOnlyIfTheirQuarterHourChanges(
      String news, boolean dropsFirst) {
    int quarterHour = (int) (15 * MINUTE / WINDOW);
    IntStream.range(0, quarterHour)
        .forEach(nth -> store.add(log.window(nth, 0).row("a", "east", 1).commit()));
    settle(new StepSweeper(store, "pacing", 5 * MINUTE, table));
    if (news.equals("correction")) {
      store.addRecount(
          log.window(1, 0).row("a", "east", 9).with("stragglers_included", 8).correction());
    } else if (news.equals("misreading")) {
      var span = new UnverifiedWindows.Span(1, "pacing", 0, START + WINDOW, Misreading.WRONG_ROW);
      store.disbelieve(new UnverifiedWindows(List.of(span), Set.of()));
    }
    IntStream.range(quarterHour, 6 * quarterHour)
        .forEach(nth -> store.add(log.window(nth, 0).row("a", "east", 1).commit()));

    settle(new StepSweeper(store, "pacing", 5 * MINUTE, table));
    settle(new StepSweeper(store, "pacing", 5 * MINUTE, table));

    assertThat(table.unbounded).isEqualTo(dropsFirst ? List.of(START) : List.of());
  }
}
