package dev.weir.gateway.health;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Job;
import dev.weir.engine.InputFindings;
import dev.weir.engine.InputFindings.UnjudgedBudget;
import dev.weir.gateway.health.Trouble.Cause;
import dev.weir.gateway.health.Trouble.Severity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rules of {@link TroubleDetector} about the budgets that some gateway cannot judge. */
final class BudgetTroubleDetector {

  private BudgetTroubleDetector() {}

  static List<Trouble> of(Job job, List<InputFindings> findings) {
    Map<String, Trouble> byHeadline = new LinkedHashMap<>();
    for (Budget budget : job.budgets()) {
      findings.stream()
          .flatMap(each -> each.budgets().stream())
          .filter(found -> budget.name().equals(found.name()) && found.fault() != null)
          .map(found -> of(budget, found))
          .forEach(trouble -> byHeadline.putIfAbsent(trouble.headline(), trouble));
    }
    return List.copyOf(byHeadline.values());
  }

  private static Trouble of(Budget budget, UnjudgedBudget found) {
    String name = budget.name();
    String table = budget.table().topic().map(topic -> "topic " + topic).orElse("the job file");
    String subject = "budget " + name;
    return switch (found.fault()) {
      case STALE_TABLE ->
          new Trouble(
              Cause.RESULTS,
              Severity.ALARM,
              subject,
              "The limits of budget %s may be out of date".formatted(name),
              "A gateway lacks the latest changes in %s. No row is safe there, and it finds no alerts."
                  .formatted(table),
              "See that the topic exists and has rows, that gateways may read it and its schemas, and that no transaction hangs on it. Their logs say if it was truncated or lost records.");
      case BAD_ROWS ->
          new Trouble(
              Cause.RESULTS,
              Severity.WARNING,
              subject,
              "Budget %s has bad rows".formatted(name),
              "In %,d of its rows the limit, zone or start is missing, illegal or lost. They are not safe, and get no alerts."
                  .formatted(found.rows()),
              "/api/budgets/%s gives them the reason bad_row. Mend them in %s."
                  .formatted(name, table));
      case LACKING_ROWS ->
          new Trouble(
              Cause.RESULTS,
              Severity.WARNING,
              subject,
              "Budget %s may lack rows".formatted(name),
              "Some records in %s name no group, or expired before any gateway read them. A group with no row gets no alerts."
                  .formatted(table),
              "A gateway's log names a bad record. Write its key again, or delete it. If records expired, write all rows again, and then a tombstone with the key weir-lost-rows.");
      case REFUSED ->
          new Trouble(
              Cause.RESULTS,
              Severity.ALARM,
              subject,
              "Budget %s cannot be judged".formatted(name),
              "A gateway cannot work out %s of its rows, so they are not safe there, and it finds no alerts for them. %s"
                  .formatted(
                      found.rows() == 0 ? "any" : "%,d".formatted(found.rows()), found.why()),
              "Ask that gateway for /api/budgets/%s, and read its log.".formatted(name));
    };
  }
}
