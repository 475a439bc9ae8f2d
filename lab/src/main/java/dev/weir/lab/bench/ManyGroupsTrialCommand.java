package dev.weir.lab.bench;

import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code weir bench many-groups}. The method is in docs/internals/benchmarks.md. */
@Command(
    name = "many-groups",
    showDefaultValues = true,
    description = {
      "Run the pacing job on real processes with so many groups in every window, and check every"
          + " row. It wants ten cores, which taskset chooses.",
      "Exits with 1 if a value is wrong, a node dies or a replay differs."
    })
final class ManyGroupsTrialCommand implements Callable<Integer> {

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "GROUPS")
  int groups;

  @Option(names = "--rate", description = "Events a second outside the burst.")
  int rate = 400_000;

  @Option(names = "--partitions", description = "Of the input.")
  int partitions = 400;

  @Option(names = "--warm-up", description = "Windows that are checked, but not measured.")
  int warmUp = 4;

  @Option(names = "--calm", description = "Windows.")
  int calm = 3;

  @Option(names = "--burst", description = "Windows at five times the rate.")
  int burst = 2;

  @Option(names = "--readers", description = "Nodes of one core each.")
  int readers = 2;

  @Option(
      names = "--set",
      paramLabel = "LINE",
      description = "For the job file: 'results: blocks'.")
  String[] jobLines = {};

  @Option(names = "--recounts", description = "The job's setting.")
  String recounts = "off";

  @Option(names = "--kill", description = "Kill a merger 0.2 s before the last calm window ends.")
  boolean kills;

  @Option(names = "--replay", description = "Afterwards, compare a replay with the results.")
  boolean replays;

  @Option(names = "--checkout", paramLabel = "DIR", description = "Run this built Weir's nodes.")
  Path checkout = InstallDirectory.path();

  @Option(names = "--reader-java", paramLabel = "FLAGS", description = "For readers' JVMs.")
  String readerJava = "";

  @Option(names = "--merger-java", paramLabel = "FLAGS", description = "For mergers' JVMs.")
  String mergerJava = "";

  @Option(names = "--port", description = "The first of thirty.")
  int port = 21_000;

  @Option(names = "--work-dir", paramLabel = "DIR", description = "For logs, and 15 GB of events.")
  Path workDir;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (groups < 1 || groups > rate * EveryGroupLoad.WINDOW_MS / 1000 || calm < 1 || readers < 1) {
      throw new SetupException(
          "It needs a reader, a calm window, and from 1 group to one for each of a window's events.");
    }
    Path parent = workDir == null ? InstallDirectory.scratch() : Files.createDirectories(workDir);
    Path folder = Files.createTempDirectory(parent, "many-groups-");
    return new ManyGroupsTrial(this, folder, spec.commandLine().getOut()).run() ? 0 : 1;
  }
}
