package dev.weir.core.job;

import java.util.List;
import java.util.Optional;

/**
 * The formula of the field that holds an event's {@linkplain EventTime slot}. Queries with the same
 * windows over the same time share one such field.
 *
 * @param timeField the timestamp field that holds an event's time, or {@link #RECORD_TIME}
 */
public record EventTimeSlotFormula(
    int timeField, WindowSpec windows, long latenessMs, long earlinessMs) implements FieldFormula {

  /** In place of a field: the timestamp of the Kafka record. */
  public static final int RECORD_TIME = -1;

  /** The formula of a field, if that field is a slot. */
  public static Optional<EventTimeSlotFormula> of(Field field) {
    return field
        .computation()
        .map(FieldComputation::formula)
        .filter(EventTimeSlotFormula.class::isInstance)
        .map(EventTimeSlotFormula.class::cast);
  }

  /** The computed field that holds this slot. */
  public Field asField() {
    return Field.integer("event time", EventTime.LATE, EventTime.WILD)
        .computedBy(new FieldComputation(this, Condition.ALWAYS));
  }

  /** The rule that places events, given the index of this formula's field. */
  public EventTime rule(int slotField) {
    return new EventTime(slotField, latenessMs, earlinessMs);
  }

  @Override
  public List<Integer> inputs() {
    return timeField == RECORD_TIME ? List.of() : List.of(timeField);
  }

  /**
   * A placeholder. The slot also depends on the event's pane, so the decoder sets the real value.
   */
  @Override
  public Object evaluate(Object[] fields) {
    return EventTime.WILD;
  }

  @Override
  public boolean evaluateInPlace(Event event, int field) {
    event.setNumber(field, EventTime.WILD);
    return true;
  }
}
