package dev.weir.engine.compose;

import static dev.weir.engine.compose.OrderStream.FIRST_PANE_MS;
import static dev.weir.engine.compose.OrderStream.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.JobVersions;
import dev.weir.core.compose.Lanes;
import dev.weir.core.compose.PaneResult;
import dev.weir.engine.compose.OrderStream.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitComposerTest {

  private static final String SQL =
      "SELECT shop, SUM(price) AS spend, AVG(price) AS usual %s FROM TABLE(HOP(TABLE orders,"
          + " DESCRIPTOR(%s), INTERVAL '2' SECOND, INTERVAL '4' SECOND))"
          + " GROUP BY window_start, window_end, shop %s";

  private static final Reading[] READINGS = Reading.values();

  /** The last has too little room, and drops groups. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''                   | sold     | ''                                          | 96",
        ", MAX(price) AS most | log_time | HAVING SUM(price) > 900 AND shop <> 's1'    | 96",
        "''                   | log_time | ''                                          | 5"
      })
  void noDigitDependsOnHowTheWorkIsSplitOrOnASnapshot(
      String more, String time, String having, long roomMib) {
    var stream = new OrderStream(SQL.formatted(more, time, having), true, 5000, 30_000, 1);
    stream.composerBytes = roomMib << 20;
    List<ComposedWindow> expected = stream.run(8, pane -> READINGS[pane % READINGS.length]);
    AtomicInteger splits = new AtomicInteger();
    Lanes backwards =
        (tasks, task) -> {
          splits.addAndGet(tasks > 1 ? 1 : 0);
          IntStream.range(0, tasks).forEach(i -> task.accept(tasks - 1 - i));
        };

    assertThat(expected).isNotEmpty();
    for (Lanes lanes : List.of(backwards, ComposerThreads.ALL_CORES)) {
      assertThat(compose(stream, lanes).equals(expected)).as("the same windows").isTrue();
    }
    assertThat(splits).hasPositiveValue();
  }

  private static List<ComposedWindow> compose(OrderStream stream, Lanes lanes) {
    JobVersions versions = JobVersions.of(stream.compiled, FIRST_PANE_MS);
    Composer composer = new Composer(versions, SHARDS, stream.composerBytes, lanes);
    List<ComposedWindow> windows = new ArrayList<>();
    for (List<PaneResult> pane : stream.panes) {
      composer = composer.withRoom(stream.composerBytes + 1).withRoom(stream.composerBytes);
      composer.prepare();
      windows.addAll(composer.add(pane));
    }
    return windows;
  }
}
