package dev.weir.cli.local;

import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;

/** One Kafka process, both broker and controller, that can be killed and started again. */
public final class BrokerProcess {

  /** Where a broker is found by clients and by the other controllers. */
  public record Address(int id, String host, int port, int controllerPort) {}

  /** Fixed, so that brokers on different machines agree on it without talking. */
  private static final String CLUSTER_ID = "d2Vpci1sb2NhbC1rYWZrYQ";

  private final Address address;
  private final Path folder;
  private final Map<String, String> settings;
  private final List<String> prefix;
  private final List<String> jvmFlags;
  private volatile ChildProcess process;

  BrokerProcess(
      Address address,
      Path folder,
      Map<String, String> settings,
      List<String> prefix,
      List<String> jvmFlags) {
    this.address = address;
    this.folder = folder;
    this.settings = settings;
    this.prefix = prefix;
    this.jvmFlags = jvmFlags;
  }

  public int id() {
    return address.id();
  }

  public Address address() {
    return address;
  }

  /**
   * Kafka's log directory. If it is deleted, the next start is that of a broker with a new disk.
   */
  public Path dataDir() {
    return folder.resolve("data");
  }

  /** Where the process's own output goes. */
  public Path logFile() {
    return folder.resolve("kafka.log");
  }

  /** The latest process, which may have ended, or null before the first start. */
  public ChildProcess process() {
    return process;
  }

  public long pid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** Formats the disk if it is empty, and starts the process without waiting for it to be ready. */
  public synchronized void start() {
    if (isAlive()) {
      throw new IllegalStateException("Broker " + id() + " is already running");
    }
    String config = writeConfig().toString();
    if (!Files.exists(dataDir().resolve("meta.properties"))) {
      format(config);
    }
    List<String> java = InstallDirectory.kafka(jvmFlags, "kafka.Kafka", config);
    process = ChildProcess.start(Stream.concat(prefix.stream(), java.stream()).toList(), logFile());
  }

  public synchronized void kill() {
    if (process != null) {
      process.kill();
    }
  }

  private Path writeConfig() {
    Properties properties = new Properties();
    properties.put("log.dirs", dataDir().toString());
    properties.putAll(settings);
    Path file = folder.resolve("server.properties");
    try {
      Files.createDirectories(folder);
      try (OutputStream out = Files.newOutputStream(file)) {
        properties.store(out, "Written at every start");
      }
    } catch (IOException e) {
      throw new SetupException("Cannot write to " + folder + ". Choose another directory.", e);
    }
    return file;
  }

  private void format(String config) {
    List<String> shortLived = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
    List<String> command =
        InstallDirectory.kafka(
            shortLived, "kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", config);
    ChildProcess formatter = ChildProcess.start(command, logFile());
    if (formatter.awaitExit(Duration.ofMinutes(2)) != 0) {
      throw new SetupException("Kafka could not format its disk:\n" + formatter.lastLines(15));
    }
  }
}
