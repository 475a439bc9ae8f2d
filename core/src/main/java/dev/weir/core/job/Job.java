package dev.weir.core.job;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What to read and what to answer. All queries share one window length and one pass over the log.
 *
 * <p>An event is {@linkplain Validity valid or not for each query}. An invalid event with a
 * well-formed key counts as an event whose stratum fields come from the key and whose other fields
 * are all null. An invalid event without one counts for nothing.
 *
 * @param namespace the prefix of Weir's own topics and groups
 * @param topic the first, if it has several {@code sources}
 * @param strata the fields that make a stratum, none optional; in key order if there is a key
 * @param keySeparator the ASCII character between the parts of a key, if the job reads keys
 * @param shards how many mergers share the groups, or 0 to choose from the input's partitions
 * @param labelsPerStratum how many values of its fields a breakdown sums in each stratum
 * @param rowsPerStratum how many rows it samples among those with other values
 * @param peek if false, a summed field's size is always its cap
 * @param encoding of several sources, that of the first with a registry, or else of the first
 * @param tolerance the share of a range's events that may be late or invalid before a total is
 *     degraded and a bill is refused
 * @param traits how it differs from what its text gives as a new file
 * @param misreadings by query, for those that have any
 * @param lateCounters none unless it is a version of a running job
 */
public record Job(
    String namespace,
    String topic,
    List<Field> fields,
    List<Integer> strata,
    Optional<Character> keySeparator,
    long windowLengthMs,
    List<Query> queries,
    int shards,
    int labelsPerStratum,
    int rowsPerStratum,
    boolean peek,
    Recounts recounts,
    Bounds bounds,
    Encoding encoding,
    double tolerance,
    ResultOutput output,
    Set<JobTrait> traits,
    Sources sources,
    Map<String, Set<Misreading>> misreadings,
    List<LateCounter> lateCounters,
    List<Budget> budgets) {

  public static final double DEFAULT_TOLERANCE = 0.001;

  /** A job that reads JSON. */
  public Job(
      String namespace,
      String topic,
      List<Field> fields,
      List<Integer> strata,
      Optional<Character> keySeparator,
      long windowLengthMs,
      List<Query> queries,
      int shards,
      int labelsPerStratum,
      int rowsPerStratum,
      boolean peek,
      Recounts recounts,
      Bounds bounds) {
    this(
        namespace,
        topic,
        fields,
        strata,
        keySeparator,
        windowLengthMs,
        queries,
        shards,
        labelsPerStratum,
        rowsPerStratum,
        peek,
        recounts,
        bounds,
        Encoding.JSON,
        DEFAULT_TOLERANCE,
        ResultOutput.DEFAULT,
        Set.of(),
        Sources.ONE,
        Map.of(),
        List.of(),
        List.of());
  }

  /** What a bound assumes of the offsets that were skipped. */
  public enum Bounds {
    /** That they resemble what was read. */
    LEARNED,
    /**
     * Nothing: any skipped block may be all one group's, at the cap. Its bounds hold on any
     * traffic. Off because skipping then took the median bound from ±0.75% to ±6,500%. Turn it on
     * if one unseen event can outweigh the rest. See journal/decisions/learned-bounds.md.
     */
    WORST_CASE
  }

  /** Which windows are computed again exactly, when there is CPU to spare. */
  public enum Recounts {
    /** Every window whose result was not exact. */
    ALL,
    /** Only those whose result was also degraded. */
    DEGRADED,
    OFF
  }

  public boolean has(JobTrait trait) {
    return traits.contains(trait);
  }

  /** The same input with other queries, and another limit on a stratum's labels. */
  public Job with(List<Query> otherQueries, int labels) {
    return with(fields, otherQueries, labels, shards);
  }

  /** The job as it runs on so many shards. A query whose groups span them is composed. */
  public Job onShards(int count) {
    ShardFields chosen = ShardFields.of(with(fields, queries, labelsPerStratum, count));
    WindowSpec windows = WindowSpec.tumble(windowLengthMs);
    List<Query> staged =
        queries.stream()
            .map(
                query ->
                    chosen.split(query) && query.isOfMergers()
                        ? ComposedQuery.of(query, windows).paneQuery()
                        : query)
            .toList();
    return with(fields, staged, labelsPerStratum, count);
  }

  /** Its number of shards, or another if it has not been given one. */
  public int shardsOr(int other) {
    return shards > 0 ? shards : other;
  }

  /** The same without its lookup tables' rows. It describes results, but cannot decode events. */
  public Job outline() {
    return withFormulas(FieldFormula::withoutRows);
  }

  public Job withFormulas(UnaryOperator<FieldFormula> change) {
    return with(
        fields.stream().map(field -> field.withFormula(change)).toList(),
        queries,
        labelsPerStratum,
        shards);
  }

  private Job with(List<Field> otherFields, List<Query> otherQueries, int labels, int otherShards) {
    return with(otherFields, otherQueries, labels, otherShards, sources);
  }

  private Job with(
      List<Field> otherFields,
      List<Query> otherQueries,
      int labels,
      int otherShards,
      Sources otherSources) {
    return with(otherFields, otherQueries, labels, otherShards, otherSources, misreadings);
  }

  private Job with(
      List<Field> otherFields,
      List<Query> otherQueries,
      int labels,
      int otherShards,
      Sources otherSources,
      Map<String, Set<Misreading>> otherMisreadings) {
    return with(
        otherFields,
        otherQueries,
        labels,
        otherShards,
        otherSources,
        otherMisreadings,
        lateCounters,
        budgets);
  }

  private Job with(
      List<Field> otherFields,
      List<Query> otherQueries,
      int labels,
      int otherShards,
      Sources otherSources,
      Map<String, Set<Misreading>> otherMisreadings,
      List<LateCounter> counters,
      List<Budget> otherBudgets) {
    return new Job(
        namespace,
        topic,
        otherFields,
        strata,
        keySeparator,
        windowLengthMs,
        otherQueries,
        otherShards,
        labels,
        rowsPerStratum,
        peek,
        recounts,
        bounds,
        encoding,
        tolerance,
        output,
        traits,
        otherSources,
        otherMisreadings,
        counters,
        otherBudgets);
  }

  public Job withBudgets(List<Budget> others) {
    return with(
        fields, queries, labelsPerStratum, shards, sources, misreadings, lateCounters, others);
  }

  /** Whether any of its budgets writes alerts. */
  public boolean hasAlerts() {
    return budgets.stream().anyMatch(budget -> !budget.notifyAt().isEmpty());
  }

  /** With its counters, and the slots of event time that only they read. */
  Job withLateCounters(List<Field> slots, List<LateCounter> counters) {
    List<Field> all = Stream.concat(fields.stream(), slots.stream()).toList();
    return with(
        all,
        queries,
        labelsPerStratum,
        shards,
        sources,
        misreadings,
        List.copyOf(counters),
        budgets);
  }

  /** The job as readers, mergers and composers run it, with its counters among its queries. */
  public Job asRun() {
    return lateCounters.isEmpty() ? this : with(queriesAsRun().toList(), labelsPerStratum);
  }

  /** Those of low priority. */
  public List<Query> deferredQueries() {
    return queries.stream().filter(Query::isDeferred).toList();
  }

  /**
   * The job without those, as readers, mergers and recounts run it. If that leaves nothing, they
   * count events for nobody, since it is they who prove where each window lies.
   */
  public Job live() {
    if (deferredQueries().isEmpty()) {
      return this;
    }
    List<Query> others = queries.stream().filter(query -> !query.isDeferred()).toList();
    return with(others.isEmpty() ? List.of(counting(queries.get(0))) : others, labelsPerStratum);
  }

  private static Query counting(Query like) {
    List<Measure> count = List.of(Measure.of("events", Aggregate.count(Condition.ALWAYS)));
    return new Query(
            "#live",
            List.of(),
            Condition.ALWAYS,
            count,
            like.target(),
            like.confidence(),
            like.deadlineMs())
        .deferred(Optional.empty());
  }

  /** The job with some of its queries and nothing else to answer, on one shard. */
  public Job withOnly(List<Query> some) {
    return with(fields, some, labelsPerStratum, 1, sources, misreadings, List.of(), List.of());
  }

  private Stream<Query> queriesAsRun() {
    return Stream.concat(
        queries.stream().filter(query -> !LateCounter.isName(query.name())),
        lateCounters.stream().map(LateCounter::query));
  }

  public Job withMisreadings(Map<String, Set<Misreading>> byQuery) {
    return with(fields, queries, labelsPerStratum, shards, sources, byQuery);
  }

  /**
   * Whether this version's results of a query may be wrong, though they say that they are exact.
   */
  public boolean isMisread(Query query) {
    return misreadings.containsKey(query.name());
  }

  /** Whether this build's results are wrong too. */
  public boolean staysMisread(Query query) {
    return misreadings.getOrDefault(query.name(), Set.of()).stream()
        .anyMatch(Misreading::isInFormat);
  }

  /** The job as it holds for a composed window which has panes from a misread version. */
  public Job withMisreadPanes(String query) {
    return withMisreadings(Map.of(query, Set.of(Misreading.PANES)));
  }

  /** The same job, knowing which source each of a running job's partitions is of. */
  public Job numberedBy(Sources.Numbering numbering) {
    return with(fields, queries, labelsPerStratum, shards, sources.numberedBy(numbering));
  }

  /** The topics that it reads, by source. */
  public List<String> topics() {
    return sources.areSeveral()
        ? sources.list().stream().map(JobSource::topic).toList()
        : List.of(topic);
  }

  /** The number of a partition's source, or {@link Sources#NONE}. */
  public int sourceOf(int partition) {
    Optional<String> its = sources.topicOf(partition);
    return its.isEmpty() ? 0 : topics().indexOf(its.get());
  }

  /** Whether one of its queries reads a source that an earlier version did not have. */
  public boolean readsMoreThan(Job earlier, Query query) {
    return IntStream.range(earlier.sources.count(), sources.count())
        .anyMatch(source -> Sources.has(sourcesOf(query), source));
  }

  /** Whether each source that a query reads can add to one of its aggregates. */
  public boolean isFedByEverySource(Query query, Aggregate aggregate) {
    SourceReach reach = new SourceReach(sources, fields);
    return reach.of(query.where(), aggregate) == reach.of(query.where());
  }

  /** The set of sources that a query reads. */
  public long sourcesOf(Query query) {
    return new SourceReach(sources, fields).of(query.where());
  }

  /** The fields that are read from an event. They come before those that are computed. */
  public List<Field> members() {
    return fields.stream().filter(field -> field.computation().isEmpty()).toList();
  }

  /** The fields that are {@linkplain EventTimeSlotFormula slots of event time}. */
  public List<Integer> slotFields() {
    return IntStream.range(0, fields.size())
        .filter(i -> EventTimeSlotFormula.of(fields.get(i)).isPresent())
        .boxed()
        .toList();
  }

  /** The fields of a key, in order: those of the stratum, but for slots of event time. */
  public List<Integer> keyFields() {
    return strata.stream().filter(field -> !slotFields().contains(field)).toList();
  }

  /** Those of them that one source's key lacks, since another's is longer. */
  public List<Integer> lackedByKeyOf(int source) {
    if (!sources.areSeveral() || sources.list().get(source).key().isEmpty()) {
      return List.of();
    }
    JobSource its = sources.list().get(source);
    return keyFields().stream().filter(field -> !its.keyGivesAll(List.of(field))).toList();
  }

  /** Whether a field's value depends on a row of a table that follows a topic. */
  public boolean needsFollowedRow(int field) {
    return fields
        .get(field)
        .computation()
        .map(FieldComputation::formula)
        .filter(
            how -> how.findsFollowedRow() || how.inputs().stream().anyMatch(this::needsFollowedRow))
        .isPresent();
  }

  /** Whether a well-formed key gives an event's stratum, and so makes even an invalid one count. */
  public boolean keyGivesStratum() {
    return keySeparator.isPresent() && keyFields().size() == strata.size();
  }

  /** The fields that give an event's stratum: its own, with a slot's time in place of the slot. */
  public List<Integer> stratumInputs() {
    return strata.stream()
        .flatMap(
            i ->
                EventTimeSlotFormula.of(fields.get(i))
                    .map(EventTimeSlotFormula::inputs)
                    .orElse(List.of(i))
                    .stream())
        .distinct()
        .toList();
  }

  /** The fields that a query groups by, under the names that its results give them. */
  public List<Field> groupFields(Query query) {
    return query.groupBy().stream()
        .map(i -> fields.get(i).named(query.aliases().getOrDefault(i, fields.get(i).name())))
        .toList();
  }

  /** Whether a query groups by a field outside the stratum, and so is answered from rows. */
  public boolean isBreakdown(Query query) {
    return !strata.containsAll(query.groupBy());
  }

  /** The most events that one record of any source can hold. */
  public int mostItems() {
    return encodings().stream()
        .flatMap(its -> its.each().stream())
        .mapToInt(Each::maxItems)
        .max()
        .orElse(1);
  }

  /** Whether a source's records hold several events. */
  public boolean hasItems(int source) {
    return (sources.areSeveral() ? sources.list().get(source).encoding() : encoding)
        .each()
        .isPresent();
  }

  /** Whether those of any source do. */
  public boolean hasItems() {
    return IntStream.range(0, sources.count()).anyMatch(this::hasItems);
  }

  /** The most that one record can add to a sum or take from it, and at least one unit. */
  public double mostPerEvent(Aggregate sum) {
    if (sum.field() == Aggregate.COUNT) {
      return mostItems();
    }
    Field field = fields.get(sum.field());
    return mostItems() * Math.max(1, Math.max((double) field.max(), -(double) field.min()));
  }

  /** Whether a query selects every event of the sources that it reads. */
  public boolean takesEveryEvent(Query query) {
    return query.where().equals(Condition.ALWAYS)
        || (sources().areSeveral()
            && query.where().fields().allMatch(field -> field == Sources.FIELD));
  }

  /** A lower bound on all of a query's columns, whatever its events. */
  public double leastOf(Query query) {
    boolean mayBeNegative =
        query.composition().isPresent()
            || query.measures().stream()
                .flatMap(Measure::aggregates)
                .anyMatch(
                    each -> each.field() != Aggregate.COUNT && fields.get(each.field()).min() < 0);
    return mayBeNegative ? -Double.MAX_VALUE : 0;
  }

  /** Whether a measure sums a field that may be negative. A denominator never does. */
  public boolean isSigned(Measure measure) {
    int field = measure.numerator().field();
    return field != Aggregate.COUNT && measure.isOfSums() && fields.get(field).min() < 0;
  }

  /**
   * The fields that readers sum, in ascending order: for a signed one, its two parts. These are the
   * ones that have sizes.
   */
  public List<Integer> summedFields() {
    return queries.stream()
        .flatMap(query -> summedFields(query).stream())
        .distinct()
        .sorted()
        .toList();
  }

  List<Integer> summedFields(Query query) {
    return PositiveOrNegativePart.split(this, query).measures().stream()
        .flatMap(m -> Stream.concat(Stream.of(m.numerator()), m.denominator().stream()))
        .filter(Aggregate::isSum)
        .map(Aggregate::field)
        .filter(field -> field != Aggregate.COUNT)
        .toList();
  }

  /** The earliest deadline of any query; all queries of a window are published together. */
  public long deadlineMs() {
    return live().queries.stream().mapToLong(Query::deadlineMs).min().orElseThrow();
  }

  /** Whether some query's windows are composed of panes. */
  public boolean composes() {
    return queriesAsRun().anyMatch(query -> query.composition().isPresent());
  }

  /** The query whose results come most often, which shows soonest how the job is doing. */
  public Query mostFrequentQuery() {
    return queries.stream()
        .min(
            Comparator.comparing(Query::isDeferred)
                .thenComparingLong(query -> ResultSchedule.of(this, query).slideMs())
                .thenComparing(query -> query.composition().isPresent()))
        .orElseThrow();
  }

  /** Its query of this name, which it must have. */
  public Query query(String name) {
    return queriesAsRun().filter(query -> query.name().equals(name)).findAny().orElseThrow();
  }

  /** Whether it has a composed query of this name. */
  public boolean composes(String name) {
    return queriesAsRun()
        .anyMatch(query -> query.composition().isPresent() && query.name().equals(name));
  }

  /** The start of the window that holds a time. */
  public long windowOf(long timeMs) {
    return WindowArithmetic.floor(timeMs, windowLengthMs);
  }

  /** Whether any of a set of {@link Sources} has its schemas in a registry. */
  public boolean hasRegistryAmong(long set) {
    List<Encoding> all = encodings();
    return IntStream.range(0, all.size())
        .anyMatch(source -> Sources.has(set, source) && all.get(source).registry().isPresent());
  }

  /** By source. */
  public List<Encoding> encodings() {
    return sources.areSeveral()
        ? sources.list().stream().map(JobSource::encoding).toList()
        : List.of(encoding);
  }
}
