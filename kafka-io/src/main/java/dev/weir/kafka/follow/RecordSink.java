package dev.weir.kafka.follow;

import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Takes the records of one of Weir's own topics, under the one rule for those that cannot be used:
 * a tombstone, another job's record and a damaged batch are passed over, and their offsets told.
 */
public record RecordSink(
    Consumer<ConsumerRecord<byte[], byte[]>> onRecord,
    Predicate<ConsumerRecord<byte[], byte[]>> isUnusable,
    ObjLongConsumer<TopicPartition> onPassedOver,
    Damage damage) {

  /** What a batch that is damaged on its leader's disk is worth. */
  public enum Damage {
    /** A later record stands in for it, so nothing waits. */
    PASS_OVER,
    /** It is read from another replica, and passed over only if all are damaged. */
    MEND_OR_PASS_OVER,
    /** It is read from another replica, and the read fails if all are damaged. */
    MEND_OR_FAIL
  }

  public static RecordSink of(Consumer<ConsumerRecord<byte[], byte[]>> onRecord) {
    return new RecordSink(
        onRecord, record -> record.value() == null, (partition, offset) -> {}, Damage.PASS_OVER);
  }

  public RecordSink unless(Predicate<ConsumerRecord<byte[], byte[]>> foreign) {
    return new RecordSink(onRecord, isUnusable.or(foreign), onPassedOver, damage);
  }

  /** Takes every record that is not damaged, for a reader that judges them itself. */
  public RecordSink withTombstones() {
    return new RecordSink(onRecord, record -> false, onPassedOver, damage);
  }

  public RecordSink whenPassedOver(ObjLongConsumer<TopicPartition> listener) {
    return new RecordSink(onRecord, isUnusable, listener, damage);
  }

  public RecordSink onDamage(Damage rule) {
    return new RecordSink(onRecord, isUnusable, onPassedOver, rule);
  }

  /** For records that no later one stands in for. */
  public RecordSink mending() {
    return onDamage(Damage.MEND_OR_PASS_OVER);
  }

  void take(ConsumerRecord<byte[], byte[]> record) {
    if (isUnusable.test(record)) {
      onPassedOver.accept(TopicReader.partitionOf(record), record.offset());
    } else {
      onRecord.accept(record);
    }
  }
}
