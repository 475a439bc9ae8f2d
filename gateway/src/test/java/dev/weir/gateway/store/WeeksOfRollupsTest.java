package dev.weir.gateway.store;

import static dev.weir.gateway.store.SimulatedJob.DAY;
import static dev.weir.gateway.store.SimulatedJob.HOUR;
import static dev.weir.gateway.store.SimulatedJob.QUARTER;
import static dev.weir.gateway.store.SimulatedJob.truth;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.table.DiskCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three weeks in which gateways of any size come, go and lose their disks, the job pauses, and
 * recounts come late. All that is kept to is that some gateway does its work every few days.
 */
class WeeksOfRollupsTest {
  private static final int END = 21 * DAY;
  private static final long[] HEAPS = {300_000, 1 << 20, 4 << 20, 1 << 30};

  @TempDir private Path folder;
  private final SimulatedJob job = new SimulatedJob();
  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final List<Path> disks = new ArrayList<>();
  private final List<Integer> sampled = new ArrayList<>();
  private SplittableRandom random;
  private boolean wereSumsDropped;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyTotalAndBillIsExactAfterTheResultsHaveExpired(int seed) throws IOException {
    random = new SplittableRandom(seed);
    long workedAtMs = job.nowMs();
    while (job.published() < END) {
      step();
      if (job.nowMs() - workedAtMs > 3 * SavedPeriod.DAY_MS) {
        anyGateway().work();
        workedAtMs = job.nowMs();
      }
    }
    sampled.forEach(job::recount);
    job.pause(HOUR);
    anyGateway().work();
    assertThat(wereSumsDropped).isTrue();

    job.assertRollupsHave(0, END);
    job.snapshot = Optional.empty();
    SimulatedGateway last = SimulatedGateway.large(job);
    for (int tries = 0; tries < 30; tries++) {
      int from = QUARTER * random.nextInt(END / QUARTER);
      int to = from + QUARTER * (1 + random.nextInt((END - from) / QUARTER));
      assertThat(last.spend(from, to)).isEqualTo(truth(from, to));
      assertThat(last.bill(from, to)).isEqualTo(truth(from, to).estimate());
    }
  }

  private void step() throws IOException {
    int first = job.published();
    int count = 1 + random.nextInt(6 * HOUR);
    IntStream.range(first, first + count)
        .filter(any -> random.nextInt(40) == 0)
        .forEach(sampled::add);
    job.publish(count, sampled::contains);
    while (!sampled.isEmpty()
        && (random.nextBoolean()
            || job.nowMs() - SimulatedJob.timeOf(sampled.get(0)) > SavedPeriod.DAY_MS)) {
      job.recount(sampled.remove(0));
    }
    switch (random.nextInt(12)) {
      case 0, 1 -> start();
      case 2 -> gateways.clear();
      case 3 -> {
        SimulatedGateway leaving = anyGateway();
        leaving.stop();
        gateways.remove(leaving);
      }
      case 4 -> {
        while (!disks.isEmpty()) {
          Files.delete(disks.remove(0));
        }
      }
      case 5 -> job.pause(random.nextInt(DAY));
      case 6 -> job.snapshot = Optional.empty();
      case 7 -> anyGateway().save();
      default -> gateways.forEach(SimulatedGateway::follow);
    }
    wereSumsDropped |=
        gateways.stream()
            .flatMap(each -> each.store.snapshot().sums().stream())
            .anyMatch(sums -> !sums.hasSums());
  }

  private SimulatedGateway anyGateway() throws IOException {
    return gateways.isEmpty() ? start() : gateways.get(random.nextInt(gateways.size()));
  }

  /** Its disk fails once its folder is gone. */
  private SimulatedGateway start() throws IOException {
    DiskCache disk = DiskCache.NONE;
    if (random.nextBoolean()) {
      disks.add(0, Files.createTempDirectory(folder, "disk"));
      disk = new DiskCache(disks.get(0), 1 << 30, 64 << 10);
    }
    gateways.add(
        0, new SimulatedGateway(job, new StoreRoom(HEAPS[random.nextInt(HEAPS.length)], disk)));
    return gateways.get(0);
  }
}
