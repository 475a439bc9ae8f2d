package dev.weir.core.compose;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.job.WindowSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the columns of a pane's rows are, for one composed query. Measures are numbered as mergers
 * give them, so a signed sum is two sums that are never negative. Measure 0 counts events.
 */
final class PaneColumns {

  /** A measure that divides one sum by another, and the numbers of all three. */
  record Ratio(int measure, int top, int bottom) {}

  final CompiledJob compiled;
  final Job job;
  final Query query;
  final ComposedQuery composition;
  final boolean breakdown;

  /**
   * If so, every shard is taken for shard 0, and its answer is added as a further pane would be.
   */
  final boolean spansShards;

  final ConfidenceConstants confidence;

  /** The measures that are sums or counts. */
  final int[] sums;

  /** The measures that are not made of sums, such as a MIN or a MAX. */
  final int[] others;

  final List<Ratio> ratios = new ArrayList<>();

  final RowSources sources;

  /** Those that may work on its tables' rows at once. */
  final Lanes lanes;

  /** The limits of its own version. */
  final RecordLimits limits;

  private final JobVersions versions;
  private final long firstMs;

  PaneColumns(CompiledJob compiled, CompiledJob.Output output) {
    this(JobVersions.of(compiled, 0), JobVersions.of(compiled, 0).at(0), output, Lanes.ONE);
  }

  PaneColumns(
      JobVersions versions, JobVersions.Version own, CompiledJob.Output output, Lanes lanes) {
    this.versions = versions;
    this.lanes = lanes;
    firstMs = own.firstMs();
    compiled = own.compiled();
    job = compiled.job();
    query = output.query();
    composition = query.composition().orElseThrow();
    limits = RecordLimits.of(job, query);
    sources = new RowSources(job, query);
    breakdown = output.breakdown();
    spansShards = compiled.spansShards(query);

    confidence = ConfidenceConstants.stated(query.confidence());
    List<Measure> measures = query.measures();
    sums = IntStream.range(0, measures.size()).filter(m -> measures.get(m).isAdditive()).toArray();
    others = IntStream.range(0, measures.size()).filter(m -> !measures.get(m).isOfSums()).toArray();
    for (int m = 0; m < measures.size(); m++) {
      Measure measure = measures.get(m);
      if (measure.denominator().isPresent()) {
        ratios.add(new Ratio(m, sumOf(measure.numerator()), sumOf(measure.denominator().get())));
      }
    }
  }

  private int sumOf(Aggregate aggregate) {
    return IntStream.of(sums)
        .filter(m -> query.measures().get(m).numerator().equals(aggregate))
        .findFirst()
        .orElseThrow();
  }

  /** Whether the totals of another version's panes can be added to those of this one's. */
  boolean meansTheSameAs(PaneColumns other) {
    return QueryMeaning.ofPanes(job, query).equals(QueryMeaning.ofPanes(other.job, other.query));
  }

  /** A sketch that is only ever a column by itself need not share its miss rate with others. */
  double confidenceOfSketches() {
    boolean computes =
        composition.columns().stream()
            .anyMatch(each -> each.value().measures().distinct().count() > 1);
    return computes ? query.confidence() : composition.stated().confidence();
  }

  int measures() {
    return query.measures().size();
  }

  /** Whether a group can have events and yet no value for a sum. */
  boolean isNullable(int measure) {
    return compiled.valuesIn(query.measures().get(measure).numerator()).isPresent();
  }

  /** Whether each source that the query reads can add to a sum. */
  boolean isFedByEverySource(int measure) {
    return job.isFedByEverySource(query, query.measures().get(measure).numerator());
  }

  /** A window may hold panes of earlier versions, whose records were held to their limits. */
  RecordLimits limitsOfWindow(long endMs) {
    long fromMs = Math.max(composition.openMs(endMs), versions.at(0).firstMs());
    return versions.between(fromMs, firstMs).stream()
        .map(earlier -> RecordLimits.under(earlier.compiled().job(), job, query))
        .reduce(limits, RecordLimits::or);
  }

  private double cap(int measure) {
    return limits.mostPerRecord(query.measures().get(measure).numerator());
  }

  /**
   * Whether a token for some groups may read it, so that no row may tell of another's amounts. A
   * ranking of all groups is closed to such tokens.
   */
  boolean isReadByGroup() {
    return query.ranking().filter(top -> top.partitionBy().isEmpty()).isEmpty();
  }

  /** What other groups had of a sum in so many events, or a larger figure that hides it. */
  double disclosable(double events, int measure, double amount) {
    return events > 0 && isReadByGroup() ? PowerOfTen.above(events) * cap(measure) : amount;
  }

  /** The length of the name of a pane's row, without its slot. */
  int groupLength(GroupNames names, int row) {
    int length = names.length(row);
    if (query.groupBy().size() > composition.stated().groupBy().size()) {
      do {
        length--;
      } while (length > 0
          && !PaneRowsCodec.endsValue(names.buffer()[names.start(row) + length - 1]));
    }
    return length;
  }

  String nameOf(int measure) {
    return query.measures().get(measure).name();
  }

  /** A pane's group without its slot. */
  List<String> groupOf(List<String> paneGroup) {
    int fields = composition.stated().groupBy().size();
    return paneGroup.size() == fields ? paneGroup : new ArrayList<>(paneGroup.subList(0, fields));
  }

  /**
   * The <i>whole</i> that a group is a part of: its values of those {@code GROUP BY} fields that
   * are stratum fields. A breakdown or an event-time slot divides a whole into parts.
   */
  List<String> wholeOf(List<String> group) {
    List<String> whole = new ArrayList<>();
    List<Integer> fields = composition.stated().groupBy();
    for (int i = 0; i < fields.size(); i++) {
      if (job.strata().contains(fields.get(i))) {
        whole.add(group.get(i));
      }
    }
    return whole;
  }

  /** Whether another version of the query has the same fields in its wholes. */
  boolean hasTheWholesOf(PaneColumns other) {
    return whichAreStrata().equals(other.whichAreStrata());
  }

  private List<Boolean> whichAreStrata() {
    return composition.stated().groupBy().stream().map(job.strata()::contains).toList();
  }

  boolean hasSeveralSlotsInAWindow() {
    return composition.eventTime().isPresent()
        && composition.windows().sliceMs() < composition.windows().sizeMs();
  }

  /** Whether a pane gives a slice at most one row for each group. */
  boolean hasOneRowInASlice() {
    return !spansShards
        && (composition.eventTime().isEmpty()
            || composition.windows().kind() != WindowSpec.Kind.CUMULATE);
  }

  boolean hasSlotInStratum() {
    return composition.eventTime().filter(t -> job.strata().contains(t.slotField())).isPresent();
  }
}
