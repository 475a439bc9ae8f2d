package dev.weir.cli;

import dev.weir.cli.author.JobExplanation;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = "Check a job file, and say how each measure will be sampled and bounded.")
final class CheckCommand implements Callable<Integer> {

  @Spec private CommandSpec command;

  @Option(names = "--job", paramLabel = "FILE", description = "Default: the pacing example.")
  private Path job;

  @Override
  public Integer call() {
    String text = job == null ? JobFile.defaultText() : JobFile.read(job);
    command.commandLine().getOut().println(JobExplanation.of(JobFile.parse(text)));
    return 0;
  }
}
