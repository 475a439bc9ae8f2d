package dev.weir.core.merge;

import dev.weir.core.aggregate.GroupSketches;
import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.GroupKey;
import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Stratum;
import dev.weir.core.merge.SkippedRangeExtrapolator.Clustering;
import dev.weir.core.sample.EventCounts;
import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.sample.Partial;
import dev.weir.core.sketch.SkippedRuns;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One shard's view of one window: its partials added up, in an order that replay repeats. Every
 * offset is in exactly one of three places: a stratum's sums, the skipped count, or the missing
 * count.
 */
public final class WindowSums {

  private final CompiledJob compiled;

  private final WindowStrata strata;
  private final IdentityHashMap<CompiledJob.Output, TailGroups> tails = new IdentityHashMap<>();
  private final IdentityHashMap<CompiledJob.Output, List<GroupSums>> groups =
      new IdentityHashMap<>();
  private final IdentityHashMap<CompiledJob.Output, BreakdownEstimator> breakdowns =
      new IdentityHashMap<>();
  private final IdentityHashMap<CompiledJob.Output, List<Clustering>> clusterings =
      new IdentityHashMap<>();
  private final IdentityHashMap<CompiledJob.Output, List<SkippedRuns>> runs =
      new IdentityHashMap<>();
  private final List<Partial> partials = new ArrayList<>();
  private final IdentityHashMap<StratumSums, PastStratumRates.Rate> pastRates =
      new IdentityHashMap<>();
  private EventCounts counts = EventCounts.NONE;
  private InvalidEvents invalidHere = InvalidEvents.NONE;

  // Set by {@link #close}.
  private OffsetCoverage coverage;
  private KeyPartitioningDetector partitioning;
  private PastStratumRates past;
  private List<InputCounts> bySource;
  private InputCounts ofAllSources;

  // Made when first needed.
  private SampledBlockLayout samples;

  /**
   * Adds up a window's partials, with nothing known of earlier windows or from the log's leaders.
   *
   * @param partitions how many the input has
   * @param room how many strata it may hold; the rest overflow. It bounds their rows too, and a
   *     long name or many rows take the room of several.
   */
  public WindowSums(CompiledJob compiled, PartialSelection selection, int partitions, int room) {
    this(compiled, selection.partials(), selection.used(partitions), PastStratumRates.NONE, room);
  }

  /** Adds up partials in the order given, as a {@link MergeDecision} records them. */
  public WindowSums(
      CompiledJob compiled,
      List<Partial> partials,
      List<MergeDecision.Used> used,
      PastStratumRates past,
      int room) {
    this(compiled, newTable(compiled, room, Optional.empty()));
    partials.forEach(this::add);
    close(used, past);
  }

  /** Sums to which no partial has been added yet. */
  WindowSums(CompiledJob compiled, WindowStrata empty) {
    this.compiled = compiled;
    strata = empty;
  }

  /** The sums behind a decision. */
  public static WindowSums of(
      CompiledJob compiled, List<Partial> partials, MergeDecision decision) {
    return new WindowSums(compiled, partials, decision.used(), decision.past(), decision.room());
  }

  private static WindowStrata newTable(
      CompiledJob compiled, int room, Optional<QueryGroupShare> share) {
    var groupCache = new StratumToGroupCache(compiled, room);
    return new WindowStrata(compiled, groupCache, room, share, Optional.empty());
  }

  /**
   * Adds up partials that skipped nothing as they come, and keeps only their headers.
   *
   * @param share the groups that are wanted, unless all are
   */
  public static WindowSums ofExact(
      CompiledJob compiled,
      int room,
      Optional<QueryGroupShare> share,
      Consumer<Consumer<Partial>> partials) {
    WindowSums sums = new WindowSums(compiled, newTable(compiled, room, share));
    partials.accept(
        partial -> {
          sums.add(partial);
          sums.partials.set(sums.partials.size() - 1, partial.withoutSums());
        });
    sums.close(List.of(), PastStratumRates.NONE);
    return sums;
  }

  /** Adds one more partial, which must not overlap any other. */
  void add(Partial partial) {
    counts = counts.plus(partial.counts());
    invalidHere = invalidHere.plus(partial.invalidHere());
    try {
      strata.add(partial, partials.size());
    } catch (RuntimeException malformed) {
      throw UnreadablePartialException.blaming(partial, malformed);
    }
    partials.add(partial);
  }

  /**
   * Called after the last partial. It also makes sums for strata that were not seen, but are likely
   * to be in the unread offsets.
   */
  void close(List<MergeDecision.Used> used, PastStratumRates known) {
    close(used, known, PastStratumRates.MOST_BYTES);
  }

  /** The same, if its decision has only so much room for the rates that it uses. */
  void close(List<MergeDecision.Used> used, PastStratumRates known, int mostRatesBytes) {
    coverage = new OffsetCoverage(partials, used, compiled.job().bounds() == Job.Bounds.LEARNED);
    countBySource();
    strata.studyLargest();
    partitioning = new KeyPartitioningDetector(strata.head(), coverage);
    past = known.neededBy(this, mostRatesBytes);
    for (PastStratumRates.Rate rate : past.strata()) {
      StratumSums sums = strata.expect(rate.stratum());
      if (sums != null) {
        pastRates.put(sums, rate);
      }
    }
  }

  /**
   * A query's groups in the head that have, or may have, events among the offsets that were read,
   * or that earlier windows lead it to expect among the unread ones.
   */
  List<GroupSums> groups(CompiledJob.Output output) {
    return groups.computeIfAbsent(output, this::group);
  }

  /** A query's other groups, if the window has a tail. */
  Optional<TailGroups> tail(CompiledJob.Output output) {
    groups(output);
    return Optional.ofNullable(tails.get(output));
  }

  /** What a query's groups have lost, if the window outgrew its room. */
  Optional<EvictedAmounts> evicted(CompiledJob.Output output) {
    return strata.evicted.stream().skip(compiled.outputs().indexOf(output)).findFirst();
  }

  WindowStrata table() {
    return strata;
  }

  /** By source. Only for a window that {@link #skipsAny}. */
  List<Clustering> clustering(CompiledJob.Output output) {
    groups(output);
    return clusterings.get(output);
  }

  /** For each of a query's sketches. */
  List<SkippedRuns> runs(CompiledJob.Output output) {
    return runs.computeIfAbsent(
        output,
        its ->
            IntStream.range(0, its.query().sketches().size())
                .mapToObj(sketch -> runsOf(compiled.outputs().indexOf(its), sketch))
                .toList());
  }

  private SkippedRuns runsOf(int query, int sketch) {
    GroupSketches held = strata.sketches.of(query).held;
    var all = IntStream.range(0, held.size()).mapToObj(held.column(sketch)::get).toList();
    return new SkippedRuns(all, unopened().reach());
  }

  BreakdownEstimator breakdown(CompiledJob.Output output) {
    return breakdowns.computeIfAbsent(
        output,
        o ->
            new BreakdownEstimator(
                compiled, o, groups(o), strata.breakdowns, sum -> input(sum).skipped()));
  }

  private List<GroupSums> group(CompiledJob.Output output) {
    int query = compiled.outputs().indexOf(output);
    Map<GroupKey, GroupSums> byKey = new HashMap<>(2 * strata.head().size());
    List<GroupSums> all = new ArrayList<>();
    for (StratumSums sums : strata.head()) {
      GroupKey key = sums.member().key(query);
      GroupSums group = byKey.get(key);
      if (group == null) {
        group = new GroupSums(key, query);
        byKey.put(key, group);
        all.add(group);
      }
      group.add(sums);
    }
    if (strata.hasTail()) {
      TailGroups tail = new TailGroups(compiled, output, strata);
      tail.complete(sums -> byKey.get(sums.member().key(query)));
      if (!output.breakdown()) { // All of a breakdown's wholes are in the head.
        tails.put(output, tail);
      }
    }
    all.removeIf(group -> !group.total(output.sources()) && !isExpected(group));
    for (int number = 0; number < all.size(); number++) {
      all.get(number).numbered(number);
    }
    if (skipsAny()) {
      clusterings.put(
          output, new SkippedRangeExtrapolator(compiled, output, this).extrapolate(all));
    }
    return all;
  }

  private boolean isExpected(GroupSums group) {
    for (StratumSums stratum : pastRates.isEmpty() ? List.<StratumSums>of() : group.strata()) {
      if (pastRates.containsKey(stratum) && group.addsTo(stratum, 0)) {
        return true;
      }
    }
    return false;
  }

  private void countBySource() {
    Job job = compiled.job();
    bySource = new ArrayList<>(Collections.nCopies(job.sources().count(), InputCounts.NONE));
    ofAllSources = InputCounts.NONE;
    for (Partial partial : partials) {
      count(sourceOf(partial), InputCounts.of(partial));
    }
    for (int partition = 0; partition < coverage.partitions(); partition++) {
      if (job.sourceOf(partition) != Sources.NONE) { // Those are a later version's.
        count(job.sourceOf(partition), coverage.countsOf(partition));
      }
    }
  }

  private int sourceOf(Partial partial) {
    return compiled
        .job()
        .sourceOf(partial.spans().isEmpty() ? 0 : partial.spans().get(0).partition());
  }

  private void count(int source, InputCounts more) {
    ofAllSources = ofAllSources.plus(more);
    if (source != Sources.NONE) {
      bySource.set(source, bySource.get(source).plus(more));
    }
  }

  /** Of a set of the job's sources. */
  InputCounts input(long sources) {
    return sources == Sources.ALL ? ofAllSources : InputCounts.total(bySource, sources);
  }

  /** Of the sources that can add to a sum. It takes no allowance for any other. */
  InputCounts input(CompiledJob.Source sum) {
    return input(sum.fedBy());
  }

  InputCounts input(Stratum stratum) {
    return input(compiled.job().sources().of(stratum));
  }

  /** The offsets of a set of sources that are known to be in the window, and are not covered. */
  long gaps(long sources) {
    return IntStream.range(0, coverage.partitions())
        .filter(p -> Sources.has(sources, compiled.job().sourceOf(p)))
        .mapToLong(p -> coverage.countsOf(p).events())
        .sum();
  }

  /** Empty for a job with one source. */
  List<InputCounts> inputBySource() {
    return bySource.size() > 1 ? List.copyOf(bySource) : List.of();
  }

  /** Whether some offsets were skipped, and answers are extrapolated to them. */
  boolean skipsAny() {
    return unopened().events() > 0;
  }

  /** The share of the offsets read that held no event: transaction markers and aborted records. */
  double emptyShare() {
    long offsets = 0;
    for (Partial partial : partials) {
      offsets += partial.spans().stream().mapToLong(span -> span.to() - span.from()).sum();
    }
    long empty = offsets - counts.events();
    return empty <= 0 ? 0 : (double) empty / (double) (offsets - unopened().events());
  }

  SampledBlockLayout samples() {
    if (samples == null) {

      samples = new SampledBlockLayout(partials, partitioning.areKeysHashed());
    }
    return samples;
  }

  int room() {
    return strata.room.units();
  }

  /** In the order in which they were added. */
  List<Partial> partials() {
    return partials;
  }

  OffsetCoverage coverage() {
    return coverage;
  }

  KeyPartitioningDetector homes() {
    return partitioning;
  }

  /** The rates from earlier windows that this window's estimates use. */
  PastStratumRates past() {
    return past;
  }

  /** The stratum's past rate, or null if its estimate does not use one. */
  PastStratumRates.Rate pastRate(StratumSums stratum) {
    return pastRates.isEmpty() ? null : pastRates.get(stratum);
  }

  /** Those of the {@linkplain WindowStrata head}. */
  public Collection<StratumSums> strata() {
    return strata.head();
  }

  public EventCounts counts() {
    return counts;
  }

  SkippedEvents unopened() {
    return counts.unopened();
  }

  public long[] partitionEvents() {
    return coverage.offsets();
  }

  InvalidEvents invalidHere() {
    return invalidHere;
  }

  /** The offsets known to be in the window, read or not. */
  long events() {
    return counts.events() + coverage.gaps();
  }

  /**
   * The events that are neither read nor extrapolated to; empty if even their number is unknown.
   */
  OptionalLong missing() {
    return coverage.missing();
  }

  /** The most that the missing, unreadable and overflowed events can add to a sum of any group. */
  double worstCase(CompiledJob.Source sum) {
    int channel = sum.channel();
    InputCounts input = input(sum);
    double missing =
        input.missing().isPresent()
            ? input.missing().getAsLong() * compiled.cap(channel)
            : Double.POSITIVE_INFINITY;
    double unreadable = input.unreadable() * compiled.cap(channel) / input.skipped().leastKeep();
    double overflowed = strata.overflow().estimator(channel).most() / unopened().leastKeep();
    // It is what other groups really had, and tokens that do not cover those will read it.
    return missing + unreadable + PowerOfTen.aboveUnlessZero(overflowed);
  }

  /** The share of the decoded events that breakdowns have in their sums and samples. */
  double rowsKeptShare() {
    return compiled.outputs().stream()
        .filter(CompiledJob.Output::breakdown)
        .mapToDouble(output -> breakdown(output).keptShare())
        .average()
        .orElse(1);
  }

  /** Whether fewer labels would save it more room than fewer strata. */
  public boolean isMostlyLabels() {
    return strata.isMostlyLabels();
  }
}
