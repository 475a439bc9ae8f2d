package dev.weir.tools.verify.audit;

import static dev.weir.tools.verify.ExactResults.flag;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.tools.verify.audit.Run.Commit;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import dev.weir.tools.verify.truth.ParsedEvent;
import dev.weir.tools.verify.truth.WindowTruth;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AuditTest {

  record Lie(String name, ContractBreachKind breach, Consumer<Run> tell) {
    @Override
    public String toString() {
      return name;
    }
  }

  private final Run run = new Run();

  static Stream<Lie> lies() {
    return Stream.of(
            liesOfShape(),
            liesOfValue(),
            liesOfCount(),
            liesOfFlag(),
            liesOfRecounts(),
            RecountCommandAuditTest.lies())
        .flatMap(l -> l);
  }

  private static Stream<Lie> liesOfRecounts() {
    return Stream.of(
        new Lie(
            "a recount of one shard only",
            ContractBreachKind.WRONG_RECOUNT,
            run -> run.recounts.add(run.first())),
        new Lie(
            "a recount's window record twice",
            ContractBreachKind.REPEATED_RECOUNT,
            run -> {
              run.recounts.addAll(run.commits.subList(0, 2));
              run.recounts.add(new Commit(10_000, List.of(second(run))));
            }),
        new Lie(
            "an estimate that is never recounted",
            ContractBreachKind.LOST_RECOUNT,
            run -> {
              skew(run.first().row(), 1, 0.005);
              run.recountsFromMs = OptionalLong.of(0);
            }));
  }

  private static Stream<Lie> liesOfShape() {
    return Stream.of(
        new Lie(
            "a window skipped",
            ContractBreachKind.NO_RESULT,
            run -> run.commits.subList(2, 4).clear()),
        new Lie("a shard skipped", ContractBreachKind.NO_RESULT, run -> run.commits.remove(11)),
        new Lie(
            "a window record twice",
            ContractBreachKind.REPEATED_RESULT,
            run -> run.commits.add(new Commit(10_000, List.of(run.commits.get(1).closing())))),
        new Lie(
            "another number of shards",
            ContractBreachKind.SHARDS,
            run -> second(run).put("shards", 3)),
        new Lie(
            "a row too few",
            ContractBreachKind.ROW_COUNT,
            run -> bump(run.first().closing(), "rows", 1)),
        new Lie(
            "a group in two shards",
            ContractBreachKind.REPEATED_GROUP,
            run -> {
              run.commits.get(1).records.add(0, run.first().row().deepCopy().put("shard", 1));
              bump(second(run), "rows", 1);
            }),
        new Lie(
            "a row ahead of its window record",
            ContractBreachKind.NOT_ATOMIC,
            run -> run.commits.add(new Commit(10_000, List.of(run.first().records.remove(0))))),
        new Lie(
            "no confidence", ContractBreachKind.MALFORMED, run -> stray(run).remove("confidence")),
        new Lie(
            "a window off the epoch",
            ContractBreachKind.MALFORMED,
            r -> stray(r).put("window_start", 1)),
        new Lie(
            "no input left", ContractBreachKind.NOTHING_CHECKED, run -> run.intactFromMs = 60_000),
        new Lie(
            "a lost event",
            ContractBreachKind.LOST_EVENT,
            run -> run.acks = new AckOutcomeCounts(9, 1, 0)));
  }

  private static Stream<Lie> liesOfValue() {
    return Stream.of(
        new Lie(
            "an exact sum off by one",
            ContractBreachKind.EXACT_IS_WRONG,
            run -> estimate(run.first().row(), "spend", value(run.first().row(), "spend") + 1, 0)),
        new Lie(
            "an exact ratio off in its fourth digit",
            ContractBreachKind.EXACT_IS_WRONG,
            run -> estimate(run.first().row(), "ctr", 0.2501, 0)),
        new Lie(
            "a ratio called undefined",
            ContractBreachKind.EXACT_IS_WRONG,
            run ->
                bound(run.first().row(), "ctr").putNull("estimate").putNull("low").putNull("high")),
        new Lie(
            "an invented group",
            ContractBreachKind.EXACT_IS_WRONG,
            run -> {
              ObjectNode row = run.first().row().deepCopy();
              row.withObject("/group").put("region", "atlantis");
              run.first().records.add(0, row);
              bump(run.first().closing(), "rows", 1);
            }),
        new Lie(
            "an estimate outside its bound",
            ContractBreachKind.ESTIMATE_OUTSIDE_BOUND,
            run -> bound(run.first().row(), "spend").put("estimate", 1)),
        new Lie(
            "a bound on a row that is called exact",
            ContractBreachKind.BASIS,
            run -> skew(run.first().row().put("basis", "exact"), 1, 0.001)),
        new Lie(
            "an unknown basis",
            ContractBreachKind.MALFORMED,
            run -> stray(run).put("basis", "guessed")),
        new Lie(
            "extrapolated bounds that miss in every window",
            ContractBreachKind.COVERAGE,
            run -> run.rows().forEach(r -> skew(r.put("basis", "extrapolated"), 1.02, 0.009))),
        new Lie("a group left out", ContractBreachKind.UNLISTED, run -> dropRow(run.first())),
        new Lie(
            "unlisted bounds that are always too low",
            ContractBreachKind.COVERAGE,
            run -> run.commits.forEach(commit -> allowUnlisted(dropRow(commit), 10))),
        new Lie(
            "bounds half as wide as the noise needs",
            ContractBreachKind.COVERAGE,
            r -> sample(r, 0.98)),
        new Lie(
            "a lost partial scaled up in one window",
            ContractBreachKind.COVERAGE,
            run -> run.rows().limit(100).forEach(row -> skew(row, 1.02, 0.009))),
        new Lie(
            "flagged bounds that are wide and still wrong",
            ContractBreachKind.COVERAGE,
            run -> run.rows().forEach(row -> skew(flag(row, "accuracy"), 0.5, 0.2))),
        new Lie(
            "open bounds whose floor is too high",
            ContractBreachKind.COVERAGE,
            run -> run.rows().forEach(r -> skew(flag(r, "accuracy"), 2, 0.1).putNull("high"))));
  }

  private static Stream<Lie> liesOfCount() {
    return Stream.of(
        new Lie(
            "an event too many",
            ContractBreachKind.EVENT_COUNT,
            r -> bump(r.first().closing(), "events", 1)),
        new Lie(
            "an event too few",
            ContractBreachKind.EVENT_COUNT,
            r -> bump(r.first().closing(), "events", -1)),
        new Lie(
            "events that were deleted unread",
            ContractBreachKind.UNFLAGGED_LOSS,
            run -> {
              run.intactFromMs = 10_000;
              run.truth.get(0L).addAcknowledged(501);
            }),
        new Lie(
            "records with a producer's stamp passed over",
            ContractBreachKind.UNFLAGGED_STAMPS,
            run -> run.truth.get(0L).noteUnplacedBy(10_000)),
        new Lie(
            "a record placed by its producer's stamp",
            ContractBreachKind.EVENT_COUNT,
            run -> {
              run.truth.get(0L).noteUnplaced();
              bump(run.first().closing(), "events", 1);
            }),
        new Lie(
            "events in shard 1",
            ContractBreachKind.EVENT_COUNT,
            run -> second(run).put("events", 500)),
        new Lie(
            "more decoded than there were",
            ContractBreachKind.EVENT_COUNT,
            run -> bump(run.first().closing(), "events_decoded", 1)),
        new Lie(
            "invented invalid events",
            ContractBreachKind.EVENT_COUNT,
            run -> flag(second(run), "invalid_input").put("events_invalid", 1)),
        new Lie(
            "an invalid event decoded and not counted",
            ContractBreachKind.EVENT_COUNT,
            run -> bump(addInvalid(run), "events_decoded", 1)));
  }

  private static Stream<Lie> liesOfFlag() {
    return Stream.of(
        new Lie(
            "less confidence",
            ContractBreachKind.CONFIDENCE,
            r -> r.first().row().put("confidence", 0.5)),
        new Lie(
            "no reason",
            ContractBreachKind.DEGRADED_FLAG,
            run -> run.first().row().put("degraded", true)),
        new Lie(
            "a reason but not degraded",
            ContractBreachKind.DEGRADED_FLAG,
            run -> flag(second(run), "accuracy").put("degraded", false)),
        new Lie(
            "a wide bound",
            ContractBreachKind.UNFLAGGED_WIDTH,
            run -> skew(run.first().row(), 1, 0.0101)),
        new Lie(
            "an open bound",
            ContractBreachKind.UNFLAGGED_WIDTH,
            run -> bound(run.first().row(), "spend").putNull("high")),
        new Lie(
            "missing events",
            ContractBreachKind.MISSING_FLAG,
            run -> second(run).put("events_missing", 3)),
        new Lie(
            "missing events flagged on the window alone",
            ContractBreachKind.MISSING_FLAG,
            run -> flag(second(run), "missing_input").putNull("events_missing")),
        new Lie(
            "tight bounds over missing input, though it is flagged",
            ContractBreachKind.TIGHT_OVER_MISSING,
            run -> {
              run.first().records.forEach(record -> flag(record, "missing_input"));
              run.first().closing().putNull("events_missing");
            }),
        new Lie(
            "invalid events",
            ContractBreachKind.UNFLAGGED_INVALID,
            run -> addInvalid(run).put("events_invalid", 1)),
        new Lie(
            "written late",
            ContractBreachKind.UNMARKED_LATE,
            run -> run.first().appendedMs = 2_001),
        new Lie(
            "marked late twice",
            ContractBreachKind.REPEATED_RESULT,
            run -> run.markLate(run.first()).markLate(run.first())),
        new Lie(
            "late with unmarked rows",
            ContractBreachKind.UNMARKED_ROW,
            r -> second(r).put("late", true)));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void catches(Lie lie) {
    lie.tell().accept(run);

    assertThat(run.audit().breaches()).containsExactly(lie.breach());
    assertThat(run.audit().passed()).isFalse();
  }

  @Test
  void everyBreachHasALieThatProvesIt() {
    Stream<ContractBreachKind> others =
        Stream.of(
                TotalsAuditTest.lies().map(TotalsAuditTest.Lie::breach),
                ComposedAuditTest.lies().map(ComposedAuditTest.Lie::breach),
                Stream.of(LateCutFlagAuditTest.BREACH))
            .flatMap(breaches -> breaches);

    assertThat(Stream.concat(lies().map(Lie::breach), others))
        .contains(ContractBreachKind.values());
  }

  @Test
  void passesExactResults() {
    AuditReport report = run.audit();

    assertThat(report.violations()).isEmpty();
    assertThat(report.queries())
        .containsExactly(new AuditReport.Summary("pacing", 6, 3_000, 3_000, 1, 1, 0, 0, 0, 0, 310));
  }

  @Test
  void aLateMarkThatFollowsAResultMarksIt() {
    run.first().committedMs = 2_500;
    assertThat(run.audit().queries().get(0).lateUnmarked()).isOne();

    AuditReport report = run.markLate(run.first()).audit();

    assertThat(report.violations()).isEmpty();
    assertThat(report.queries().get(0).late()).isOne();
    assertThat(report.queries().get(0).lateUnmarked()).isZero();
  }

  @Test
  void passesBoundsThatMissAtTheirStatedRate() {
    sample(run, 1.96);
    AuditReport report = run.audit();

    assertThat(report.violations()).isEmpty();
    assertThat(report.coverage())
        .isNotEmpty()
        .allSatisfy(slice -> assertThat(slice.covered()).isBetween(0.92, 0.98));
  }

  @Test
  void letsOneWindowsAnswersMissTogetherOnlyIfTheyAreExtrapolated() {
    run.rows().forEach(row -> skew(row.put("basis", "extrapolated"), 1, 0.009));
    run.rows().limit(100).forEach(row -> skew(row, 1.02, 0.009));

    assertThat(run.audit().violations()).isEmpty();
    assertThat(run.audit().coverage())
        .filteredOn(slice -> slice.name().equals("pacing spend, extrapolated"))
        .singleElement()
        .satisfies(slice -> assertThat(slice.covered()).isCloseTo(5 / 6.0, within(1e-9)));

    run.rows().forEach(row -> row.put("basis", "sampled"));
    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.COVERAGE);
  }

  @Test
  void givesEachMeasuresMedianBoundAndTheSpendThatIsWithinTheTarget() {
    run.rows()
        .filter(row -> value(row, "spend") >= 700)
        .forEach(row -> skew(flag(row, "accuracy"), 1, 0.05));
    run.rows().forEach(row -> bound(flag(row, "accuracy"), "ctr").putNull("high"));
    AuditReport.Window window = run.audit().windows().get(0);

    assertThat(window.medianArms().get("spend")).isCloseTo(0.05, within(1e-9));
    assertThat(window.medianArms()).containsEntry("clicks", 0.0).containsEntry("ctr", null);
    assertThat(window.spendWithinTarget()).isCloseTo(40 * 119.5 / (100 * 149.5), within(1e-9));
  }

  /** The limit only ends a run that searches such names one by one. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void judgesNamesWithOneHashCode() {
    Run colliding =
        new Run(
            20_000,
            n -> Integer.toBinaryString(n + (1 << 15)).replace("0", "Aa").replace("1", "BB"));
    colliding.judgesTotals = true;

    assertThat(colliding.audit().violations()).isEmpty();
  }

  @Test
  void passesAnHonestAdmissionOfMissingInput() {
    allowUnlisted(dropRow(run.first()), 1_000);
    admitMissingInput(run.first()).put("events", 400).put("events_decoded", 400);

    assertThat(run.audit().violations()).isEmpty();
    assertThat(run.audit().windows().get(0).goodByGroup())
        .isEqualTo((double) (run.commits.get(1).records.size() - 1) / Run.CAMPAIGNS);
  }

  @Test
  void passesRecordsWithAProducersStampIfAWindowThatCouldHoldThemIsFlagged() {
    run.truth.get(0L).noteUnplacedBy(10_000);
    run.truth.headMap(20_000L).values().forEach(WindowTruth::noteUnplaced);
    admitMissingInput(run.commits.get(2)).put("events", 700);

    assertThat(run.audit().violations()).isEmpty();
    assertThat(run.audit().windowsUnplaced()).isEqualTo(2);
  }

  @Test
  void blamesALostTailOnTheLogAloneIfTheResultCountedItOrSaysSo() {
    run.acks = new AckOutcomeCounts(2_000, 1_100, 0);
    run.truth.put(0L, new WindowTruth());
    run.truth.get(0L).addAcknowledged(500);
    run.truth.get(10_000L).addAcknowledged(1_100);
    assertThat(run.audit().violations())
        .filteredOn(violation -> violation.breach() == ContractBreachKind.UNFLAGGED_LOSS)
        .singleElement()
        .satisfies(violation -> assertThat(violation.count()).isOne());

    admitMissingInput(run.commits.get(2));
    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.LOST_EVENT);
  }

  @Test
  void letsEventsBeAnUpperBoundOnTransactionalInput() {
    run.truth.get(0L).addOtherOffsets(20);
    bump(run.first().closing(), "events", 20);

    assertThat(run.audit().violations()).isEmpty();
  }

  @Test
  void lateResultsPassButAreNotGood() {
    run.commits.subList(0, 2).forEach(commit -> commit.appendedMs = commit.committedMs = 5_000);
    run.commits.subList(0, 2).forEach(c -> c.records.forEach(record -> record.put("late", true)));
    run.commits.subList(2, 4).forEach(commit -> commit.committedMs = 2_001);
    AuditReport report = run.audit();

    assertThat(report.violations()).isEmpty();
    assertThat(report.windows().subList(0, 3).stream().map(AuditReport.Window::timing))
        .containsExactly(
            AuditReport.Timing.LATE, AuditReport.Timing.LATE_UNMARKED, AuditReport.Timing.ON_TIME);
    assertThat(report.queries().get(0).goodByGroup()).isCloseTo(4 / 6.0, within(1e-9));
  }

  @Test
  void weighsGoodAnswersBySpendAsWellAsByGroup() {
    run.rows()
        .filter(row -> value(row, "spend") >= 750)
        .forEach(row -> skew(flag(row, "accuracy"), 1, 0.05));
    AuditReport.Summary summary = run.audit().queries().get(0);

    assertThat(summary.goodByGroup()).isEqualTo(0.5);
    assertThat(summary.goodBySpend()).isCloseTo(124.5 / (124.5 + 174.5), within(1e-9));
  }

  @Test
  void skipsValuesButNotGapsWhereRetentionTookTheInput() {
    run.intactFromMs = 20_000;
    run.truth.headMap(20_000L).clear();
    assertThat(run.audit().violations()).isEmpty();
    assertThat(run.audit().windowsExpired()).isEqualTo(2);

    run.commits.remove(0);
    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.NO_RESULT);
  }

  @Test
  void valuesAloneForgiveGapsAndLatenessButNotAWrongAnswer() {
    run.commits.remove(5);
    run.first().appendedMs = 60_000;
    assertThat(run.audit(Audit.Scope.VALUES).violations()).isEmpty();

    skew(run.first().row(), 2, 0);
    assertThat(run.audit(Audit.Scope.VALUES).breaches())
        .containsExactly(ContractBreachKind.EXACT_IS_WRONG);
  }

  /** Adds normal noise to every spend, with arms of {@code z} standard deviations. */
  private static void sample(Run run, double z) {
    SplittableRandom random = new SplittableRandom(1);
    run.rows().forEach(row -> skew(row, 1 + 0.004 * random.nextGaussian(), 0.004 * z));
  }

  private static ObjectNode skew(ObjectNode row, double factor, double arm) {
    return estimate(row, "spend", factor * value(row, "spend"), arm);
  }

  private static ObjectNode estimate(ObjectNode row, String measure, double value, double arm) {
    return bound(row, measure)
        .put("estimate", value)
        .put("low", value * (1 - arm))
        .put("high", value * (1 + arm));
  }

  private static ObjectNode admitMissingInput(Commit commit) {
    for (ObjectNode record : commit.records) {
      flag(record, "missing_input").withArray("reasons").add("accuracy");
      if (record.has("measures")) {
        record.put("basis", "extrapolated");
        record.get("measures").forEach(bound -> ((ObjectNode) bound).putNull("high"));
      }
    }
    return commit.closing().putNull("events_missing");
  }

  private static Commit dropRow(Commit commit) {
    commit.records.remove(0);
    bump(commit.closing(), "rows", -1);
    return commit;
  }

  private static void allowUnlisted(Commit commit, double high) {
    commit.closing().get("unlisted").forEach(bound -> ((ObjectNode) bound).put("high", high));
  }

  /** Adds an invalid event to the first window, and returns the record that counts it. */
  private static ObjectNode addInvalid(Run run) {
    run.truth.get(0L).add(Run.JOB, ParsedEvent.NOTHING);
    return bump(run.first().closing(), "events", 1);
  }

  /** Publishes one more row, in a transaction of its own. */
  private static ObjectNode stray(Run run) {
    ObjectNode row = run.first().row().deepCopy();
    run.commits.add(new Commit(10_000, List.of(row)));
    return row;
  }

  /** The window record of shard 1 in the first window. */
  private static ObjectNode second(Run run) {
    return run.commits.get(1).closing();
  }

  private static ObjectNode bump(ObjectNode record, String name, long by) {
    return record.put(name, record.get(name).asLong() + by);
  }

  private static ObjectNode bound(ObjectNode row, String measure) {
    return row.withObject("/measures/" + measure);
  }

  private static double value(ObjectNode row, String measure) {
    return bound(row, measure).get("estimate").asDouble();
  }
}
