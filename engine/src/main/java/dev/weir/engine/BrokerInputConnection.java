package dev.weir.engine;

import dev.weir.kafka.log.BrokerClient;

/** An {@link InputConnection} that fetches whole batches, on Kafka's own network client. */
public abstract class BrokerInputConnection implements InputConnection {
  protected final BrokerClient brokers;

  protected BrokerInputConnection(BrokerClient brokers) {
    this.brokers = brokers;
  }

  @Override
  public void exchange(long timeoutMs) {
    brokers.exchange(timeoutMs);
  }

  @Override
  public void recycle() {
    brokers.recycle();
  }

  @Override
  public void beUnhurried(boolean unhurried) {
    brokers.beUnhurried(unhurried);
  }

  @Override
  public void wakeUp() {
    brokers.wakeUp();
  }

  @Override
  public void close() {
    brokers.close();
  }
}
