package dev.weir.engine.compose;

import static dev.weir.engine.compose.ChangedJob.START_MS;
import static dev.weir.engine.compose.ChangedJob.file;
import static dev.weir.engine.compose.ChangedJob.tumble;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.query.JobFile;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each pane of 5 s has 100 records, of which one is missing. */
class LimitsAcrossChangesTest {
  private static Job job(String time, String settings, int max) {
    String text = file(tumble("SUM(cost) AS spend", time, 20), settings, 5);
    return JobFile.parse(text.replace("max: 1000", "max: " + max));
  }

  private static List<ComposedWindow> windows(ChangedJob job) {
    var composer = new Composer(job, 1);
    List<ComposedWindow> closed = new ArrayList<>();
    while (composer.nextPaneMs() < START_MS + 100_000) {
      closed.addAll(
          composer.add(List.of(pane(composer.version().compiled(), composer.nextPaneMs()))));
    }
    return closed;
  }

  private static PaneResult pane(CompiledJob compiled, long startMs) {
    List<Result.Answer> answers =
        compiled.outputs().stream()
            .map(CompiledJob.Output::query)
            .map(
                query ->
                    new Result.Answer(
                        query,
                        List.of(),
                        query.measures().stream()
                            .collect(
                                Collectors.toMap(m -> m.name(), m -> new Result.Unlisted(0, 0))),
                        Set.of()))
            .toList();
    return PaneResult.of(new Result(startMs, 0, 100, 99, 0, OptionalLong.of(1), 0, 0, answers));
  }

  @Test
  void aWindowThatSpansALoweredLimitKeepsTheOldOne() {
    var job = new ChangedJob(job("log_time", "", 1000)).then(30, job("log_time", "", 10));

    assertThat(windows(job))
        .filteredOn(window -> window.endMs() > START_MS + 30_000)
        .map(w -> w.limits().mostPerRecord(w.answer().query().measures().get(0).numerator()))
        .containsExactly(1000.0, 10.0, 10.0, 10.0);
  }

  @Test
  void aMissingRecordMayHoldAsManyLateEventsAsItHasItems() {
    var job = new ChangedJob(job("made", "lateness: 5s\neach: line\nmax_items: 7", 1000));

    List<ComposedWindow> windows = windows(job);

    assertThat(windows.get(windows.size() - 1).eventsLateError()).isEqualTo(4 * 7);
  }
}
