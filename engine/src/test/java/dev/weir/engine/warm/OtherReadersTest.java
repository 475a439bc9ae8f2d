package dev.weir.engine.warm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.status.NodeStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OtherReadersTest {

  private static final String BROKER = "broker:9092";

  private final OtherReaders others = new OtherReaders();
  private long nowMs = 60_000;

  @Test
  void aThirdNodeExpectsAThirdOfTheQuota() {
    report("a", 0, nowMs, 400);
    report("b", 0, nowMs, 200);

    assertThat(others.equalShares(nowMs)).isEqualTo(Map.of(BROKER, 200L));
    assertThat(others.shareRead(nowMs)).isEqualTo(0.5);
  }

  @Test
  void oneOfTwoThatComesBackExpectsHalfWhetherOrNotTheSurvivorHasTakenIt() {
    report("survivor", 0, 30_000, 300);
    report("dead", 0, 30_000, 300);
    report("survivor", 32_000, 58_000, 300);
    assertThat(others.equalShares(nowMs)).isEqualTo(Map.of(BROKER, 300L));

    report("survivor", nowMs, nowMs, 600);
    assertThat(others.equalShares(nowMs)).isEqualTo(Map.of(BROKER, 300L));
  }

  @Test
  void aQuotaOfLongAgoIsNotCountedOn() {
    nowMs = 600_000;
    report("a", 0, 10_000, 9000);
    report("a", nowMs, nowMs, 600);

    assertThat(others.equalShares(nowMs)).isEqualTo(Map.of(BROKER, 300L));
  }

  @Test
  void readersThatHaveAllGoneSayNothing() {
    report("dead", 0, 30_000, 300);

    assertThat(others.equalShares(nowMs)).isEmpty();
    assertThat(others.shareRead(nowMs)).isEqualTo(1);
  }

  private void report(String node, long fromMs, long toMs, long share) {
    for (long timeMs = fromMs; timeMs <= toMs; timeMs += 2000) {
      String json =
          """
          {"node":"%s","time_ms":%d,"roles":["reader"],"partitions":[],"shards":[],"publishing":[],
           "events_per_second":1000,"opened_share":0.5,"fetch_quotas":{"%s":%d}}"""
              .formatted(node, timeMs, BROKER, share);
      others.hear(NodeStatus.parse(json.getBytes(UTF_8)).orElseThrow(), nowMs);
    }
  }
}
