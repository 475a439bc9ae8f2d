package dev.weir.core.job;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some of the sources that a query reads, on which alone one of its aggregates rests. The job's
 * tolerance holds for each such subset, in totals and bills alike. Beside a heavy source, all
 * events of a light one could otherwise be lost within it.
 *
 * @param name its topics, with commas between them
 */
public record SourceSubset(long sources, String name) {

  /** Empty if all of the query's sources can add to the aggregate, or none can. */
  public static Optional<SourceSubset> of(Job job, Query query, Aggregate aggregate) {
    SourceReach reach = new SourceReach(job.sources(), job.fields());
    long set = reach.of(query.where(), aggregate);
    if (set == 0 || set == reach.of(query.where())) {
      return Optional.empty();
    }
    return Optional.of(
        new SourceSubset(set, members(set).mapToObj(job.topics()::get).collect(joining(","))));
  }

  public static List<SourceSubset> allOf(Job job, Query query) {
    return allOf(job, query, query.measures().stream().flatMap(Measure::aggregates));
  }

  public static List<SourceSubset> allOf(Job job, Query query, Stream<Aggregate> aggregates) {
    return aggregates.flatMap(each -> of(job, query, each).stream()).distinct().toList();
  }

  private static IntStream members(long set) {
    return IntStream.range(0, Sources.MOST).filter(source -> Sources.has(set, source));
  }

  public IntStream members() {
    return members(sources);
  }

  public boolean contains(SourceSubset other) {
    return (other.sources & ~sources) == 0;
  }

  public boolean overlaps(SourceSubset other) {
    return (other.sources & sources) != 0;
  }
}
