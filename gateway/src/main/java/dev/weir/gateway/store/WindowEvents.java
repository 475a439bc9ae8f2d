package dev.weir.gateway.store;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * What one shard's result says of the number of events in its window.
 *
 * @param all those that the log holds, which only shard 0 gives
 * @param missing those that might belong to the shard and were not read
 */
record WindowEvents(long all, long missing) {

  private static final long NO_COUNT = -1;

  /** For sums that were saved by a build which kept no such counts. */
  static final WindowEvents UNKNOWN = new WindowEvents(NO_COUNT, NO_COUNT);

  static WindowEvents of(ShardWindowRecord window) {
    Long missing = window.eventsMissing();
    return new WindowEvents(window.events(), missing == null ? NO_COUNT : missing);
  }

  boolean isKnown() {
    return all >= 0;
  }

  boolean countsMissing() {
    return missing >= 0;
  }

  void write(WireWriter out) {
    out.number(all + 1).number(missing + 1);
  }

  static WindowEvents read(WireReader in) {
    return new WindowEvents(in.number() - 1, in.number() - 1);
  }
}
