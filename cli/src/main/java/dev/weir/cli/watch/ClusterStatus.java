package dev.weir.cli.watch;

import dev.weir.core.job.Job;
import dev.weir.engine.NodeStatus;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * A job as Kafka shows it now.
 *
 * @param nodes the readers and mergers that have reported lately
 * @param windows each query's latest window, if it is a recent one
 * @param problems what an operator should look at; none if the job is well
 */
public record ClusterStatus(
    String namespace,
    String topic,
    int shards,
    List<NodeStatus> nodes,
    List<WindowSummary> windows,
    List<String> problems) {

  /** Three of a node's reports. */
  private static final long SILENCE_MS = 6000;

  private static final String COLUMNS = "%-20s  %-21s  %10s  %9s  %11s  %10s  %6s  %7s  %8s";

  public static ClusterStatus read(KafkaSettings kafka, Job job, int shards, long nowMs) {
    Topics topics = new Topics(job.namespace());
    List<NodeStatus> nodes = nodes(kafka, topics, nowMs);
    List<WindowSummary> windows =
        latestWindows(kafka, topics, nowMs - 2 * job.windowMs() - job.deadlineMs());
    List<String> problems = new ArrayList<>();
    if (nodes.isEmpty()) {
      problems.add("No node has reported in the last " + SILENCE_MS / 1000 + " s.");
    }
    if (windows.isEmpty()) {
      problems.add("No result has been published for two windows.");
    }
    if (windows.stream().anyMatch(WindowSummary::late)) {
      problems.add("The latest window was late.");
    }
    if (windows.stream().anyMatch(window -> window.reasons().contains("missing_input"))) {
      problems.add("The latest window is missing input.");
    }
    return new ClusterStatus(job.namespace(), job.topic(), shards, nodes, windows, problems);
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add("Job '%s' reads '%s' into %s shard(s).".formatted(namespace, topic, shards));
    if (!nodes.isEmpty()) {
      lines.add("");
      lines.add(
          String.format(
              COLUMNS,
              "node",
              "roles",
              "partitions",
              "publishes",
              "cpus",
              "events/s",
              "opened",
              "decoded",
              "backlog"));
      nodes.forEach(node -> lines.add(line(node)));
    }
    if (!windows.isEmpty()) {
      lines.add("");
      lines.add(WindowSummary.HEADING);
      windows.forEach(window -> lines.add(window.line()));
    }
    lines.add("");
    lines.addAll(problems.isEmpty() ? List.of("All is well.") : problems);
    return lines;
  }

  private static String line(NodeStatus node) {
    return String.format(
        COLUMNS,
        node.node(),
        String.join(",", node.roles()),
        node.partitions().size(),
        node.publishing().size() + " of " + node.shards().size(),
        String.format(Locale.ROOT, "%.2f/%.2f", node.cpusUsed(), node.cpus()),
        Words.number(Math.rint(node.eventsPerSecond())),
        Words.percent(node.openedShare()),
        Words.percent(node.decodedShare()),
        Words.seconds(node.backlogMs()));
  }

  /** The latest report of each node that has not fallen silent. */
  public static List<NodeStatus> nodes(KafkaSettings kafka, Topics topics, long nowMs) {
    long sinceMs = nowMs - SILENCE_MS;
    Map<String, NodeStatus> latest = new TreeMap<>();
    try (Feed<NodeStatus> feed =
        new Feed<>(kafka, topics.status(), sinceMs, (json, ms) -> NodeStatus.parse(json))) {
      while (!feed.isCaughtUp()) {
        feed.poll().forEach(status -> latest.put(status.node(), status));
      }
    }
    return List.copyOf(latest.values());
  }

  private static List<WindowSummary> latestWindows(
      KafkaSettings kafka, Topics topics, long sinceMs) {
    Map<String, WindowSummary> latest = new TreeMap<>();
    Summaries summaries = new Summaries();
    try (Feed<Result> feed = new Feed<>(kafka, topics.results(), sinceMs, Result::parse)) {
      while (!feed.isCaughtUp()) {
        feed.poll().stream()
            .flatMap(result -> summaries.add(result).stream())
            .forEach(window -> latest.merge(window.query(), window, ClusterStatus::newer));
      }
    }
    return List.copyOf(latest.values());
  }

  private static WindowSummary newer(WindowSummary one, WindowSummary other) {
    return one.windowStart() > other.windowStart() ? one : other;
  }
}
