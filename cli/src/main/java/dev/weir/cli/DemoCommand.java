package dev.weir.cli;

import dev.weir.cli.demo.Demo;
import dev.weir.cli.demo.DemoSize;
import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Start Kafka, Weir and a load with a burst, all on this machine.",
    sortOptions = false,
    footer =
        "Each is its own process, on free ports. It keeps about 2 GiB of input under "
            + ".weir/, and leaves no process or file behind, however it is stopped.")
final class DemoCommand implements Callable<Integer> {

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "Stop after this much load, verify the results against the log, and exit 0 or 1.")
  private Long duration;

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "The share of the reference load. Default: ${DEFAULT-VALUE}.")
  private double scale = 0.005;

  @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int nodes = 2;

  @Option(
      names = "--cpus",
      paramLabel = "N",
      description = "For each node. Default: ${DEFAULT-VALUE}.")
  private double cpus = 0.3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes < 2 || !(scale > 0) || !(cpus > 0) || (duration != null && duration <= 0)) {
      throw new SetupException("--nodes must be at least 2, and every other number above 0.");
    }
    try (Demo demo = new Demo(new DemoSize(scale, nodes, cpus))) {
      Runtime.getRuntime().addShutdownHook(new Thread(demo::close));
      return demo.run(duration == null ? OptionalLong.empty() : OptionalLong.of(duration));
    }
  }
}
