package dev.weir.kafka.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** One request at a time, on a clock of its own, with a client that gives up as Kafka's does. */
class SlowRequestsTest implements SlowRequests.InFlight, SlowRequests.Check {
  private static final String NODE = "1";
  private static final long TIMEOUT_MS = 1500;
  private static final long STEP_MS = 50;
  private static final long FOR_EVER_MS = 600_000;
  private static final LongUnaryOperator NEVER = LongUnaryOperator.identity();

  private final LateConnections late = new LateConnections();
  private final SlowRequests rule = new SlowRequests(this, this, TIMEOUT_MS, late);
  private boolean areOthersLate = true;
  private long nowMs = 1_000_000;
  private long sentMs;
  private long keptUntilMs;
  private long heldMs;
  private long replacedAfterMs = Long.MAX_VALUE;
  private int questions;

  @Test
  void aWriteIsKeptWhileItsBrokerAnswersOthersAndStillLeads() {
    assertThat(givenUpAfterMs(NEVER, anyMs -> 0)).isBetween(15_000L, 15_300L);
  }

  @Test
  void aConnectionThatAloneBringsNothingIsSoonGivenUpButLaterEachTime() {
    areOthersLate = false;

    assertThat(givenUpAfterMs(NEVER, anyMs -> 0)).isBetween(4000L, 4300L);
    assertThat(givenUpAfterMs(NEVER, anyMs -> 0)).isBetween(8000L, 8300L);
    assertThat(givenUpAfterMs(anyMs -> 0, anyMs -> 0)).isEqualTo(FOR_EVER_MS);
  }

  @Test
  void anAnswerThatKeepsComingIsNeverGivenUp() {
    assertThat(givenUpAfterMs(anyMs -> 0, anyMs -> 0)).isEqualTo(FOR_EVER_MS);
  }

  @Test
  void aFrozenBrokerIsGivenUpAtTheUsualTimeout() {
    assertThat(givenUpAfterMs(NEVER, NEVER)).isBetween(TIMEOUT_MS, TIMEOUT_MS + 200);
  }

  @Test
  void aLeaderThatAnswersIsLeftAsSoonAsItIsKnownToBeReplaced() {
    replacedAfterMs = 3000;

    assertThat(givenUpAfterMs(NEVER, anyMs -> 0)).isBetween(3000L, 3200L);
  }

  @Test
  void eachResendDoublesTheWaitUntilAllHasBeenWellForAWhile() {
    givenUpAfterMs(NEVER, anyMs -> 0);
    assertThat(givenUpAfterMs(NEVER, anyMs -> 0)).isBetween(30_000L, 30_300L);
    assertThat(givenUpAfterMs(NEVER, anyMs -> 0)).isBetween(60_000L, 60_300L);
    givenUpAfterMs(NEVER, anyMs -> 0);
    assertThat(givenUpAfterMs(NEVER, anyMs -> 0)).isLessThan(SlowRequests.LONGEST_WRITE_MS);

    nowMs += 60_000;

    assertThat(givenUpAfterMs(NEVER, NEVER)).isBetween(TIMEOUT_MS, TIMEOUT_MS + 200);
  }

  @Test
  void aSlowRequestCostsTwoChecksASecond() {
    long waitedMs = givenUpAfterMs(NEVER, anyMs -> 0);

    assertThat((long) questions).isBetween(1L, 2 * waitedMs / 1000 + 1);
  }

  @Test
  void aFetchThatAnIdleBrokerHoldsCostsNoCheck() {
    heldMs = 900;
    sentMs = nowMs;
    nowMs += heldMs;

    rule.look(new SlowRequests.Waiting(NODE, heldMs, heldMs), nowMs);

    assertThat(questions).isZero();
  }

  /** The functions say how long ago the connection, and its broker, last brought a byte. */
  private long givenUpAfterMs(LongUnaryOperator quietMs, LongUnaryOperator silentMs) {
    sentMs = nowMs;
    keptUntilMs = sentMs + TIMEOUT_MS;
    while (nowMs <= keptUntilMs && nowMs - sentMs < FOR_EVER_MS) {
      nowMs += STEP_MS;
      long waitedMs = nowMs - sentMs;
      if (areOthersLate) {
        late.note("another connection", nowMs);
      }
      rule.look(
          new SlowRequests.Waiting(
              NODE, quietMs.applyAsLong(waitedMs), silentMs.applyAsLong(waitedMs)),
          nowMs);
    }
    rule.dropped(NODE, nowMs);
    return nowMs - sentMs;
  }

  @Override
  public long untilTimeoutMs(String node) {
    return sentMs + TIMEOUT_MS - nowMs;
  }

  @Override
  public long heldMs(String node) {
    return heldMs;
  }

  @Override
  public List<TopicPartition> written(String node) {
    return List.of();
  }

  @Override
  public void keepFor(String node, long ms) {
    keptUntilMs = Math.max(keptUntilMs, nowMs + ms);
  }

  @Override
  public void ask(String node, List<TopicPartition> written) {
    questions++;
  }

  @Override
  public boolean isReplaced(String node, List<TopicPartition> written) {
    return nowMs - sentMs >= replacedAfterMs;
  }

  @Override
  public void close() {}
}
