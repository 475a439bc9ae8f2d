package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import dev.weir.core.recount.UnrecountableReason;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The sources that cannot be read whole for a window. Each stops only the recounts of the queries
 * that read it.
 */
final class SourceObstacles {

  private final Job job;
  private final Map<Integer, UnrecountableReason> bySource = new TreeMap<>();

  SourceObstacles(Job job) {
    this.job = job;
  }

  void add(int source, UnrecountableReason why) {
    bySource.putIfAbsent(source, why);
  }

  void addToAll(UnrecountableReason why) {
    sources().forEach(source -> add(source, why));
  }

  IntStream sources() {
    return IntStream.range(0, job.sources().count());
  }

  /** The set of the others. */
  long wholeSources() {
    return sources().filter(s -> !bySource.containsKey(s)).mapToLong(s -> 1L << s).sum();
  }

  boolean stopsPartition(int partition) {
    return ofEveryQuery().isPresent() || bySource.containsKey(job.sourceOf(partition));
  }

  Optional<UnrecountableReason> any() {
    return bySource.values().stream().findFirst();
  }

  Optional<UnrecountableReason> of(Query query) {
    return bySource.keySet().stream()
        .filter(source -> Sources.has(job.sourcesOf(query), source))
        .map(bySource::get)
        .findFirst();
  }

  Optional<UnrecountableReason> ofEveryQuery() {
    return any().filter(why -> job.queries().stream().allMatch(query -> of(query).isPresent()));
  }

  /** That of any composed query. */
  Optional<UnrecountableReason> ofPane() {
    return job.queries().stream()
        .filter(query -> query.composition().isPresent())
        .flatMap(query -> of(query).stream())
        .findFirst();
  }
}
