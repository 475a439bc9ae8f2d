package dev.weir.engine;

import dev.weir.core.fetch.FetchPriority;
import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Connection;
import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.kafka.log.BrokerClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** An {@link InputConnection} that fetches whole batches, on Kafka's own network client. */
public abstract class BrokerInputConnection implements InputConnection {
  private static final int SEARCH_CONNECTION = 7;

  protected final BrokerClient brokers;

  /** Every broker that has been named as a leader or as in sync. */
  private final Map<Integer, Node> addresses = new HashMap<>();

  protected BrokerInputConnection(BrokerClient brokers) {
    this.brokers = brokers;
  }

  /** See {@link InputLog#leaderOf}. */
  public Optional<Leader> leaderOf(int partition) {
    return brokers.leaderOf(partition).map(this::byIds);
  }

  private Leader byIds(BrokerClient.Leader leader) {
    Integer[] inSync = new Integer[leader.inSync().size()];
    for (int i = 0; i < inSync.length; i++) {
      Node replica = leader.inSync().get(i);
      inSync[i] = replica.id();
      addresses.put(replica.id(), replica);
    }
    return new Leader(leader.node().id(), leader.epoch(), List.of(inSync), leader.topicId());
  }

  protected Node address(int broker) {
    return addresses.get(broker);
  }

  protected Node address(Connection connection) {
    return BrokerClient.connection(address(connection.broker()), connection.number());
  }

  /** Searches have a connection to themselves, so that they never wait behind a large fetch. */
  protected Node addressForSearches(int broker) {
    return address(new Connection(broker, SEARCH_CONNECTION));
  }

  /** See {@link InputLog#refresh}. */
  public void refresh() {
    brokers.refresh();
  }

  /** See {@link InputLog#doubt}. */
  public void doubt(int broker) {
    brokers.doubt(address(broker));
  }

  @Override
  public TopicPartition at(int partition) {
    return brokers.partitions().at(partition);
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
  public void fetchAs(FetchPriority priority) {
    brokers.fetchAs(priority);
  }

  @Override
  public void keepLinkClear(long dueInMs) {
    brokers.keepLinkClear(dueInMs);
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
