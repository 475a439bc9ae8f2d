package dev.weir.gateway.step;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.job.Field;
import dev.weir.core.job.Query;
import dev.weir.gateway.http.TotalsOfAllGroups;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.TotalsRules;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every group's total for one step, as the API gives it.
 *
 * @param measures the names of each total's bounds
 * @param absent the total of any one group that is not among the rows
 */
public record StepTotals(
    Step step,
    List<Field> fields,
    List<String> measures,
    List<GroupTotal> rows,
    GroupTotal absent) {

  static StepTotals of(ResultStore store, Step step) {
    Query query = step.query();
    TotalsRules rules = store.versions().rulesOfSaved(store.versions().keyOf(query));
    List<Field> fields = rules.job().groupFields(query.stated());
    var totals = new TotalsOfAllGroups(store, rules.job(), query, step.fromMs(), step.toMs());
    return new StepTotals(
        step,
        fields,
        rules.names(),
        totals.by(IntStream.range(0, fields.size()).toArray()),
        store.totals().span(query, step.fromMs(), step.toMs()).ofAbsentGroup());
  }

  /** The same for equal totals, in any order and in any process. */
  long digest() {
    return rows.stream().mapToLong(StepTotals::digestOf).sum()
        + digestOf(List.of(digestOf(absent), measures, step.toMs()));
  }

  private static long digestOf(GroupTotal total) {
    return digestOf(List.of(total.group(), total.bounds(), total.basis(), total.reasons()));
  }

  static long digestOf(List<?> values) {
    return Hashing.komihash5_0().hashCharsToLong(values.toString());
  }
}
