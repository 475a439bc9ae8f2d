package dev.weir.core.recount;

import dev.weir.core.sample.UnusedByGroup;
import java.util.Collection;

/**
 * The one judge of whether an answer lacks too many events to be called exact. Totals, bills,
 * recounts and queries each ask it of the whole query, of each subset of the sources on which a
 * column rests, and of each group.
 *
 * <p>Each item of a record is an event. Tombstones, dropped copies and events that the query does
 * not select are in none of the counts.
 *
 * @param used no more than are in the answer
 * @param late in event time, those that came too late or had no usable time, or that nobody has
 *     read
 * @param shareInDoubt of the records, those that may be on the wrong side of a cut, or the like
 */
public record LackingEvents(long used, long invalid, long late, double shareInDoubt) {

  public LackingEvents(long used, long invalid, long late) {
    this(Math.max(0, used), invalid, late, 0);
  }

  public static LackingEvents of(long used, UnusedByGroup.Counts unused) {
    return new LackingEvents(used, unused.invalid(), unused.late() + unused.wild());
  }

  /** From a count of a query's own events, which includes the lacking ones or is too low. */
  public static LackingEvents among(long own, long invalid, long late) {
    return new LackingEvents(own - invalid - late, invalid, late);
  }

  private LackingEvents plus(LackingEvents more) {
    return new LackingEvents(
        used + more.used,
        invalid + more.invalid,
        late + more.late,
        shareInDoubt + more.shareInDoubt);
  }

  public LackingEvents plusLate(long events) {
    return plus(new LackingEvents(0, 0, events));
  }

  /** Nobody knows what the records in doubt hold, so they are set against all that were read. */
  LackingEvents plusDoubt(long inDoubt, long records) {
    return plus(new LackingEvents(0, 0, 0, shareOf(inDoubt, records)));
  }

  /** As they are if the user takes the answer whatever some causes cost it. */
  LackingEvents accepting(Collection<ShortfallCause> causes) {
    long openInvalid = causes.contains(ShortfallCause.INVALID_INPUT) ? 0 : invalid;
    long openLate = causes.contains(ShortfallCause.LATE_INPUT) ? 0 : late;
    return new LackingEvents(
        used + lacking() - openInvalid - openLate, openInvalid, openLate, shareInDoubt);
  }

  public long lacking() {
    return invalid + late;
  }

  public double share() {
    return shareOf(lacking(), used + lacking()) + shareInDoubt;
  }

  public boolean exceed(double tolerance) {
    return share() > tolerance;
  }

  static double shareOf(long some, long all) {
    return some / Math.max(1.0, (double) Math.max(all, some));
  }
}
