package dev.weir.tap;

import dev.weir.core.digest.Draft;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.tap.Slots.Slot;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * A draft that has only outlines so far, and the events in it that a reader might draw. Those are
 * not touched until it is known to be worth sending. They are then decoded with the reader's own
 * decoder, which costs less than compressing and sending them. One that is invalid, or has no
 * stratum, goes whole. One thread at a time may use an instance.
 */
final class Sketch {

  static final int NO_LABEL = -1;

  /**
   * It is not worth sending if its outlines and drawn events are more than this share of its
   * events' bytes. It would save the reader little, and this is what bounds a tap's work and its
   * output, whatever the traffic or the plan.
   */
  private static final double MOST_SHARE = 1 / 3.0;

  private static final int CACHE_LINE = 64;

  /** The application may have changed the arrays since they were sent. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Drawn(int index, int label, byte[] key, byte[] value, int checksum) {}

  final long number;
  final Draft draft;

  private final List<Drawn> drawn = new ArrayList<>();
  private final IdentityHashMap<Slot, Integer> labels = new IdentityHashMap<>();
  private long drawnBytes;
  private long coveredBytes;

  /** Written only so that the compiler cannot drop the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private int touched;

  Sketch(long number, Draft draft) {
    this.number = number;
    this.draft = draft;
  }

  /** Lists the key in the draft, unless it is there already. */
  int labelOf(Slot slot) {
    return labels.computeIfAbsent(slot, unlisted -> draft.key(unlisted.key));
  }

  /** Adds a row, by the label of its key. One with {@link #NO_LABEL} must be drawn. */
  void add(Sheet sheet, int row, int label, double[] sizes, boolean isDrawn) {
    int index = draft.add(Math.max(0, label), sizes);
    coveredBytes += sheet.eventBytes(row);
    if (isDrawn) {
      drawn.add(new Drawn(index, label, sheet.key(row), sheet.value(row), sheet.checksum(row)));
      drawnBytes += sheet.eventBytes(row);
    }
  }

  /** About how much memory it holds. */
  long bytes() {
    return draft.bytes() + drawnBytes;
  }

  boolean isFull() {
    return draft.isFull(drawnBytes);
  }

  boolean isWorthSending() {
    return (double) bytes() <= MOST_SHARE * (double) coveredBytes;
  }

  /** False, and the draft must not be sent, if a drawn event is no longer as it was sent. */
  boolean complete(Decoder decoder, Event fields) {
    prefetch();
    Copy copy = new Copy();
    for (Drawn each : drawn) {
      if (copy.of(each.key(), each.value()).checksum() != each.checksum()) {
        return false;
      }
      int keyLength = each.key().length;
      int valueLength = each.value().length;
      if (each.label() != NO_LABEL
          && decoder.decode(copy.bytes, keyLength, valueLength, fields) == null) {
        draft.decoded(each.index(), each.label(), fields);
      } else {
        draft.whole(each.index(), copy.bytes, keyLength, valueLength);
      }
    }
    return true;
  }

  /** In loops this short the processor waits for many lines at once. */
  private void prefetch() {
    int sum = 0;
    for (Drawn each : drawn) {
      sum += each.key().length + each.value().length;
    }
    for (Drawn each : drawn) {
      for (int at = each.value().length - 1; at >= 0; at -= CACHE_LINE) {
        sum += each.value()[at];
      }
    }
    touched = sum;
  }
}
