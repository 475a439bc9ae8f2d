package dev.weir.tools.verify.truth;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Unique;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/**
 * Which of one source's records are copies, to each query that drops those. It holds every id that
 * it is shown, and compares them once it has them all. For any thread.
 */
public final class CopyCensus {
  private record Place(int partition, long offset) {}

  private record Sighting(Object id, long timeMs, Place place) {}

  private final Job job;
  private final boolean byArrival;
  private final List<Query> queries;
  private final Map<Unique, Queue<Sighting>> sightings = new HashMap<>();
  private final Map<Unique, Set<Place>> copies = new HashMap<>();
  private volatile boolean isOpen = true;

  public CopyCensus(Job job, int source, boolean byArrival) {
    this.job = job;
    this.byArrival = byArrival;
    queries =
        job.queries().stream()
            .filter(query -> query.unique().isPresent())
            .filter(query -> Sources.has(job.sourcesOf(query), source))
            .toList();
    queries.forEach(query -> sightings.put(query.unique().get(), new ConcurrentLinkedQueue<>()));
  }

  /** How long before a window its ids must be read from; 0 if none need be. */
  public long longestWithinMs() {
    return sightings.keySet().stream().mapToLong(Unique::withinMs).max().orElse(0);
  }

  boolean isOpen() {
    return isOpen && !queries.isEmpty();
  }

  /** Takes a record, whose id may be null. */
  void see(int partition, long offset, long timeMs, Function<Unique, Object> idOf) {
    sightings.forEach(
        (unique, all) -> {
          Object id = idOf.apply(unique);
          if (id != null && !id.equals("")) {
            all.add(new Sighting(id, timeMs, new Place(partition, offset)));
          }
        });
  }

  /** Says that it has seen every record. */
  public void close() {
    sightings.forEach((unique, all) -> copies.put(unique, copiesAmong(unique, all)));
    isOpen = false;
  }

  private Set<Place> copiesAmong(Unique unique, Queue<Sighting> all) {
    List<Sighting> ordered = new ArrayList<>(all);
    all.clear();
    ordered.sort(
        Comparator.comparingLong(Sighting::timeMs)
            .thenComparingInt(each -> each.place().partition())
            .thenComparingLong(each -> each.place().offset()));
    Map<Object, Long> lastMs = new HashMap<>();
    Set<Place> found = new HashSet<>();
    for (Sighting each : ordered) {
      Long beforeMs = lastMs.put(each.id(), each.timeMs());
      long oldestMs = each.timeMs() - unique.withinMs();
      if (beforeMs != null && beforeMs >= (byArrival ? job.windowOf(oldestMs) : oldestMs)) {
        found.add(each.place());
      }
    }
    return found;
  }

  /** The queries to which a record is a copy. */
  List<Query> droppedBy(int partition, long offset) {
    var place = new Place(partition, offset);
    return queries.isEmpty()
        ? queries
        : queries.stream().filter(it -> copies.get(it.unique().get()).contains(place)).toList();
  }
}
