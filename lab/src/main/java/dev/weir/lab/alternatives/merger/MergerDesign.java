package dev.weir.lab.alternatives.merger;

import dev.weir.cli.local.LocalKafka;
import java.util.List;

/** A way to host a merger. On a stock Kafka, Streams gets the shortest timeouts that it allows. */
enum MergerDesign {
  /** Weir's own: a hot standby that fences the publisher. */
  FENCING,
  /** Kafka Streams with the classic group protocol and timeouts of a second. */
  CLASSIC,
  /** The same with half a second, the least that a tuned Kafka allows. */
  HASTY,
  /** Kafka Streams with its own group protocol and timeouts of a second; 45 s on a stock Kafka. */
  STREAMS;

  private static final int STOCK_SESSION_MS = 6000;

  /** What the streams protocol needs beyond Weir's usual tuning. */
  static void tune(LocalKafka.Builder kafka) {
    kafka
        .set("group.streams.min.session.timeout.ms", 500)
        .set("group.streams.session.timeout.ms", 1000)
        .set("group.streams.min.heartbeat.interval.ms", 100)
        .set("group.streams.heartbeat.interval.ms", 200)
        .set("group.streams.assignment.interval.ms", 0)
        .set("group.streams.initial.rebalance.delay.ms", 0)
        .set("group.streams.num.standby.replicas", 1);
  }

  /** The launcher's arguments for one merger. */
  List<String> command(boolean stock) {
    int timeoutMs = this == HASTY ? 500 : 1000;
    return this == FENCING
        ? List.of("run", "--roles=merger", "--http-port=0")
        : List.of(
            "bench",
            "streams-merger",
            "--protocol=" + (this == STREAMS ? "streams" : "classic"),
            "--session-ms=" + (stock ? STOCK_SESSION_MS : timeoutMs),
            "--transaction-ms=" + timeoutMs);
  }
}
