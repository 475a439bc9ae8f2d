package dev.weir.lab.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.PartitionCursor;
import dev.weir.core.read.Reader;
import dev.weir.core.read.SaveDelay;
import dev.weir.core.sample.BatchScanner;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedDecoder;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What mergers must add after a window's end is in the way of its deadline. */
class LastPartialTest {
  private static final long START_MS = 100 * SimulatedJobs.WINDOW_MS;

  @Test
  void withManyStrataItHoldsOnlyTheLastSecond() {
    assertThat(strataOfLastPartial(120_000)).isBetween(100_000, 120_000);
  }

  @Test
  void withStillMoreItHoldsUnderHalfOfThat() {
    assertThat(strataOfLastPartial(200_000)).isBetween(60_000, 90_000);
  }

  @Test
  void butNotIfAnotherPartialWouldOnlyQueueBehindTheLast() {
    assertThat(strataOfLastPartial(200_000, 1)).isGreaterThan(180_000);
  }

  @Test
  void whileASaveIsOverdueNoOptionalPartialIsSentAtAll() {
    assertThat(strataOfLastPartial(20_000, 0)).isLessThan(50_000);
    assertThat(strataOfLastPartial(20_000, 1000)).isGreaterThan(190_000);
  }

  @Test
  void withFewStrataNoExtraPartialIsSent() {
    assertThat(strataOfLastPartial(2000)).isGreaterThan(3000);
  }

  private static int strataOfLastPartial(int eventsPerSecond) {
    return strataOfLastPartial(eventsPerSecond, 0);
  }

  /** Each event is a stratum of its own. */
  private static int strataOfLastPartial(int eventsPerSecond, long unsavedMs) {
    Job job = SimulatedJobs.pacing(95);
    var scanning =
        new BatchScanner.Setup(
            new CompiledJob(job), new PackedDecoder(job), 1, 1, (partition, offset, why) -> {});
    List<Integer> strata = new ArrayList<>();
    Reader.Outbox outbox =
        new Reader.Outbox() {
          @Override
          public void send(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints) {
            strata.add(output.partials().get(0).strata());
          }

          @Override
          public SaveDelay delay(long nowMs) {
            return new SaveDelay(unsavedMs, 0, Set.of());
          }
        };
    Reader reader = new Reader(new Reader.Setup(scanning, false, outbox, strata::size));
    reader.room(1 << 20);
    reader.assign(0, new Checkpoint(START_MS, 0, true, START_MS));
    PartitionCursor cursor = reader.liveCursors().get(0);
    for (long nowMs = START_MS; cursor.windowMs() == START_MS; nowMs += Reader.TICK_MS) {
      long from = cursor.position();
      long to = from + eventsPerSecond * Reader.TICK_MS / 1000;
      long[] events = LongStream.range(from, to).map(n -> PackedEvent.withGroup(0, n, 0)).toArray();
      cursor.sawEnd(to, nowMs);
      reader.schedule(nowMs);
      reader.cursorGroups().get(0).take(cursor, new PackedBatch(from, nowMs, events, false), nowMs);
      reader.tick(nowMs, 0.2);
    }
    return strata.get(strata.size() - 1);
  }
}
