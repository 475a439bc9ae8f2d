package dev.weir.lab.bench;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * User and system time as the kernel counts it.
 *
 * @param compilerSeconds the part of it that the JIT's threads used, which shows if a JVM was warm
 * @param bytesRead what the process read meanwhile, from sockets and files
 */
record CpuTime(double seconds, double compilerSeconds, double bytesRead) {

  /** For any JVM that is metered, or the time of a compiler thread that ended would be lost. */
  static final String KEEP_COMPILERS = "-XX:-UseDynamicNumberOfCompilerThreads";

  static final CpuTime ZERO = new CpuTime(0, 0, 0);
  static final CpuTime UNKNOWN = new CpuTime(Double.NaN, Double.NaN, Double.NaN);

  CpuTime plus(CpuTime other) {
    return new CpuTime(
        seconds + other.seconds,
        compilerSeconds + other.compilerSeconds,
        bytesRead + other.bytesRead);
  }

  CpuTime minus(CpuTime other) {
    return new CpuTime(
        seconds - other.seconds,
        compilerSeconds - other.compilerSeconds,
        bytesRead - other.bytesRead);
  }

  /** Reads one JVM's times from /proc. */
  static final class Meter {

    private static final double TICKS_PER_SECOND = 100;

    private final Path process;
    private final List<Path> compilers = new ArrayList<>();

    /** The JVM must be up, and must have been given {@link #KEEP_COMPILERS}. */
    Meter(long pid) {
      process = Path.of("/proc", Long.toString(pid));
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(process.resolve("task"))) {
        for (Path thread : threads) {
          if (stat(thread).contains(" CompilerThre")) {
            compilers.add(thread);
          }
        }
      } catch (IOException ended) {
        compilers.clear();
      }
    }

    /** Unknown once the process has ended. */
    CpuTime read() {
      return new CpuTime(
          seconds(process), compilers.stream().mapToDouble(Meter::seconds).sum(), bytesRead());
    }

    /** The first line is {@code rchar: BYTES}; see proc_pid_io(5). */
    private double bytesRead() {
      String[] words = read(process.resolve("io")).split("\\s", -1);
      return words.length < 2 ? Double.NaN : Double.parseDouble(words[1]);
    }

    private static double seconds(Path task) {
      String stat = stat(task);
      if (stat.isEmpty()) {
        return Double.NaN;
      }
      // See proc_pid_stat(5). The name, in brackets, may hold spaces.
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / TICKS_PER_SECOND;
    }

    private static String stat(Path task) {
      return read(task.resolve("stat"));
    }

    private static String read(Path file) {
      try {
        return Files.readString(file);
      } catch (IOException ended) {
        return "";
      }
    }
  }
}
