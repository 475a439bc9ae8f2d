package dev.weir.tools.verify.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.tools.verify.audit.ParsedResultRecord.Closing;
import dev.weir.tools.verify.audit.ParsedResultRecord.Row;
import dev.weir.tools.verify.audit.PublishedWindow.Shard;
import dev.weir.tools.verify.truth.ExactWindowResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures how useful an answer was, which is apart from whether it was honest. */
final class WindowUsefulnessScorer {

  private WindowUsefulnessScorer() {}

  static AuditReport.Window of(PublishedWindow answer, ExactWindowResult truth, long events) {
    Query query = answer.query();
    List<ResultColumn> columns = query.columns();
    Set<List<String>> groups = truth.required();
    List<Row> rows = answer.rows();
    Set<List<String>> good = new HashSet<>();
    for (Shard shard : answer.shards()) {
      if (answer.isOnTime(shard)) {
        shard.rows.stream()
            .filter(row -> !row.uncertain() && EstimateAndBoundChecks.meetsTarget(row, columns))
            .map(Row::group)
            .forEach(good::add);
      }
    }
    good.retainAll(groups);
    int spend = spendMeasure(query);
    double[] arms = rows.stream().mapToDouble(WindowUsefulnessScorer::widestArm).sorted().toArray();
    Map<List<String>, Row> rowOf = new HashMap<>();
    rows.forEach(row -> rowOf.put(row.group(), row));
    Stream<List<String>> tight =
        groups.stream()
            .filter(rowOf::containsKey)
            .filter(
                group ->
                    EstimateAndBoundChecks.meetsTarget(
                        rowOf.get(group).measures().get(spend), query));
    ToDoubleFunction<List<String>> spendOf =
        group -> columns.get(spend).isRank() ? 0 : truth.value(group, spend);
    double allSpend = sum(groups.stream().mapToDouble(spendOf));
    return new AuditReport.Window(
        query.name(),
        answer.startMs(),
        answer.endMs(),
        events,
        answer.closings().stream().mapToLong(Closing::eventsDecoded).sum(),
        groups.size(),
        rows.size(),
        good.size(),
        allSpend,
        sum(good.stream().mapToDouble(spendOf)),
        sum(rows.stream().mapToDouble(row -> row.measures().get(spend).estimate())),
        quantile(arms, 0.5),
        quantile(arms, 1),
        medianArms(query, groups.stream().map(rowOf::get).toList()),
        AuditReport.share(sum(tight.mapToDouble(spendOf)), allSpend),
        rows.stream().collect(groupingBy(row -> row.basis().word(), TreeMap::new, counting())),
        delayMs(answer),
        timing(answer),
        answer.closings().stream()
            .flatMap(closing -> closing.heading().reasons().stream())
            .distinct()
            .sorted()
            .toList());
  }

  /** A null among the rows stands for a group that has none. */
  private static Map<String, Double> medianArms(Query query, List<Row> rows) {
    Map<String, Double> medians = new LinkedHashMap<>();
    for (int i = 0; i < query.columns().size(); i++) {
      int measure = i;
      DoubleStream arms =
          rows.stream()
              .mapToDouble(
                  row ->
                      row == null ? Double.POSITIVE_INFINITY : row.measures().get(measure).arm());
      medians.put(query.columns().get(i).name(), quantile(arms.sorted().toArray(), 0.5));
    }
    return medians;
  }

  /** The measure that stands for spend in any job: the first plain sum, or else the first. */
  private static int spendMeasure(Query query) {
    List<ResultColumn> measures = query.columns();
    return IntStream.range(0, measures.size())
        .filter(i -> measures.get(i).isAdditive())
        .filter(i -> measures.get(i).measure().orElseThrow().numerator().field() != Aggregate.COUNT)
        .findFirst()
        .orElse(0);
  }

  private static AuditReport.Timing timing(PublishedWindow answer) {
    if (!answer.isComplete()) {
      return AuditReport.Timing.ABSENT;
    }
    if (answer.shards().stream().anyMatch(s -> !answer.isOnTime(s) && !s.isMarkedLate())) {
      return AuditReport.Timing.LATE_UNMARKED;
    }
    boolean marked = answer.shards().stream().anyMatch(Shard::isMarkedLate);
    return marked ? AuditReport.Timing.LATE : AuditReport.Timing.ON_TIME;
  }

  private static Long delayMs(PublishedWindow answer) {
    if (!answer.isComplete()) {
      return null;
    }
    return answer.shards().stream().mapToLong(Shard::committedMs).max().orElseThrow()
        - answer.closeMs();
  }

  private static double widestArm(Row row) {
    return row.measures().stream().mapToDouble(PublishedBound::arm).max().orElse(0);
  }

  private static Double quantile(double[] sorted, double share) {
    double value = sorted.length == 0 ? 0 : sorted[(int) (share * (sorted.length - 1))];
    return Double.isFinite(value) ? Double.valueOf(value) : null;
  }

  private static double sum(DoubleStream values) {
    return values.filter(Double::isFinite).sum();
  }
}
