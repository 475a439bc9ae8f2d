package dev.weir.gateway.store;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The best {@link SavedPeriod}s of one version of a query. Guarded by the {@link ResultStore}. */
final class SavedPeriods {

  private final NavigableMap<Long, SavedPeriod> quarters = new TreeMap<>();
  private final NavigableMap<Long, SavedPeriod> days = new TreeMap<>();

  /** Those whose parts Kafka was found to lack. Their summaries still hold. */
  private final Set<SavedPeriod> gone = new HashSet<>();

  void note(SavedPeriod period) {
    NavigableMap<Long, SavedPeriod> tier = period.summary().isPresent() ? quarters : days;
    SavedPeriod known = tier.get(period.startMs());
    if (known == null || known.progress() <= period.progress()) {
      tier.put(period.startMs(), period);
      if (gone.remove(known) && known.parts().equals(period.parts())) {
        gone.add(period); // A writer reads its own entries back.
      }
    }
  }

  /** The best of each period, whether or not its parts are gone. */
  Stream<SavedPeriod> all() {
    return Stream.concat(quarters.values().stream(), days.values().stream());
  }

  void clear() {
    quarters.clear();
    days.clear();
    gone.clear();
  }

  /** Says whether that is news. */
  boolean markGone(SavedPeriod period) {
    return gone.add(period);
  }

  /** The same for each that has such a part. */
  boolean markGone(Predicate<SavedPart> isGone) {
    return gone.addAll(all().filter(period -> period.parts().stream().anyMatch(isGone)).toList());
  }

  boolean isGone(long quarterMs) {
    return gone.contains(quarters.get(quarterMs));
  }

  /** That of a quarter, even if its parts are gone, or 0. */
  long progressOf(long quarterMs) {
    return quarters.containsKey(quarterMs) ? quarters.get(quarterMs).progress() : 0;
  }

  /** By their starts, whether or not their parts are gone. */
  NavigableMap<Long, SavedPeriod> quarters() {
    return quarters;
  }

  /** Empty if its parts are gone. */
  Optional<SavedPeriod> quarter(long startMs) {
    return Optional.ofNullable(quarters.get(startMs)).filter(period -> !gone.contains(period));
  }

  /** That of a day, even if it is of no use, or 0. */
  long progressOfDay(long startMs) {
    return days.containsKey(startMs) ? days.get(startMs).progress() : 0;
  }

  /**
   * A day, if it has exactly the results and recounts that the quarters before its end have now.
   */
  Optional<SavedPeriod> day(long startMs, List<QuarterSummary> itsQuarters) {
    return Optional.ofNullable(days.get(startMs))
        .filter(day -> !gone.contains(day))
        .filter(
            day ->
                day.progress()
                    == itsQuarters.stream()
                        .filter(each -> each.startMs() < day.dayEndMs())
                        .mapToLong(QuarterSummary::progress)
                        .sum());
  }

  /** Whether some quarters, as they are now, need no day's rollup to outlive their own topic. */
  boolean allLastAsADay(List<QuarterSummary> some) {
    return some.stream()
        .allMatch(
            each ->
                quarter(each.startMs())
                    .filter(saved -> saved.lastsAsADay() && saved.progress() == each.progress())
                    .isPresent());
  }
}
