package dev.weir.query.scan;

import dev.weir.core.job.CompiledJob;
import dev.weir.query.JobFile;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A job that uses every kind of query, and its answers worked out the slow and obvious way. */
final class Sales {

  static final String JOB =
      """
      topic: sales
      key: shop|tier|kind
      labels_per_stratum: 2
      rows_per_stratum: %s
      fields:
        shop: {type: text}
        tier: {type: integer, min: -10, max: 10}
        kind: {type: text, values: [sale, refund]}
        price: {type: integer, min: 0, max: 1000}
        tip: {type: integer, min: 0, max: 100, optional: true}
        device: {type: text, optional: true}
      queries:
        totals:
          target: 10%%
          sql: >
            SELECT shop, tier, COUNT(*) AS events, SUM(price) AS revenue, AVG(tip) AS mean_tip,
                   COUNT(*) FILTER (WHERE kind = 'refund') / COUNT(*) AS refund_share
            FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), shop, tier
        filtered:
          target: 10%%
          sql: >
            SELECT shop, SUM(price) AS revenue,
                   COUNT(*) FILTER (WHERE device IS NULL) AS anonymous,
                   SUM(tip) FILTER (WHERE device <> 'tv') AS other_tips
            FROM sales WHERE (price > 500 OR kind = 'refund') AND tier >= 0
            GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
      """;

  static final String BREAKDOWN =
      """
        by_device:
          target: 10%%
          sql: >
            SELECT device, shop, COUNT(*) AS events, SUM(price) FILTER (WHERE tip > 50) AS generous
            FROM sales WHERE kind = 'sale' GROUP BY TUMBLE(INTERVAL '10' SECOND), device, shop
      """;

  private Sales() {}

  static CompiledJob compiled(int rowsPerStratum) {
    return new CompiledJob(JobFile.parse((JOB + BREAKDOWN).formatted(rowsPerStratum)));
  }

  static CompiledJob compiledWithoutBreakdown() {
    return new CompiledJob(JobFile.parse(JOB.formatted(16)));
  }

  /** For each group, its measures in the order of the SELECT; NaN where undefined. */
  static Map<List<String>, List<Double>> truth(String query, List<Sale> log) {
    Stream<Sale> sales = log.stream().flatMap(Sale::counted);
    return switch (query) {
      case "totals" -> group(sales, s -> List.of(s.shop(), "" + s.tier()), Sales::totals);
      case "filtered" ->
          group(
              sales.filter(s -> (s.price() > 500 || s.refund()) && s.tier() >= 0),
              s -> List.of(s.shop()),
              Sales::filtered);
      default ->
          group(
              sales.filter(s -> !s.refund()),
              s -> Arrays.asList(s.device(), s.shop()),
              Sales::byDevice);
    };
  }

  private static List<Double> totals(List<Sale> sales) {
    return List.of(
        sum(sales, s -> 1),
        sum(sales, s -> (double) s.price()),
        sum(sales, Sales::tip) / sum(sales, s -> s.tip() == null ? 0 : 1),
        sum(sales, s -> s.refund() ? 1 : 0) / sales.size());
  }

  private static List<Double> filtered(List<Sale> sales) {
    return List.of(
        sum(sales, s -> (double) s.price()),
        sum(sales, s -> s.device() == null ? 1 : 0),
        sumOrNull(
            sales,
            s -> s.device() != null && !s.device().equals("tv") && s.tip() != null,
            Sales::tip));
  }

  private static List<Double> byDevice(List<Sale> sales) {
    return List.of(sum(sales, s -> 1), sumOrNull(sales, s -> tip(s) > 50, s -> (double) s.price()));
  }

  private static int tip(Sale sale) {
    return Objects.requireNonNullElse(sale.tip(), 0);
  }

  private static double sumOrNull(
      List<Sale> sales, Predicate<Sale> hasValue, ToDoubleFunction<Sale> each) {
    return sales.stream().filter(hasValue).mapToDouble(each).reduce(Double::sum).orElse(Double.NaN);
  }

  private static double sum(List<Sale> sales, ToDoubleFunction<Sale> each) {
    return sales.stream().mapToDouble(each).sum();
  }

  private static Map<List<String>, List<Double>> group(
      Stream<Sale> sales,
      Function<Sale, List<String>> key,
      Function<List<Sale>, List<Double>> measures) {
    return sales.collect(
        Collectors.groupingBy(key, Collectors.collectingAndThen(Collectors.toList(), measures)));
  }
}
