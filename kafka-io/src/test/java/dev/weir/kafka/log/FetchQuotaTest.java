package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.fetch.FetchPriority;
import dev.weir.kafka.log.FetchGate.Fetch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.metrics.MetricConfig;
import org.apache.kafka.common.metrics.stats.Rate;
import org.junit.jupiter.api.Test;

/** Fetches on a simulated clock, from a broker that measures them with Kafka's own {@link Rate}. */
class FetchQuotaTest {

  private static final String BROKER = "broker:9092";
  private static final int STEP_MS = 5;
  private static final int FETCH_BYTES = 1 << 20;
  private static final double ENDLESS = 1e6;

  private final MetricConfig window =
      new MetricConfig().samples(11).timeWindow(1, TimeUnit.SECONDS);
  private final Rate used = new Rate();
  private final List<Client> clients = new ArrayList<>();
  private double quotaPerMs = 4000;
  private long nowMs = 1_000_000;

  /** One connection, which fetches as fast as its gate and the broker let it. */
  private final class Client {
    final FetchGate gate;
    FetchPriority priority = FetchPriority.LIVE;
    double arrivingPerMs;
    double backlog;
    long fetched;
    long longestWaitMs;
    private Fetch fetch;
    private long dueMs;
    private long servedMs = nowMs;

    /** Without a gate it is an ordinary consumer. */
    Client(FetchGate gate, double arrivingPerMs) {
      this.gate = gate;
      this.arrivingPerMs = arrivingPerMs;
    }

    void step() {
      backlog += arrivingPerMs * STEP_MS;
      longestWaitMs = Math.max(longestWaitMs, nowMs - servedMs);
      if (nowMs < dueMs) {
        return;
      } else if (gate == null) {
        ask(FETCH_BYTES);
        return;
      }
      fetch = fetch == null ? new Fetch(BROKER, FETCH_BYTES, () -> priority) : fetch;
      gate.admit(fetch, nowMs)
          .ifPresent(
              bytes -> {
                gate.arrived(fetch, ask(Math.min(FETCH_BYTES, bytes)), nowMs);
                fetch = null;
              });
    }

    /** A response that would break the quota is replaced by an empty one, and is not counted. */
    private FetchTiming ask(int mostBytes) {
      double bytes = Math.floor(Math.min(mostBytes, backlog));
      used.record(window, bytes, nowMs);
      double excess = used.measure(window, nowMs) / (1000 * quotaPerMs) - 1;
      long throttleMs = Math.round(excess * (double) used.windowSize(window, nowMs));
      if (throttleMs > 0) {
        used.record(window, -bytes, nowMs);
        dueMs = nowMs + throttleMs;
        return new FetchTiming(0, 1, 0, throttleMs);
      }
      backlog -= bytes;
      fetched += (long) bytes;
      servedMs = nowMs;
      dueMs = nowMs + (backlog < 1 ? 60 : 0);
      return new FetchTiming((long) bytes, 1, 0, 0);
    }
  }

  @Test
  void withoutPacingABurstHoldsUpEveryClientOfTheQuota() {
    Client ownTopics = connect(null, 20);
    Client reader = connect(null, 100);
    run(20);
    reader.arrivingPerMs = ENDLESS;
    run(15);
    run(60);

    assertThat(ownTopics.longestWaitMs).isGreaterThan(800);
  }

  @Test
  void twoNodesShareAQuotaEvenlyInTimeAndLeaveRoomForOwnTopics() {
    Client ownTopics = connect(null, 20);
    List<Client> readers = List.of(connect(new FetchGate(), 1000), connect(new FetchGate(), 1000));
    run(20);
    assertThat(readers.get(0).gate.quotas(nowMs)).isEmpty();

    readers.forEach(reader -> reader.arrivingPerMs = 5000);
    run(20);
    run(300);

    assertThat(ownTopics.longestWaitMs).isLessThan(300);
    for (Client reader : readers) {
      assertThat(reader.longestWaitMs).isLessThan(600);
      assertThat(reader.fetched / 300e3).isBetween(0.4 * quotaPerMs, 0.5 * quotaPerMs);
      assertThat(reader.gate.quotas(nowMs).get(BROKER)).isBetween(1_700_000L, 2_300_000L);
    }
  }

  @Test
  void aNodeThatStartsUnderASpentQuotaHasMostOfItsHalfAfterOneWindow() {
    assertThat(leastShareOfANewNode()).isGreaterThan(0.3);
  }

  /** It expects half of what the two had before, as {@code OtherReaders} tells a real one to. */
  @Test
  void aNodeThatIsRestartedUnderASpentQuotaHasMostOfItsHalfAfterOneWindow() {
    for (int burstSeconds = 100; burstSeconds < 160; burstSeconds += 5) {
      var broker = new FetchQuotaTest();
      broker.connect(null, 20);
      var both =
          List.of(broker.connect(new FetchGate(), 1000), broker.connect(new FetchGate(), 1000));
      broker.run(20);
      both.forEach(reader -> reader.arrivingPerMs = 3000);
      broker.run(burstSeconds);
      long whole = both.stream().mapToLong(its -> its.gate.quotas(broker.nowMs).get(BROKER)).sum();
      broker.clients.remove(both.get(1));
      broker.run(5);

      Client restarted = broker.connect(new FetchGate(), 3000);
      broker.run(2);
      restarted.gate.expectAsNewcomer(Map.of(BROKER, whole / 2), broker.nowMs);
      broker.run(8);
      broker.run(10);

      assertThat(restarted.fetched / 10e3 / broker.quotaPerMs).isGreaterThan(0.3);
    }
  }

  @Test
  void othersQuotasDoNotSlowANewNodeThatIsNeverThrottled() {
    FetchGate gate = new FetchGate();
    gate.expectAsNewcomer(Map.of(BROKER, 1000L), nowMs);

    assertThat(gate.paceBytesPerMs(BROKER, nowMs)).isInfinite();
  }

  /** In its second ten seconds, at the worst of twelve moments to join a node in a burst. */
  private static double leastShareOfANewNode() {
    double least = 1;
    for (int burstSeconds = 100; burstSeconds < 160; burstSeconds += 5) {
      var broker = new FetchQuotaTest();
      broker.connect(null, 20);
      Client first = broker.connect(new FetchGate(), 1000);
      broker.run(20);
      first.arrivingPerMs = 6000;
      broker.run(burstSeconds);
      Client second = broker.connect(new FetchGate(), 3000);
      broker.run(2);
      long half = first.gate.quotas(broker.nowMs).get(BROKER) / 2;
      second.gate.expectAsNewcomer(Map.of(BROKER, half), broker.nowMs);
      broker.run(8);
      broker.run(10);
      least = Math.min(least, second.fetched / 10e3 / broker.quotaPerMs);
    }
    return least;
  }

  @Test
  void aRecountGetsOnlyWhatLiveReadingLeaves() {
    Client live = connect(new FetchGate(), 10_000);
    run(30);
    live.arrivingPerMs = 2500;
    live.backlog = 0;
    Client recount = connect(live.gate, ENDLESS);
    recount.priority = FetchPriority.SPARE;
    run(120);

    assertThat(live.backlog / live.arrivingPerMs).isLessThan(200);
    assertThat(recount.fetched / 120e3).isGreaterThan(500);
  }

  @Test
  void countsOfUnreadInputGetATenthOfAQuotaHoweverManyThereAre() {
    Client live = connect(new FetchGate(), 10_000);
    run(30);
    List<Client> counts = Stream.generate(() -> connect(live.gate, ENDLESS)).limit(4).toList();
    counts.forEach(count -> count.priority = FetchPriority.COUNTING);
    run(120);

    double counted = (double) counts.stream().mapToLong(count -> count.fetched).sum();
    assertThat(counted / (counted + (double) live.fetched)).isBetween(0.05, 0.15);
  }

  @Test
  void aCloseBorrowsFromTheNextMomentAndPaysItBack() {
    Client live = connect(new FetchGate(), 3000);
    run(20);
    live.arrivingPerMs = 10_000;
    run(20);

    live.priority = FetchPriority.CLOSING;
    run(1);
    long atClose = live.fetched;
    live.priority = FetchPriority.LIVE;
    run(1);

    assertThat(atClose / 1e3).isGreaterThan(1.3 * quotaPerMs);
    assertThat((atClose + live.fetched) / 2e3).isLessThan(quotaPerMs);
  }

  @Test
  void withRoomForOnlyAFewBatchesAFetchAsksForExactlyOne() {
    Client live = connect(new FetchGate(), 10_000);
    run(30);
    Fetch fetch = new Fetch(BROKER, FETCH_BYTES, () -> FetchPriority.LIVE);

    assertThat(live.gate.admit(fetch.inBatchesOf(500_000), nowMs + 1000)).hasValue(1);
    assertThat(live.gate.admit(fetch.inBatchesOf(16_000), nowMs + 2000).orElseThrow())
        .isGreaterThan(500_000);
  }

  @Test
  void aQuotaThatIsLiftedIsForgotten() {
    Client reader = connect(new FetchGate(), 10_000);
    run(60);
    quotaPerMs = Double.POSITIVE_INFINITY;
    run(130);

    assertThat(reader.gate.quotas(nowMs)).isEmpty();
    assertThat(reader.backlog / reader.arrivingPerMs).isLessThan(100);
  }

  @Test
  void aQuotaThatIsLoweredIsLearntAgain() {
    Client reader = connect(new FetchGate(), 10_000);
    run(60);
    quotaPerMs = 1000;
    run(180);
    run(120);

    assertThat(reader.fetched / 120e3).isGreaterThan(0.75 * quotaPerMs);
    assertThat(reader.longestWaitMs).isLessThan(800);
  }

  @Test
  void aGreedyClientOfTheSameQuotaDoesNotStarveANode() {
    Client reader = connect(new FetchGate(), 2000);
    run(20);
    connect(null, ENDLESS);
    run(1200);
    run(300);

    assertThat(reader.fetched / 300e3).isGreaterThan(0.05 * quotaPerMs);
  }

  @Test
  void oneBrokersQuotaHoldsUpNoOtherBroker() {
    Client reader = connect(new FetchGate(), 10_000);
    run(30);

    assertThat(reader.gate.quotas(nowMs)).containsOnlyKeys(BROKER);
    assertThat(
            reader.gate.admit(
                new Fetch("other:9092", FETCH_BYTES, () -> FetchPriority.LIVE), nowMs))
        .hasValue(Integer.MAX_VALUE);
  }

  private Client connect(FetchGate gate, double arrivingPerMs) {
    Client client = new Client(gate, arrivingPerMs);
    clients.add(client);
    return client;
  }

  /** Clients' figures are of the last run alone. */
  private void run(int seconds) {
    for (Client client : clients) {
      client.fetched = 0;
      client.longestWaitMs = 0;
    }
    for (long untilMs = nowMs + 1000L * seconds; nowMs < untilMs; nowMs += STEP_MS) {
      clients.forEach(Client::step);
    }
  }
}
