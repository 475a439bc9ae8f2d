package dev.weir.lab;

import dev.weir.cli.Version;
import dev.weir.cli.Weir;
import dev.weir.lab.bench.BenchCommand;
import dev.weir.lab.faults.FaultsCommand;
import dev.weir.lab.firehose.FirehoseCommand;
import dev.weir.lab.reference.ReferenceCommand;
import dev.weir.lab.sim.SimulateCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The commands that test and measure Weir itself. A release does not have them. */
@Command(
    name = "weir",
    description = "Test and measure Weir itself.",
    versionProvider = Version.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    subcommands = {
      FirehoseCommand.class,
      SimulateCommand.class,
      FaultsCommand.class,
      BenchCommand.class,
      ReferenceCommand.class
    })
public final class Lab {

  private Lab() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  /** Every command, ready to execute in this process. */
  public static CommandLine commandLine() {
    return Weir.commandLine(new Lab());
  }
}
