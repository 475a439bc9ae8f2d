package dev.weir.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.budget.BudgetTable;
import dev.weir.gateway.store.ResultStore;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** A gateway for a job with budgets, whose table and windows a test writes by hand. */
final class Budgeted {

  static final String DAILY = "/api/budgets/daily";
  static final String LIFETIME = "/api/budgets/lifetime";

  private static final String EXAMPLE = Log.text("budgets.yaml");

  /** What the example has besides the pacing job. */
  static final String BUDGETS = EXAMPLE.substring(EXAMPLE.indexOf("tables:"));

  final Log log;
  final ResultStore store;
  final Served served;

  /** Its clock stays at the end of the latest window until the test sets another. */
  Budgeted(Served served, long firstMs, UnaryOperator<String> edit) {
    this(served, firstMs, edit, Long.MAX_VALUE);
  }

  /** The same with only so much memory for its results, and for one total. */
  Budgeted(Served served, long firstMs, UnaryOperator<String> edit, long roomBytes) {
    log =
        new Log(1, firstMs, JobFile.parse(edit.apply(Log.text("pacing-breakdown.yaml") + BUDGETS)));
    store = log.storeOfOwnJob(roomBytes);
    this.served = served.serve(store, Duration.ofMinutes(1));
    served.clock = () -> store.latestEndMs(store.job().queries().get(0)).orElse(firstMs);
  }

  Budgeted(long firstMs, UnaryOperator<String> edit) {
    this(new Served(Gateway.Options.local(0)), firstMs, edit);
  }

  /** Writes a campaign's record, as of long ago. The limit is for both budgets. */
  void put(String campaign, Number limit) {
    put(campaign, limit, null, null, 0);
  }

  void put(String campaign, Number limit, String zone, Long startsAtMs, long writtenMs) {
    List<String> cells =
        Arrays.stream(new Object[] {campaign, limit, zone, limit, startsAtMs})
            .map(cell -> Objects.toString(cell, null))
            .toList();
    for (BudgetTable table : served.tables) {
      table.put(campaign, cells, column -> column == 1 && limit == null, writtenMs);
    }
    served.gateway.wake();
  }

  void remove(String campaign) {
    served.tables.forEach(table -> table.remove(campaign, 0));
    served.gateway.wake();
  }

  /** Publishes windows from one up to another, in each of which a campaign spends so much. */
  void spend(int from, int to, String campaign, long amount) {
    for (int nth = from; nth < to; nth++) {
      served.add(log.window(nth, 0).row(campaign, "east", amount).commit());
    }
  }

  JsonNode row(String budget, String campaign) throws IOException, InterruptedException {
    Served.Answer answer = served.get(budget + "?campaign_id=" + campaign);
    if (answer.status() != 200) {
      throw new AssertionError(answer.text());
    }
    return answer.json().at("/rows/0");
  }
}
