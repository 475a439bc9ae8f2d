package dev.weir.tap;

import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * A copy that hears the log's answer, and passes it on. The two are one object because it is all
 * that a tap allocates for an event, and the collector may have to move it.
 */
final class Receipt extends Copy implements Callback {

  private final Tap tap;
  private final int transaction;
  private final Callback next;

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

  @Override
  public void onCompletion(RecordMetadata metadata, Exception error) {
    if (error == null) {
      tap.settle(this, transaction, metadata);
    }
    if (next != null) {
      next.onCompletion(metadata, error);
    }
  }
}
