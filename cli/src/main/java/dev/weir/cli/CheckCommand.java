package dev.weir.cli;

import dev.weir.cli.author.BlocksAdvice;
import dev.weir.cli.author.JobExplanation;
import dev.weir.cli.author.JobTrial;
import dev.weir.cli.author.LaneAdvice;
import dev.weir.cli.author.TableTrial;
import dev.weir.cli.author.TopicSample;
import dev.weir.core.job.Job;
import dev.weir.engine.node.TopicClashes;
import dev.weir.query.JobFile;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = "Check a job file, and say how each measure will be sampled and bounded.",
    footer =
        "It needs no broker. With --bootstrap it also tries about 2,000 recent events, "
            + "and prints each field's share of invalid, absent and late values. It then exits "
            + "1 if a query would leave out over 1%%, a field is never found, or the topic is "
            + "empty. If producers stamp the topic, their own delay is not seen.")
final class CheckCommand implements Callable<Integer> {

  @Spec private CommandSpec command;

  @Option(names = "--job", paramLabel = "FILE", description = "Default: the pacing example.")
  private Path job;

  /** Null unless the job is to be tried on its topic's latest events. */
  @ArgGroup(exclusive = false, heading = "To try the job on its topic's latest events too:%n")
  private KafkaOptions kafka;

  @Override
  public Integer call() {
    String text = job == null ? JobFile.defaultText() : JobFile.read(job);
    Job parsed = JobFile.parse(text);
    TopicClashes.requireNoneIn(parsed);
    PrintWriter out = command.commandLine().getOut();
    out.println(JobExplanation.of(parsed));
    if (kafka == null) {
      return 0;
    }
    try (TableTrial tables = new TableTrial(kafka.connect(), parsed)) {
      tables.report().forEach(out::println);
      return tryOnEvents(parsed, out);
    }
  }

  private int tryOnEvents(Job parsed, PrintWriter out) {
    boolean suits = true;
    for (String topic : parsed.topics()) {
      var sample =
          TopicSample.take(kafka.connect(), topic, TopicSample.USUAL_EVENTS, /* waits= */ true);
      JobTrial trial = new JobTrial(parsed, sample);
      out.println("\n" + trial.report());
      trial.faults().forEach(out::println);
      BlocksAdvice.after(trial, parsed, kafka.connect(), topic).forEach(out::println);
      LaneAdvice.after(parsed, kafka.connect(), parsed.topics().indexOf(topic))
          .forEach(out::println);
      suits &= trial.faults().isEmpty();
    }
    return suits ? 0 : 1;
  }
}
