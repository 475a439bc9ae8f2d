package dev.weir.lab.flink;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.streaming.api.functions.windowing.ProcessAllWindowFunction;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes a window's rows and its {@code window} record in one transaction. Flink's own exactly-once
 * sink commits only at checkpoints, which would hold every result for up to ten seconds.
 */
final class TransactionalResultSink
    extends ProcessAllWindowFunction<GroupTotals, Void, TimeWindow> {
  private static final long serialVersionUID = 1;

  private static final long DEADLINE_MS = 2000;
  private static final long COMMIT_MARGIN_MS = 100;

  private final String bootstrap;
  private final String topic;
  private transient KafkaProducer<String, String> producer;

  TransactionalResultSink(String bootstrap, String topic) {
    this.bootstrap = bootstrap;
    this.topic = topic;
  }

  @Override
  public void open(OpenContext context) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "transactional.id",
            topic + ".flink",
            "compression.type",
            "lz4",
            "batch.size",
            256 * 1024);
    producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
  }

  @Override
  public void process(Context context, Iterable<GroupTotals> groups, Collector<Void> unused) {
    TimeWindow window = context.window();
    GroupTotals all = new GroupTotals();
    groups.forEach(all::add);
    boolean late = System.currentTimeMillis() > window.getEnd() + DEADLINE_MS - COMMIT_MARGIN_MS;

    producer.beginTransaction();
    int rows = 0;
    for (GroupTotals totals : groups) {
      if (!totals.groupKey.equals(GroupKey.NONE)) {
        send(row(start("row", window, all, late), totals));
        rows++;
      }
    }
    ObjectNode summary = start("window", window, all, late);
    summary.put("shards", 1).put("rows", rows).put("events", all.events);
    summary.put("events_decoded", all.events).put("events_missing", 0);
    summary.put("events_invalid", all.invalid);
    for (String measure : List.of("spend", "impressions", "clicks")) {
      summary.withObjectProperty("unlisted").putObject(measure).put("low", 0).put("high", 0);
    }
    send(summary);
    producer.commitTransaction();
  }

  private static ObjectNode start(String kind, TimeWindow window, GroupTotals all, boolean late) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("kind", kind).put("query", "pacing").put("shard", 0);
    json.put("window_start", window.getStart()).put("window_end", window.getEnd());
    json.put("confidence", 0.95).put("late", late).put("degraded", all.invalid > 0);
    var reasons = json.putArray("reasons");
    if (all.invalid > 0) {
      reasons.add("invalid_input");
    }
    return json;
  }

  private static ObjectNode row(ObjectNode json, GroupTotals totals) {
    GroupKey group = GroupKey.of(totals.groupKey);
    json.put("basis", "exact");
    json.putObject("group").put("campaign_id", group.campaign()).put("region", group.region());
    Double ctr = totals.impressions == 0 ? null : (double) totals.clicks / totals.impressions;
    ObjectNode measures = json.putObject("measures");
    for (String part : List.of("estimate", "low", "high")) {
      measures.withObjectProperty("spend").put(part, totals.spend);
      measures.withObjectProperty("impressions").put(part, totals.impressions);
      measures.withObjectProperty("clicks").put(part, totals.clicks);
      measures.withObjectProperty("ctr").put(part, ctr);
    }
    return json;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed send fails the commit.
  private void send(ObjectNode json) {
    producer.send(new ProducerRecord<>(topic, 0, null, json.toString()));
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close();
    }
  }
}
