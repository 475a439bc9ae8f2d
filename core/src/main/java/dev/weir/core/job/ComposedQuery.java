package dev.weir.core.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A query that is answered in two stages. Readers and mergers answer its {@link #paneQuery} for
 * each <i>pane</i>, the job's own tumbling window. A composer then adds panes into the query's
 * windows, and applies {@code having}, {@code top} and {@code columns}, in that order.
 *
 * @param stated the query's name, groups, filter and target, and the measures that its expressions
 *     read. Results give only its columns, so the measures' names do not matter.
 * @param eventTime empty if the windows follow the log's clock
 */
public record ComposedQuery(
    Query stated,
    WindowSpec windows,
    Optional<EventTime> eventTime,
    List<Column> columns,
    PostAggregateCondition having,
    Optional<TopN> top) {

  /** The longest pane, since a reader that takes over a partition may have a whole one to read. */
  private static final long LONGEST_PANE_MS = 60_000;

  /** The most of the log that a new job reads from before its start. */
  private static final long LONGEST_LEAD_IN_MS = 600_000;

  /**
   * One of the measures of a result.
   *
   * @param absoluteTarget an arm no wider than this is on target whatever the estimate; 0 for none
   */
  public record Column(String name, PostAggregateExpression value, double absoluteTarget) {

    /** A column that has only its query's relative target. */
    public Column(String name, PostAggregateExpression value) {
      this(name, value, 0);
    }
  }

  /** A query whose columns are just its measures, over the given windows by the log's clock. */
  public static ComposedQuery of(Query stated, WindowSpec windows) {
    List<Column> columns =
        IntStream.range(0, stated.measures().size())
            .mapToObj(
                i ->
                    new Column(
                        stated.measures().get(i).name(),
                        new PostAggregateExpression.MeasureValue(i),
                        stated.measures().get(i).absoluteTarget()))
            .toList();
    return new ComposedQuery(
        stated,
        windows,
        Optional.empty(),
        columns,
        PostAggregateCondition.ALWAYS,
        Optional.empty());
  }

  /**
   * The pane for a job that has a composed query: the longest, up to a minute, at whose ends every
   * window starts, ends and closes.
   *
   * @param windows those of all the job's queries
   * @param latenessMs 0 if none of them is in event time
   */
  public static long paneLengthMs(List<WindowSpec> windows, long latenessMs) {
    long common = latenessMs;
    for (WindowSpec each : windows) {
      common = WindowSpec.gcd(WindowSpec.gcd(common, each.sliceMs()), each.offsetMs());
    }
    long paneMs = Math.min(common, LONGEST_PANE_MS);
    while (common % paneMs != 0 || (common % 1000 == 0 && paneMs % 1000 != 0)) {
      paneMs--;
    }
    return paneMs;
  }

  /**
   * What goes in {@link Job#queries()}. It has the stated name, and groups by the slot last. Its
   * first measure counts events. The others are the stated aggregates and ratios, in whole units.
   */
  public Query paneQuery() {
    List<Integer> groupBy = new ArrayList<>(stated.groupBy());
    eventTime.ifPresent(time -> groupBy.add(time.slotField()));
    List<Measure> measures = new ArrayList<>();
    for (Measure unnamed : paneMeasures()) {
      String name = "#" + measures.size();
      measures.add(
          new Measure(name, unnamed.numerator(), unnamed.denominator(), RationalFactor.ONE));
    }
    return new Query(
        stated.name(),
        List.copyOf(groupBy),
        stated.where(),
        List.copyOf(measures),
        stated.target(),
        1 - (1 - stated.confidence()) / mostBoundsInAColumn(),
        stated.deadlineMs(),
        stated.aliases(),
        Optional.of(this));
  }

  /** The place among the pane query's measures of an aggregate, or of a ratio of two. */
  public int paneMeasureOf(Aggregate numerator, Optional<Aggregate> denominator) {
    return paneMeasures().indexOf(new Measure("", numerator, denominator, RationalFactor.ONE));
  }

  private List<Measure> paneMeasures() {
    Stream<Aggregate> parts = stated.measures().stream().flatMap(Measure::aggregates);
    Stream<Measure> aggregates =
        Stream.concat(Stream.of(Aggregate.count(Condition.ALWAYS)), parts)
            .map(aggregate -> Measure.of("", aggregate));
    Stream<Measure> ratios =
        stated.measures().stream()
            .flatMap(m -> m.denominator().map(d -> Measure.ratio("", m.numerator(), d)).stream());
    return Stream.concat(aggregates, ratios).distinct().toList();
  }

  /**
   * The most aggregates that one column reads. Its bound holds when all of theirs do, so its
   * allowed miss rate is divided among them (Bonferroni).
   */
  private long mostBoundsInAColumn() {
    return columns.stream()
        .map(column -> column.value().measures().mapToObj(stated.measures()::get))
        .mapToLong(measures -> measures.flatMap(Measure::aggregates).distinct().count())
        .reduce(1, Math::max);
  }

  /** When a window stops taking events, by the log's clock. It is due a deadline later. */
  public long closeMs(long endMs) {
    return endMs + eventTime.map(EventTime::latenessMs).orElse(0L);
  }

  /** The earliest time, by the log's clock, at which an event of a window can arrive. */
  public long openMs(long endMs) {
    return windows.startOf(endMs) - eventTime.map(EventTime::earlinessMs).orElse(0L);
  }

  /**
   * How much of the log a new job reads from before the pane in which it is started, so that the
   * windows which are open at its start are whole. Every window that ends after that start is
   * published. Any that opened even before the first pane is flagged as missing input.
   */
  public static long leadInMs(Job job) {
    long paneMs = job.windowLengthMs();
    long longestMs =
        job.queries().stream()
            .flatMap(query -> query.composition().stream())
            .mapToLong(c -> c.windows.sizeMs() + c.eventTime.map(EventTime::earlinessMs).orElse(0L))
            .map(spanMs -> Math.min(spanMs, LONGEST_LEAD_IN_MS))
            .reduce(paneMs, Math::max);
    return (longestMs - 1) / paneMs * paneMs;
  }
}
