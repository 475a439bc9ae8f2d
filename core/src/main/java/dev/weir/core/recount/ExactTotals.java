package dev.weir.core.recount;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.Partial;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One query's totals by group over any amount of input. Each partial is added by itself, in
 * decimal, so no total is too large to be exact. One thread at a time.
 */
public final class ExactTotals {

  /** No partial of an {@link ExactScan} has as many strata or rows. */
  private static final int ROOM = 1 << 24;

  private final Query query;
  private final List<Aggregate> aggregates;
  private final Layout layout;

  /** For each aggregate its sum, or null if it has had no values. */
  private final Map<List<String>, BigDecimal[]> groups = new HashMap<>();

  private long events;
  private long invalid;

  public ExactTotals(Job job, Query query) {
    this.query = query;
    aggregates =
        query.measures().stream()
            .flatMap(m -> Stream.concat(Stream.of(m.numerator()), m.denominator().stream()))
            .distinct()
            .toList();
    List<Measure> unscaled =
        aggregates.stream().map(each -> Measure.of("" + aggregates.indexOf(each), each)).toList();
    layout =
        ExactJob.layout(
            job,
            List.of(
                new Query(
                    query.name(),
                    query.groupBy(),
                    query.where(),
                    unscaled,
                    query.target(),
                    query.confidence(),
                    query.deadlineMs())));
  }

  /** What to scan with, for one shard. */
  public Layout layout() {
    return layout;
  }

  /** Adds a partial, unless it is {@linkplain Obstacle#TOO_LARGE too large} to be exact. */
  public boolean add(Partial partial) {
    Result result = ExactJob.result(layout, partial.windowMs(), 0, List.of(partial), ROOM);
    if (!ExactJob.isExact(result.answers().get(0))) {
      return false;
    }
    events += result.events();
    invalid += result.eventsInvalid();
    for (Result.Row row : result.answers().get(0).rows()) {
      BigDecimal[] sums =
          groups.computeIfAbsent(
              new ArrayList<>(row.group()), group -> new BigDecimal[aggregates.size()]);
      for (int i = 0; i < sums.length; i++) {
        Bound bound = row.measures().get(i);
        if (!bound.equals(Bound.UNDEFINED)) {
          BigDecimal value = BigDecimal.valueOf((long) bound.estimate());
          sums[i] = sums[i] == null ? value : sums[i].add(value);
        }
      }
    }
    return true;
  }

  /** For each group, the query's measures: to 34 digits if they do not end sooner, or null. */
  public Map<List<String>, List<BigDecimal>> rows() {
    Map<List<String>, List<BigDecimal>> rows = new HashMap<>();
    groups.forEach(
        (group, sums) -> {
          BigDecimal[] values = new BigDecimal[query.measures().size()];
          Arrays.setAll(values, i -> value(query.measures().get(i), sums));
          rows.put(group, Arrays.asList(values));
        });
    return rows;
  }

  private BigDecimal value(Measure measure, BigDecimal[] sums) {
    BigDecimal top = sums[aggregates.indexOf(measure.numerator())];
    BigDecimal bottom =
        measure.denominator().isEmpty()
            ? BigDecimal.ONE
            : sums[aggregates.indexOf(measure.denominator().get())];
    return top == null || bottom == null || bottom.signum() == 0
        ? null
        : measure.factor().apply(top, bottom);
  }

  public long events() {
    return events;
  }

  public long invalid() {
    return invalid;
  }
}
