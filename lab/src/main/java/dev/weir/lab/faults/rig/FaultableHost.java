package dev.weir.lab.faults.rig;

import dev.weir.cli.local.ChildProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** A broker or a node, with all that can be done to the machine under it. For any thread. */
public final class FaultableHost {

  private static final Path JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd");
  private static final Duration STOP_GRACE = Duration.ofSeconds(30);

  /** What sets a host apart from the rest of the machine. */
  public record Fittings(Optional<NetworkLink> link, Optional<SkewableHostClock> clock) {

    List<String> prefix() {
      return Stream.concat(
              link.map(NetworkLink::prefix).stream(), clock.map(SkewableHostClock::prefix).stream())
          .flatMap(List::stream)
          .toList();
    }
  }

  private final String name;
  private final boolean isBroker;
  private final Path dataDir;
  private final Fittings fittings;
  private final Supplier<ChildProcess> launcher;
  private final Consumer<String> crashes;
  private volatile ChildProcess process;
  private volatile int loggedBeforeStart;
  private volatile boolean mayEnd;

  FaultableHost(
      String name,
      boolean isBroker,
      Path dataDir,
      Fittings fittings,
      Supplier<ChildProcess> launcher,
      Consumer<String> crashes) {
    this.name = name;
    this.isBroker = isBroker;
    this.dataDir = dataDir;
    this.fittings = fittings;
    this.launcher = launcher;
    this.crashes = crashes;
  }

  public String name() {
    return name;
  }

  public boolean isBroker() {
    return isBroker;
  }

  public NetworkLink link() {
    return fittings.link().orElseThrow();
  }

  public SkewableHostClock clock() {
    return fittings.clock().orElseThrow();
  }

  public boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** The CPU time that the running process has used. */
  public Duration cpuTime() {
    return ProcessHandle.of(process.pid()).flatMap(p -> p.info().totalCpuDuration()).orElseThrow();
  }

  public synchronized void start() {
    loggedBeforeStart = process == null ? 0 : process.output().length();
    process = launcher.get();
    mayEnd = false;
  }

  /** Reports a process that has ended of its own accord, and starts it again. */
  synchronized void reviveIfCrashed() {
    if (process != null && !process.isAlive() && !mayEnd) {
      crashes.accept(name + " exited with " + process.onExit().join() + ":\n" + lastWords());
      start();
    }
  }

  private String lastWords() {
    return process.lastLines(25);
  }

  /** Sends SIGKILL, and gives the exit code. */
  public synchronized int kill() {
    mayEnd = true;
    process.kill();
    return process.onExit().join();
  }

  /** Sends SIGTERM, and gives the exit code. */
  public synchronized int stop() {
    mayEnd = true;
    return process.stop(STOP_GRACE);
  }

  /** Sends SIGSTOP and, after a time, SIGCONT. Gives the state in which the kernel had it. */
  public String freeze(long holdMs) {
    pause();
    try {
      Wait.millis(holdMs);
      return Shell.run("ps -o state= -p $1", process.pid()).strip();
    } finally {
      resume();
    }
  }

  public void pause() {
    process.signal("STOP");
  }

  public void resume() {
    process.signal("CONT");
  }

  /** Whether a broker has a copy of a partition. */
  public boolean holds(TopicPartition partition) {
    return Files.isDirectory(dataDir.resolve(partition.toString()));
  }

  /** Has a broker that is not running lose its copy of a partition from an offset on. */
  public void cutLog(TopicPartition partition, long offset) {
    LogFileCorrupter.cutAt(dataDir.resolve(partition.toString()), offset);
  }

  /**
   * Makes every write to a file fail for a time, as on a full disk, and starts the process again if
   * that ended it. Gives the limit on file size that the kernel had for it.
   */
  public String fillDisk(long holdMs) {
    mayEnd = isBroker; // Kafka halts when its only disk fails. A node has no such excuse.
    String limit =
        Shell.run(
            "prlimit --pid $1 --fsize=0:; prlimit --pid $1 --fsize -o SOFT --noheadings",
            process.pid());
    Wait.millis(holdMs);
    if (isBroker) {
      kill();
      start();
    } else {
      Shell.run("prlimit --pid $1 --fsize=unlimited:", process.pid());
    }
    return limit.strip();
  }

  /** Deletes the data folder, and says how many files it held. */
  public int wipeDisk() {
    return count(Shell.run("find \"$1\" -type f | wc -l; rm -r \"$1\"", dataDir));
  }

  public void copyDisk() {
    Shell.run("cp -a \"$1\" \"$1.old\"", dataDir);
  }

  /** Puts the copy back, and says how many files were newer than it. */
  public int restoreDisk() {
    return count(
        Shell.run(
            "find \"$1\" -type f -cnewer \"$1.old\" | wc -l; rm -r \"$1\"; mv \"$1.old\" \"$1\"",
            dataDir));
  }

  private static int count(String output) {
    return Integer.parseInt(output.strip());
  }

  /** How many lines of its log, over all its lives, contain a text. */
  public long logged(String text) {
    return process.output().lines().filter(line -> line.contains(text)).count();
  }

  /** The time, to the second, as the process itself sees it. */
  public long readClockMs() {
    String time = Shell.run("\"$1\" $2 Thread.print | sed -n 2p", JCMD, process.pid()).strip();
    return LocalDateTime.parse(time.replace(' ', 'T'))
        .atZone(ZoneId.systemDefault())
        .toInstant()
        .toEpochMilli();
  }

  /** The bytes of heap that survive a full collection, which this causes. */
  public long liveHeapBytes() {
    String script = "\"$1\" $2 GC.class_histogram | awk '/^Total/ {print $3}'";
    return Long.parseLong(Shell.run(script, JCMD, process.pid()).strip());
  }

  /** The running process, once it has logged a text. */
  Optional<ProcessHandle> processThatLogged(String text) {
    return isAlive() && process.output().indexOf(text, loggedBeforeStart) >= 0
        ? ProcessHandle.of(process.pid())
        : Optional.empty();
  }

  public long residentBytes() {
    return 1024L * count(Shell.run("ps -o rss= -p $1", process.pid()));
  }

  @Override
  public String toString() {
    return name;
  }
}
