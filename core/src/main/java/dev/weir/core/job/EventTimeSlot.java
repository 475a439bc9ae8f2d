package dev.weir.core.job;

import java.util.List;
import java.util.Optional;

/**
 * Where an event falls in event time, as a field by which a pane's events can be grouped.
 *
 * <p>Event time is cut into slots, so that all the times of one slot are in the same windows. The
 * field's value counts slots from the one in which the event's pane begins: 0 for an event that
 * arrived promptly, -1 for the slot before, and so on. A steady stream therefore has the same
 * strata in every pane, and what was learned about them stays useful. Every time that no window can
 * take has one of three values, so bad clocks add at most three strata to a group.
 *
 * @param timeField the timestamp field that holds an event's time, or {@link #RECORD_TIME}
 * @param widthMs a slot's length: a whole number of panes, which divides the windows' size and
 *     slide
 * @param sizeMs the length of the longest window
 * @param latenessMs how long after its end a window still takes events, by the log's clock
 * @param earlinessMs how long before its start a slot takes events
 */
public record EventTimeSlot(
    int timeField, long widthMs, long sizeMs, long latenessMs, long earlinessMs)
    implements FieldFormula {

  /** In place of a field: the timestamp of the Kafka record. */
  public static final int RECORD_TIME = -1;

  /** The value for an event all of whose windows had closed when its pane began. */
  public static final long LATE = Integer.MIN_VALUE;

  /** The value for an event whose slot begins too long after its pane. */
  public static final long EARLY = Integer.MAX_VALUE;

  /** The value for an event whose time is null. */
  public static final long NO_TIME = LATE + 1;

  /** The formula of a field, if that field is a slot. */
  public static Optional<EventTimeSlot> of(Field field) {
    return field
        .computation()
        .map(FieldComputation::formula)
        .filter(EventTimeSlot.class::isInstance)
        .map(EventTimeSlot.class::cast);
  }

  /** The computed field that holds this slot. */
  public Field asField(String name) {
    return Field.integer(name, LATE, EARLY)
        .computedBy(new FieldComputation(this, Condition.ALWAYS));
  }

  /** The slots that one pane's events may be in, numbered from the epoch. */
  public record InPane(long widthMs, long first, long own, long last) {

    /** The field's value for an event of this pane. */
    public long valueOf(long timeMs) {
      long slot = Math.floorDiv(timeMs, widthMs);
      return slot < first ? LATE : slot > last ? EARLY : slot - own;
    }
  }

  public InPane inPane(long paneStartMs, long paneEndMs) {
    return new InPane(
        widthMs,
        Math.floorDiv(paneStartMs - latenessMs - sizeMs, widthMs) + 1,
        Math.floorDiv(paneStartMs, widthMs),
        Math.floorDiv(paneEndMs + earlinessMs - 1, widthMs));
  }

  /** Whether a value names a slot, and is not one of the three for events that have no window. */
  public static boolean isPlaced(long value) {
    return value != LATE && value != EARLY && value != NO_TIME;
  }

  /** The start of the slot that a value names in a pane. */
  public long startMs(long value, long paneStartMs) {
    return (Math.floorDiv(paneStartMs, widthMs) + value) * widthMs;
  }

  @Override
  public List<Integer> inputs() {
    return timeField == RECORD_TIME ? List.of() : List.of(timeField);
  }

  /** Fields alone do not place an event. The decoder, which knows the pane, replaces this value. */
  @Override
  public Object evaluate(Object[] fields) {
    return NO_TIME;
  }
}
