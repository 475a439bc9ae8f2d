package dev.weir.gateway;

import dev.weir.engine.WindowCloseReport;
import dev.weir.engine.status.NodeNote;
import dev.weir.engine.status.NodeStatus;
import dev.weir.gateway.health.DeadLetter;
import dev.weir.gateway.health.KafkaHealthReport;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** What a gateway would have heard in each kind of trouble, and what its page must then say. */
enum Incident {
  NONE("good", "On time and on target", "cause=\"kafka\",severity=\"none\"", "are well"),
  BURST(
      "sampled",
      "Overloaded, and sampling as designed",
      "\"overload\",severity=\"notice\"",
      "Nothing now"),
  SAMPLING_UNDER_CAPACITY(
      "sampled",
      "Sampling to stay on time",
      "\"overload\",severity=\"notice\"",
      "within their usual capacity"),
  NODE_DEAD(
      "alarm",
      "Weir node node-1 is down",
      "subject=\"node node-1\"} 1",
      "pid 71 on host-1",
      "Kafka works",
      "restart or replace"),
  NODE_STOPPED("good", "On time and on target", "cause=\"node\",severity=\"none\"", "are well"),
  NODE_STARVED(
      "warning", "Weir node node-1 is slowed", "subject=\"node node-1\"} 1", "another process"),
  ALL_NODES_DEAD(
      "alarm", "Every Weir node is down", "\"node\",severity=\"alarm\"", "Start the nodes"),
  BROKER_DEAD(
      "warning",
      "Kafka broker 1 is down",
      "weir_kafka_broker_up{broker=\"1\"} 0",
      "kafka-1:9092",
      "last answered at",
      "Restart broker 1"),
  TWO_BROKERS_DEAD(
      "alarm",
      "Kafka brokers 1 and 2 are down",
      "subject=\"broker 1, broker 2\"} 1",
      "Do not restart Weir's nodes"),
  TOPIC_MISCONFIGURED(
      "alarm",
      "Kafka topic impressions is misconfigured",
      "subject=\"topic impressions\"} 1",
      "kafka-configs.sh"),
  OPEN_TRANSACTION(
      "alarm",
      "open transaction holds back partition 3",
      "subject=\"partition 3\"} 1",
      "describe-producers"),
  NO_INPUT(
      "alarm",
      "No input: nothing is being written to impressions",
      "weir_input_idle_seconds 20",
      "Check the producers"),
  BAD_FIELD(
      "warning",
      "malformed events: cost_micros",
      "subject=\"field cost_micros\"} 1",
      "--bootstrap-server kafka-0:9092",
      "--partition 2 --offset 77"),
  JUNK_IN_ANOTHER_SOURCE(
      "warning",
      "malformed events: not JSON",
      "subject=\"topic clicks\"} 1",
      "--topic clicks --partition 1 --offset 5");

  /** Each is staged long after the one before, so that nothing of that one is remembered. */
  private static final int WINDOWS_APART = 70;

  final String tone;
  final String headline;
  final String metric;

  @SuppressWarnings("ImmutableEnumChecker")
  final String[] words;

  Incident(String tone, String headline, String metric, String... words) {
    this.tone = tone;
    this.headline = headline;
    this.metric = metric;
    this.words = words;
  }

  @SuppressWarnings("EnumOrdinal")
  void stage(Served served, Log log) {
    Log.Draft draft = log.window(WINDOWS_APART * (1 + ordinal()), 0);
    if (this == BURST || this == BAD_FIELD) {
      String reason = this == BURST ? "accuracy" : "invalid_input";
      draft.with("reasons", List.of(reason)).row("c1", "east", Log.bound(5, 1, 9), 1, 0, reason);
    }
    var result = draft.commit();
    long nowMs = result.committedMs() + 1000;
    served.clock = () -> nowMs;
    served.add(result);
    served.current.set(this != TWO_BROKERS_DEAD);
    served.cluster.saw(kafka(nowMs));
    for (long agoMs = 20_000; agoMs >= 0; agoMs -= 2000) {
      for (int node = 0; node < 2; node++) {
        if (agoMs >= 10_000 || !silentNodes().contains(node)) {
          served.cluster.add(report(node, nowMs - agoMs));
        }
      }
      if (agoMs == 10_000 && this == NODE_DEAD) {
        var read = new WindowCloseReport.Read(0, 4, 0, 5, 60L);
        served.cluster.add(
            new WindowCloseReport("node-0", nowMs - agoMs, List.of(read), 90L, List.of()));
      }
    }
    if (this == NODE_STOPPED) {
      served.cluster.add(new NodeNote("node-1", NodeNote.Kind.STOPPED, ""), nowMs);
    } else if (this == BAD_FIELD) {
      served.cluster.add(
          new DeadLetter(2, 77, "cost_micros must be an integer from 0 to 1000000"), nowMs);
    } else if (this == JUNK_IN_ANOTHER_SOURCE) {
      served.cluster.add(new DeadLetter("clicks", 1, 5, "not JSON", "{"), nowMs);
    }
  }

  private Set<Integer> silentNodes() {
    return switch (this) {
      case NODE_DEAD, NODE_STOPPED -> Set.of(1);
      case ALL_NODES_DEAD, TWO_BROKERS_DEAD -> Set.of(0, 1);
      default -> Set.of();
    };
  }

  private NodeStatus report(int node, long timeMs) {
    boolean starved = (this == NODE_STARVED && node == 1) || this == TOPIC_MISCONFIGURED;
    double eventsPerSecond = this == NO_INPUT ? 2.62e-300 : this == BURST ? 1e6 : 2e5;
    if (this == SAMPLING_UNDER_CAPACITY) {
      return Scene.status(node, timeMs, 4e5, 0.3, 0.9);
    }
    double readShare = starved || this == BURST ? 0.3 : 1;
    return Scene.status(node, timeMs, eventsPerSecond, readShare, starved ? 0.1 : 0.9);
  }

  private KafkaHealthReport kafka(long nowMs) {
    int dead = this == TWO_BROKERS_DEAD ? 2 : this == BROKER_DEAD ? 1 : 0;
    return new KafkaHealthReport(
        IntStream.range(0, 3)
            .mapToObj(
                id ->
                    new KafkaHealthReport.Broker(
                        id, "kafka-" + id + ":9092", id == 0 || id > dead, nowMs - 9000, List.of()))
            .toList(),
        false,
        dead == 2 ? List.of("impressions", "weir.results") : List.of(),
        dead == 2 ? nowMs : 0,
        new KafkaHealthReport.Input(
            6,
            this == NO_INPUT || dead == 2 ? nowMs - 20_000 : nowMs,
            0,
            0.2,
            this == OPEN_TRANSACTION ? List.of(3) : List.of(),
            0,
            this == TOPIC_MISCONFIGURED ? "Fix it with: kafka-configs.sh" : ""));
  }
}
