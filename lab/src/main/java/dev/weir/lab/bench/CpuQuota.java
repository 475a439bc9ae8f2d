package dev.weir.lab.bench;

import dev.weir.cli.local.CleanupOnExit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The kernel's limit on a process's CPU time, as a container would have it. The process goes into a
 * control group beneath this one's own, so any limit on the benchmark itself still applies.
 */
public final class CpuQuota implements AutoCloseable {

  private static final long PERIOD_MICROS = 100_000;

  private final Path group;
  private final CleanupOnExit removal;

  private CpuQuota(Path group) {
    this.group = group;
    this.removal = CleanupOnExit.of("sleep 2; rmdir \"$1\"", group.toString());
  }

  /** Empty where control groups cannot be written, which is usual without root. */
  public static Optional<CpuQuota> impose(long pid, double cpus) {
    CpuQuota quota = null;
    try {
      quota = new CpuQuota(Files.createDirectory(ownGroup().resolve("weir-bench-" + pid)));
      quota.limit(Math.round(cpus * PERIOD_MICROS));
      Files.writeString(quota.group.resolve("cgroup.procs"), Long.toString(pid));
      return Optional.of(quota);
    } catch (IOException notPermitted) {
      Optional.ofNullable(quota).ifPresent(CpuQuota::close);
      return Optional.empty();
    }
  }

  private void limit(long micros) throws IOException {
    if (Files.exists(group.resolve("cpu.max"))) {
      Files.writeString(group.resolve("cpu.max"), micros + " " + PERIOD_MICROS);
    } else if (Files.exists(group.resolve("cpu.cfs_quota_us"))) {
      Files.writeString(group.resolve("cpu.cfs_period_us"), Long.toString(PERIOD_MICROS));
      Files.writeString(group.resolve("cpu.cfs_quota_us"), Long.toString(micros));
    } else {
      throw new IOException("No CPU controller in " + group);
    }
  }

  /** The group under version 1's CPU controller if there is one, or else under version 2. */
  private static Path ownGroup() throws IOException {
    Path unified = Path.of("/sys/fs/cgroup");
    for (String line : Files.readAllLines(Path.of("/proc/self/cgroup"))) {
      String[] parts = line.split(":", 3);
      if (("," + parts[1] + ",").contains(",cpu,")) {
        return Path.of("/sys/fs/cgroup/cpu", parts[2]);
      } else if (parts[1].isEmpty()) {
        unified = Path.of("/sys/fs/cgroup", parts[2]);
      }
    }
    return unified;
  }

  /** Call this once the process has ended. */
  @Override
  public void close() {
    if (group.toFile().delete()) {
      removal.revoke();
    }
  }
}
