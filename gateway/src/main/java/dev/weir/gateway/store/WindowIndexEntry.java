package dev.weir.gateway.store;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;

/**
 * What is kept of one shard's window after its rows are gone: enough to count it, and to find the
 * rows again in Kafka.
 *
 * @param certainty that of the rows at {@link #best}
 * @param best the recount if there is one, and else the result
 */
record WindowIndexEntry(
    long positionMs,
    boolean late,
    ResultLocation result,
    Certainty certainty,
    ResultLocation best,
    BoundMissCounts checks) {

  static final int BYTES = 96;

  private static final List<Certainty> CERTAINTIES = List.of(Certainty.values());

  WindowIndexEntry(long positionMs, boolean late, ResultLocation result, Certainty certainty) {
    this(positionMs, late, result, certainty, result, BoundMissCounts.NONE);
  }

  boolean isRecounted() {
    return best.recount();
  }

  void write(WireWriter out) {
    out.number(positionMs).flag(late).number(CERTAINTIES.indexOf(certainty)).flag(isRecounted());
    write(out, result);
    if (isRecounted()) {
      write(out, best);
      checks.write(out);
    }
  }

  private static void write(WireWriter out, ResultLocation location) {
    out.number(location.firstOffset()).number(location.lastOffset() - location.firstOffset());
  }

  static WindowIndexEntry read(WireReader in, int shard) {
    long positionMs = in.number();
    boolean late = in.flag();
    Certainty certainty = CERTAINTIES.get(in.integer());
    boolean recounted = in.flag();
    ResultLocation result = read(in, false, shard, positionMs);
    return recounted
        ? new WindowIndexEntry(
            positionMs,
            late,
            result,
            certainty,
            read(in, true, shard, positionMs),
            BoundMissCounts.read(in))
        : new WindowIndexEntry(positionMs, late, result, certainty);
  }

  private static ResultLocation read(WireReader in, boolean recount, int shard, long positionMs) {
    long firstOffset = in.number();
    return new ResultLocation(recount, shard, positionMs, firstOffset, firstOffset + in.number());
  }
}
