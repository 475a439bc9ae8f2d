package dev.weir.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardAdviceTest {

  @Test
  void itNamesANumberOfShardsAtWhichItWouldSayNoMore() {
    assertThat(ShardAdvice.forLateWindow(410_000, 1, 2000).orElseThrow())
        .contains("410,000 rows", "`shards: 6`");
    assertThat(ShardAdvice.forLateWindow(410_000, 6, 2000)).isEmpty();
  }

  @Test
  void itDoesNotBlameShardsThatAreSmallOrHaveTimeEnough() {
    assertThat(ShardAdvice.forLateWindow(6560, 1, 2000)).isEmpty();
    assertThat(ShardAdvice.forLateWindow(410_000, 1, 30_000)).isEmpty();
  }
}
