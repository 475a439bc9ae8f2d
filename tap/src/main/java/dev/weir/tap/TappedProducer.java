package dev.weir.tap;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.serialization.Serializer;

/**
 * A {@link KafkaProducer} with a tap. Write {@code new TappedProducer<>(config)} in place of {@code
 * new KafkaProducer<>(config)}; every event is sent just as before.
 *
 * <p>It makes the producer that it wraps, so that it can listen in on the serializers. It thus sees
 * the very bytes that are sent, after any interceptor, and nothing is serialized twice.
 */
public final class TappedProducer<K, V> implements Producer<K, V> {

  /** What the serializers made of the record that a thread is sending. */
  private static final class Sending {
    final Copy copy = new Copy();
    byte[] key;
    boolean isCopied;
    int sends;
  }

  private final ThreadLocal<Sending> sending = ThreadLocal.withInitial(Sending::new);
  final Tap tap;
  private final Producer<K, V> producer;
  private final Partitioning partitioning;
  private final Courier courier;

  public TappedProducer(Properties config) {
    this(toMap(config));
  }

  public TappedProducer(Properties config, Serializer<K> keys, Serializer<V> values) {
    this(toMap(config), keys, values);
  }

  public TappedProducer(Map<String, Object> config) {
    this(config, configured(config, true), configured(config, false));
  }

  public TappedProducer(Map<String, Object> config, Serializer<K> keys, Serializer<V> values) {
    this(new Settings(config), keys, values, (k, v) -> new KafkaProducer<>(config, k, v));
  }

  TappedProducer(
      Settings settings,
      Serializer<K> keys,
      Serializer<V> values,
      BiFunction<Serializer<K>, Serializer<V>, Producer<K, V>> maker) {
    tap = new Tap(settings.isTransactional(), settings.memoryBytes());
    producer = maker.apply(new Heard<>(keys, true), new Heard<>(values, false));
    partitioning = new Partitioning(settings, topic -> producer.partitionsFor(topic).size());
    courier = Courier.start(settings, tap, partitioning, settings.objection());
  }

  private static Map<String, Object> toMap(Properties properties) {
    Map<String, Object> map = new HashMap<>();
    properties.stringPropertyNames().forEach(name -> map.put(name, properties.getProperty(name)));
    properties.forEach((name, value) -> map.put(name.toString(), value));
    return map;
  }

  @SuppressWarnings("unchecked") // As in Kafka, the configuration is taken at its word.
  private static <T> Serializer<T> configured(Map<String, Object> config, boolean forKeys) {
    String name =
        forKeys
            ? ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG
            : ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG;
    ProducerConfig parsed = new ProducerConfig(config);
    Serializer<T> serializer = parsed.getConfiguredInstance(name, Serializer.class);
    serializer.configure(parsed.originals(), forKeys);
    return serializer;
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record) {
    return send(record, null);
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record, Callback callback) {
    int transaction = tap.transaction();
    Sending mine = sending.get();
    int sends = ++mine.sends; // It moves on if a serializer itself sends something.
    mine.isCopied = false;
    try {
      Future<RecordMetadata> answer = producer.send(record, callback);
      if (mine.isCopied && mine.sends == sends) {
        tap.keep(mine.copy, partitioning.of(record.partition(), mine.copy), transaction, answer);
      }
      return answer;
    } finally {
      mine.key = null;
      mine.copy.release();
    }
  }

  /** The producer serializes a key and then its value, on the thread that sends. */
  private final class Heard<T> implements Serializer<T> {
    private final Serializer<T> serializer;
    private final boolean forKeys;

    Heard(Serializer<T> serializer, boolean forKeys) {
      this.serializer = serializer;
      this.forKeys = forKeys;
    }

    @Override
    public byte[] serialize(String topic, T data) {
      return serializer.serialize(topic, data);
    }

    @Override
    public byte[] serialize(String topic, Headers headers, T data) {
      byte[] bytes = serializer.serialize(topic, headers, data);
      Sending mine = sending.get();
      if (forKeys) {
        mine.key = bytes;
      } else if (tap.watches(topic)) {
        mine.copy.of(mine.key, bytes);
        mine.isCopied = true;
      }
      return bytes;
    }

    @Override
    public void close() {
      serializer.close();
    }
  }

  @Override
  public void initTransactions() {
    producer.initTransactions();
  }

  @Override
  public void beginTransaction() {
    producer.beginTransaction();
    tap.endTransaction(false); // In case the last one's outcome was never known.
  }

  @Override
  public void commitTransaction() {
    producer.commitTransaction();
    tap.endTransaction(true);
    courier.hurry();
  }

  @Override
  public void abortTransaction() {
    tap.endTransaction(false);
    producer.abortTransaction();
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    producer.sendOffsetsToTransaction(offsets, group);
  }

  @Override
  public void flush() {
    producer.flush();
  }

  @Override
  public List<PartitionInfo> partitionsFor(String topic) {
    return producer.partitionsFor(topic);
  }

  @Override
  public Map<MetricName, ? extends Metric> metrics() {
    return producer.metrics();
  }

  @Override
  public void registerMetricForSubscription(KafkaMetric metric) {
    producer.registerMetricForSubscription(metric);
  }

  @Override
  public void unregisterMetricFromSubscription(KafkaMetric metric) {
    producer.unregisterMetricFromSubscription(metric);
  }

  @Override
  public Uuid clientInstanceId(Duration timeout) {
    return producer.clientInstanceId(timeout);
  }

  @Override
  public void close() {
    try (courier) {
      producer.close();
    }
  }

  @Override
  public void close(Duration timeout) {
    try (courier) {
      producer.close(timeout);
    }
  }
}
