package dev.weir.kafka.log;

import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Question;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Asks new leaders where their logs leave an earlier leader's epoch, which an admin client cannot.
 * It never blocks: answers come while its owner polls the client.
 */
public final class EpochEndLookups {
  private record Lookup(int partition, int earlierEpoch, int leaderEpoch) {}

  private final BrokerClient brokers;
  private final OffsetRequests offsets;

  /** An empty value is an answer that is awaited. */
  private Map<Lookup, OptionalLong> ends = new HashMap<>();

  public EpochEndLookups(BrokerClient brokers) {
    this.brokers = brokers;
    offsets = new OffsetRequests(brokers);
  }

  /**
   * The offset after the last record that the leader in one epoch has of an earlier epoch, or of
   * any before that. It is empty until the answer has come, so ask again.
   */
  public OptionalLong endOf(int partition, int earlierEpoch, int leaderEpoch) {
    Lookup lookup = new Lookup(partition, earlierEpoch, leaderEpoch);
    if (!ends.containsKey(lookup)) {
      Optional<BrokerClient.Leader> leader = brokers.leaderOf(partition);
      if (leader.isPresent() && leader.get().epoch() >= leaderEpoch) {
        ask(leader.get(), lookup, ends);
      } else {
        brokers.refresh();
        leader.ifPresent(old -> brokers.doubt(old.node()));
      }
    }
    return ends.getOrDefault(lookup, OptionalLong.empty());
  }

  private void ask(BrokerClient.Leader leader, Lookup lookup, Map<Lookup, OptionalLong> into) {
    into.put(lookup, OptionalLong.empty());
    offsets.epochEnds(
        leader.node(),
        List.of(new Question(lookup.partition(), lookup.leaderEpoch(), 0)),
        question -> lookup.earlierEpoch(),
        answers -> {
          long end = answers.getOrDefault(lookup.partition(), InputLog.FOLLOWER);
          if (end == InputLog.FOLLOWER) {
            into.remove(lookup);
          } else {
            into.put(lookup, OptionalLong.of(end));
          }
        });
  }

  /** Forgets every answer, and those that are still to come. */
  public void clear() {
    ends = new HashMap<>();
  }
}
