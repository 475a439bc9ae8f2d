package dev.weir.gateway.health;

import static dev.weir.gateway.health.TroubleFigureFormatter.clock;
import static dev.weir.gateway.health.TroubleFigureFormatter.cpus;
import static dev.weir.gateway.health.TroubleFigureFormatter.duration;
import static dev.weir.gateway.health.TroubleFigureFormatter.named;
import static dev.weir.gateway.health.TroubleFigureFormatter.percent;
import static dev.weir.gateway.health.TroubleFigureFormatter.whole;

import dev.weir.engine.status.NodeStatus;
import dev.weir.gateway.health.ClusterState.Member;
import dev.weir.gateway.health.Trouble.Cause;
import dev.weir.gateway.health.Trouble.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The rules of {@link TroubleDetector} about Weir's own nodes, for when Kafka is known to work. */
final class NodeTroubleDetector {

  private static final long FAR_BEHIND_MS = 3000;

  /** A node that is really overloaded uses more than this share of the CPU that it could. */
  private static final double STARVED_BELOW = 0.5;

  private NodeTroubleDetector() {}

  static List<Trouble> absences(List<Member> nodes, long nowMs) {
    List<Member> live = nodes.stream().filter(node -> !node.silent()).toList();
    List<Member> lost = nodes.stream().filter(node -> node.silent() && !node.replaced()).toList();
    List<Trouble> troubles = new ArrayList<>();
    if (live.isEmpty()) {
      troubles.add(
          alarm(
              lost,
              "Every Weir node is down",
              "Kafka works, but no reader or merger reports, so no result is published."
                  + (lost.isEmpty() ? "" : " " + lastHeard(lost, nowMs)),
              "Start the nodes. The log keeps the events, and the windows that are owed will follow."));
      return troubles;
    }
    if (!lost.isEmpty()) {
      troubles.add(
          alarm(
              lost,
              "Weir %s %s down"
                  .formatted(named("node", names(lost)), lost.size() == 1 ? "is" : "are"),
              lastHeard(lost, nowMs)
                  + " Kafka works, so look for a crash, a freeze or a cut link. %d of %d nodes carry on."
                      .formatted(live.size(), live.size() + lost.size()),
              "Read the node's log, and restart or replace it."));
    }
    for (String role : List.of("reader", "merger")) {
      if (live.stream().noneMatch(node -> node.status().roles().contains(role))) {
        troubles.add(
            alarm(
                List.of(),
                "No " + role + " is running",
                "Results need at least one node with that role.",
                "Start a node with --roles " + role + "."));
      }
    }
    return troubles;
  }

  static List<Trouble> slowNodes(List<Member> nodes) {
    return nodes.stream()
        .filter(node -> !node.silent())
        .flatMap(node -> slowness(node).stream())
        .toList();
  }

  /** A node that a quota holds up is not to blame for being slow. */
  static Optional<Trouble> fetchQuota(List<Member> nodes) {
    Map<String, Long> byBroker = new TreeMap<>();
    nodes.stream()
        .filter(node -> !node.silent())
        .flatMap(node -> node.status().fetchQuotas().entrySet().stream())
        .forEach(quota -> byBroker.merge(quota.getKey(), quota.getValue(), Long::sum));
    if (byBroker.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Trouble(
            Cause.KAFKA,
            Severity.WARNING,
            "fetch quota",
            "A Kafka quota limits how fast Weir may fetch",
            "Nodes are allowed about %s bytes of input a second by %s. They keep under that, and sample or fall behind if the input does not fit."
                .formatted(
                    whole(byBroker.values().stream().mapToDouble(Long::doubleValue).sum()),
                    named("broker", List.copyOf(byBroker.keySet()))),
            "If the bounds are too wide or recounts too slow, raise consumer_byte_rate for Weir's user or client id. `weir doctor` lists the quotas."));
  }

  private static Optional<Trouble> slowness(Member node) {
    NodeStatus status = node.status();
    if (node.recent().size() < ClusterState.RECENT_REPORTS
        || status.partitions().isEmpty()
        || !status.fetchQuotas().isEmpty()) {
      return Optional.empty();
    }
    boolean behind = node.recent().stream().allMatch(each -> each.backlogMs() > FAR_BEHIND_MS);
    boolean skipping = node.recent().stream().allMatch(each -> each.openedShare() < 0.9);
    double usable = Math.min(status.cpus(), status.partitions().size());
    double used = node.recent().stream().mapToDouble(NodeStatus::cpusUsed).average().orElseThrow();
    String state =
        behind
            ? "It is %s behind the log".formatted(duration(status.backlogMs()))
            : "It reads only %s of its input".formatted(percent(node.readShare()));
    String where =
        " This affects %s, on %s."
            .formatted(named("partition", status.partitions()), located(node));
    if ((behind || skipping) && used < STARVED_BELOW * Math.min(1, usable)) {
      return Optional.of(
          new Trouble(
              Cause.NODE,
              behind ? Severity.ALARM : Severity.WARNING,
              "node " + status.node(),
              "Weir node %s is slowed by its machine or its link".formatted(status.node()),
              "%s, yet it uses only %s of its %s CPUs."
                      .formatted(state, cpus(used), cpus(status.cpus()))
                  + where,
              "Look for another process on its cores, or a slow link to Kafka. Stopping the node"
                  + " moves its partitions to the others."));
    }
    return behind
        ? Optional.of(
            alarm(
                List.of(node),
                "Weir node %s is falling behind".formatted(status.node()),
                state + "." + where,
                "Add readers. If it runs with --exact, leave that out so that it may sample."))
        : Optional.empty();
  }

  private static String lastHeard(List<Member> lost, long nowMs) {
    long lastMs = lost.stream().mapToLong(node -> node.status().timeMs()).max().orElseThrow();
    return "The last report from %s came at %s, %s ago."
        .formatted(
            TroubleFigureFormatter.list(lost.stream().map(NodeTroubleDetector::located).toList()),
            clock(lastMs),
            duration(nowMs - lastMs));
  }

  private static String located(Member node) {
    NodeStatus status = node.status();
    return status.node() + (status.process() == null ? "" : " (" + status.process() + ")");
  }

  private static List<String> names(List<Member> nodes) {
    return nodes.stream().map(node -> node.status().node()).toList();
  }

  private static Trouble alarm(List<Member> nodes, String headline, String detail, String advice) {
    String subject = nodes.isEmpty() ? "" : named("node", names(nodes));
    return new Trouble(Cause.NODE, Severity.ALARM, subject, headline, detail, advice);
  }
}
