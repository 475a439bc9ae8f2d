package dev.weir.query;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventTimeSlot;
import dev.weir.core.job.Job;
import java.util.Arrays;

/**
 * Adds a job's {@linkplain EventTimeSlot event-time slots} to each event that another decoder has
 * peeked at or decoded. It allocates nothing, so a peek stays cheap. One thread owns an instance.
 */
final class EventTimeDecoder implements Decoder {

  private final Decoder fields;
  private final long paneLengthMs;
  private final int[] slotFields;
  private final EventTimeSlot[] slots;

  // The batch in hand.
  private final EventTimeSlot.InPane[] inPane;
  private long paneStartMs = Long.MIN_VALUE;
  private RecordTime record;

  EventTimeDecoder(Job job, Decoder fields) {
    this.fields = fields;
    paneLengthMs = job.windowLengthMs();
    slotFields = job.slotFields().stream().mapToInt(Integer::intValue).toArray();
    slots =
        job.fields().stream()
            .flatMap(field -> EventTimeSlot.of(field).stream())
            .toArray(EventTimeSlot[]::new);
    inPane = new EventTimeSlot.InPane[slots.length];
  }

  @Override
  public void beginBatch(long ofPaneMs, RecordTime inHand) {
    if (ofPaneMs != paneStartMs) {
      paneStartMs = ofPaneMs;
      Arrays.setAll(inPane, i -> slots[i].inPane(paneStartMs, paneStartMs + paneLengthMs));
    }
    record = inHand;
  }

  @Override
  public boolean readKey(byte[] buffer, int start, int length, Event into) {
    return fields.readKey(buffer, start, length, into);
  }

  @Override
  public void peekSizes(byte[] buffer, int start, int length, Event into) {
    fields.peekSizes(buffer, start, length, into);
  }

  @Override
  public boolean peek(byte[] buffer, int start, int length, Event into) {
    boolean found = fields.peek(buffer, start, length, into);
    if (found) {
      place(into);
    }
    return found;
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    String problem = fields.decode(buffer, start, length, into);
    if (problem == null) {
      place(into);
    }
    return problem;
  }

  private void place(Event event) {
    for (int i = 0; i < slots.length; i++) {
      event.setNumber(slotFields[i], valueOf(slots[i].timeField(), inPane[i], event));
    }
  }

  private long valueOf(int timeField, EventTimeSlot.InPane pane, Event event) {
    boolean ofRecord = timeField == EventTimeSlot.RECORD_TIME;
    long timeMs = ofRecord ? record.timestampMs() : event.number(timeField);
    boolean hasTime = ofRecord ? timeMs != RecordTime.NONE : event.has(timeField);
    return hasTime ? pane.valueOf(timeMs) : EventTimeSlot.NO_TIME;
  }

  @Override
  public String illegalValue() {
    return fields.illegalValue();
  }
}
