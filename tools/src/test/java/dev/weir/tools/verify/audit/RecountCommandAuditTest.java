package dev.weir.tools.verify.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.loss.InputDoubt;
import dev.weir.tools.verify.audit.AuditTest.Lie;
import dev.weir.tools.verify.audit.RecountCommandAudit.Printed;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecountCommandAuditTest {

  private final Run run = new Run();

  /** {@link AuditTest} checks that each is caught. */
  static Stream<Lie> lies() {
    return Stream.of(
        wrongBill("a bill that is short by one", csv -> csv.replace(",3000,", ",2999,")),
        wrongBill("a bill without a group", csv -> csv.replaceFirst(".*\"c7\".*\n", "")),
        wrongBill("a group that is billed twice", csv -> csv.replaceFirst(".*\"c7\".*\n", "$0$0")),
        new Lie(
            "a needless refusal",
            ContractBreachKind.REFUSED_BILL,
            run -> refuse(run, "a name is long")));
  }

  @Test
  void aRightBillPasses() {
    run.bill = csv -> new Printed(true, csv, "");

    assertThat(run.audit().breaches()).isEmpty();
    assertThat(run.audit().bills())
        .containsExactly(new AuditReport.Bill("pacing", Run.WINDOWS, Run.CAMPAIGNS, null));
  }

  @Test
  void aBillMayBeRefusedIfInputHasExpiredOrAResultMissedSome() {
    refuse(run, "retention has deleted some of its input");
    assertThat(run.audit().breaches()).isEmpty();

    refuse(run, "the log has lost some of its input");
    run.first().closing().putArray("reasons").add("missing_input");
    assertThat(run.audit().breaches()).doesNotContain(ContractBreachKind.REFUSED_BILL);
  }

  @Test
  void aDoubtExcusesARefusalOnlyIfItNamesItsCommandAndAResultOfItsTimeIsFlagged() {
    long firstMs = run.first().closing().path("window_start").asLong();
    long nextMs = firstMs + Run.JOB.windowLengthMs();
    refuse(run, new InputDoubt(firstMs, firstMs + 1).advice("kafka:9092", "weir"));
    assertThat(run.audit().breaches()).contains(ContractBreachKind.REFUSED_BILL);

    run.first().closing().putArray("reasons").add("missing_input");
    assertThat(run.audit().breaches()).doesNotContain(ContractBreachKind.REFUSED_BILL);

    refuse(run, new InputDoubt(nextMs, nextMs + 1).advice("kafka:9092", "weir"));
    assertThat(run.audit().breaches()).contains(ContractBreachKind.REFUSED_BILL);

    refuse(run, InputDoubt.CAUSE);
    assertThat(run.audit().breaches()).contains(ContractBreachKind.REFUSED_BILL);
  }

  @Test
  void missingInputDoesNotExcuseARefusalForAnotherReason() {
    refuse(run, "a name is long");
    run.first().closing().putArray("reasons").add("missing_input");

    assertThat(run.audit().breaches()).contains(ContractBreachKind.REFUSED_BILL);
  }

  @Test
  void windowsUpToOneWhoseTruthIsUnknownAreNotBilled() {
    run.bill = csv -> new Printed(true, csv, "");
    run.truth.get(2 * Run.JOB.windowLengthMs()).noteUnplaced();

    assertThat(run.audit().bills().get(0).windows()).isEqualTo(Run.WINDOWS - 3);
  }

  @Test
  void noBillIsAskedForWindowsThatStartBeforeAChangeOfWindows() {
    run.bill = csv -> new Printed(true, csv, "");

    var bills = run.auditWithOtherWindowsUntil(2 * Run.JOB.windowLengthMs()).bills();

    assertThat(bills.get(0).windows()).isEqualTo(Run.WINDOWS - 2);
  }

  private static Lie wrongBill(String name, UnaryOperator<String> edit) {
    return new Lie(
        name,
        ContractBreachKind.WRONG_BILL,
        run -> run.bill = csv -> new Printed(true, edit.apply(csv), ""));
  }

  private static void refuse(Run run, String why) {
    run.bill = csv -> new Printed(false, "", why);
  }
}
