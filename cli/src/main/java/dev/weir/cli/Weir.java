package dev.weir.cli;

import dev.weir.core.job.SetupException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The {@code weir} command. The launcher sends the tools' and the lab's commands to main classes of
 * their own.
 */
@Command(
    subcommands = {
      DemoCommand.class,
      InitCommand.class,
      CheckCommand.class,
      TopicsCommand.class,
      RunCommand.class,
      ApplyCommand.class,
      RemoveCommand.class,
      ReplayCommand.class,
      BillCommand.class,
      RecountCommand.class,
      QueryCommand.class,
      AcceptCommand.class,
      TailCommand.class,
      ExportCommand.class,
      TotalsCommand.class,
      StatusCommand.class,
      DoctorCommand.class,
      KafkaCommand.class,
      TokenCommand.class
    })
public final class Weir extends RootCommand {

  private static final String OTHER_COMMANDS =
      """
        generate    Write the replayable reference load to Kafka.
        verify      Check the results against exact answers from the log.
        prepare     Archive a node's classes for this Java, so that nodes start sooner.
        kafka-tool  Run one of Kafka's own tools, such as TopicCommand.
      In a clone only:
        firehose    Send a large load for little CPU, and judge the results as they come.
        simulate    Run the engine's logic under seeded faults, without Kafka.
        faults      Run a real cluster under seeded faults, and check every promise.
        bench       Measure accuracy and cost.
        reference   Write docs/reference again from the code.
      """;

  Weir() {}

  public static void main(String[] args) {
    CommandLine weir = commandLine(args.length == 0 ? new Weir() : withOnly(args[0]));
    weir.getCommandSpec().usageMessage().footerHeading("More commands:%n").footer(OTHER_COMMANDS);
    if (args.length == 0) {
      weir.usage(System.err);
      System.exit(CommandLine.ExitCode.USAGE);
    }
    System.exit(weir.execute(args));
  }

  /** Reading every command's options takes a tenth of a node's start, so only one's are read. */
  private static Object withOnly(String name) {
    for (Class<?> command : Weir.class.getAnnotation(Command.class).subcommands()) {
      if (command.getAnnotation(Command.class).name().equals(name)) {
        return CommandSpec.forAnnotatedObject(new RootCommand())
            .addSubcommand(name, new CommandLine(command));
      }
    }
    return new Weir();
  }

  /** A command line that answers a user's mistake with one message and no stack trace. */
  public static CommandLine commandLine(Object command) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(Weir::explainUsage)
        .setExecutionExceptionHandler(Weir::explainFailure);
  }

  private static int explainUsage(ParameterException mistake, String[] args) {
    CommandLine command = mistake.getCommandLine();
    command.getErr().println("weir: " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return CommandLine.ExitCode.USAGE;
  }

  private static int explainFailure(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SetupException) {
        command.getErr().println("weir: " + cause.getMessage());
        return CommandLine.ExitCode.SOFTWARE;
      }
    }
    throw failure;
  }

  static int exitCodeOfAnswer(boolean isPrinted) {
    if (!isPrinted) {
      System.err.println("weir: The answer is cut short, since standard output is full or closed.");
    }
    return isPrinted ? 0 : 1;
  }
}
