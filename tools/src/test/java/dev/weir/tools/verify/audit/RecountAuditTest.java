package dev.weir.tools.verify.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first window's result is an estimate, and both its shards have been recounted. */
class RecountAuditTest {

  private final Run run = new Run();

  @BeforeEach
  void recountTheFirstWindow() {
    run.recounts.addAll(new Run().commits.subList(0, 2));
    run.recountsFromMs = OptionalLong.of(0);
    ObjectNode spend = spendOf(run.first());
    spend.put("high", spend.path("high").asLong() + 1);
    run.first().row().put("basis", "sampled");
  }

  @Test
  void anExactRecountPasses() {
    assertThat(run.audit().breaches()).isEmpty();
    assertThat(run.audit().recounts()).isEqualTo(new AuditReport.Recounts(1, 0, Map.of()));
  }

  @Test
  void aWrongValueIsFound() {
    spendOf(run.recounts.get(1)).put("estimate", 1).put("low", 1).put("high", 1);

    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.WRONG_RECOUNT);
  }

  @Test
  void soIsOneWhoseBoundIsOnlyAsWideAsRounding() {
    spendOf(run.recounts.get(1)).put("estimate", 1L << 60).put("low", 1L << 60);
    spendOf(run.recounts.get(1)).put("high", (1L << 60) + 1024);
    run.recounts.get(1).row().put("basis", "sampled");

    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.WRONG_RECOUNT);
  }

  @Test
  void soIsAnHonestEstimate() {
    run.recounts.set(0, run.first());

    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.WRONG_RECOUNT);
  }

  @Test
  void soIsAGroupThatWasLeftOut() {
    Run.Commit recount = run.recounts.get(0);
    recount.records.remove(0);
    recount.closing().put("rows", recount.records.size() - 1);

    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.WRONG_RECOUNT);
  }

  @Test
  void anAbsentRecountIsLostOnlyIfItIsDemanded() {
    run.recounts.clear();
    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.LOST_RECOUNT);

    run.recountsFromMs = OptionalLong.empty();
    assertThat(run.audit().breaches()).isEmpty();
    assertThat(run.audit().recounts().awaited()).isEqualTo(1);
  }

  @Test
  void aResultIsDueARecountHoweverNarrowItsBound() {
    spendOf(run.first()).put("estimate", 1L << 30).put("low", 1L << 30).put("high", (1L << 30) + 1);
    run.recounts.clear();

    assertThat(run.audit().breaches()).contains(ContractBreachKind.LOST_RECOUNT);
  }

  @Test
  void givingUpIsALossUnlessTheInputIsGone() {
    for (Run.Commit recount : run.recounts) {
      ObjectNode closing = recount.closing();
      recount.records.retainAll(List.of(closing));
      closing.put("rows", 0).putNull("events_missing").put("unrecountable", "input_deleted");
      closing.put("degraded", true).putArray("reasons").add("missing_input");
    }
    assertThat(run.audit().breaches()).containsExactly(ContractBreachKind.LOST_RECOUNT);

    run.intactFromMs = Run.JOB.windowLengthMs();
    assertThat(run.audit().breaches()).isEmpty();
    assertThat(run.audit().recounts().unrecountable()).containsOnlyKeys("input_deleted");
  }

  private static ObjectNode spendOf(Run.Commit commit) {
    return (ObjectNode) commit.row().path("measures").path("spend");
  }
}
