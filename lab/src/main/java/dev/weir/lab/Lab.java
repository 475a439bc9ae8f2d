package dev.weir.lab;

import dev.weir.core.job.SetupException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The commands that load, check and measure Weir from the outside. */
@Command(
    name = "weir",
    description = "Load, check and measure Weir from the outside.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    subcommands = {})
public final class Lab {

  private Lab() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  /** Every command, ready to execute in this process. */
  public static CommandLine commandLine() {
    return new CommandLine(new Lab())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(Lab::explain);
  }

  private static int explain(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    if (!(failure instanceof SetupException)) {
      throw failure;
    }
    command.getErr().println("weir: " + failure.getMessage());
    return 1;
  }
}
