package dev.weir.lab.faults.slowness;

import dev.weir.lab.bench.CoreSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** How some cores have spent their time, in the kernel's ticks. See proc_stat(5). */
record CpuCoreTicks(long all, long idle, long stolen) {

  /** Shares of the time. A virtual machine's host steals what it gives to others. */
  record Use(double busy, double stolen) {}

  private static final int IDLE = 3;
  private static final int WAITING_FOR_DISK = 4;
  private static final int STOLEN = 7;

  static CpuCoreTicks of(CoreSet cores) throws IOException {
    long[] ticks = new long[STOLEN + 1];
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (cores.ids().stream().anyMatch(id -> line.startsWith("cpu" + id + " "))) {
        long[] own = Stream.of(line.split(" ")).skip(1).mapToLong(Long::parseLong).toArray();
        Arrays.setAll(ticks, column -> ticks[column] + own[column]);
      }
    }
    return new CpuCoreTicks(
        Arrays.stream(ticks).sum(), ticks[IDLE] + ticks[WAITING_FOR_DISK], ticks[STOLEN]);
  }

  Use since(CpuCoreTicks earlier) {
    double passed = (double) Math.max(1, all - earlier.all);
    return new Use(
        1 - (double) (idle - earlier.idle) / passed, (double) (stolen - earlier.stolen) / passed);
  }
}
