package dev.weir.gateway.step;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.http.TotalsOfAllGroups;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.RangeContributions;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Every group's total for one step, as the API gives it. It works them out whenever it is asked.
 */
public final class StepTotals {
  private final Step step;
  private final RangeContributions span;
  private final List<Field> fields;

  /** Present for a breakdown whose bounds another query has narrowed. */
  private final Optional<List<GroupTotal>> narrowed;

  private final GroupTotal absent;
  private int groups;
  private long digest;

  StepTotals(ResultStore store, Step step) {
    this.step = step;
    Query query = step.query();
    Job job = store.versions().jobOf(query);
    fields = job.groupFields(query.stated());
    span = store.totals().span(query, step.fromMs(), step.toMs());
    narrowed = job.isBreakdown(query) ? narrowed(store, job) : Optional.empty();
    absent =
        add(
            total -> {
              groups++;
              digest += digestOf(total);
            });
    digest += digestOf(List.of(digestOf(absent), measures(), step.toMs()));
  }

  /** That needs all the groups at once. If they do not fit, their own bounds hold too. */
  private Optional<List<GroupTotal>> narrowed(ResultStore store, Job job) {
    try {
      var totals = new TotalsOfAllGroups(store, job, step.query(), step.fromMs(), step.toMs());
      return Optional.of(totals.by(IntStream.range(0, fields.size()).toArray()));
    } catch (UnanswerableException refusal) {
      if (refusal.why() != UnanswerableException.Why.TOO_LARGE) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  private GroupTotal add(Consumer<GroupTotal> receiver) {
    narrowed.ifPresent(all -> all.forEach(receiver));
    return span.forEachGroup(narrowed.isPresent() ? total -> {} : receiver);
  }

  public void forEach(Consumer<GroupTotal> receiver) {
    add(receiver);
  }

  public Step step() {
    return step;
  }

  public List<Field> fields() {
    return fields;
  }

  /** The names of each total's bounds. */
  public List<String> measures() {
    return span.rules().names();
  }

  public int groups() {
    return groups;
  }

  /** The total of any one group that has no row. */
  public GroupTotal absent() {
    return absent;
  }

  /** The same for equal totals, in any order and in any process. */
  long digest() {
    return digest;
  }

  static long digestOf(GroupTotal total) {
    return digestOf(List.of(total.group(), total.bounds(), total.basis(), total.reasons()));
  }

  static long digestOf(List<?> values) {
    return Hashing.komihash5_0().hashCharsToLong(values.toString());
  }
}
