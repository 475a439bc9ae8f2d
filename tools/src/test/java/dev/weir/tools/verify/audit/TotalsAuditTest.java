package dev.weir.tools.verify.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.tools.verify.ExactResults;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The audit of what a gateway makes of a run's results. */
class TotalsAuditTest {

  private static final List<String> SUMS = List.of("spend", "impressions", "clicks");

  private final Run run = new Run();

  @BeforeEach
  void judgeTotals() {
    run.judgesTotals = true;
  }

  @Test
  void exactResultsGiveExactTotalsByEverySubsetOfTheFields() {
    AuditReport report = run.audit();

    int stretches = Run.WINDOWS + Run.WINDOWS / 3;
    int keys = 1 + Run.CAMPAIGNS + 1 + Run.CAMPAIGNS;
    assertThat(report.breaches()).isEmpty();
    assertThat(report.totals()).isEqualTo(new AuditReport.Totals(4L * stretches * keys, List.of()));
  }

  @Test
  void totalsThatAllowForGroupsWithoutARowPass() {
    leaveOutARowOfEachShard(run, 10_000);
    run.recounts.addAll(new Run().commits.subList(0, 2));
    AuditReport report = run.audit();

    assertThat(report.breaches()).isEmpty();
    assertThat(report.totals().coverage()).isNotEmpty().allMatch(slice -> slice.covered() == 1);
  }

  /** A wrong total, and anything else that must be wrong for there to be one. */
  record Lie(ContractBreachKind breach, List<ContractBreachKind> causes, Consumer<Run> tell) {}

  static Stream<Lie> lies() {
    return Stream.of(
        new Lie(
            ContractBreachKind.TOTALS_COVERAGE, List.of(), run -> leaveOutARowOfEachShard(run, 1)),
        new Lie(
            ContractBreachKind.WRONG_TOTAL,
            List.of(ContractBreachKind.WRONG_RECOUNT),
            run -> {
              leaveOutARowOfEachShard(run, 10_000);
              run.recounts.addAll(new Run().commits.subList(0, 2));
              claimTwoClicks(run.recounts.get(0));
            }));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void catchesThoughEveryRowAndUnlistedHolds(Lie lie) {
    lie.tell().accept(run);

    assertThat(run.audit().breaches())
        .containsExactlyElementsOf(
            Stream.concat(lie.causes().stream(), Stream.of(lie.breach())).toList());
  }

  @Test
  void aWindowWhoseInputIsGoneIsLeftOutOfTheTotals() {
    claimTwoClicks(run.first());
    run.intactFromMs = Run.JOB.windowLengthMs();

    assertThat(run.audit().breaches()).isEmpty();
    assertThat(run.audit().totals().exact()).isPositive();
  }

  private static void claimTwoClicks(Run.Commit commit) {
    commit.row().withObject("/measures/clicks").put("estimate", 2).put("low", 2).put("high", 2);
  }

  /** As if its events had all been in skipped ranges. */
  private static void leaveOutARowOfEachShard(Run run, double likely) {
    for (Run.Commit commit : run.commits) {
      commit.records.remove(0);
      ObjectNode closing = ExactResults.flag(commit.closing(), "accuracy");
      closing.put("rows", commit.records.size() - 1).put("events_unopened", 10);
      SUMS.forEach(
          sum -> closing.withObject("/unlisted/" + sum).put("high", 1e7).put("likely", likely));
    }
  }
}
