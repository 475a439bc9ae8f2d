package dev.weir.core.merge;

import dev.weir.core.estimate.LargeEventRateEstimator;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;

/**
 * What a shard remembers of strays, as a {@link StrayLearner} leaves it. Immutable.
 *
 * @param firstRankOut strata of this rank or more may have had strays and yet have no row
 * @param recent by term, how often strata had surprising strays in the last few windows
 * @param lasting the same over the last minutes
 */
record StrayMemory(
    StrayTable table,
    float firstRankOut,
    List<LargeEventRateEstimator> recent,
    List<LargeEventRateEstimator> lasting) {

  static final StrayMemory EMPTY =
      new StrayMemory(StrayTable.EMPTY, Float.POSITIVE_INFINITY, List.of(), List.of());

  void write(WireWriter out) {
    table.write(out);
    out.shortReal(firstRankOut);
    out.list(recent, LargeEventRateEstimator::write).list(lasting, LargeEventRateEstimator::write);
  }

  static StrayMemory read(WireReader in) {
    return new StrayMemory(
        StrayTable.read(in),
        in.shortReal(),
        in.list(LargeEventRateEstimator::read),
        in.list(LargeEventRateEstimator::read));
  }
}
