package dev.weir.lab.sim.network;

/**
 * What a cluster's links are like on average. Each draws its own speed, from two thirds of this to
 * four thirds, and its own latency, from half of this to one and a half times.
 *
 * @param bytesPerSecond of a link, each way
 * @param writeBytesPerSecond what a node can write to Kafka, through its one producer
 * @param latencyMs that a link adds to each message
 * @param pauseEveryMs the mean time between two pauses of one link; infinite for none
 * @param longestPauseMs most pauses are much shorter
 */
public record LinkSpec(
    int brokers,
    double bytesPerSecond,
    double writeBytesPerSecond,
    double latencyMs,
    double pauseEveryMs,
    long longestPauseMs) {

  /**
   * Three brokers on 10 Gbit/s that never pause. The speed of writes is fitted to a real reader,
   * whose close took 0.5 to 1 s when it had 11 MB to save.
   */
  public static final LinkSpec STEADY =
      new LinkSpec(3, 1.25e9, 20e6, 0.2, Double.POSITIVE_INFINITY, 0);

  public LinkSpec withBrokers(int count) {
    return new LinkSpec(
        count, bytesPerSecond, writeBytesPerSecond, latencyMs, pauseEveryMs, longestPauseMs);
  }

  public LinkSpec withPauses(double everyMs, long longestMs) {
    return new LinkSpec(
        brokers, bytesPerSecond, writeBytesPerSecond, latencyMs, everyMs, longestMs);
  }

  /** For a load that has only this share of the events and of the groups. */
  public LinkSpec scaled(double share) {
    return new LinkSpec(
        brokers,
        share * bytesPerSecond,
        share * writeBytesPerSecond,
        latencyMs,
        pauseEveryMs,
        longestPauseMs);
  }
}
