package dev.weir.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchLimitsTest {

  @ParameterizedTest
  @CsvSource({"8000000, 1048576, 1048576", "2000000, 1073741824, 2000000", "2000000, , 2000000"})
  void aBatchMustFitBothTheTopicsLimitAndASegment(String message, String segment, int largest) {
    var settings =
        new Config(
            List.of(
                new ConfigEntry("max.message.bytes", message),
                new ConfigEntry("segment.bytes", segment)));

    assertThat(BatchLimits.largestIn(settings)).isEqualTo(largest);
  }
}
