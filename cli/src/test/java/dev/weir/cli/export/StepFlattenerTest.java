package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.export.ResultFlattener.Row;
import dev.weir.kafka.JsonRecords;
import org.junit.jupiter.api.Test;

class StepFlattenerTest {

  private static JsonNode json(String text) {
    return JsonRecords.read(text.getBytes(UTF_8), JsonNode.class);
  }

  @Test
  void aRowWithoutBoundsKeepsItsEstimatesAndItsGroup() {
    String row =
        """
        {"source": "total", "basis": "exact", "degraded": false, "reasons": null, "spend_low": "a group", "g": "a",
         "spend": 7, "spend_low_": 7, "spend_high": 7, "n": 1, "n_low": 1, "n_high": 1}
        """;

    assertThat(StepFlattener.withoutBounds(new Row("key", json(row))).value())
        .isEqualTo(
            json(
                """
                {"source": "total", "basis": "extrapolated", "degraded": true, "reasons": "missing_input", "spend_low": "a group", "g": "a",
                 "spend": 7, "spend_low_": null, "spend_high": null, "n": 1, "n_low": null, "n_high": null}
                """));
  }
}
