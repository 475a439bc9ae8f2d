package dev.weir.engine.status;

import dev.weir.engine.InputFindings;
import dev.weir.kafka.JsonRecords;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * What a reader or merger node says about itself on the status topic. Rates and shares cover the
 * time since its last report.
 *
 * @param node a name that is unique to the process
 * @param process its process id and host, for whoever must find it; null from an older version
 * @param shards the shards that it merges, as publisher or as standby
 * @param publishing those of them that it publishes
 * @param exactCapacity the events a second that it could decode in full; 0 until measured
 * @param exactThroughput the events for each second of work, when it last decoded them all. This
 *     rises with the load, so it is only for comparing nodes with each other
 * @param scanThroughput the same when it last decoded a sample
 * @param openedShare the share of events that it read, and did not skip
 * @param decodedShare the share of events that it decoded (stages 1 and 2 together)
 * @param rowsKeptShare the share of rows that its last merge kept for breakdowns (stage 3)
 * @param backlogMs how far behind the log its slowest partition is
 * @param rebalances how many assignments it has been given since it started
 * @param format the newest format of job that it can take part in; 0 from a build that has only 1
 * @param asksFor the earlier version of the job that it was started to bring back, or 0
 * @param heapBytes the most that its heap can grow to; 0 from an older version
 * @param fetchQuotas by the address of each broker whose quota holds it up: the bytes of input that
 *     it may fetch a second
 * @param input what it has found out about the input; nothing from an older version
 * @param zone empty if it names none
 * @param cpusNeeded see {@code CpuNeed}; 0 from an older version
 */
public record NodeStatus(
    String node,
    String process,
    long timeMs,
    List<String> roles,
    List<Integer> partitions,
    List<Integer> shards,
    List<Integer> publishing,
    double cpus,
    double cpusUsed,
    double eventsPerSecond,
    double exactCapacity,
    double exactThroughput,
    double scanThroughput,
    double openedShare,
    double decodedShare,
    double rowsKeptShare,
    long backlogMs,
    long rebalances,
    int format,
    int asksFor,
    long heapBytes,
    Map<String, Long> fetchQuotas,
    InputFindings input,
    String zone,
    double cpusNeeded) {

  /** An older version sends no quotas, findings or zone. */
  public NodeStatus {
    fetchQuotas = fetchQuotas == null ? Map.of() : fetchQuotas;
    zone = Objects.requireNonNullElse(zone, "");
    input = Objects.requireNonNullElse(input, InputFindings.NONE);
  }

  /** Empty for anything else that somebody has written to the status topic. */
  public static Optional<NodeStatus> parse(byte[] json) {
    return JsonRecords.parseVersioned(json, NodeStatus.class).filter(NodeStatus::isWhole);
  }

  private boolean isWhole() {
    return node != null
        && Stream.of(roles, partitions, shards, publishing)
            .allMatch(list -> list != null && list.stream().allMatch(Objects::nonNull))
        && fetchQuotas.values().stream().allMatch(Objects::nonNull)
        && DoubleStream.of(
                cpus,
                cpusUsed,
                cpusNeeded,
                eventsPerSecond,
                exactCapacity,
                exactThroughput,
                scanThroughput)
            .allMatch(figure -> figure >= 0 && Double.isFinite(figure));
  }
}
