package dev.weir.lab.flink;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes a shard's rows and its {@code window} record in one transaction. Each subtask is a shard.
 * Flink's own exactly-once sink commits only at checkpoints, which would hold every result for up
 * to ten seconds.
 */
abstract class TransactionalResultSink<T>
    extends ProcessWindowFunction<T, Void, Integer, TimeWindow> {
  private static final long serialVersionUID = 1;

  private static final long DEADLINE_MS = 2000;
  private static final long COMMIT_MARGIN_MS = 100;

  private final String bootstrap;
  private final String topic;
  private final long latenessMs;
  private transient KafkaProducer<String, String> producer;

  TransactionalResultSink(String bootstrap, String topic, long latenessMs) {
    this.latenessMs = latenessMs;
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
            topic + ".flink-" + shard(),
            "compression.type",
            "lz4",
            "batch.size",
            256 * 1024);
    producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
  }

  @Override
  public void process(Integer key, Context context, Iterable<T> groups, Collector<Void> unused) {
    long dueMs = context.window().getEnd() + latenessMs + DEADLINE_MS;
    boolean late = System.currentTimeMillis() > dueMs - COMMIT_MARGIN_MS;
    producer.beginTransaction();
    sendAll(context.window(), groups, late);
    producer.commitTransaction();
  }

  /** Sends a window's rows, and then its {@code window} record. */
  abstract void sendAll(TimeWindow window, Iterable<T> groups, boolean late);

  final ObjectNode summarize(
      ObjectNode json, int rows, long events, long invalid, List<String> sums) {
    json.put("shards", getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks())
        .put("rows", rows)
        .put("events", events);
    json.put("events_decoded", events).put("events_missing", 0).put("events_invalid", invalid);
    for (String measure : sums) {
      json.withObjectProperty("unlisted").putObject(measure).put("low", 0).put("high", 0);
    }
    return json;
  }

  final ObjectNode start(String kind, String query, TimeWindow window, boolean late, long invalid) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("kind", kind).put("query", query).put("shard", shard());
    json.put("window_start", window.getStart()).put("window_end", window.getEnd());
    json.put("confidence", 0.95).put("late", late).put("degraded", invalid > 0);
    var reasons = json.putArray("reasons");
    if (invalid > 0) {
      reasons.add("invalid_input");
    }
    return json;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed send fails the commit.
  final void send(String json) {
    producer.send(new ProducerRecord<>(topic, shard(), null, json));
  }

  private int shard() {
    return getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close();
    }
  }
}
