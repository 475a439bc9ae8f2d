package dev.weir.gateway.totals;

import dev.weir.engine.HeapShare;
import dev.weir.gateway.row.UnanswerableException;

/**
 * The heap that adding up totals may take. It grows with the groups in a range, which anyone who
 * writes events can multiply, and with the requests that run at once. So small totals run side by
 * side, large ones one at a time, and any that is larger still is refused before it begins.
 *
 * @param mostBytes for one large total
 */
public record TotalsMemory(long mostBytes) {
  private static final long LEAST_BYTES = 16 << 20;

  public static TotalsMemory beside(long historyBytes) {
    long spareBytes = HeapShare.GATEWAY_TOTALS.of(Runtime.getRuntime().maxMemory());
    return new TotalsMemory(Math.max(LEAST_BYTES, Math.min(historyBytes, spareBytes)));
  }

  /** For each of the totals that run side by side. */
  public long smallBytes() {
    return mostBytes / 8;
  }

  /** What a {@link TotalsAccumulator} takes to add some groups into some totals. */
  public static long bytesFor(TotalsRules rules, long groups, long totals) {
    return groups * (200 + 200L * rules.slots())
        + totals * (400 + 350L * rules.slots() + rules.sketches().bytesPerTotal());
  }

  /** Throws unless a total of this size may run now, on a thread that runs {@code alone} or not. */
  public void require(long bytes, boolean alone) {
    if (bytes > mostBytes) {
      throw tooLarge();
    }
    if (!alone) {
      requireSmall(bytes);
    }
  }

  /** Throws, so that a total is tried again alone, unless it is small. */
  public void requireSmall(long bytes) {
    if (bytes > smallBytes()) {
      throw new UnanswerableException(
          UnanswerableException.Why.CATCHING_UP, "That total must wait for its turn.", () -> {});
    }
  }

  public static UnanswerableException tooLarge() {
    return new UnanswerableException(
        UnanswerableException.Why.TOO_LARGE,
        "That range has more groups than this gateway can add up. Filter by a group field, shorten"
            + " the range, or give the gateway a larger heap.");
  }
}
