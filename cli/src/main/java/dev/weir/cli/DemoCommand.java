package dev.weir.cli;

import dev.weir.cli.demo.Demo;
import dev.weir.cli.demo.DemoSize;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Start Kafka, Weir and a load with a burst, all on this machine.",
    sortOptions = false,
    footer =
        "Each is its own process. It keeps up to 8 GiB of input, and leaves no process or file "
            + "behind, however it is stopped.")
final class DemoCommand implements Callable<Integer> {

  /** Their budgets are rows of the job file, whose length is limited. */
  private static final int MOST_CAMPAIGNS = 10_000;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "Stop after this much load, verify the results against the log, and exit 0 or 1.")
  private Long duration;

  @Option(
      names = "--http-port",
      paramLabel = "N",
      description = "The dashboard's port. Default: the first free from 8080.")
  private Integer httpPort;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Where to make the demo's temporary folder. Default: .weir in Weir's folder.")
  private Path dataDir;

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "The share of the reference load. Default: ${DEFAULT-VALUE}.")
  private double scale = 0.005;

  // More than the dashboard lists at once, and few enough for sampling to meet the target.
  @Option(names = "--campaigns", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int campaigns = 24;

  @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int nodes = 2;

  @Option(
      names = "--cpus",
      paramLabel = "N",
      description = "For each node. Default: ${DEFAULT-VALUE}.")
  private double cpus = 0.4;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes < 2 || !(scale > 0) || !(cpus > 0) || (duration != null && duration <= 0)) {
      throw new SetupException("--nodes must be at least 2, and every other number above 0.");
    }
    if (campaigns < 2 || campaigns > MOST_CAMPAIGNS) {
      throw new SetupException("Make --campaigns 2 to " + MOST_CAMPAIGNS + ".");
    }
    if (httpPort != null && (httpPort < 0 || httpPort > 65_535)) {
      throw new SetupException("Make --http-port 0 to 65535.");
    }
    try (Demo demo =
        new Demo(
            new DemoSize(scale, campaigns, nodes, cpus),
            httpPort == null ? OptionalInt.empty() : OptionalInt.of(httpPort),
            dataDir == null ? InstallDirectory.scratch() : dataDir)) {
      Runtime.getRuntime().addShutdownHook(new Thread(demo::close));
      return demo.run(duration == null ? OptionalLong.empty() : OptionalLong.of(duration));
    }
  }
}
