package dev.weir.tools;

import dev.weir.cli.Version;
import dev.weir.cli.Weir;
import dev.weir.tools.generate.GenerateCommand;
import dev.weir.tools.verify.VerifyCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The commands that load Weir and check its results from the outside. */
@Command(
    name = "weir",
    description = "Load Weir and check its results from the outside.",
    versionProvider = Version.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    subcommands = {GenerateCommand.class, VerifyCommand.class})
public final class Tools {

  private Tools() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  /** Every command, ready to execute in this process. */
  public static CommandLine commandLine() {
    return Weir.commandLine(new Tools());
  }
}
