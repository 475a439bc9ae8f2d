package dev.weir.tap;

import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.RecordMetadata;

/** Holds one event's copy until the log answers, and then passes the answer on. */
final class Receipt implements Callback {

  private final Tap tap;
  private final int transaction;
  private final Callback next;
  private Copy copy;

  /**
   * Starts with no copy.
   *
   * @param next the application's callback, or null
   */
  Receipt(Tap tap, Callback next) {
    this.tap = tap;
    this.next = next;
    transaction = tap.transaction();
  }

  void keep(byte[] key, byte[] value) {
    abandon(); // A serializer may itself have sent something.
    copy = tap.copy(key, value);
  }

  void abandon() {
    if (copy != null) {
      tap.abandon(copy);
      copy = null;
    }
  }

  @Override
  public void onCompletion(RecordMetadata metadata, Exception error) {
    if (error == null && copy != null) {
      tap.settle(copy, transaction, metadata);
      copy = null;
    }
    abandon();
    if (next != null) {
      next.onCompletion(metadata, error);
    }
  }
}
