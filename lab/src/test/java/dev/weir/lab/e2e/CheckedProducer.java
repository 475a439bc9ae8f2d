package dev.weir.lab.e2e;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.Serializer;

/**
 * An ordinary producer to the shared broker, whose {@link #flush} fails the test if a send failed.
 * It has one request in flight, since with more it can lose its first batch to a new topic.
 */
final class CheckedProducer<T> extends KafkaProducer<T, T> {

  private final AtomicReference<Exception> failure = new AtomicReference<>();

  CheckedProducer(Map<String, Object> settings, Serializer<T> serializer) {
    super(complete(settings), serializer, serializer);
  }

  private static Map<String, Object> complete(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.computeIfAbsent("bootstrap.servers", absent -> SharedKafka.get().bootstrap());
    all.put("max.in.flight.requests.per.connection", 1);
    return all;
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<T, T> record) {
    return send(record, (metadata, cause) -> failure.compareAndSet(null, cause));
  }

  @Override
  public void flush() {
    super.flush();
    if (failure.get() != null) {
      throw new AssertionError("The test's own events were not all saved", failure.get());
    }
  }
}
