package dev.weir.engine.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class EstimatedRowsTest {
  private final EstimatedRows estimated = new EstimatedRows();

  @Test
  void aRowOfAnotherQueryDoesNotMakeAResultAnEstimate() {
    take("report", "extrapolated");
    take("pacing", "exact");

    assertThat(estimated.endResultOf("pacing")).isFalse();
  }

  @Test
  void aResultStaysAnEstimateThoughAnotherEndsAmongItsRows() {
    take("pacing", "sampled");
    take("report", "exact");
    assertThat(estimated.endResultOf("report")).isFalse();
    take("pacing", "exact");

    assertThat(estimated.endResultOf("pacing")).isTrue();
    assertThat(estimated.endResultOf("pacing")).as("its next result").isFalse();
  }

  private void take(String query, String basis) {
    String row = "{\"kind\":\"row\",\"query\":\"%s\",\"basis\":\"%s\"}".formatted(query, basis);
    estimated.take(new ConsumerRecord<>("results", 0, 0, null, row.getBytes(UTF_8)));
  }
}
