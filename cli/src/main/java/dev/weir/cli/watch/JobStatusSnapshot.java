package dev.weir.cli.watch;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.cli.author.BlocksAdvice;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.loss.InputInspection;
import dev.weir.engine.merge.DecisionsTopicReader;
import dev.weir.engine.status.NodeStatus;
import dev.weir.engine.unique.Lane;
import dev.weir.engine.unique.UniqueDecision;
import dev.weir.gateway.health.BrokerLivenessProbe;
import dev.weir.gateway.health.ClusterState;
import dev.weir.gateway.health.DeadLetter;
import dev.weir.gateway.health.HealthEvidence;
import dev.weir.gateway.health.InputProbeConfig;
import dev.weir.gateway.health.InputTroubleDetector;
import dev.weir.gateway.health.KafkaHealthReport;
import dev.weir.gateway.health.RecentUnusedEvents;
import dev.weir.gateway.health.SilenceWatch;
import dev.weir.gateway.health.SilentSource;
import dev.weir.gateway.health.Trouble;
import dev.weir.gateway.health.TroubleDetector;
import dev.weir.gateway.health.WindowHealth;
import dev.weir.gateway.log.ExpiryWatch;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.Admin;

/**
 * A job as Kafka shows it now.
 *
 * @param nodes the readers and mergers that have reported lately
 * @param windows each query's latest window, if it is a recent one
 * @param troubles what an operator should know, the headline first
 */
public record JobStatusSnapshot(
    String namespace,
    String topic,
    int shards,
    List<NodeStatus> nodes,
    List<WindowSummary> windows,
    List<KafkaHealthReport.Broker> brokers,
    List<Trouble> troubles) {

  /** Three of a node's reports. */
  private static final long SILENCE_MS = 6000;

  private static final Duration INPUT_PATIENCE = Duration.ofSeconds(20);

  private static final String COLUMNS = "%-20s  %-21s  %10s  %9s  %11s  %10s  %6s  %7s  %8s";

  /** How far back results and dead letters are read. */
  private static final long RECENT_MS = 60_000;

  /** Reads the job's topics, which takes a Kafka that works. */
  public static JobStatusSnapshot read(KafkaSettings kafka, Job job, JobManifest manifest) {
    TopicNames topics = new TopicNames(job.namespace());
    KafkaHealthReport state =
        BrokerLivenessProbe.look(kafka, topics, Optional.of(InputProbeConfig.of(job, manifest)));
    long nowMs = System.currentTimeMillis();
    ClusterState cluster = new ClusterState();
    readAll(
        kafka,
        topics.status(),
        nowMs - ClusterState.TIMELINE_MS,
        (json, ms) -> Optional.of(cluster.offer(json, ms)));
    readAll(
        kafka,
        topics.deadLetters(),
        nowMs - RECENT_MS,
        (json, ms) -> {
          DeadLetter.parse(json).ifPresent(letter -> cluster.add(letter, ms));
          return Optional.empty();
        });
    long sinceMs = nowMs - Math.max(RECENT_MS, 2 * job.windowLengthMs() + job.deadlineMs());
    Map<String, RecentUnusedEvents> unused = new TreeMap<>();
    List<WindowSummary> windows = windows(kafka, topics, sinceMs, unused);
    List<ClusterState.Member> members = cluster.members(nowMs);
    Query lead = job.mostFrequentQuery();
    HealthEvidence evidence =
        new HealthEvidence(
            nowMs,
            manifest.firstWindowMs(),
            true,
            state,
            silentSources(kafka, topics, state),
            members,
            windows.stream()
                .filter(window -> window.query().equals(lead.name()))
                .map(window -> health(window, ResultSchedule.of(job, lead)))
                .toList(),
            ownEndsMs(kafka, job, manifest, windows, sinceMs),
            cluster.deadLetters().recent(nowMs),
            unused,
            false);
    Map<String, WindowSummary> latest = new TreeMap<>();
    windows.forEach(window -> latest.merge(window.query(), window, JobStatusSnapshot::newer));
    List<Trouble> troubles = new ArrayList<>(TroubleDetector.of(job, evidence));
    if (members.stream()
            .noneMatch(node -> !node.silent() && node.status().roles().contains("merger"))
        && state.down().isEmpty()
        && state.hasFitInputs()) {
      troubles.addAll(doubts(kafka, job));
    }
    if (state.down().isEmpty()) {
      troubles.addAll(zonesWithoutBrokers(kafka, members));
      ExpiryWatch.lookOnce(kafka, topics, nowMs).map(Trouble::of).ifPresent(troubles::add);
    }
    troubles.addAll(manyJsonRows(job, latest));
    return new JobStatusSnapshot(
        job.namespace(),
        String.join(", ", job.topics()),
        manifest.shards(),
        members.stream().filter(node -> !node.silent()).map(ClusterState.Member::status).toList(),
        List.copyOf(latest.values()),
        state.brokers(),
        troubles);
  }

  /** Takes each query's latest window, by its name. */
  static List<Trouble> manyJsonRows(Job job, Map<String, WindowSummary> latest) {
    return job.queries().stream()
        .filter(query -> latest.containsKey(query.name()))
        .filter(query -> BlocksAdvice.pays(job, query, latest.get(query.name()).rows()))
        .map(
            query ->
                new Trouble(
                    Trouble.Cause.SETUP,
                    Trouble.Severity.NOTICE,
                    query.name(),
                    "Query %s has %s rows in a window"
                        .formatted(
                            query.name(),
                            TerminalFormats.number((double) latest.get(query.name()).rows())),
                    "A consumer takes about two seconds to parse a million JSON rows.",
                    BlocksAdvice.REMEDY))
        .toList();
  }

  private static List<SilentSource> silentSources(
      KafkaSettings kafka, TopicNames topics, KafkaHealthReport state) {
    return JobHistory.read(kafka, topics)
        .map(history -> new SilenceWatch(kafka, history).step(state, System.currentTimeMillis()))
        .orElse(List.of());
  }

  private static List<Trouble> zonesWithoutBrokers(
      KafkaSettings kafka, List<ClusterState.Member> members) {
    Set<String> zones = new TreeSet<>();
    members.stream()
        .filter(node -> !node.silent())
        .forEach(node -> zones.add(node.status().zone()));
    zones.remove("");
    if (zones.isEmpty()) {
      return List.of();
    }
    Set<String> racks = new TreeSet<>();
    try (Admin admin = ProvenAdmin.of(kafka)) {
      KafkaFutures.await(admin.describeCluster().nodes()).stream()
          .filter(broker -> broker.hasRack())
          .forEach(broker -> racks.add(broker.rack()));
    }
    zones.removeAll(racks);
    return zones.stream()
        .map(
            zone ->
                new Trouble(
                    Trouble.Cause.SETUP,
                    Trouble.Severity.WARNING,
                    zone,
                    "No broker is in zone " + zone,
                    "Nodes that name it read all their input from other zones. The brokers' values of broker.rack are "
                        + racks
                        + ".",
                    "Check the spelling of --zone or client.rack."))
        .toList();
  }

  /** Those that a merger would report, if one ran. */
  private static List<Trouble> doubts(KafkaSettings kafka, Job job) {
    try (Admin admin = ProvenAdmin.of(kafka);
        var input =
            new InputInspection(kafka, admin, job, System::currentTimeMillis, INPUT_PATIENCE)) {
      return InputTroubleDetector.ofDoubts(
          input.gaps(0, Long.MAX_VALUE).doubts(), kafka.bootstrap(), job.namespace());
    }
  }

  /** All that can be said while Kafka is too broken for the job's topics to be read. */
  public static JobStatusSnapshot ofOutage(String namespace, KafkaHealthReport state) {
    List<Trouble> troubles = TroubleDetector.ofBrokers(state).stream().toList();
    return new JobStatusSnapshot(
        namespace, null, 0, List.of(), List.of(), state.brokers(), troubles);
  }

  /** The headlines of what is wrong with Weir or Kafka. Sampling and producers' faults are not. */
  @JsonProperty
  public List<String> problems() {
    Set<Trouble.Cause> own =
        EnumSet.of(Trouble.Cause.KAFKA, Trouble.Cause.NODE, Trouble.Cause.RESULTS);
    return troubles.stream()
        .filter(each -> own.contains(each.cause()))
        .map(Trouble::headline)
        .toList();
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(
        topic == null
            ? "The job '%s' cannot be read.".formatted(namespace)
            : "Job '%s' reads '%s' into %s shard(s).".formatted(namespace, topic, shards));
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
    if (troubles.isEmpty()) {
      lines.addAll(List.of("", "All is well."));
    }
    for (Trouble trouble : troubles) {
      lines.add("");
      lines.add("%-7s  %s".formatted(trouble.severity(), trouble.headline()));
      lines.add("         " + trouble.detail());
      lines.add("         What to do: " + trouble.advice());
    }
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
        TerminalFormats.number(Math.rint(node.eventsPerSecond())),
        TerminalFormats.percent(node.openedShare()),
        TerminalFormats.percent(node.decodedShare()),
        TerminalFormats.seconds(node.backlogMs()));
  }

  /** The latest report of each node that has not fallen silent. */
  public static List<NodeStatus> nodes(KafkaSettings kafka, TopicNames topics, long nowMs) {
    long sinceMs = nowMs - SILENCE_MS;
    Map<String, NodeStatus> latest = new TreeMap<>();
    readAll(kafka, topics.status(), sinceMs, (json, ms) -> NodeStatus.parse(json))
        .forEach(status -> latest.put(status.node(), status));
    return List.copyOf(latest.values());
  }

  /** It also adds up, by query, the events that those windows could not use. */
  private static List<WindowSummary> windows(
      KafkaSettings kafka,
      TopicNames topics,
      long sinceMs,
      Map<String, RecentUnusedEvents> unused) {
    WindowSummarizer summaries = new WindowSummarizer();
    Set<Map.Entry<String, Long>> marked = new HashSet<>();
    List<WindowSummary> windows = new ArrayList<>();
    try (var feed = CommittedRecordReader.ofBlocks(kafka, topics.results(), sinceMs)) {
      while (!feed.isCaughtUp()) {
        for (RawResultRecord record : feed.poll()) {
          if (record.isLateMark()) {
            marked.add(Map.entry(record.query(), record.windowEnd()));
            continue;
          }
          record
              .window()
              .ifPresent(
                  it ->
                      unused.merge(
                          it.query(), RecentUnusedEvents.of(it), RecentUnusedEvents::plus));
          summaries.add(record).ifPresent(windows::add);
        }
      }
    }
    return windows.stream()
        .map(it -> marked.contains(Map.entry(it.query(), it.windowEnd())) ? it.markedLate() : it)
        .toList();
  }

  private static <T> List<T> readAll(
      KafkaSettings kafka,
      String topic,
      long sinceMs,
      BiFunction<byte[], Long, Optional<T>> parser) {
    List<T> all = new ArrayList<>();
    try (CommittedRecordReader<T> feed =
        new CommittedRecordReader<>(kafka, topic, sinceMs, parser)) {
      while (!feed.isCaughtUp()) {
        all.addAll(feed.poll());
      }
    }
    return all;
  }

  /** A composed window that closed before the results that were read is taken to be published. */
  private static Map<String, Long> ownEndsMs(
      KafkaSettings kafka,
      Job job,
      JobManifest manifest,
      List<WindowSummary> windows,
      long sinceMs) {
    Map<String, Long> ends = new TreeMap<>();
    for (Query query : job.queries()) {
      ResultSchedule schedule = ResultSchedule.of(job, query);
      long firstReadMs = schedule.roundUp(sinceMs - schedule.latenessMs());
      if (!query.isDeferred() && firstReadMs > schedule.firstEndMs(manifest.firstWindowMs())) {
        ends.put(query.name(), firstReadMs - schedule.slideMs());
      }
    }
    windows.forEach(window -> ends.merge(window.query(), window.windowEnd(), Math::max));
    List<Query> silent =
        job.deferredQueries().stream().filter(its -> !ends.containsKey(its.name())).toList();
    for (UniqueDecision last : lastOfEachLane(kafka, job, silent, sinceMs)) {
      if (last.endMs() > manifest.firstWindowMs()) {
        last.queriesIn(job).forEach(query -> ends.merge(query.name(), last.endMs(), Math::max));
      }
    }
    return ends;
  }

  /** Such queries may have deadlines of hours, and their decisions are far smaller than results. */
  private static Collection<UniqueDecision> lastOfEachLane(
      KafkaSettings kafka, Job job, List<Query> silent, long sinceMs) {
    Map<Optional<Lane>, UniqueDecision> last = new HashMap<>();
    if (!silent.isEmpty()) {
      long longestMs = silent.stream().mapToLong(Query::deadlineMs).max().orElseThrow();
      try (var decisions = new DecisionsTopicReader(kafka, new TopicNames(job.namespace()))) {
        decisions.read(
            sinceMs - longestMs,
            TopicNames.uniqueKey(),
            () -> false,
            bytes -> UniqueDecision.parse(bytes).ifPresent(its -> last.put(its.lane(), its)));
      }
    }
    return last.values();
  }

  private static WindowHealth health(WindowSummary window, ResultSchedule schedule) {
    boolean onlyInvalid = window.reasons().equals(List.of("invalid_input"));
    return new WindowHealth(
        window.windowEnd(),
        window.delayMs() - schedule.latenessMs(),
        window.late(),
        window.events(),
        window.rows(),
        window.rows() - (onlyInvalid ? 0 : window.rowsDegraded()),
        window.reasons());
  }

  private static WindowSummary newer(WindowSummary one, WindowSummary other) {
    return one.windowEnd() > other.windowEnd() ? one : other;
  }
}
