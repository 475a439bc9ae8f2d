package dev.weir.lab.sim.cluster;

import dev.weir.core.failover.FencedLog;
import dev.weir.lab.sim.cluster.SimulatedShardLog.RequestFailed;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** A replica's request. It takes time, and can time out whether or not it took effect. */
final class SimulatedRequest implements FencedLog.Reply {

  private static final long TIMEOUT_MS = 5000;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final long roundTripMs;
  private final LongSupplier effect;
  private final long timeoutAtMs;
  private long answerAtMs = Long.MAX_VALUE;
  private OptionalLong answer = OptionalLong.empty();
  private boolean isAnswered;

  SimulatedRequest(
      SimulatedCluster cluster,
      SimulatedNode node,
      long sentMs,
      long roundTripMs,
      LongSupplier effect) {
    this.cluster = cluster;
    this.node = node;
    this.roundTripMs = roundTripMs;
    this.effect = effect;
    timeoutAtMs = sentMs + TIMEOUT_MS;
  }

  void arrive(long nowMs) {
    answerAtMs = nowMs + roundTripMs;
    try {
      answer = OptionalLong.of(effect.getAsLong());
    } catch (RequestFailed e) {
      answer = OptionalLong.empty();
    }
  }

  @Override
  public OptionalLong value() {
    isAnswered |= cluster.nowMs() >= answerAtMs && node.hears();
    if (isAnswered ? answer.isEmpty() : cluster.nowMs() > timeoutAtMs) {
      throw new RequestFailed();
    }
    return isAnswered ? answer : OptionalLong.empty();
  }
}
