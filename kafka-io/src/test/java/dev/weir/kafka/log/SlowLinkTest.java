package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.log.SharedLink.Response;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SharedLinkTest {
  private static final long BYTES_PER_MS = 87;
  private static final Response TRICKLING = new Response(30_000, 5, 30_000 / BYTES_PER_MS);

  private final SharedLink link = new SharedLink();
  private long nowMs = 1_000_000;

  @BeforeEach
  void beNearTheBrokers() {
    link.answeredIn(1);
  }

  /** Responses queue on the link one behind another, and a commit waits behind them all. */
  @Test
  void fourConnectionsOnOneSlowLinkQueueLessThanAFifthOfASecond() {
    arrive(TRICKLING);
    int[] turns = new int[4];
    for (int round = 0; round < 40; round++) {
      long[] asked = new long[4];
      for (int each = 0; each < 4; each++) {
        asked[each] = link.admit(each, "broker" + each, nowMs).orElse(0);
      }
      assertThat(LongStream.of(asked).sum() / BYTES_PER_MS).isLessThan(200);
      for (int each = 0; each < 4; each++) {
        if (asked[each] > 0) {
          turns[each]++;
          nowMs += 10;
          var response = new Response(asked[each], 1, asked[each] / BYTES_PER_MS);
          link.arrived(each, "broker" + each, response, nowMs);
        }
      }
    }

    assertThat(turns).containsOnly(10);
  }

  @Test
  void aSlowCpuOrABrokerThatIsSlowToBeginIsNoSlowLink() {
    arrive(new Response(30_000, 3000, 0));
    arrive(new Response(4_000_000, 300, 500));

    assertThat(admit("next")).hasValue(Integer.MAX_VALUE);
  }

  @Test
  void oneSlowBrokerAmongOthersIsNoSlowLink() {
    arrive(new Response(100, 2, 0));
    arrive(TRICKLING);

    assertThat(admit("next")).hasValue(Integer.MAX_VALUE);
  }

  @Test
  void slowStartOverALongLinkIsNoSlowLink() {
    SharedLink far = new SharedLink();
    far.answeredIn(100);
    far.arrived("first", "broker", new Response(1_000_000, 100, 700), nowMs);

    assertThat(far.admit("next", "broker", nowMs)).hasValue(Integer.MAX_VALUE);
  }

  @Test
  void aNodeThatShedsNothingHasTheWholeOfASlowLink() {
    link.takeNoTurns();
    arrive(TRICKLING);
    link.keepClear(0, nowMs);

    assertThat(admit("first")).hasValue(Integer.MAX_VALUE);
    assertThat(admit("second")).hasValue(Integer.MAX_VALUE);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: AUDIT-14, turns leave a slow link with a long round trip mostly idle",
      withExceptions = AssertionError.class)
  void turnsUseOverHalfOfALongLink() {
    long bytesPerMs = 1800;
    long roundTripMs = 60;
    SharedLink far = new SharedLink();
    far.answeredIn(roundTripMs);
    Response last = new Response(1000 * bytesPerMs, roundTripMs, 1000);
    for (int fetch = 0; fetch < 30; fetch++) {
      nowMs += last.tookMs();
      far.arrived("fetch", "broker", last, nowMs);
      long bytes = far.admit("fetch", "broker", nowMs).orElseThrow();
      last = new Response(bytes, roundTripMs, bytes / bytesPerMs);
    }

    assertThat(last.transferMs()).isGreaterThan(last.waitMs());
  }

  @Test
  void aFrozenBrokerHoldsOthersUpOnlyForAMoment() {
    arrive(TRICKLING);
    assertThat(admit("frozen")).isPresent();
    assertThat(admit("next")).isEmpty();

    nowMs += 500;
    assertThat(admit("next")).isPresent();
  }

  @Test
  void onlyASlowLinkIsKeptClearForACommit() {
    link.keepClear(0, nowMs);
    assertThat(admit("first")).isPresent();

    arrive(TRICKLING);
    assertThat(admit("next")).isEmpty();

    nowMs += 100;
    assertThat(admit("next")).isPresent();
  }

  @Test
  void aLinkThatHasRecoveredIsFreeAgainAfterAFewFetches() {
    arrive(TRICKLING);
    for (int fetch = 0; fetch < 8; fetch++) {
      link.arrived(fetch, "broker", new Response(admit(fetch).orElseThrow(), 1, 1), nowMs);
    }

    assertThat(admit("next")).hasValue(Integer.MAX_VALUE);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: AUDIT-10, what was asked for before a link slowed fills its queue",
      withExceptions = AssertionError.class)
  void theFirstFetchesOnALinkThatHasJustSlowedQueueLessThanASecond() {
    arrive(new Response(1_000_000, 1, 5));

    assertThat(admit("next").orElse(0) / BYTES_PER_MS).isLessThan(1000);
  }

  private void arrive(Response response) {
    link.arrived("earlier", "broker", response, nowMs);
  }

  private OptionalInt admit(Object fetch) {
    return link.admit(fetch, "broker", nowMs);
  }
}
