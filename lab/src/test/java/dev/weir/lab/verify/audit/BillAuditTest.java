package dev.weir.lab.verify.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.verify.truth.Census;
import dev.weir.lab.verify.truth.Span;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BillAuditTest {

  private static final List<String> FIRST = List.of("c0", "r");

  private final Run run = new Run();
  private final Map<List<String>, List<BigDecimal>> rows = new HashMap<>();

  @BeforeEach
  void billEveryWindow() {
    for (int i = 0; i < Run.CAMPAIGNS; i++) {
      rows.put(List.of("c" + i, "r"), measures(5L * Run.WINDOWS * (100 + i)));
    }
  }

  @Test
  void aRightBillPasses() {
    assertThat(breaches(audit().made(rows))).isEmpty();
  }

  @Test
  void aTotalThatIsShortByOneIsFound() {
    rows.put(FIRST, measures(5L * Run.WINDOWS * 100 - 1));

    assertThat(breaches(audit().made(rows))).containsExactly(Breach.WRONG_BILL);
  }

  @Test
  void soIsAGroupThatIsLeftOutOrMadeUp() {
    rows.put(List.of("nobody", "r"), rows.remove(FIRST));

    assertThat(audit().made(rows).violations().get(0).count()).isEqualTo(2);
  }

  @Test
  void lostInputIsNoExcuseUnlessAResultMissedSome() {
    assertThat(breaches(audit().refused("lost", true))).containsExactly(Breach.REFUSED_BILL);
    assertThat(breaches(audit().refused("expired", false))).isEmpty();

    run.first().closing().putArray("reasons").add("missing_input");
    assertThat(audit().refused("lost", true).violations()).isEmpty();
  }

  @Test
  void windowsWhoseTruthIsUnknownAreNotBilled() {
    long windowMs = Run.JOB.windowMs();
    run.truth.get(2 * windowMs).noteUnplaced();

    assertThat(audit().span()).isEqualTo(new Span(3 * windowMs, Run.WINDOWS * windowMs));
  }

  private static List<BigDecimal> measures(long spend) {
    return List.of(
        BigDecimal.valueOf(spend),
        BigDecimal.valueOf(4 * Run.WINDOWS),
        BigDecimal.valueOf(Run.WINDOWS),
        new BigDecimal("0.25"));
  }

  private BillAudit audit() {
    Census census = Census.of(new Span(0, Run.WINDOWS * Run.JOB.windowMs()), run.truth);
    return BillAudit.of(Run.JOB, Run.JOB.queries().get(0), census, run.audit()).orElseThrow();
  }

  private List<Breach> breaches(Report.Bill bill) {
    return run.audit().with(List.of(bill)).breaches();
  }
}
