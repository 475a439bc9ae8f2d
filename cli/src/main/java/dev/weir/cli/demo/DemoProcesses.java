package dev.weir.cli.demo;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.CleanupOnExit;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The demo's processes and files, none of which outlasts it. Any thread may use it. */
final class DemoProcesses implements AutoCloseable {

  /**
   * Five JVMs warming up their optimising compilers saturate two cores for a minute, and would take
   * twice a node's whole budget. See journal/experiments/project/demo.md.
   */
  private static final String QUICK_JIT = "-XX:TieredStopAtLevel=1";

  private final Path folder;
  private final CleanupOnExit cleanup;
  private final LocalKafka kafka;
  private final Map<String, ChildProcess> children = new HashMap<>();
  private boolean closed;

  /** Makes a folder of its own in {@code parent}, and deletes only that. */
  DemoProcesses(Path parent) {
    try {
      folder = Files.createTempDirectory(Files.createDirectories(parent.toAbsolutePath()), "demo-");
    } catch (IOException e) {
      throw new SetupException(
          "Cannot write in %s. Give --data-dir a folder that you can write to.".formatted(parent),
          e);
    }
    cleanup = CleanupOnExit.toDelete(folder);
    kafka =
        LocalKafka.in(folder)
            .flushed()
            .heap("512m")
            .jvmFlag(QUICK_JIT)
            .jvmFlag("-XX:+UseSerialGC")
            .set("log.retention.check.interval.ms", 1000)
            .build();
  }

  Path folder() {
    return folder;
  }

  KafkaSettings kafka() {
    return kafka.settings();
  }

  void startKafka() {
    kafka.broker(0).start();
    synchronized (this) {
      children.put("Kafka", kafka.broker(0).process());
    }
    kafka.awaitReady();
  }

  /** Starts a {@code weir} command that must keep running, unless it ends with success. */
  synchronized ChildProcess start(String name, String command, Object... options) {
    if (closed) {
      throw new SetupException("The demo has stopped.");
    }
    List<Object> arguments = new ArrayList<>(List.of(command, "--bootstrap", kafka.bootstrap()));
    Collections.addAll(arguments, options);
    Map<String, String> environment =
        command.equals("verify") ? Map.of() : Map.of("JAVA_OPTS", QUICK_JIT);
    ChildProcess child =
        ChildProcess.start(
            InstallDirectory.weir(arguments.toArray()), environment, folder.resolve(name + ".log"));
    children.put(name, child);
    return child;
  }

  synchronized boolean isRunning(String name) {
    return children.containsKey(name) && children.get(name).isAlive();
  }

  synchronized void kill(String name) {
    ChildProcess child = children.remove(name);
    if (child != null) {
      child.kill();
    }
  }

  /** Throws if a process has failed, with its last words, since its log is about to be deleted. */
  synchronized void requireHealthy() {
    children.forEach(
        (name, child) -> {
          if (child.onExit().getNow(0) != 0) {
            throw new SetupException(name + " has stopped. It last said:\n" + child.lastLines(20));
          }
        });
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    children.values().forEach(ChildProcess::kill);
    children.clear();
    kafka.close();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cleanup.revoke();
  }
}
