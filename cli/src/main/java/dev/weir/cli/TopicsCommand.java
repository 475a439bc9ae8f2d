package dev.weir.cli;

import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.node.JobSetup;
import dev.weir.engine.node.TopicClashes;
import dev.weir.query.JobFile;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "topics",
    description = "Print the commands that make every topic and right that a job will need.",
    sortOptions = false,
    footer =
        "It needs no broker. The output is a shell script for an administrator, whose arguments "
            + "go to each of Kafka's tools. Nodes then need no right to create topics, even for a "
            + "change of the job. Run it again if you add a broker or a source, or add or change a "
            + "table that follows a topic.")
final class TopicsCommand implements Callable<Integer> {
  private static final String HEAD =
      """
      #!/bin/sh
      # The topics and rights of the Weir job '%s'. Run this with Kafka's tools on the PATH, as in
      #   sh THIS_FILE --bootstrap-server HOST:9092 --command-config admin.properties
      # If the cluster refuses a setting, drop it, unless it is cleanup.policy or message.timestamp.type.
      set -e
      """;

  private static final String CLOCKS =
      """

      # A topic on each broker, by which nodes compare the brokers' clocks. Without these, one broker gives the time.
      for broker in $(kafka-broker-api-versions.sh "$@" | sed -n 's/.*(id: \\([0-9]*\\) .*/\\1/p'); do
        %s "$@" || true
      done\
      """;

  private static final String RIGHTS =
      """

      # Rights, for nodes of every role. Leave these out if the cluster has no ACLs.
      # Alter adds partitions as shards and brokers grow, and Delete trims results that gateways have saved.""";

  private static final String OPTIONAL =
      """

      # Optional. With the first, 'weir doctor' can check the brokers. With the second, nodes recover by themselves from a power cut.
      # kafka-acls.sh --add --allow-principal '%1$s' --cluster --operation Describe --operation DescribeConfigs "$@"
      # kafka-acls.sh --add --allow-principal '%1$s' --cluster --operation Alter "$@"\
      """;

  @Spec private CommandSpec command;

  @Option(names = "--job", paramLabel = "FILE", description = "Default: the pacing example.")
  private Path job;

  @Option(
      names = "--principal",
      paramLabel = "NAME",
      description = "Who the nodes log in as. Default: ${DEFAULT-VALUE}.")
  private String principal = "User:weir";

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Of each topic. Default: the cluster's default.")
  private Integer replicas;

  @Override
  public Integer call() {
    if (replicas != null && replicas < 1) {
      throw new SetupException("Make --replicas at least 1.");
    } else if (!principal.matches("\\w+:[^'\\p{Cntrl}]+")) {
      throw new SetupException("Give --principal with its type and no quote, as in User:weir.");
    }
    Job parsed = JobFile.parse(job == null ? JobFile.defaultText() : JobFile.read(job));
    TopicClashes.requireNoneIn(parsed);
    JobSetup setup = new JobSetup(parsed);
    PrintWriter out = command.commandLine().getOut();
    out.println(HEAD.formatted(parsed.namespace()));
    setup
        .topics()
        .forEach(
            its -> out.println(JobSetup.creation(its, Optional.ofNullable(replicas)) + " \"$@\""));
    out.println(CLOCKS.formatted(setup.creationOfClock("broker")));
    out.println(RIGHTS);
    setup.rights().forEach(its -> out.println(its.command(principal) + " \"$@\""));
    out.println(OPTIONAL.formatted(principal));
    return Weir.exitCodeOfAnswer(!out.checkError());
  }
}
