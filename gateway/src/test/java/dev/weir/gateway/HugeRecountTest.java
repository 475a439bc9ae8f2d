package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.ShardResult;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway with room for about ten rows of a recount. */
class HugeRecountTest {

  private final Log log = new Log(1);
  private final ShardResultParser parser = new ShardResultParser(Log.JOB, true, 0).limitedTo(5000);
  private long offset;

  @Test
  void aRecountThatWouldFillTheHeapIsPassedOverAndTheNextIsUsed() throws IOException {
    assertThat(read(0, 100)).isEmpty();
    assertThat(read(1, 5)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: PACING-3, totals cannot use a recount that outgrows the gateway",
      withExceptions = AssertionError.class)
  void aRecountOfAnySizeIsUsed() throws IOException {
    assertThat(read(0, 100)).hasSize(1);
  }

  private List<ShardResult> read(int nth, int rows) throws IOException {
    var window = log.window(nth, 0);
    for (int row = 0; row < rows; row++) {
      window = window.row("c" + row, "east", 5);
    }
    for (byte[] json : window.records()) {
      parser.read(json, 0, json.length, offset++);
    }
    return parser.commit(0);
  }
}
