package dev.weir.kafka;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A transactional producer that puts a {@link CommitLabel} on every record. */
final class LabellingProducer extends KafkaProducer<byte[], byte[]> {
  private volatile CommitLabel label;
  private volatile double disconnectsAtCommit = Double.NaN;

  LabellingProducer(Map<String, Object> settings, String transactionalId) {
    super(settings, new ByteArraySerializer(), new ByteArraySerializer());
    label = new CommitLabel(CommitLabel.writerOf(transactionalId), 0);
  }

  @Override
  public void beginTransaction() {
    super.beginTransaction();
    label = new CommitLabel(label.writer(), UUID.randomUUID().getLeastSignificantBits());
  }

  @Override
  public void commitTransaction() {
    super.commitTransaction();
    disconnectsAtCommit = KafkaSettings.connectionsClosed(metrics());
  }

  CommitLabel label() {
    return label;
  }

  boolean hasDisconnectedSinceACommit() {
    return KafkaSettings.connectionsClosed(metrics()) > disconnectsAtCommit;
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback callback) {
    return super.send(label.on(record), callback);
  }
}
