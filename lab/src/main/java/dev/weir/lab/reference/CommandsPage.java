package dev.weir.lab.reference;

import static dev.weir.lab.reference.MarkdownPage.code;

import dev.weir.cli.Weir;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Gives what {@code --help} says of each command, apart from the tools, which have their own page.
 */
final class CommandsPage {
  private static final List<String> HEADER = List.of("Flag", "");
  private static final Set<String> COMMON = Set.of("--bootstrap", "--kafka-config", "--namespace");

  private CommandsPage() {}

  static String text() {
    List<CommandSpec> commands =
        Weir.commandLine(Weir.class).getSubcommands().values().stream()
            .flatMap(
                each ->
                    each.getSubcommands().isEmpty()
                        ? Stream.of(each)
                        : each.getSubcommands().values().stream())
            .map(CommandLine::getCommandSpec)
            .toList();
    var page = new MarkdownPage("Commands", "the command's annotations");
    page.paragraph(
        """
        Run them with [the launcher](../how-to/deploy.md#install). Each has `--help`, and exits 0 on success, 1 on a failure and 2 on a wrong command line.
        A `TIME` is ISO 8601 (`2027-01-15T08:00:00Z`) or seconds or milliseconds since the epoch. Flags in bold are required.
        `generate` and `verify` have [their own page](../how-to/verify.md). `kafka-tool CLASS` runs one of Kafka's own tools, such as `TopicCommand` or `consumer.ConsoleConsumer`.
        Commands that talk to Kafka, or about a running job, share these:
        """);
    Map<String, List<String>> common = new TreeMap<>();
    commands.forEach(
        each -> flags(each, CommandsPage::isCommon).forEach(row -> common.put(row.get(0), row)));
    page.table(HEADER, List.copyOf(common.values()));
    Map<List<List<String>>, String> firstWith = new HashMap<>();
    for (CommandSpec command : commands) {
      page.heading(command.qualifiedName().replaceFirst("^weir ", ""));
      page.paragraph(
          words(command.usageMessage().description())
              + " "
              + words(command.usageMessage().footer()));
      List<List<String>> flags = flags(command, flag -> !isCommon(flag));
      String twin = flags.size() > 1 ? firstWith.putIfAbsent(flags, command.name()) : null;
      if (twin == null) {
        page.table(HEADER, flags);
      } else {
        page.paragraph("It takes the flags of [`%1$s`](#%1$s).".formatted(twin));
      }
    }
    return page.toString();
  }

  private static boolean isCommon(ArgSpec flag) {
    return flag instanceof OptionSpec option && COMMON.contains(option.longestName());
  }

  private static List<List<String>> flags(CommandSpec command, Predicate<ArgSpec> isWanted) {
    return command.args().stream()
        .filter(flag -> !flag.hidden() && isWanted.test(flag))
        .filter(
            flag ->
                !(flag instanceof OptionSpec option
                    && (option.usageHelp() || option.versionHelp())))
        .sorted(
            Comparator.comparing((ArgSpec flag) -> !isRequired(flag))
                .thenComparing(CommandsPage::synopsis))
        .map(flag -> List.of(synopsis(flag), words(flag.description())))
        .toList();
  }

  private static String synopsis(ArgSpec flag) {
    String name = flag instanceof OptionSpec option ? option.longestName() : "";
    String value = flag.paramLabel() + (flag.splitRegex().isEmpty() ? "" : ",...");
    String written = code((name + " " + (flag.arity().max() > 0 ? value : "")).strip());
    return isRequired(flag) ? "**" + written + "**" : written;
  }

  private static boolean isRequired(ArgSpec flag) {
    return flag.required() && (flag.group() == null || !flag.group().exclusive());
  }

  private static String words(String[] lines) {
    return String.join(" ", lines).replace("%n", " ").replace("%%", "%").replace("*", "\\*");
  }
}
