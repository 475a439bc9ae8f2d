package dev.weir.tools.verify.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import dev.weir.tools.verify.ExactResults;
import dev.weir.tools.verify.InProcessGatewayTotals;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.ParsedEvent;
import dev.weir.tools.verify.truth.WindowRange;
import dev.weir.tools.verify.truth.WindowTruth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BreakdownTotalsAuditTest {

  private static final Job JOB =
      JobFile.parse(
          """
          topic: sales
          key: shop
          fields:
            shop: {type: text}
            till: {type: text}
          queries:
            shops:
              sql: SELECT shop, COUNT(*) AS n FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
            tills:
              sql: >
                SELECT shop, till, COUNT(*) AS n FROM sales
                GROUP BY TUMBLE(INTERVAL '10' SECOND), shop, till
          """);

  private static final WindowRange SPAN = new WindowRange(0, JOB.windowLengthMs());

  @Test
  void rightTotalsOfABreakdownPass() {
    assertThat(breachesIfResultsSay(sales("left", "right"))).isEmpty();
  }

  @Test
  void aWrongTotalOfABreakdownIsFoundThoughItsWholesAreRight() {
    assertThat(breachesIfResultsSay(sales("left", "left")))
        .containsExactly(ContractBreachKind.WRONG_TOTAL);
  }

  private static WindowTruth sales(String... tills) {
    WindowTruth window = new WindowTruth();
    for (String till : tills) {
      window.add(JOB, new ParsedEvent(List.of("shop", till), true));
    }
    return window;
  }

  private static List<ContractBreachKind> breachesIfResultsSay(WindowTruth published) {
    InProcessGatewayTotals gateway = new InProcessGatewayTotals(JOB, 1);
    long offset = 0;
    for (Query query : JOB.queries()) {
      for (ObjectNode record : new ExactResults(JOB, query, 1).shard(0, 0, published)) {
        gateway.add(false, 0, offset++, JsonRecords.write(record));
      }
    }
    var truth = new TreeMap<>(Map.of(0L, sales("left", "right")));
    InputCensus census = new InputCensus(Set.of(0), SPAN, 0, truth, AckOutcomeCounts.NONE);
    BreachTally breaches = new BreachTally();
    TotalsAudit audit = new TotalsAudit(JOB, census, breaches);
    gateway.sources(SPAN).forEach((name, source) -> audit.check(name, source, SPAN));
    return breaches.violations().stream().map(AuditReport.Violation::breach).toList();
  }
}
