package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.kafka.JsonRecords;
import dev.weir.lab.faults.judge.GatewayResponses;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.tools.verify.truth.WindowTruth;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A user of the first query's API, who goes to each node in turn, whether it is well or not. One
 * thread may {@link #stream} while another may {@link #ask}.
 */
final class GatewayClient {

  private static final Pattern OK = Pattern.compile("\\AHTTP/1.. 200 ");
  private static final Pattern EVENT = Pattern.compile("event: window\ndata: (.*)\nid: (.*)\n\n");

  private record Streamed(long startMs, boolean late, long rowsHash) {}

  private final TestCluster cluster;
  private final Query query;
  private final List<String> groupFields;
  private final List<Streamed> streamed = new CopyOnWriteArrayList<>();
  private final List<GatewayResponses.Latest> latest = new CopyOnWriteArrayList<>();
  private final Set<JsonNode> totals = ConcurrentHashMap.newKeySet();
  private final AtomicInteger connections = new AtomicInteger();
  private String resumeHeader = "";
  private int streamTurn;
  private int askTurn;

  GatewayClient(TestCluster cluster, Job job) {
    this.cluster = cluster;
    query = job.queries().get(0);
    groupFields = query.groupBy().stream().map(field -> job.fields().get(field).name()).toList();
  }

  /** Resumes the stream on the next node, until that fails or the request times out. */
  void stream() {
    FaultableHost node = node(streamTurn++);
    String response = cluster.httpGet(node, path("stream"), resumeHeader);
    if (OK.matcher(response).find()) {
      connections.incrementAndGet();
    }
    for (Matcher event = EVENT.matcher(response); event.find(); ) {
      JsonNode window = parse(event.group(1));
      long rowsHash =
          window.path("rows").valueStream().mapToLong(ResultsTopicObserver::hashOfRow).sum();
      streamed.add(
          new Streamed(
              window.path("window_start").asLong(), window.path("late").asBoolean(), rowsHash));
      resumeHeader = "Last-Event-ID: " + event.group(2) + "\r\n";
    }
  }

  /** Whether the stream has given a window, or began after it. */
  boolean isPast(long windowMs) {
    return !streamed.isEmpty()
        && (windowMs < streamed.get(0).startMs()
            || streamed.stream().anyMatch(event -> event.startMs() == windowMs));
  }

  /** Asks the next node for the latest window, and for the last minute's totals. */
  void ask() {
    FaultableHost node = node(askTurn++);
    long askedMs = System.currentTimeMillis();
    get(node, "latest")
        .map(
            window ->
                new GatewayResponses.Latest(
                    node.name(), askedMs, window.path("window_end").asLong()))
        .ifPresent(latest::add);
    get(node, "totals?last=1m&by=" + String.join(",", groupFields)).ifPresent(totals::add);
  }

  private Optional<JsonNode> get(FaultableHost node, String resource) {
    String response = cluster.httpGet(node, path(resource), "");
    try {
      return OK.matcher(response).find()
          ? Optional.of(parse(response.substring(response.indexOf("\r\n\r\n") + 1)))
          : Optional.empty();
    } catch (UncheckedIOException cutShort) {
      return Optional.empty();
    }
  }

  private FaultableHost node(int turn) {
    return cluster.nodes().get(turn % cluster.nodes().size());
  }

  private String path(String resource) {
    return "/api/queries/" + query.name() + "/" + resource;
  }

  private static JsonNode parse(String json) {
    return JsonRecords.read(json.getBytes(UTF_8), JsonNode.class);
  }

  /** All that it was given, beside what the results topic and the input log really hold. */
  GatewayResponses served(
      ResultsTopicObserver client, NavigableMap<Long, WindowTruth> truth, long toMs) {
    List<GatewayResponses.Event> events = new ArrayList<>();
    for (Streamed event : streamed) {
      boolean sameRows = event.rowsHash() == client.rowsHash(query.name(), event.startMs());
      events.add(
          new GatewayResponses.Event(
              event.startMs() + FaultSequence.WINDOW_MS, event.late(), sameRows));
    }
    GatewayResponses.Sums sums =
        new GatewayTotalsCheck(query, groupFields, truth)
            .of(totals.stream().filter(answer -> answer.path("to").asLong() <= toMs).toList());
    return new GatewayResponses(events, connections.get(), List.copyOf(latest), sums);
  }
}
