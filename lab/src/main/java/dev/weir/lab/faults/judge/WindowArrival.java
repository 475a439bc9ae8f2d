package dev.weir.lab.faults.judge;

import java.util.List;

/**
 * A {@code window} record as the client got it.
 *
 * @param delayMs from the window's end to the moment when the client had it, by a true clock
 * @param open whether its bounds are open, for want of a count of what is missing
 */
public record WindowArrival(
    String query, int shard, long delayMs, boolean late, List<String> reasons, boolean open) {

  /** The same, once a late mark has followed it. */
  public WindowArrival markedLate() {
    return new WindowArrival(query, shard, delayMs, true, reasons, open);
  }
}
