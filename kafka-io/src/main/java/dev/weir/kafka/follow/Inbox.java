package dev.weir.kafka.follow;

import dev.weir.kafka.KafkaSettings;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Keeps the records of a followed partition until a thread of its own asks for them. While it is
 * full, the partition is not fetched.
 */
public final class Inbox implements AutoCloseable {
  private static final int FULL_BYTES = 8 << 20;
  private static final int OVERHEAD_BYTES = 200;

  private final TopicFollower.Following following;
  private List<ConsumerRecord<byte[], byte[]>> waiting = new ArrayList<>();
  private long bytes;
  private Throwable fatal;

  public Inbox(
      KafkaSettings kafka, TopicFollower.Lane lane, TopicPartition partition, FollowFrom from) {
    synchronized (this) {
      following =
          TopicFollower.follow(kafka, lane, partition, from, RecordSink.of(this::add), this::fail);
    }
  }

  private synchronized void add(ConsumerRecord<byte[], byte[]> record) {
    waiting.add(record);
    bytes += record.value().length + OVERHEAD_BYTES;
    following.hold(bytes >= FULL_BYTES);
    notifyAll();
  }

  private synchronized void fail(Throwable cause) {
    fatal = cause;
  }

  /** Whether it should be emptied now, by an owner who cannot afford a pause in fetching. */
  public synchronized boolean isFilling() {
    return bytes >= FULL_BYTES / 4;
  }

  /** All that has come since the last call. If nothing has, it waits up to so long. */
  @SuppressWarnings("WaitNotInLoop") // The caller asks again.
  public synchronized List<ConsumerRecord<byte[], byte[]>> take(long waitMs) {
    if (fatal != null) {
      throw new IllegalStateException("The follower of topics has died", fatal);
    }
    if (waiting.isEmpty() && waitMs > 0) {
      try {
        wait(waitMs);
      } catch (InterruptedException e) {
        throw new InterruptException(e);
      }
    }
    var taken = waiting;
    waiting = new ArrayList<>();
    bytes = 0;
    following.hold(false);
    return taken;
  }

  @Override
  public void close() {
    following.close();
  }
}
