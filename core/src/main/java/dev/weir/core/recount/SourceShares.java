package dev.weir.core.recount;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.job.Sources;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** What a bill may lack, as a share of each {@link SourceSubset}. One thread owns an instance. */
final class SourceShares {

  /** The events of one subset. */
  private static final class Counts {
    final NearbyJunk nearby = new NearbyJunk();

    /** The aggregates that rest on it alone. */
    final List<Aggregate> own = new ArrayList<>();

    long read;
    long used;
    long invalid;
    long late;

    LackingEvents lacking(double tolerance) {
      return new LackingEvents(used, invalid + nearby.ownEvents(tolerance), late);
    }
  }

  private final Map<SourceSubset, Counts> bySubset =
      new TreeMap<>(Comparator.comparingLong(SourceSubset::sources));
  private final Map<Aggregate, SourceSubset> subsets = new HashMap<>();
  private int sourceInHand = Sources.NONE;
  private Counts[] ofSource = {};

  /** One that only takes in others. */
  SourceShares() {}

  SourceShares(Job job, Query query, List<Aggregate> aggregates) {
    for (Aggregate aggregate : aggregates) {
      SourceSubset.of(job, query, aggregate).ifPresent(subset -> subsets.put(aggregate, subset));
    }
    subsets.values().forEach(subset -> bySubset.put(subset, new Counts()));
    bySubset.forEach(
        (subset, counts) ->
            subsets.keySet().stream()
                .filter(each -> subset.contains(subsets.get(each)))
                .forEach(counts.own::add));
  }

  /** Says whose the next events are. */
  void beginSource(int source) {
    if (source == sourceInHand) {
      return;
    }
    sourceInHand = source;
    ofSource =
        bySubset.keySet().stream()
            .filter(subset -> Sources.has(subset.sources(), source))
            .map(bySubset::get)
            .toArray(Counts[]::new);
  }

  void addRead(int records) {
    for (Counts counts : ofSource) {
      counts.read += records;
    }
  }

  void beginPane(long startMs) {
    for (Counts counts : ofSource) {
      counts.nearby.beginPane(startMs);
    }
  }

  /** An invalid event that may be the query's own. */
  void addInvalid(InvalidTiming timing, int events) {
    for (Counts counts : ofSource) {
      if (timing == InvalidTiming.OWN) {
        counts.invalid += events;
      } else {
        counts.nearby.addJunk(events);
      }
    }
  }

  /** A valid event that passes the query's WHERE. A subset lacks none that would add 0 to it. */
  void add(EventTiming timing, Event event) {
    for (Counts counts : ofSource) {
      counts.late +=
          timing.isLacking() && counts.own.stream().anyMatch(each -> changes(each, event)) ? 1 : 0;
      counts.used += timing == EventTiming.COUNTED ? 1 : 0;
      counts.nearby.add(timing);
    }
  }

  private static boolean changes(Aggregate aggregate, Event event) {
    int field = aggregate.field();
    return aggregate.filter().test(event)
        && (field == Aggregate.COUNT
            || (event.has(field)
                && (aggregate.kind() != Aggregate.Kind.SUM || event.number(field) != 0)));
  }

  /**
   * Takes the counts that results give. Those are of events, which took at least so many records.
   */
  void addCounted(Function<String, LackingEvents> ofSubset, int mostItems) {
    bySubset.forEach(
        (subset, counts) -> {
          LackingEvents more = ofSubset.apply(subset.name());
          counts.read += (more.used() + more.invalid()) / mostItems;
          counts.used += more.used();
          counts.invalid += more.invalid();
          counts.late += more.late();
        });
  }

  /** Takes only the bill's own events, valid or not, of input that lies beyond its own. */
  void addLate(SourceShares beyond) {
    beyond.bySubset.forEach(
        (subset, theirs) ->
            bySubset.computeIfAbsent(subset, any -> new Counts()).late +=
                theirs.late + theirs.invalid);
  }

  void absorb(SourceShares other) {
    other.bySubset.forEach(
        (subset, theirs) -> {
          Counts own = bySubset.computeIfAbsent(subset, any -> new Counts());
          own.read += theirs.read;
          own.used += theirs.used;
          own.invalid += theirs.invalid;
          own.nearby.absorb(theirs.nearby);
          own.late += theirs.late;
        });
  }

  /**
   * Describes a subset that lacks more than the tolerance.
   *
   * @param unseen the events of any source that may have been late
   */
  Optional<String> beyond(
      double tolerance, Collection<ShortfallCause> accepted, List<Shortfall> open, long unseen) {
    for (var each : bySubset.entrySet()) {
      SourceSubset subset = each.getKey();
      Counts counts = each.getValue();
      long inDoubt = open.stream().mapToLong(its -> its.doubt().mostOf(subset.sources())).sum();
      LackingEvents events = counts.lacking(tolerance).plusLate(unseen).accepting(accepted);
      if (events.plusDoubt(inDoubt, counts.read).exceed(tolerance)) {
        return Optional.of(
            "%d of them are of %s, on which alone some columns rest, beside %d that are used."
                .formatted(
                    events.lacking() + inDoubt, subset.name().replace(",", " and "), counts.used));
      }
    }
    return Optional.empty();
  }
}
