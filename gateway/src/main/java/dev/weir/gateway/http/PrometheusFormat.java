package dev.weir.gateway.http;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Budget;
import dev.weir.core.job.Field;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.gateway.budget.Standing;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.ShardRows;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.totals.TotalsRules;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;

/** Rows or totals in Prometheus's text format, as gauges with their bounds beside them. */
final class PrometheusFormat {

  /** Weir's own labels, and those that Prometheus adds. */
  private static final Set<String> TAKEN = Set.of("query", "measure", "job", "instance");

  private static final String OF_NULL = "_is_null";

  private static final String OF_BUDGETS = "weir_budget";

  private record BudgetGauge(String suffix, String help, ToDoubleFunction<Standing> value) {}

  private static final List<BudgetGauge> BUDGET_GAUGES =
      List.of(
          new BudgetGauge("limit", "A group's limit for the period", Standing::limit),
          new BudgetGauge(
              "spent", "The estimate of its total", row -> row.spending().spent().estimate()),
          new BudgetGauge("spent_low", "Its lower bound", row -> row.spending().spent().low()),
          new BudgetGauge("left", "The limit less the pace", Standing::left),
          new BudgetGauge("safe", "0 if a bot must hold", row -> row.isSafe() ? 1 : 0),
          new BudgetGauge(
              "clipped",
              "1 if its period began before the job",
              row -> row.spending().clipped() ? 1 : 0),
          new BudgetGauge(
              "runs_out_timestamp_seconds",
              "When it will be spent, at the recent rate",
              row -> row.runsOutAtMs() / 1e3));

  private record Row(GroupKeyValues group, IntFunction<ServedBound> bounds, boolean degraded) {}

  private final ChunkedBody body;
  private final String prefix;
  private final String commonLabels;
  private final List<String> labels = new ArrayList<>();

  private PrometheusFormat(String prefix, Query query, List<Field> fields) {
    this(
        new ChunkedBody("text/plain;version=0.0.4;charset=utf-8"),
        prefix,
        label("query", query.name()),
        fields);
  }

  private PrometheusFormat(
      ChunkedBody body, String prefix, String commonLabels, List<Field> fields) {
    this.body = body;
    this.prefix = prefix;
    this.commonLabels = commonLabels;
    Set<String> taken = new HashSet<>(TAKEN);
    if (prefix.equals(OF_BUDGETS)) {
      taken.add("budget");
    }
    for (Field field : fields) {
      String name = field.name().replaceAll("\\W", "_");
      while (taken.contains(name)
          || taken.contains(name + OF_NULL)
          || !Character.isLetter(name.charAt(0))) {
        name = "group_" + name;
      }
      labels.add(name);
      taken.addAll(List.of(name, name + OF_NULL));
    }
  }

  /** A gauge does not say where its range begins, so its bounds are for all that was asked for. */
  static ChunkedBody totals(TotalsResponse totals, TotalsRules rules) {
    List<Row> rows =
        totals.rows().stream()
            .map(total -> totals.clippedByChange() ? rules.beyondChange(total) : total)
            .map(total -> new Row(total.group(), total.bounds()::get, !total.reasons().isEmpty()))
            .toList();
    var format = new PrometheusFormat("weir_total", totals.query(), totals.by());
    format.single(
        "clipped_by_change",
        "1 if the total lacks the time before a change of the job",
        totals.clippedByChange() ? 1 : 0);
    return format.write(
        totals.measures(), rows, totals.groups(), totals.range().toMs(), totals.staleness().ms());
  }

  /** The rows of a window that have the largest first measure. */
  static ChunkedBody window(
      WindowResult window, AuthorizedGroupFilter selection, PageRequest page, long staleMs) {
    int top = page.top();
    // An undefined estimate is NaN, which comes last.
    Comparator<Row> order =
        Comparator.<Row>comparingDouble(row -> -row.bounds.apply(0).estimate())
            .thenComparing(Row::group);
    List<String> measures = window.query().columns().stream().map(ResultColumn::name).toList();
    PriorityQueue<Row> lastFirst =
        new PriorityQueue<>(
            measures.isEmpty() ? Comparator.comparing(Row::group).reversed() : order.reversed());
    int groups = 0;
    for (ShardResult result : window.shards()) {
      ShardRows rows = result.rows();
      for (int row : rows.select(selection.filter())) {
        Row next =
            new Row(
                rows.group(row),
                measure -> window.bound(result, row, measure),
                !window.reasons(result, row).isEmpty());
        if (++groups <= top || lastFirst.comparator().compare(next, lastFirst.element()) > 0) {
          lastFirst.add(next);
        }
        if (lastFirst.size() > top) {
          lastFirst.remove();
        }
      }
    }
    if (groups > top && !page.mayBeCut()) {
      throw ApiError.badRequest(
          "That is over %d groups. Filter by a group field, or give 'top' to get only the largest."
              .formatted(top));
    }
    List<Row> first = lastFirst.stream().sorted(Comparator.comparing(Row::group)).toList();
    return new PrometheusFormat("weir_window", window.query(), selection.fields())
        .write(measures, first, groups, window.endMs(), staleMs);
  }

  /** Adds some budgets to a body. Prometheus wants all the series of one name together. */
  static ChunkedBody budgets(ChunkedBody body, List<BudgetsApi.Answer> answers) {
    List<PrometheusFormat> formats = new ArrayList<>();
    for (BudgetsApi.Answer each : answers) {
      Budget budget = each.view().budget();
      String common = label("query", budget.query()) + "," + label("budget", budget.name());
      formats.add(new PrometheusFormat(body, OF_BUDGETS, common, each.view().fields()));
    }
    for (BudgetGauge gauge : BUDGET_GAUGES) {
      for (int nth = 0; nth < answers.size(); nth++) {
        PrometheusFormat format = formats.get(nth);
        List<Standing> rows = answers.get(nth).rows();
        format.gauge(
            gauge.suffix,
            nth == 0 ? gauge.help : null,
            rows.size(),
            row -> format.labelsOf(rows.get(row).group()),
            row -> gauge.value.applyAsDouble(rows.get(row)));
      }
    }
    for (int nth = 0; nth < answers.size(); nth++) {
      BudgetsApi.Answer each = answers.get(nth);
      String help = nth == 0 ? "The rows that are left out because of top" : null;
      formats.get(nth).single("groups_left_out", help, each.groups() - each.rows().size());
    }
    return body;
  }

  private ChunkedBody write(
      List<String> measures, List<Row> rows, int groups, long endMs, long staleMs) {
    bounds("estimate", "A measure's estimate", measures, rows, ServedBound::estimate);
    bounds("low", "Its lower bound", measures, rows, ServedBound::low);
    bounds(
        "high",
        "Its upper bound",
        measures,
        rows,
        bound -> bound.isNull() ? Double.NaN : bound.high());
    gauge(
        "degraded",
        "1 if the group is flagged",
        rows.size(),
        row -> labelsOf(rows.get(row).group),
        row -> rows.get(row).degraded ? 1 : 0);
    single(
        "groups_left_out",
        "The groups that are left out because of top or after",
        groups - rows.size());
    single("end_timestamp_seconds", "The end of the last window", endMs / 1e3);
    single(
        "stale_seconds",
        "How long the next window has been overdue, or a source silent",
        staleMs / 1e3);
    return body;
  }

  private void single(String suffix, String help, double value) {
    gauge(suffix, help, 1, any -> commonLabels, any -> value);
  }

  private void bounds(
      String name,
      String help,
      List<String> measures,
      List<Row> rows,
      ToDoubleFunction<ServedBound> part) {
    int each = measures.size();
    gauge(
        name,
        help,
        rows.size() * each,
        nth ->
            labelsOf(rows.get(nth / each).group) + "," + label("measure", measures.get(nth % each)),
        nth -> part.applyAsDouble(rows.get(nth / each).bounds.apply(nth % each)));
  }

  /** With no help, it goes on with the series of the gauge before. */
  private void gauge(
      String suffix,
      String help,
      int series,
      IntFunction<String> labelsOf,
      IntToDoubleFunction valueOf) {
    String name = prefix + "_" + suffix;
    body.then(
        help == null ? 0 : 1,
        (out, any) ->
            out.writeRaw("# HELP " + name + " " + help + "\n# TYPE " + name + " gauge\n"));
    body.then(
        series,
        (out, nth) ->
            out.writeRaw(
                name
                    + "{"
                    + labelsOf.apply(nth)
                    + "} "
                    + number(valueOf.applyAsDouble(nth))
                    + "\n"));
  }

  /** Prometheus takes an empty label for an absent one, so a null has a label of its own. */
  private String labelsOf(GroupKeyValues group) {
    StringJoiner all = new StringJoiner(",").add(commonLabels);
    for (int position = 0; position < labels.size(); position++) {
      String value = group.value(position);
      all.add(
          value == null
              ? label(labels.get(position) + OF_NULL, "true")
              : label(labels.get(position), value));
    }
    return all.toString();
  }

  private static String label(String name, String value) {
    // The round trip replaces half a surrogate pair, which UTF-8 cannot carry.
    String legal = new String(value.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
    return name
        + "=\""
        + legal.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n")
        + '"';
  }

  private static String number(double value) {
    if (value == Double.POSITIVE_INFINITY || value <= Bound.NO_LOW) {
      return value > 0 ? "+Inf" : "-Inf";
    }
    return Double.isNaN(value) ? "NaN" : JsonFormat.digits(value);
  }
}
