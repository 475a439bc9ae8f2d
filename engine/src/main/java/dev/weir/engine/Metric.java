package dev.weir.engine;

import static io.micrometer.core.instrument.Meter.Type.COUNTER;
import static io.micrometer.core.instrument.Meter.Type.GAUGE;
import static io.micrometer.core.instrument.Meter.Type.TIMER;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Every metric that a node serves, with its type, its meaning and the names of its labels. {@code
 * ./weir reference} prints them in this order. Methods take the labels' values, in their order.
 */
public enum Metric {
  INPUT_RATE(GAUGE, "Events arriving a second"),
  CAPACITY_EXACT(GAUGE, "Events a second that could be decoded in full"),
  EVENTS(COUNTER, "Events accounted for"),
  EVENTS_OPENED(COUNTER, "Events that were read and counted"),
  EVENTS_DECODED(COUNTER, "Events decoded"),
  EVENTS_INVALID(COUNTER, "Invalid events among those decoded"),
  EVENTS_STRAGGLERS(
      COUNTER, "Events stamped inside a window that was proven closed: a broker's clock went back"),
  EVENTS_LENT(
      COUNTER,
      "Events left to other readers. Steady growth means a hot partition, a busy neighbour or a slow link"),
  RESCUES(
      COUNTER,
      "Partitions finished for a silent or slow reader. Growth with no fault means that some node is pausing"),
  SAMPLING(GAUGE, "1 while any reader thread is shedding"),
  BLOCK_KEEP(GAUGE, "Share of recent events that were read"),
  BACKLOG_SECONDS(GAUGE, "Unread input of live windows"),

  CPUS(GAUGE, "Cores that the process may use"),
  CPUS_USED(GAUGE, "Cores that the process uses"),
  CPUS_NEEDED(GAUGE, "Cores with which it would skip nothing, for an autoscaler"),
  FETCH_QUOTA_BYTES_PER_SECOND(
      GAUGE,
      "The input that Kafka's quotas let this node fetch, while they hold it up; otherwise 0"),
  INPUT_BYTES(
      COUNTER,
      "Input fetched. Bytes count only if the node and the broker both name a zone",
      "broker_zone"),
  RECEIVED_BYTES(COUNTER, "All that brokers sent it", "broker_zone"),
  SENT_BYTES(COUNTER, "All that it sent to brokers", "broker_zone"),
  INPUT_CROSS_ZONE_SHARE(GAUGE, "Share of recent input bytes that came from another zone"),

  RESULTS(COUNTER, "Results published, one for each window and shard"),
  RESULTS_LATE(COUNTER, "Results marked late"),
  RESULTS_DEGRADED(COUNTER, "Results flagged", "reason"),
  RESULT_DELAY(TIMER, "From a window's end to the commit of its result, as a histogram"),
  ROWS(COUNTER, "Rows published", "query"),
  ROWS_DEGRADED(COUNTER, "Rows flagged", "query"),
  COMPOSED_WINDOWS(COUNTER, "Composed windows published", "query", "topic", "late"),
  COMPOSED_DELAY(TIMER, "From a composed window's close to its commit"),
  PARTIALS_CORRUPT(COUNTER, "Partials that failed their checksum"),

  RECOUNTS(COUNTER, "Windows recounted, from the publisher of shard 0", "outcome"),
  RECOUNTS_WAITING(GAUGE, "Windows that await a recount, from the publisher of shard 0", "result"),
  RECOUNT_RETENTION_USED(
      GAUGE, "Age of the oldest window that awaits a recount, over how long input is kept"),
  RECOUNT_EVENTS(COUNTER, "Events decoded for recounts"),
  RECOUNT_CPU_SECONDS(COUNTER, "CPU time spent on recounts, and on queries of low priority"),
  UNIQUE_WINDOWS(
      COUNTER, "Results published for queries of low priority, or with `unique`", "complete"),
  UNIQUE_BEHIND_SECONDS(
      GAUGE,
      "Time since the end of the oldest window that those owe, from the publisher of shard 0"),
  UNIQUE_PACE(
      GAUGE, "1, or if those are losing ground, the share of the input's rate that they manage"),
  UNIQUE_ID_BYTES(GAUGE, "Heap and disk that their ids take"),

  JOB_VERSION(GAUGE, "The version of the job that holds now"),
  PARTITIONS(GAUGE, "Partitions being read"),
  SHARDS_SEATED(GAUGE, "Shards being merged"),
  SHARDS_PUBLISHING(GAUGE, "Shards being published"),
  REBALANCES(COUNTER, "Assignments received"),
  SHARD_CLAIMS(COUNTER, "Times that this node became a shard's publisher"),
  TOPICS_UNFIT(
      GAUGE,
      "1 while the input or one of the job's topics has a setting that must change, or too few replicas"),
  PARTITIONS_MISPLACED(
      GAUGE, "Partitions of the job's topics that are away from their transaction coordinator"),

  TABLE_ROWS(GAUGE, "Rows of a followed table", "table", "id"),
  TABLE_BAD_ROWS(GAUGE, "A table's rows with a missing or illegal value", "table", "id"),
  TABLE_BYTES(GAUGE, "The heap that a table's history takes", "table", "id"),
  TABLE_LAG_SECONDS(GAUGE, "How far a table is behind its topic, at most", "table", "id"),

  TROUBLE(
      GAUGE,
      "From gateways: 1 for each trouble that the dashboard shows",
      "cause",
      "severity",
      "subject"),
  INPUT_IDLE_SECONDS(GAUGE, "From gateways: time since the input last grew"),
  KAFKA_BROKER_UP(GAUGE, "From gateways: 1 if the broker is in the cluster and answers", "broker"),
  QUERY_UNUSED_EVENTS(
      GAUGE,
      "From gateways: invalid, late and wild events in a query's last minute of windows",
      "query",
      "kind"),
  QUERY_UNUSED_SHARE(
      GAUGE, "The unused events' share of all, to compare with the job's tolerance", "query"),

  AUDIT_CHECKED(
      GAUGE,
      "Bounds compared with a recount, over 1h or 24h. All gateways have the same audit, so take their maximum",
      "query",
      "range",
      "basis"),
  AUDIT_HELD(GAUGE, "Compared bounds that held", "query", "range", "basis"),
  AUDIT_ALARM(GAUGE, "1 if more missed than chance allows", "query", "range", "basis"),
  AUDIT_MEASURE_CHECKED(
      GAUGE,
      "A measure's compared bounds, also over recent recounts. Amounts are scaled so that this is 1",
      "query",
      "range",
      "measure",
      "slice"),
  AUDIT_MEASURE_HELD(GAUGE, "A measure's bounds that held", "query", "range", "measure", "slice"),
  AUDIT_MEASURE_ALARM(
      GAUGE, "1 if more missed than chance allows", "query", "range", "measure", "slice"),

  GATEWAY_CURRENT(GAUGE, "1 while the gateway has the end of the results topic"),
  GATEWAY_READY(GAUGE, "1 once it can total the whole of the last day"),
  GATEWAY_ALERTS_WAITING(GAUGE, "Alerts of budgets that it has found, and that nobody has written"),
  GATEWAY_BUDGETS_UNJUDGED(
      GAUGE, "Budgets that it cannot judge, in whole or in part. `weir status` says why"),
  GATEWAY_REBUILDING(GAUGE, "1 while it is still reading old results"),
  GATEWAY_HISTORY_BYTES(GAUGE, "The room that recent results and the day's rollups take"),
  GATEWAY_DISK_BYTES(GAUGE, "The disk that its files take"),
  GATEWAY_SUBSCRIBERS(GAUGE, "Open streams"),
  GATEWAY_SUBSCRIBERS_DROPPED(COUNTER, "Streams that were cut because the client was too slow"),
  GATEWAY_CONNECTIONS(GAUGE, "Open connections, apart from streams"),
  GATEWAY_EVICTIONS(COUNTER, "Connections that were closed to make room for others", "pool"),
  GATEWAY_REFUSALS(COUNTER, "Requests that were answered with an error", "status");

  private final Meter.Type type;
  private final String meaning;

  @SuppressWarnings("ImmutableEnumChecker") // The list cannot be changed.
  private final List<String> labels;

  Metric(Meter.Type type, String meaning, String... labels) {
    this.type = type;
    this.meaning = meaning;
    this.labels = List.of(labels);
  }

  /** Its name, type and meaning, with no labels. */
  public Meter.Id id() {
    return new Meter.Id(nameAs(type), Tags.empty(), null, meaning, type);
  }

  public List<String> labels() {
    return labels;
  }

  public Counter counter(MeterRegistry meters, String... values) {
    return Counter.builder(nameAs(COUNTER))
        .description(meaning)
        .tags(tags(values))
        .register(meters);
  }

  /** Reports a count that its owner keeps, for as long as the owner is in use. */
  public <T> void counterOf(
      MeterRegistry meters, T owner, ToDoubleFunction<T> count, String... values) {
    FunctionCounter.builder(nameAs(COUNTER), owner, count)
        .description(meaning)
        .tags(tags(values))
        .register(meters);
  }

  public Gauge gauge(MeterRegistry meters, Supplier<Number> value, String... values) {
    return Gauge.builder(nameAs(GAUGE), value)
        .description(meaning)
        .tags(tags(values))
        .register(meters);
  }

  /** For series that come and go. Each gets its {@link #tags}. */
  public MultiGauge gauges(MeterRegistry meters) {
    return MultiGauge.builder(nameAs(GAUGE)).description(meaning).register(meters);
  }

  public Timer timer(MeterRegistry meters, Duration... buckets) {
    return Timer.builder(nameAs(TIMER))
        .description(meaning)
        .serviceLevelObjectives(buckets)
        .register(meters);
  }

  public Tags tags(String... values) {
    if (values.length != labels.size()) {
      throw new IllegalArgumentException(this + " has the labels " + labels);
    }
    return Tags.of(
        IntStream.range(0, values.length).mapToObj(i -> Tag.of(labels.get(i), values[i])).toList());
  }

  private String nameAs(Meter.Type used) {
    if (used != type) {
      throw new IllegalArgumentException(this + " is a " + type);
    }
    return "weir." + name().toLowerCase(Locale.ROOT).replace('_', '.');
  }
}
