package dev.weir.engine.read;

import dev.weir.core.fetch.InputLog;
import dev.weir.core.sample.Block;
import dev.weir.engine.InputWatch;
import dev.weir.engine.LogClock;
import dev.weir.engine.log.Batch;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.log.Fetcher;
import dev.weir.engine.log.Locator;
import dev.weir.engine.log.Offsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;

/** The input topic in Kafka. Handlers are called from {@link Brokers#exchange}. */
public final class KafkaInputLog implements InputLog {

  /** Searches have a connection to themselves, so that they never wait behind a large fetch. */
  private static final int SEARCH_CONNECTION = 7;

  private final Brokers brokers;
  private final LogClock clock;
  private final InputWatch input;
  private final Fetcher fetcher;
  private final Offsets offsets;
  private final Locator locator;
  private final Fetcher uncommittedFetcher;
  private final Offsets uncommittedOffsets;

  /** Every broker that has been named as a leader or as in sync. */
  private final Map<Integer, Node> addresses = new HashMap<>();

  public KafkaInputLog(Brokers brokers, LogClock clock, InputWatch input) {
    this.brokers = brokers;
    this.clock = clock;
    this.input = input;
    fetcher = new Fetcher(brokers);
    offsets = new Offsets(brokers);
    locator = new Locator(brokers, fetcher);
    uncommittedFetcher = Fetcher.ofUncommitted(brokers);
    uncommittedOffsets = Offsets.ofUncommitted(brokers);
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

  private Leader byIds(Brokers.Leader leader) {
    Integer[] inSync = new Integer[leader.inSync().size()];
    for (int i = 0; i < inSync.length; i++) {
      Node replica = leader.inSync().get(i);
      inSync[i] = replica.id();
      addresses.put(replica.id(), replica);
    }
    return new Leader(leader.node().id(), leader.epoch(), List.of(inSync), leader.topicId());
  }

  private Node address(Connection connection) {
    return Brokers.connection(addresses.get(connection.broker()), connection.number());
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
  public void fetchSettled(int broker, Want want, Consumer<List<? extends Block>> handler) {
    uncommittedFetcher.fetch(
        addresses.get(broker),
        List.of(want),
        answers -> {
          Fetched<Batch> fetched = answers.get(want.partition());
          handler.accept(fetched == null ? List.of() : Batch.settled(fetched.batches()));
        });
  }
}
