package dev.weir.engine.read;

import dev.weir.core.fetch.InputLog;
import dev.weir.core.sample.EventBatch;
import dev.weir.engine.BrokerInputConnection;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.LogClock;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.FetchedBatch;
import dev.weir.kafka.log.Fetcher;
import dev.weir.kafka.log.OffsetRequests;
import dev.weir.kafka.log.WindowStartLocator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;

/** An input topic that brokers stamp, read as whole batches on Kafka's own network client. */
final class KafkaInputLog extends BrokerInputConnection implements InputLog {

  /** Searches have a connection to themselves, so that they never wait behind a large fetch. */
  private static final int SEARCH_CONNECTION = 7;

  private final LogClock clock;
  private final InputSettingsWatcher input;
  private final Fetcher fetcher;
  private final OffsetRequests offsets;
  private final WindowStartLocator locator;
  private final Fetcher uncommittedFetcher;
  private final OffsetRequests uncommittedOffsets;

  /** Every broker that has been named as a leader or as in sync. */
  private final Map<Integer, Node> addresses = new HashMap<>();

  KafkaInputLog(BrokerClient brokers, LogClock clock, InputSettingsWatcher input) {
    super(brokers);
    this.clock = clock;
    this.input = input;
    fetcher = new Fetcher(brokers);
    offsets = new OffsetRequests(brokers);
    locator = new WindowStartLocator(brokers, fetcher);
    uncommittedFetcher = Fetcher.ofUncommitted(brokers);
    uncommittedOffsets = OffsetRequests.ofUncommitted(brokers);
  }

  @Override
  public InputLog log() {
    return this;
  }

  @Override
  public long nowMs() {
    return clock.nowMs();
  }

  @Override
  public long passedMs(int broker) {
    return clock.passedMs(broker);
  }

  @Override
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

  private Node address(Connection connection) {
    return BrokerClient.connection(addresses.get(connection.broker()), connection.number());
  }

  @Override
  public void refresh() {
    brokers.refresh();
  }

  @Override
  public void doubt(int broker) {
    brokers.doubt(addresses.get(broker));
  }

  @Override
  public boolean mayTrustUnseen(long windowMs) {
    return input.mayTrustUnseen(windowMs);
  }

  @Override
  public boolean isOriginal(String topicId) {
    return input.isOriginal(topicId);
  }

  @Override
  public void fetch(
      Connection connection,
      List<Want> wants,
      Consumer<Map<Integer, ? extends Fetched<?>>> handler) {
    fetcher.fetch(address(connection), wants, handler::accept);
  }

  @Override
  public void probe(
      int broker, List<Want> wants, Consumer<Map<Integer, ? extends Fetched<?>>> handler) {
    fetcher.probe(addresses.get(broker), wants, handler::accept);
  }

  @Override
  public void locate(
      Connection connection, List<Question> questions, Consumer<Map<Integer, Place>> handler) {
    locator.locate(address(connection), questions, nowMs(), handler);
  }

  @Override
  public void search(int broker, List<Question> questions, Consumer<Map<Integer, Place>> handler) {
    offsets.locate(address(new Connection(broker, SEARCH_CONNECTION)), questions, handler);
  }

  @Override
  public void logEnds(int broker, List<Question> questions, Consumer<Map<Integer, Long>> handler) {
    offsets.logEnds(addresses.get(broker), questions, handler);
  }

  @Override
  public void locateUncommitted(
      int broker, List<Question> questions, Consumer<Map<Integer, Place>> handler) {
    uncommittedOffsets.locate(addresses.get(broker), questions, handler);
  }

  @Override
  public void fetchUncommitted(
      int broker, List<Want> wants, Consumer<Map<Integer, ? extends Fetched<?>>> handler) {
    uncommittedFetcher.fetch(addresses.get(broker), wants, handler::accept);
  }

  @Override
  public void fetchSettled(int broker, Want want, Consumer<List<? extends EventBatch>> handler) {
    uncommittedFetcher.fetch(
        addresses.get(broker),
        List.of(want),
        answers -> {
          Fetched<FetchedBatch> fetched = answers.get(want.partition());
          handler.accept(fetched == null ? List.of() : FetchedBatch.settled(fetched.batches()));
        });
  }
}
