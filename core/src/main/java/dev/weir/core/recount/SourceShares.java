package dev.weir.core.recount;

import static java.util.stream.Collectors.joining;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceReach;
import dev.weir.core.job.Sources;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * A bill's unused events as a share of the sources that each of its sums rests on. Beside a heavy
 * source, all events of a light one could otherwise be lost within the tolerance. It holds nothing
 * for a sum to which all of the query's sources can add. One thread owns an instance.
 */
final class SourceShares {

  /** The events of one set of sources. */
  private static final class Counts {
    final String names;
    long used;
    long invalid;
    long late;

    Counts(String names) {
      this.names = names;
    }

    long unused(ShortfallCause cause) {
      return switch (cause) {
        case INVALID_INPUT -> invalid;
        case LATE_INPUT -> late;
        default -> 0;
      };
    }

    double shareOf(long unused) {
      return unused / Math.max(1.0, (double) (used + invalid + late));
    }
  }

  private final Map<Long, Counts> bySet = new TreeMap<>();
  private final Map<Aggregate, Long> setByAggregate = new HashMap<>();
  private Counts[] ofSource = {};

  /** One that only takes in others. */
  SourceShares() {}

  SourceShares(Job job, Query query, List<Aggregate> aggregates) {
    SourceReach reach = new SourceReach(job.sources(), job.fields());
    long read = reach.of(query.where());
    for (Aggregate aggregate : aggregates) {
      long set = reach.of(query.where(), aggregate);
      setByAggregate.put(aggregate, set);
      if (set != read && set != 0) {
        bySet.computeIfAbsent(set, any -> new Counts(namesOf(job, set)));
      }
    }
  }

  private static String namesOf(Job job, long set) {
    return IntStream.range(0, job.sources().count())
        .filter(source -> Sources.has(set, source))
        .mapToObj(job.topics()::get)
        .collect(joining(" and "));
  }

  /** Says whose the next events are. */
  void beginSource(int source) {
    ofSource =
        bySet.keySet().stream()
            .filter(set -> Sources.has(set, source))
            .map(bySet::get)
            .toArray(Counts[]::new);
  }

  void addInvalid() {
    for (Counts counts : ofSource) {
      counts.invalid++;
    }
  }

  /** A valid event that passes the query's WHERE. */
  void add(EventTiming timing) {
    for (Counts counts : ofSource) {
      switch (timing) {
        case COUNTED, ELSEWHERE, LATE_FOR_EARLIER -> counts.used++;
        default -> counts.late++;
      }
    }
  }

  /**
   * Takes unused events whose source is unknown to be of each.
   *
   * @param fewestEvents how many at least were used for a sum
   */
  void addOfAnySource(long invalid, long late, ToLongFunction<Aggregate> fewestEvents) {
    bySet.forEach(
        (set, counts) -> {
          counts.invalid += invalid;
          counts.late += late;
          counts.used +=
              setByAggregate.keySet().stream()
                  .filter(aggregate -> (setByAggregate.get(aggregate) & ~set) == 0)
                  .mapToLong(fewestEvents)
                  .max()
                  .orElse(0);
        });
  }

  /** Late events of one source that were found beyond a bill's input. */
  void addLate(int source, long late) {
    bySet.forEach((set, counts) -> counts.late += Sources.has(set, source) ? late : 0);
  }

  void absorb(SourceShares other) {
    other.bySet.forEach(
        (set, theirs) -> {
          Counts own = bySet.computeIfAbsent(set, any -> new Counts(theirs.names));
          own.used += theirs.used;
          own.invalid += theirs.invalid;
          own.late += theirs.late;
        });
  }

  /** Describes a set of sources that has lost more than a share of its events to some causes. */
  Optional<String> beyond(double tolerance, List<ShortfallCause> causes) {
    for (Counts counts : bySet.values()) {
      long unused = causes.stream().mapToLong(counts::unused).sum();
      if (counts.shareOf(unused) > tolerance) {
        return Optional.of(
            "%d of them are of %s, on which alone some columns rest, beside %d that are used."
                .formatted(unused, counts.names, counts.used));
      }
    }
    return Optional.empty();
  }
}
