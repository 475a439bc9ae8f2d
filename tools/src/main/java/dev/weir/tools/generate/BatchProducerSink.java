package dev.weir.tools.generate;

import dev.weir.kafka.produce.BatchProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Sends through a {@link BatchProducer}, on the sender thread itself. */
final class BatchProducerSink implements EventSink {

  private final BatchProducer producer;
  private final List<AckedRange> receipts = new ArrayList<>();

  BatchProducerSink(
      Map<String, Object> settings, String topic, int partitionCount, boolean keepsReceipts) {
    producer =
        keepsReceipts
            ? new BatchProducer(
                settings, topic, partitionCount, BatchProducerSink::fold, this::keep)
            : new BatchProducer(settings, topic, partitionCount, (sum, key, value) -> 0, ack -> {});
  }

  @Override
  public void connect() {
    producer.connect();
  }

  @Override
  public void send(int partition, byte[] key, byte[] value) {
    producer.send(partition, key, value);
  }

  @Override
  public void idle(long waitMs) {
    producer.idle(waitMs);
  }

  @Override
  public List<AckedRange> endStretch(boolean abort) {
    List<AckedRange> taken = List.copyOf(receipts);
    receipts.clear();
    return taken;
  }

  @Override
  public void flush() {
    producer.flush();
  }

  @Override
  public void close() {
    producer.close();
  }

  private static long fold(long checksum, byte[] key, byte[] value) {
    return AckedRange.fold(checksum, AckedRange.digest(key, value));
  }

  private void keep(BatchProducer.Ack ack) {
    receipts.add(
        new AckedRange(
            ack.partition(),
            ack.start(),
            ack.end(),
            ack.checksum(),
            ack.stampMs(),
            System.currentTimeMillis()));
  }
}
