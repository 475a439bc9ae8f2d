package dev.weir.engine.arrival;

import dev.weir.kafka.probe.LeaderOffsetsProbe;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Asks new leaders where their logs leave an earlier leader's epoch, for one cut and thread. */
final class EpochEndLookups implements TruncationCheck.EpochEnds {
  private record Lookup(int partition, int earlierEpoch, int leaderEpoch) {}

  private final LeaderOffsetsProbe leaders;
  private final Map<Lookup, CompletableFuture<Long>> ends = new HashMap<>();

  EpochEndLookups(LeaderOffsetsProbe leaders) {
    this.leaders = leaders;
  }

  @Override
  public OptionalLong endOf(int partition, int earlierEpoch, int leaderEpoch) {
    var end =
        ends.compute(
            new Lookup(partition, earlierEpoch, leaderEpoch),
            (lookup, asked) ->
                asked == null || asked.isCompletedExceptionally()
                    ? leaders.endOfEpoch(partition, earlierEpoch)
                    : asked);
    return end.isDone() && !end.isCompletedExceptionally()
        ? OptionalLong.of(end.join())
        : OptionalLong.empty();
  }
}
