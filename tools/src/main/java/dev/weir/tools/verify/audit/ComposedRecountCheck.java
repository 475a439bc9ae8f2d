package dev.weir.tools.verify.audit;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.gateway.http.CsvFormat;
import dev.weir.tools.verify.truth.ExactWindowResult;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.QueryTruth;
import dev.weir.tools.verify.truth.WindowRange;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Judges what {@code weir recount} prints for a query that is composed or has sketches: one total
 * if its windows add up, and otherwise each window. Rows that tie may be chosen and ranked in more
 * than one way, so it compares values and not characters.
 */
final class ComposedRecountCheck {

  /** The two sides round a quotient or a root in different places. */
  private static final double ROUNDING = 1e-14;

  /** Six standard errors of a distinct count. */
  private static final double SKETCHING = 0.075;

  private final Query query;
  private final List<ResultColumn> columns;
  private final List<Field> fields;
  private final QueryTruth truth;
  private final boolean addsUp;
  private final BreachTally breaches;

  ComposedRecountCheck(Job job, Query query, InputCensus census, BreachTally breaches) {
    this.query = query;
    this.breaches = breaches;
    columns = query.columns();
    fields = job.groupFields(query.stated());
    truth = new QueryTruth(job, query, census);
    addsUp =
        query.composition().flatMap(ComposedQuery::top).isEmpty()
            && !query.isSelective()
            && !ResultSchedule.of(job, query).overlaps();
  }

  /** Judges the bill for some consecutive windows, and gives how many rows it should have. */
  int check(List<WindowRange> windows, String csv) {
    Map<String, List<String>> printed = new HashMap<>();
    // A group's name may hold a line break or a comma, but a record starts with a time.
    Arrays.stream(csv.split("\n(?=\\d{4}-\\d\\d-\\d\\dT|$)", -1))
        .skip(1)
        .filter(record -> !record.isEmpty())
        .forEach(record -> add(record, printed));
    List<WindowRange> periods =
        addsUp
            ? List.of(
                new WindowRange(windows.get(0).fromMs(), windows.get(windows.size() - 1).toMs()))
            : windows;
    int rows = periods.stream().mapToInt(period -> check(period, printed)).sum();
    printed.keySet().forEach(key -> wrong("has " + key));
    return rows;
  }

  private void add(String record, Map<String, List<String>> printed) {
    List<String> cells = List.of(record.split(",", -1));
    int values = Math.max(0, cells.size() - columns.size());
    if (printed.put(String.join(",", cells.subList(0, values)), cells.subList(values, cells.size()))
        != null) {
      wrong("repeats " + record);
    }
  }

  /** Removes from {@code printed} the rows that belong to a period. */
  private int check(WindowRange period, Map<String, List<String>> printed) {
    ExactWindowResult answer = truth.answer(period);
    Set<List<String>> found = new HashSet<>();
    for (List<String> group : answer.allowed()) {
      String key = key(period, group);
      List<String> cells = printed.remove(key);
      if (cells != null) {
        found.add(group);
        if (!agrees(answer, group, cells)) {
          wrong("has " + cells + " for " + key);
        }
      }
    }
    if (found.size() != answer.rows() || !found.containsAll(answer.required())) {
      wrong("has %d of the %d rows for %s".formatted(found.size(), answer.rows(), period));
    }
    return answer.rows();
  }

  private boolean agrees(ExactWindowResult answer, List<String> group, List<String> cells) {
    for (int i = 0; i < columns.size(); i++) {
      double given = cells.get(i).isEmpty() ? Double.NaN : Double.parseDouble(cells.get(i));
      double exact =
          columns.get(i).isRank() ? answer.rankNearest(group, given) : answer.value(group, i);
      double slack = slackOf(columns.get(i)) * Math.abs(exact);
      if (Double.isNaN(exact) != Double.isNaN(given) || Math.abs(given - exact) > slack) {
        return false;
      }
    }
    return true;
  }

  private double slackOf(ResultColumn column) {
    if (column.measure().map(m -> m.numerator().isSketch()).orElse(query.stated().hasSketches())) {
      return SKETCHING;
    }
    return column.isAdditive() ? 0 : ROUNDING;
  }

  private String key(WindowRange period, List<String> group) {
    StringJoiner key = new StringJoiner(",");
    key.add(Instant.ofEpochMilli(period.fromMs()) + "," + Instant.ofEpochMilli(period.toMs()));
    for (int i = 0; i < group.size(); i++) {
      key.add(CsvFormat.cell(fields.get(i), group.get(i)));
    }
    return key.toString();
  }

  private void wrong(String what) {
    breaches.add(ContractBreachKind.WRONG_BILL, query.name() + " " + what);
  }
}
