package dev.weir.core.control;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * What every node needs of a shard's {@link SamplePlan}. Its size does not depend on the groups.
 *
 * @param settledBeforeMs every window of the shard that starts before this is published
 * @param graceMs how long after the usual cutoff the shard will wait for partials
 * @param votesForHashedKeys its strata, or minus that unless each came from one partition
 * @param partitionEvents each partition's events in a recent window. Only shard 0 gives them.
 */
public record PlanSummary(
    int shard,
    long settledBeforeMs,
    long graceMs,
    long votesForHashedKeys,
    List<Long> partitionEvents) {

  /** It shares a partition with orders for help, which count their versions from 1. */
  private static final int VERSION = 400;

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(shard).number(settledBeforeMs);
    out.number(graceMs).flag(votesForHashedKeys > 0).number(Math.abs(votesForHashedKeys));
    return out.list(partitionEvents, (events, to) -> to.number(events)).seal();
  }

  /** Empty if it is corrupt, or any other record. */
  public static Optional<PlanSummary> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static PlanSummary read(WireReader in) {
    return new PlanSummary(
        in.integer(),
        in.number(),
        in.number(),
        (in.flag() ? 1 : -1) * in.number(),
        in.list(WireReader::number));
  }
}
