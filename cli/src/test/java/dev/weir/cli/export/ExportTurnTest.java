package dev.weir.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.TopicNames;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportTurnTest {

  private static final TopicNames TOPICS = new TopicNames("weir");

  @ParameterizedTest
  @CsvSource({
    "named, true",
    "named named, true",
    "named plain, false",
    "plain named, false",
    "old named, false"
  })
  void anExportWithoutAQueryCanTellATopicThatOnlyNamedOnesHaveWritten(
      String exports, boolean wasAlwaysNamed) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (String export : exports.split(" ", -1)) {
      if (!export.equals("old")) {
        assertThat(new ExportTurn(TOPICS, export.equals("named")).take(offsets, offsets::putAll))
            .isTrue();
      }
      offsets.put(new TopicPartition(TOPICS.results(), 0), new OffsetAndMetadata(5));
    }

    assertThat(new ExportTurn(TOPICS, false).wasAlwaysNamed(offsets)).isEqualTo(wasAlwaysNamed);
  }
}
