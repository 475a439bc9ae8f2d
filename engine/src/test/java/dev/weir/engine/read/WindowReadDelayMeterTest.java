package dev.weir.engine.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.WindowCloseReport;
import dev.weir.engine.WindowCloseReport.Read;
import dev.weir.engine.WindowCloseTimeRecorder;
import dev.weir.query.JobFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Windows last ten seconds. Broker 0 leads partitions 0 and 2, and broker 1 leads partition 1. */
class WindowReadDelayMeterTest {

  private final Map<Integer, Long> windows = new HashMap<>(Map.of(0, 0L, 1, 0L, 2, 0L));
  private final WindowCloseTimeRecorder times = new WindowCloseTimeRecorder();
  private long nowMs = 5000;
  private long liveWindowMs;
  private final WindowReadDelayMeter watch =
      new WindowReadDelayMeter(
          JobFile.parse(JobFile.defaultText()),
          nowMs,
          times,
          new WindowReadDelayMeter.Source(
              () -> windows, partition -> partition % 2, atMs -> liveWindowMs));

  @Test
  void aSlowBrokersPartitionIsReportedUnfinishedAndAgainOnceItIsRead() {
    reach(10_020, 0);
    reach(10_050, 2);

    assertThat(times.takeReports("a", 9999)).isEmpty();
    assertThat(times.takeReports("a", 10_000))
        .containsExactly(report(null, new Read(0, 2, 0, 2, 50L), new Read(1, 1, 1, 1, null)));
    assertThat(times.takeReports("a", 10_000)).isEmpty();

    reach(13_000, 1);
    times.saved(10_000, 3040);

    assertThat(times.takeReports("a", 10_000))
        .containsExactly(report(3040L, new Read(0, 2, 0, 2, 50L), new Read(1, 1, 0, 1, 3000L)));
  }

  @Test
  void aPartitionThatIsHandedOverIsNotHeldAgainstTheReaderThread() {
    reach(10_020, 0, 2);
    windows.remove(1);
    reach(10_100);

    assertThat(times.takeReports("a", 10_000).get(0).reads())
        .extracting(Read::broker)
        .containsExactly(0);
  }

  @Test
  void aPartitionWhoseWindowWasGivenUpStaysUnfinished() {
    reach(10_020, 0, 2);
    liveWindowMs = 10_000;
    reach(11_550, 1);

    assertThat(times.takeReports("a", 10_000).get(0).reads()).contains(new Read(1, 1, 1, 1, null));
  }

  @Test
  void aPauseCountsAgainstEveryWindowThatEndedDuringIt() {
    reach(31_000, 0, 1, 2);

    assertThat(times.takeReports("a", nowMs))
        .extracting(report -> report.reads().get(0).doneMs())
        .containsExactly(21_000L, 11_000L, 1000L);
  }

  private void reach(long timeMs, int... partitions) {
    nowMs = timeMs;
    for (int partition : partitions) {
      windows.put(partition, timeMs / 10_000 * 10_000);
    }
    watch.look(nowMs);
  }

  private static WindowCloseReport report(Long savedMs, Read... reads) {
    return new WindowCloseReport("a", 10_000, List.of(reads), savedMs, List.of());
  }
}
