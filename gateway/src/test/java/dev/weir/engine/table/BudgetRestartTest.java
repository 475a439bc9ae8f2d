package dev.weir.engine.table;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.engine.InputFindings.BudgetFault;
import dev.weir.engine.InputFindings.UnjudgedBudget;
import dev.weir.gateway.Log;
import dev.weir.gateway.budget.Alert;
import dev.weir.gateway.budget.BudgetTable;
import dev.weir.gateway.budget.BudgetView;
import dev.weir.gateway.budget.BudgetWatch;
import dev.weir.gateway.budget.Budgets;
import dev.weir.gateway.budget.Standing;
import dev.weir.gateway.budget.TableFeed;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.probe.TopicEnds;
import dev.weir.query.JobFile;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.TableHistory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Gateways that read a budget's table from its real history, with a topic and a clock in memory.
 */
class BudgetRestartTest {

  private static final Job JOB =
      JobFile.parse(
          JobFile.read(Path.of("..", "examples", "pacing-breakdown.yaml"))
              + """
              tables:
                t: {topic: t, columns: {campaign_id: {type: text}, most: {type: integer}}}
              budgets:
                b: {query: pacing, measure: spend, table: t, by: campaign_id, limit: most, period: day, notify_at: [100%]}
              """);
  private static final FollowedTable TABLE =
      FollowedTable.ofBudget(JOB, JOB.budgets().get(0)).orElseThrow();

  /** In the past, since a load dates no change later than the real time. */
  private static final long MIDNIGHT_MS = 1_700_006_400_000L;

  private static final long TICK_MS = 500;
  private static final int CAMPAIGNS = 6;

  /** By each campaign, on the day that ends at that midnight. */
  private static final int SPENT = 500;

  private final Log log = new Log(1, MIDNIGHT_MS - 60_000, JOB);
  private final ResultStore store = log.storeOfOwnJob();
  private TableSimulation site;

  private final class Gateway {
    private final TableHistory history;
    private final Budgets budgets;
    private TableFeed feed;
    private int next = (int) site.history.chapter().offset();

    Gateway() {
      budgets = new Budgets(store, (table, empty) -> feed = new TableFeed(table, empty));
      budgets.all();
      history = new TableHistory(TABLE, next, false);
      feed.follow(history);
    }

    /** By campaign, whether its row is safe. Empty while it refuses to answer. */
    Map<String, Boolean> tick() {
      var answer = site.topic.askForEnds();
      if (!answer.isCompletedExceptionally()) {
        TopicEnds ends = answer.join();
        feed.look(site.nowMs, ends.topicId(), ends.written());
      }
      next = site.replay(next, history);
      feed.update(site.nowMs);
      Map<String, Boolean> rows = new TreeMap<>();
      if (feed.table().isPresent()) {
        BudgetView view = budgets.view("b").orElseThrow();
        for (Standing row : view.standingsOf(view.table().select(GroupFilter.ALL), false)) {
          rows.put(row.group().value(0), row.isSafe() && !view.hasStaleTable(site.nowMs));
        }
      }
      return rows;
    }

    List<Alert> alerts() {
      tick();
      List<Alert> found = new ArrayList<>();
      new BudgetWatch(budgets, found::add).step(site.nowMs, 0);
      return found;
    }

    List<Double> alertedLimits() {
      return alerts().stream().map(Alert::limit).toList();
    }

    List<BudgetFault> faults() {
      tick();
      var watch = new BudgetWatch(budgets, alert -> {});
      watch.step(site.nowMs, 0);
      return watch.findings().stream().map(UnjudgedBudget::fault).toList();
    }
  }

  private void begin(StepComposer.Sizes sizes, FollowedTable table) {
    site = new TableSimulation(sizes);
    site.nowMs = MIDNIGHT_MS - 60_000;
    site.changeTo(table);
    Log.Draft window = log.window(0, 0);
    IntStream.range(0, CAMPAIGNS).forEach(nth -> window.row("c" + nth, "east", SPENT));
    store.add(window.commit());
  }

  private void write(String key, String campaign, int limit) {
    String value = "{'campaign_id':'%s','most':%d}".formatted(campaign, limit);
    site.topic.write(key, value, site.nowMs + site.skewMs);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("weir.budgetSeeds", 120));
  }

  /** A limit of -1 stands for a record that cannot be read. */
  private record Row(String campaign, int limit) {}

  @ParameterizedTest
  @MethodSource("seeds")
  void oneThatRestartsAtAnyMomentIsNeverSafeWhereOneThatKeptRunningIsNot(int seed) {
    var random = new SplittableRandom(seed);
    boolean keysNameRows = seed % 2 == 0;
    begin(new StepComposer.Sizes(64 << random.nextInt(5), 100, 1000), TABLE);
    site.topic.stamps = seed % 3 == 0 ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME;
    site.skewMs = seed % 3 == 0 ? 0 : random.nextInt(-40_000, 40_000);
    Map<String, Row> model = new LinkedHashMap<>();
    Map<String, Long> lastAllowedMs = new HashMap<>();
    var running = new Gateway();
    var restarted = new Gateway();
    long transactionEndsMs = 0;
    long outageEndsMs = 0;
    int safeRows = 0;

    for (int tick = 0; tick < 900; tick++) {
      boolean isHeld = site.nowMs < transactionEndsMs;
      int event = tick < 2 * CAMPAIGNS ? 0 : random.nextInt(300);
      if (event < 40) {
        change(random, keysNameRows, tick < 2 * CAMPAIGNS ? 0 : event, model);
      } else if (event < 42 && !isHeld) {
        transactionEndsMs = site.nowMs + random.nextInt(80_000);
      } else if (event == 42) {
        outageEndsMs = site.nowMs + random.nextInt(50_000);
      } else if (event < 46 && !isHeld) {
        site.topic.compact(site.nowMs);
      } else if (event == 46 && !isHeld && seed % 4 < 2) {
        site.topic.trim(site.nowMs + site.skewMs - random.nextInt(30_000));
      }
      site.topic.setTransactionOpen(site.nowMs < transactionEndsMs);
      allowedBy(model).forEach(campaign -> lastAllowedMs.put(campaign, site.nowMs));
      if (site.nowMs < outageEndsMs) {
        site.stall(TICK_MS, /* leadersAnswer= */ true);
      } else {
        site.run(TICK_MS);
      }
      restarted = random.nextInt(10) == 0 ? new Gateway() : restarted;

      Map<String, Boolean> ofRunning = running.tick();
      for (var row : restarted.tick().entrySet()) {
        if (row.getValue()) {
          safeRows++;
          assertThat(ofRunning).as("at tick %d", tick).containsEntry(row.getKey(), true);
        }
      }
      for (var row : ofRunning.entrySet()) {
        if (row.getValue()) {
          assertThat(site.nowMs - lastAllowedMs.getOrDefault(row.getKey(), 0L))
              .as("since %s last had a limit that it had not spent, at tick %d", row, tick)
              .isLessThanOrEqualTo(BudgetTable.STALE_MS + 2 * TICK_MS);
        }
      }
    }

    site.topic.setTransactionOpen(false);
    site.run(20_000);
    assertThat(new Gateway().tick()).isEqualTo(running.tick());
    assertThat(safeRows).isPositive();
  }

  private void change(
      SplittableRandom random, boolean keysNameRows, int kind, Map<String, Row> model) {
    String campaign = "c" + random.nextInt(CAMPAIGNS);
    String key = keysNameRows ? campaign : campaign + "/" + random.nextInt(2);
    if (kind < 32) {
      int limit = (random.nextInt(3) == 0 ? 0 : SPENT) + 1 + random.nextInt(50);
      write(key, campaign, limit);
      model.remove(key);
      model.put(key, new Row(campaign, limit));
    } else if (kind < 36) {
      site.topic.write(key, null, site.nowMs + site.skewMs);
      model.remove(key);
    } else if (model.remove(key) != null) {
      site.topic.write(key, kind < 38 ? "{'most':" : "{'most':'x'}", site.nowMs + site.skewMs);
      model.put(key, new Row(campaign, -1));
    }
  }

  /** The campaigns whose last row may allow spending. An unreadable one may have been anything. */
  private static List<String> allowedBy(Map<String, Row> model) {
    Map<String, Integer> limits = new HashMap<>();
    model.values().forEach(row -> limits.put(row.campaign, row.limit));
    return limits.keySet().stream()
        .filter(campaign -> limits.get(campaign) > SPENT || limits.get(campaign) < 0)
        .toList();
  }

  @Test
  void aRowOutlastsItsRecordAndARestart() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    write("c0", "c0", 100);
    site.run(5000);
    site.topic.trim(Long.MAX_VALUE);
    site.stop(60_000);
    write("c1", "c1", 900);
    site.run(5000);

    assertThat(new Gateway().tick()).isEqualTo(Map.of("c0", false, "c1", true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'campaign_id':'c0','most':", "{'campaign_id':[],'most':900}"})
  void aRecordThatNamesNoGroupLeavesItsKeysRowBad(String value) {
    begin(StepComposer.Sizes.USUAL, TABLE);
    write("older", "c0", 900);
    write("id", "c0", 901);
    site.run(5000);
    site.topic.write("id", value, site.nowMs);
    site.run(5000);

    assertThat(new Gateway().tick()).isEqualTo(Map.of("c0", false));
  }

  @Test
  void halfASurrogatePairNamesTheGroupThatItDoesInAnEvent() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    write("half", "\\ud83cx", 900);
    write("whole", "\\ud83c\\udf4e", 900);
    site.run(5000);

    assertThat(new Gateway().tick()).containsOnlyKeys("\ufffdx", "\ud83c\udf4e");
  }

  @Test
  void aDeletedTopicLeavesNoRowSafeUntilItIsFilledAgain() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    write("c0", "c0", 900);
    site.run(5000);
    site.topic.setDenied(true);
    site.run(5000);
    site.topic.makeAgain();
    var gateway = new Gateway();
    gateway.tick();
    site.run(10_000);
    assertThat(gateway.tick()).isEqualTo(Map.of("c0", false));

    write("c0", "c0", 900);
    site.run(5000);
    assertThat(gateway.tick()).isEqualTo(Map.of("c0", true));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 17_000})
  void aTopicThatIsReadAgainBringsBackNoSupersededLimit(int outageMs) {
    begin(new StepComposer.Sizes(64, 1 << 20, 1 << 20), TABLE);
    write("c0", "c0", 99);
    write("c1", "c1", 9000);
    IntStream.range(0, 300).forEach(nth -> write("c2", "c2", 1000 + nth));
    write("c0", "c0", 9000);
    write("c1", "c1", 100);
    write("c3", "c3", 9000);
    site.run(20_000);
    var gateway = new Gateway();
    assertThat(gateway.tick()).containsEntry("c0", true).containsEntry("c1", false);

    site.stop(outageMs);
    site.topic.cutBack(1);
    write("c4", "c4", 9000);
    for (int tick = 0; tick < 200; tick++) {
      site.run(100);
      assertThat(gateway.tick()).containsEntry("c1", false);
      assertThat(gateway.alertedLimits()).doesNotContain(99.0);
    }

    assertThat(gateway.tick()).isEqualTo(Map.of("c0", true, "c1", false, "c2", true, "c4", true));
  }

  private void publishPastMidnight() {
    IntStream.range(1, 8).forEach(nth -> store.add(log.window(nth, 0).commit()));
  }

  @Test
  void aSlowClockCannotDateALimitBeforeTheLastLookThatDidNotFindIt() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    site.topic.stamps = TimestampType.CREATE_TIME;
    write("c0", "c0", 10_000);
    site.run(70_000);
    site.skewMs = -15_000;
    write("c0", "c0", 100);
    site.run(5000);
    publishPastMidnight();

    assertThat(new Gateway().alertedLimits()).isEmpty();
  }

  @Test
  void aDayKeepsItsLimitThoughTheNextCameWhileNoGatewayRan() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    site.topic.stamps = TimestampType.CREATE_TIME;
    write("c0", "c0", 400);
    site.run(5000);
    site.stop(60_000);
    write("c0", "c0", 300);
    site.run(5000);
    publishPastMidnight();

    assertThat(new Gateway().alertedLimits()).containsExactly(400.0);
  }

  /** The change is stamped 10 s before midnight, and is found after it. */
  @ParameterizedTest
  @CsvSource({
    "CREATE_TIME, 10000, 100, 100 maybe",
    "CREATE_TIME, 400, 10000, 400 maybe",
    "CREATE_TIME, 400, 300, 300 maybe;400 maybe",
    "LOG_APPEND_TIME, 10000, 100, 100 surely",
    "LOG_APPEND_TIME, 400, 10000, ''"
  })
  void aLimitThatOnlyAProducersStampPutsBeforeMidnightIsNotSureToBeThatDays(
      TimestampType stamps, int before, int after, String wanted) {
    begin(StepComposer.Sizes.USUAL, TABLE);
    site.topic.stamps = stamps;
    write("c0", "c0", before);
    site.run(5000);
    site.stop(45_000);
    write("c0", "c0", after);
    site.stop(20_000);
    site.run(5000);
    publishPastMidnight();

    assertThat(
            new Gateway()
                .alerts().stream()
                    .map(its -> (int) its.limit() + (its.isSure() ? " surely" : " maybe"))
                    .collect(joining(";")))
        .isEqualTo(wanted);
  }

  @Test
  void norIsItOnceTheHistoryHasStatedItsRowsAgain() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    site.topic.stamps = TimestampType.CREATE_TIME;
    site.run(5000);
    site.stop(45_000);
    write("c0", "c0", 100);
    site.stop(86_400_000);
    site.run(10_000);
    publishPastMidnight();

    assertThat(site.history.chapter().offset()).isPositive();
    assertThat(new Gateway().alerts()).noneMatch(Alert::isSure);
  }

  @Test
  void aGatewayThatLostItsHistorySaysThatExpiredRowsMayBeLacking() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    write("c0", "c0", 100);
    site.run(5000);
    write("c1", "c1", 900);
    site.loseHistory();
    site.run(5000);
    assertThat(new Gateway().faults()).isEmpty();

    site.topic.trim(site.nowMs - 6000);
    site.loseHistory();
    site.run(5000);

    assertThat(new Gateway().tick()).isEqualTo(Map.of("c1", true));
    assertThat(new Gateway().faults()).containsExactly(BudgetFault.LACKING_ROWS);
  }

  @Test
  void norIsARowSafeWhoseCutMayHaveExpiredInAnotherPartition() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    site.topic.addPartition();
    write("a", "c0", 900);
    site.run(5000);
    write("b", "c0", 100);
    site.run(5000);
    site.topic.trim(Math.floorMod(site.topic.hash.applyAsInt("b"), 2), Long.MAX_VALUE);
    site.loseHistory();
    site.run(5000);
    var gateway = new Gateway();
    gateway.tick();
    site.run(10_000);
    assertThat(gateway.tick()).isEqualTo(Map.of("c0", false));
    assertThat(gateway.faults()).contains(BudgetFault.LACKING_ROWS);

    write("a", "c0", 800);
    site.topic.write("weir-lost-rows", null, site.nowMs);
    site.run(5000);
    assertThat(gateway.tick()).isEqualTo(Map.of("c0", true));
    assertThat(gateway.faults()).isEmpty();
  }

  @Test
  void aDayIsNotJudgedByALimitThatALostRecordMayHaveRaised() {
    begin(StepComposer.Sizes.USUAL, TABLE);
    write("c0", "c0", 400);
    site.run(5000);
    site.stop(10_000);
    write("c0", "c0", 10_000);
    site.nowMs += 50_000;
    write("c0", "c0", 300);
    site.topic.compact(site.nowMs);
    site.run(10_000);
    publishPastMidnight();

    assertThat(new Gateway().alertedLimits()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSaveAndALoadKeepARowWhoseRecordIsGoneAndTheDatesOfLimits(boolean isNewTopic) {
    begin(StepComposer.Sizes.USUAL, TABLE);
    write("c0", "c0", 900);
    site.run(70_000);
    write("c1", "c1", 300);
    site.run(5000);
    site.topic.trim(MIDNIGHT_MS);
    long untilMs = site.nowMs;
    var saved = site.save(untilMs);
    if (isNewTopic) {
      site.topic.makeAgain();
      write("c1", "c1", 300);
    }

    site.load(saved, untilMs);
    site.run(10_000);
    publishPastMidnight();

    assertThat(new Gateway().tick()).isEqualTo(Map.of("c0", !isNewTopic, "c1", true));
    assertThat(new Gateway().alertedLimits()).isEmpty();
  }

  @Test
  void aNewBudgetInheritsAJoinsRowsAndDatesThemByTheirRecords() {
    begin(StepComposer.Sizes.USUAL, TABLE.by(TABLE.keyColumns()));
    site.nowMs = MIDNIGHT_MS + 5000;
    write("c0", "c0", 400);
    site.nowMs += 1000;
    write("c1", "c1", 300);
    site.run(5000);
    site.topic.trim(MIDNIGHT_MS + 5500);
    site.changeTo(TABLE);
    site.run(5000);
    publishPastMidnight();

    var gateway = new Gateway();
    assertThat(gateway.tick()).containsOnlyKeys("c0", "c1");
    assertThat(gateway.alertedLimits()).doesNotContain(300.0);
  }
}
