package dev.weir.gateway.store;

import dev.weir.engine.NodeStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** What the nodes have lately said about themselves, by the log's clock. Thread safe. */
public final class Cluster {

  public static final long TIMELINE_MS = 10 * 60_000;

  private static final long STEP_MS = 2000;

  /** Two reports in a row have not come. */
  private static final long SILENT_MS = 5000;

  private static final long GONE_MS = 60_000;

  private static final int MOST_NODES = 2000;

  /** A node's last report. */
  public record Member(NodeStatus status, boolean silent) {}

  /** The reports of all live nodes, added up. Shares are weighted by events. */
  public record Sample(
      long timeMs,
      int nodes,
      double eventsPerSecond,
      double exactCapacity,
      double scanCapacity,
      double openedShare,
      double decodedShare,
      double rowsKeptShare) {}

  private final Map<String, NodeStatus> lastReports = new TreeMap<>();
  private final Deque<Sample> timeline = new ArrayDeque<>();

  /** Takes a record of the status topic, which the log stamped at a time. False if it is junk. */
  public boolean offer(byte[] json, long stampMs) {
    // One report from the future would push out all the others.
    Optional<NodeStatus> status =
        NodeStatus.parse(json)
            .filter(each -> each.timeMs() > stampMs - GONE_MS && each.timeMs() < stampMs + GONE_MS);
    status.ifPresent(this::add);
    return status.isPresent();
  }

  public synchronized void add(NodeStatus status) {
    long nowMs = status.timeMs();
    if (lastReports.size() < MOST_NODES || lastReports.containsKey(status.node())) {
      lastReports.put(status.node(), status);
    }
    lastReports.values().removeIf(report -> nowMs - report.timeMs() > GONE_MS);
    if (timeline.isEmpty() || nowMs / STEP_MS > timeline.getLast().timeMs() / STEP_MS) {
      timeline.addLast(sample(nowMs));
      while (nowMs - timeline.getFirst().timeMs() > TIMELINE_MS) {
        timeline.removeFirst();
      }
    }
  }

  public synchronized List<Member> members(long nowMs) {
    return lastReports.values().stream()
        .filter(report -> nowMs - report.timeMs() <= GONE_MS)
        .map(report -> new Member(report, nowMs - report.timeMs() > SILENT_MS))
        .toList();
  }

  public synchronized List<Sample> timeline() {
    return List.copyOf(timeline);
  }

  private Sample sample(long nowMs) {
    List<NodeStatus> live =
        members(nowMs).stream().filter(member -> !member.silent()).map(Member::status).toList();
    return new Sample(
        nowMs,
        live.size(),
        sum(live, NodeStatus::eventsPerSecond),
        sum(live, NodeStatus::exactCapacity),
        sum(live, NodeStatus::scanCapacity),
        share(live, NodeStatus::openedShare, NodeStatus::eventsPerSecond),
        share(live, NodeStatus::decodedShare, NodeStatus::eventsPerSecond),
        share(live, NodeStatus::rowsKeptShare, node -> node.publishing().size()));
  }

  private static double sum(List<NodeStatus> nodes, ToDoubleFunction<NodeStatus> value) {
    return nodes.stream().mapToDouble(value).sum();
  }

  private static double share(
      List<NodeStatus> nodes,
      ToDoubleFunction<NodeStatus> share,
      ToDoubleFunction<NodeStatus> weight) {
    double whole = sum(nodes, weight);
    return whole == 0
        ? 1
        : sum(nodes, node -> share.applyAsDouble(node) * weight.applyAsDouble(node)) / whole;
  }
}
