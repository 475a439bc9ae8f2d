package dev.weir.engine.recount;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

class SettledEndsTest {

  @Test
  void aPartitionThatWentWhenItsTopicWasMadeAgainIsNotWaitedFor() {
    var leaderless = new TopicPartitionInfo(0, null, List.of(), List.of());
    var ends = new SettledEnds(null, null, new TopicDescription("t", false, List.of(leaderless)));

    assertThat(ends.includes(1000, List.of(1))).isTrue();
    assertThat(ends.includes(1000, List.of(1, 0))).isFalse();
  }
}
