package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.fetch.FetchPriority;
import dev.weir.kafka.log.FetchGate.Fetch;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fetches on a simulated clock, over a link on which responses queue one behind another. */
class SlowLinkTest {
  private static final int FETCH_BYTES = 2 << 20;
  private static final FetchTiming TRICKLING = new FetchTiming(30_000, 5, 30_000 / 87, 0);

  private final FetchGate gate = new FetchGate();
  private long nowMs = 1_000_000;
  private long bytesPerMs = 87;
  private long roundTripMs = 1;
  private int batchBytes = 100;
  private long linkFreeMs;
  private long longestQueueMs;

  private final class Connection {
    final String broker;
    FetchPriority priority = FetchPriority.LIVE;
    long fetched;
    private Fetch fetch;
    private FetchTiming coming;
    private long arrivesMs;

    Connection(int number) {
      broker = "broker" + number;
    }

    void step() {
      if (coming != null && nowMs >= arrivesMs) {
        gate.arrived(fetch, coming, nowMs);
        fetched += coming.bytes();
        coming = null;
        fetch = null;
      }
      if (coming == null) {
        fetch = fetch == null ? new Fetch(broker, FETCH_BYTES, () -> priority) : fetch;
        gate.admit(fetch, nowMs).ifPresent(this::send);
      }
    }

    private void send(int allowed) {
      long bytes = Math.max(batchBytes, Math.min(FETCH_BYTES, allowed));
      long beginsMs = Math.max(linkFreeMs, nowMs + roundTripMs);
      coming = new FetchTiming(bytes, beginsMs - nowMs, bytes / bytesPerMs, 0);
      arrivesMs = linkFreeMs = beginsMs + coming.transferMs();
      longestQueueMs = Math.max(longestQueueMs, linkFreeMs - nowMs - roundTripMs);
    }
  }

  /** A commit waits behind all that is queued. */
  @Test
  void fourConnectionsOnOneSlowLinkQueueLessThanAFifthOfASecond() {
    assertThat(sharesOfLink(4)).allSatisfy(share -> assertThat(share).isBetween(0.2, 0.3));
    assertThat(longestQueueMs).isLessThan(200);
  }

  @Test
  void batchesThatAreLargerThanTheLimitComeOneAtATime() {
    batchBytes = 30_000;

    assertThat(sharesOfLink(4)).allSatisfy(share -> assertThat(share).isBetween(0.2, 0.3));
    assertThat(longestQueueMs).isEqualTo(batchBytes / bytesPerMs);
  }

  @Test
  void oneConnectionUsesMostOfALongLink() {
    bytesPerMs = 1800;
    roundTripMs = 60;

    assertThat(sharesOfLink(1).get(0)).isGreaterThan(0.7);
  }

  @Test
  void severalConnectionsUseAllOfALongLink() {
    bytesPerMs = 1800;
    roundTripMs = 60;

    assertThat(sharesOfLink(3)).allSatisfy(share -> assertThat(share).isGreaterThan(0.3));
    assertThat(longestQueueMs).isLessThan(200);
  }

  @Test
  void aSlowCpuOrABrokerThatIsSlowToBeginIsNoSlowLink() {
    arrive(new FetchTiming(30_000, 3000, 0, 0));
    arrive(new FetchTiming(4_000_000, 300, 500, 0));

    assertThat(admit()).hasValue(Integer.MAX_VALUE);
  }

  @Test
  void oneSlowBrokerAmongOthersIsNoSlowLink() {
    arrive(new FetchTiming(100, 2, 0, 0));
    arrive(TRICKLING);

    assertThat(admit()).hasValue(Integer.MAX_VALUE);
  }

  @Test
  void slowStartOverALongLinkIsNoSlowLink() {
    roundTripMs = 100;
    arrive(new FetchTiming(1_000_000, 100, 700, 0));

    assertThat(admit()).hasValue(Integer.MAX_VALUE);
  }

  @Test
  void aFrozenBrokerHoldsOthersUpOnlyForAMoment() {
    arrive(TRICKLING);
    assertThat(admit()).isPresent();
    assertThat(admit()).isEmpty();

    nowMs += 500;
    assertThat(admit()).isPresent();
  }

  @Test
  void onlyASlowLinkIsKeptClearForACommit() {
    gate.keepClear(0, nowMs);
    arrive(TRICKLING);
    assertThat(admit()).isEmpty();

    nowMs += 100;
    assertThat(admit()).isPresent();
  }

  @Test
  void aRecountWaitsWhileLiveReadingIsBehind() {
    cross(TRICKLING);
    Fetch live = new Fetch("broker", FETCH_BYTES, () -> FetchPriority.LIVE);
    int bytes = gate.admit(live, nowMs).orElseThrow();
    nowMs += 100;
    gate.arrived(live, new FetchTiming(bytes, 1, 99, 0), nowMs);

    Fetch recount = new Fetch("broker", FETCH_BYTES, () -> FetchPriority.SPARE);
    assertThat(gate.admit(recount, nowMs)).isEmpty();
    assertThat(gate.admit(recount, nowMs + 500)).isPresent();
    assertThat(gate.isLinkFull(nowMs + 2000)).isTrue();
    assertThat(gate.isLinkFull(nowMs + 3000)).isFalse();
  }

  @Test
  void countsOfUnreadInputLeaveMostOfTheLinkToLiveReading() {
    gate.answeredIn(roundTripMs);
    List<Connection> connections = IntStream.range(0, 6).mapToObj(Connection::new).toList();
    connections.subList(2, 6).forEach(each -> each.priority = FetchPriority.COUNTING);
    run(connections, 7L * FETCH_BYTES / bytesPerMs + 30_000);
    connections.forEach(each -> each.fetched = 0);
    run(connections, 30_000);

    long live = connections.get(0).fetched + connections.get(1).fetched;
    assertThat(live / (30e3 * bytesPerMs)).isBetween(0.6, 0.8);
  }

  @Test
  void aShapersBurstAfterARestQueuesLessThanAThirdOfASecond() {
    cross(TRICKLING);
    for (int i = 0; i < 5; i++) {
      cross(new FetchTiming(5000, 1, 0, 0));
    }

    assertThat(admit().orElseThrow() / bytesPerMs).isLessThan(333);
  }

  @Test
  void responsesThatWaitedInTheSocketDoNotFreeALink() {
    cross(new FetchTiming(1_800_000, 1, 1000, 0));
    for (int i = 0; i < 10; i++) {
      cross(new FetchTiming(180_000, 65, 35, 0));
    }

    assertThat(admit().orElseThrow()).isLessThan(FETCH_BYTES);
  }

  @Test
  void aLinkThatHasRecoveredIsFreeAgainAfterAFewFetches() {
    arrive(TRICKLING);
    for (int i = 0; i < 8; i++) {
      Fetch fetch = new Fetch("broker", FETCH_BYTES, () -> FetchPriority.LIVE);
      int bytes = gate.admit(fetch, nowMs).orElseThrow();
      nowMs += 2;
      gate.arrived(fetch, new FetchTiming(bytes, 1, 1, 0), nowMs);
    }

    assertThat(admit()).hasValue(Integer.MAX_VALUE);
  }

  /**
   * Nothing shows that a link has slowed until a response has crossed it. See
   * docs/concepts/limits.md.
   */
  @Test
  void onlyTheFirstFetchOnALinkThatHasJustSlowedIsLarge() {
    arrive(new FetchTiming(1_000_000, 1, 5, 0));
    Fetch first = new Fetch("broker", FETCH_BYTES, () -> FetchPriority.LIVE);
    assertThat(gate.admit(first, nowMs)).hasValue(Integer.MAX_VALUE);

    FetchTiming slowed = new FetchTiming(300_000, 1, 300_000 / bytesPerMs, 0);
    nowMs += slowed.tookMs();
    gate.arrived(first, slowed, nowMs);

    assertThat(admit().orElseThrow() / bytesPerMs).isLessThan(200);
  }

  /** A commit waits behind that queue, and so do heartbeats. */
  @Test
  @ExpectedToFail(
      value = "Known issue: AUDIT-10, results are late on a link that slows suddenly",
      withExceptions = AssertionError.class)
  void aLinkThatSlowsSuddenlyQueuesLessThanADeadline() {
    gate.answeredIn(roundTripMs);
    List<Connection> connections = IntStream.range(0, 4).mapToObj(Connection::new).toList();
    bytesPerMs = 100_000;
    run(connections, 1000);

    bytesPerMs = 87;
    run(connections, 30_000);

    assertThat(longestQueueMs).isLessThan(2000);
  }

  /** What each connection carries in half a minute, once the first large responses are through. */
  private List<Double> sharesOfLink(int count) {
    gate.answeredIn(roundTripMs);
    List<Connection> connections = IntStream.range(0, count).mapToObj(Connection::new).toList();
    run(connections, (count + 1L) * FETCH_BYTES / bytesPerMs + 5000);
    longestQueueMs = 0;
    connections.forEach(each -> each.fetched = 0);
    run(connections, 30_000);
    return connections.stream().map(each -> each.fetched / (30e3 * bytesPerMs)).toList();
  }

  private void run(List<Connection> connections, long forMs) {
    for (long untilMs = nowMs + forMs; nowMs < untilMs; nowMs++) {
      connections.forEach(Connection::step);
    }
  }

  private void cross(FetchTiming response) {
    arriveAfter(response.tookMs(), response);
  }

  private void arrive(FetchTiming response) {
    arriveAfter(0, response);
  }

  private void arriveAfter(long passedMs, FetchTiming response) {
    gate.answeredIn(roundTripMs);
    Fetch fetch = new Fetch("broker", Integer.MAX_VALUE, () -> FetchPriority.LIVE);
    assertThat(gate.admit(fetch, nowMs)).isPresent();
    nowMs += passedMs;
    gate.arrived(fetch, response, nowMs);
  }

  private OptionalInt admit() {
    return gate.admit(new Fetch("broker", FETCH_BYTES, () -> FetchPriority.LIVE), nowMs);
  }
}
