package dev.weir.gateway.store;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.List;

/**
 * What is kept of one shard's window after its rows are gone: enough to count it, and to find the
 * rows again in Kafka.
 *
 * @param certainty that of the rows at {@link #best}
 * @param best the recount if there is one, and else the result
 */
record Entry(
    long startMs,
    boolean late,
    Location result,
    Certainty certainty,
    Location best,
    Checks checks) {

  static final int BYTES = 96;

  private static final List<Certainty> CERTAINTIES = List.of(Certainty.values());

  Entry(long startMs, boolean late, Location result, Certainty certainty) {
    this(startMs, late, result, certainty, result, Checks.NONE);
  }

  boolean isRecounted() {
    return best.recount();
  }

  void write(Out out) {
    out.number(startMs).flag(late).number(CERTAINTIES.indexOf(certainty)).flag(isRecounted());
    write(out, result);
    if (isRecounted()) {
      write(out, best);
      checks.write(out);
    }
  }

  private static void write(Out out, Location location) {
    out.number(location.firstOffset()).number(location.lastOffset() - location.firstOffset());
  }

  static Entry read(In in, int shard) {
    long startMs = in.number();
    boolean late = in.flag();
    Certainty certainty = CERTAINTIES.get(in.integer());
    boolean recounted = in.flag();
    Location result = read(in, false, shard, startMs);
    return recounted
        ? new Entry(
            startMs, late, result, certainty, read(in, true, shard, startMs), Checks.read(in))
        : new Entry(startMs, late, result, certainty);
  }

  private static Location read(In in, boolean recount, int shard, long startMs) {
    long firstOffset = in.number();
    return new Location(recount, shard, startMs, firstOffset, firstOffset + in.number());
  }
}
