package dev.weir.core.recount;

import dev.weir.core.job.GroupMap;
import dev.weir.core.sample.UnusedByGroup.Counts;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;

/** Whose a bill's unused events are, where they say. A few in all can be all that a group has. */
final class GroupShares {
  private static final int NAMED_GROUPS = 5;

  private final Map<List<String>, Counts> unused = new GroupMap<>();

  /** What any group may lack besides, since results list only the groups with most. */
  private Counts ofAny = Counts.NONE;

  void add(List<String> group, Counts more) {
    if (!group.isEmpty()) {
      unused.merge(group, more, Counts::plus);
    }
  }

  void addToAny(Counts more) {
    ofAny = ofAny.plus(more);
  }

  void absorb(GroupShares other, UnaryOperator<Counts> part) {
    other.unused.forEach((group, its) -> add(group, part.apply(its)));
    addToAny(part.apply(other.ofAny));
  }

  /**
   * Describes the groups that lack more than the tolerance of their own events.
   *
   * @param unseen the events that may have been late. Each group on the bill is held to all of them
   */
  Optional<String> beyond(
      double tolerance, Collection<ShortfallCause> accepted, List<ExactTotals> parts, long unseen) {
    if (LackingEvents.of(0, ofAny).accepting(accepted).exceed(tolerance)) {
      return Optional.of(
          "Results do not name the group of each, so a group may have lost all that it had.");
    }
    if (unseen > 0) {
      parts.forEach(part -> part.forEachUsed((group, events) -> add(group, Counts.NONE)));
    }
    Map<List<String>, Long> used = new GroupMap<>();
    unused.keySet().forEach(group -> used.put(group, 0L));
    if (!used.isEmpty()) {
      parts.forEach(
          part ->
              part.forEachUsed(
                  (group, events) -> used.computeIfPresent(group, (same, sum) -> sum + events)));
    }
    String finding = "Some groups " + (unseen > 0 ? "may lack" : "lack");
    return name((group, its) -> {
          LackingEvents events =
              LackingEvents.of(used.get(group), its).plusLate(unseen).accepting(accepted);
          return events.exceed(tolerance) ? events.lacking() : 0;
        })
        .map(names -> "%s more than that of their own events: %s.".formatted(finding, names));
  }

  /** A space and a sentence that names the groups with most, or nothing if none is known. */
  String mostInvalid() {
    return name((group, its) -> its.invalid()).map(" They include %s."::formatted).orElse("");
  }

  private Optional<String> name(ToLongBiFunction<List<String>, Counts> events) {
    return unused.entrySet().stream()
        .map(each -> Map.entry(each.getKey(), events.applyAsLong(each.getKey(), each.getValue())))
        .filter(each -> each.getValue() > 0)
        .sorted(Map.Entry.<List<String>, Long>comparingByValue().reversed())
        .limit(NAMED_GROUPS)
        .map(
            each ->
                "%d of %.100s"
                    .formatted(each.getValue(), each.getKey())
                    .replaceAll("\\p{Cntrl}", "?"))
        .reduce((some, next) -> some + ", " + next);
  }
}
