package dev.weir.core.job;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A job compiled into the few sums that readers keep for each stratum, and the way from those sums
 * back to each query's aggregates.
 *
 * <p>A <i>channel</i> is something that has a size: channel 0 is the count, whose size is always 1,
 * and each summed field is another. A <i>term</i> is a channel's value times a condition that needs
 * a decode. Conditions on stratum fields cost readers nothing, since the merger applies them to
 * whole strata. So the pacing job's four measures need two terms: the count and the cost.
 */
public final class Layout {

  /**
   * One sum that readers keep.
   *
   * @param knownFromKey true only of term 0, the plain count, which a key settles without a decode
   */
  public record Term(int channel, Condition residual, boolean knownFromKey) {}

  /**
   * Where an aggregate comes from: a term, added over the strata that pass a condition.
   *
   * @param rowTest for a breakdown query, the index in {@link #rowTests()} of what a row must pass
   */
  public record Source(int term, int channel, Condition strata, int rowTest) {}

  /**
   * A query and its distinct sources. Source 0 counts its events, and so says if a group exists.
   */
  public record Output(
      Query query, boolean breakdown, List<Source> sources, Map<Aggregate, Integer> sourceOf) {}

  private final Job job;
  private final List<Integer> summedFields;
  private final List<Term> terms = new ArrayList<>();
  private final List<Condition> rowTests = new ArrayList<>();
  private final Set<Integer> rowChannels = new LinkedHashSet<>();
  private final List<Output> outputs;
  private final List<Integer> rowFields;
  private final List<Integer> shardFields;

  public Layout(Job job) {
    this.job = job;
    summedFields = job.summedFields();
    for (int channel = 0; channel < channels(); channel++) {
      terms.add(new Term(channel, Condition.ALWAYS, channel == 0));
    }
    outputs = job.queries().stream().map(this::compile).toList();
    if (rowTests.size() > Long.SIZE) {
      throw new SetupException(
          "Breakdown queries may use 64 different filters in all. Move some to another job.");
    }
    rowFields =
        job.queries().stream()
            .flatMap(query -> query.groupBy().stream())
            .filter(field -> !job.strata().contains(field))
            .distinct()
            .toList();
    shardFields =
        job.strata().stream()
            .filter(field -> job.queries().stream().allMatch(q -> q.groupBy().contains(field)))
            .toList();
  }

  private Output compile(Query query) {
    List<Aggregate> aggregates = new ArrayList<>(List.of(Aggregate.count(Condition.ALWAYS)));
    for (Measure measure : query.measures()) {
      aggregates.add(measure.numerator());
      measure.denominator().ifPresent(aggregates::add);
    }
    List<Source> sources = new ArrayList<>();
    Map<Aggregate, Integer> sourceOf = new HashMap<>();
    for (Aggregate aggregate : aggregates) {
      sourceOf.put(aggregate, intern(sources, source(query, aggregate)));
    }
    return new Output(query, job.isBreakdown(query), sources, sourceOf);
  }

  private Source source(Query query, Aggregate aggregate) {
    int channel = summedFields.indexOf(aggregate.field()) + 1;
    List<Condition> onStrata = new ArrayList<>();
    List<Condition> onEvents = new ArrayList<>();
    conjuncts(new Condition.All(List.of(query.where(), aggregate.filter())))
        .forEach(part -> (part.readsOnly(job.strata()) ? onStrata : onEvents).add(part));
    Condition strata = new Condition.All(onStrata);
    Condition residual = new Condition.All(onEvents);
    if (job.isBreakdown(query)) {
      rowChannels.add(channel);
      int term = intern(terms, new Term(channel, Condition.ALWAYS, false));
      return new Source(term, channel, strata, intern(rowTests, residual));
    }
    Term term = new Term(channel, residual, channel == 0 && onEvents.isEmpty());
    return new Source(intern(terms, term), channel, strata, -1);
  }

  private static Stream<Condition> conjuncts(Condition condition) {
    return condition instanceof Condition.All all
        ? all.parts().stream().flatMap(Layout::conjuncts)
        : Stream.of(condition);
  }

  private static <T> int intern(List<T> list, T value) {
    if (!list.contains(value)) {
      list.add(value);
    }
    return list.indexOf(value);
  }

  public Job job() {
    return job;
  }

  public int channels() {
    return summedFields.size() + 1;
  }

  /** The field behind a channel other than the count. */
  public int fieldOf(int channel) {
    return summedFields.get(channel - 1);
  }

  /** The most that one event can add to a channel. */
  public double cap(int channel) {
    return channel == 0 ? 1 : (double) job.fields().get(fieldOf(channel)).max();
  }

  /** Term {@code c} is the whole of channel {@code c}; terms with conditions come after those. */
  public List<Term> terms() {
    return terms;
  }

  public List<Output> outputs() {
    return outputs;
  }

  /** Whether the events of a stratum must be sampled for some count even when they have keys. */
  public boolean countsNeedDecodes() {
    return terms.stream().anyMatch(term -> term.channel() == 0 && !term.knownFromKey());
  }

  /** Whether some breakdown query needs a reservoir of rows for a channel. */
  public boolean keepsRows(int channel) {
    return rowChannels.contains(channel);
  }

  /** The fields outside the stratum by which breakdown queries group. */
  public List<Integer> rowFields() {
    return rowFields;
  }

  public List<Condition> rowTests() {
    return rowTests;
  }

  /** Hashes the fields by which every query groups, so that no group is split between shards. */
  public int shardOf(Stratum stratum, int shards) {
    if (shards == 1 || shardFields.isEmpty()) {
      return 0;
    }
    Event event = new Event(job.fields().size());
    stratum.copyTo(job, event);
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    shardFields.forEach(field -> hash.putString(event.text(field)));
    return Math.floorMod(hash.getAsLong(), shards);
  }
}
