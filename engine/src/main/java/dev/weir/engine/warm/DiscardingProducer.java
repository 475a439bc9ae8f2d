package dev.weir.engine.warm;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Shows each record to an observer and acknowledges it, without sending it anywhere. A reader that
 * is given no other producer can affect nothing outside its process.
 */
final class DiscardingProducer extends MockProducer<byte[], byte[]> {

  private final Consumer<ProducerRecord<byte[], byte[]>> observer;

  DiscardingProducer(Consumer<ProducerRecord<byte[], byte[]>> observer) {
    this.observer = observer;
  }

  @Override
  public synchronized Future<RecordMetadata> send(
      ProducerRecord<byte[], byte[]> record, Callback callback) {
    observer.accept(record);
    var nowhere = new RecordMetadata(new TopicPartition(record.topic(), 0), 0, 0, 0, 0, 0);
    if (callback != null) {
      callback.onCompletion(nowhere, null);
    }
    return CompletableFuture.completedFuture(nowhere);
  }
}
