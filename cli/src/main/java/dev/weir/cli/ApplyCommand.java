package dev.weir.cli;

import dev.weir.cli.author.JobTrial;
import dev.weir.cli.author.TableTrial;
import dev.weir.cli.author.TopicSample;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.node.JobChanger;
import dev.weir.engine.node.JobChanger.Seam;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "apply",
    description = "Change a running job from a window boundary on, without restarting its nodes.",
    footer =
        "Give one of --job, --back-to, --raise-format and --list. A new file is tried on "
            + "recent events, and refused if a query would leave out over 1%% more of them than"
            + " it does now.")
final class ApplyCommand implements Callable<Integer> {

  @Mixin private KafkaOptions kafka = new KafkaOptions();
  @Mixin private RunningJobOptions running = new RunningJobOptions();

  @ArgGroup(multiplicity = "1")
  private Change change;

  // Makes a change take effect at once, where it could otherwise wait up to an hour or be refused;
  // the gain was not measured. Off because it cuts the open windows of changed queries short. Turn
  // it on when those windows do not matter. See journal/bugs/gateway/window-cut-by-change.md.
  @Option(
      names = "--cut-windows",
      description = "Do not wait for the open windows of changed or removed queries to end.")
  private boolean cutsWindows;

  // Lets a TUMBLE get another offset under the same name; no gain in speed was measured. Off
  // because
  // a sum of its rows then counts some events twice. Turn it on if nobody adds them up. See
  // journal/bugs/bounds/overlap-at-a-change.md.
  @Option(
      names = "--overlap-windows",
      description = "Let a changed query's first tumbling window overlap its last old one.")
  private boolean overlapsWindows;

  // Applies a file under which a query would lose events that it now uses; no gain in speed was
  // measured. Off because that is nearly always a mistake. Turn it on if producers change at the
  // same
  // time. See journal/experiments/queries/trying-a-job.md.
  @Option(
      names = "--force",
      description = "Apply it even if a query would leave out recent events that it now uses.")
  private boolean isForced;

  private static final class Change {
    @Option(
        names = "--job",
        paramLabel = "FILE",
        description = "The new job file. It names the namespace itself.")
    private Path file;

    @Option(
        names = "--back-to",
        paramLabel = "VERSION",
        description = "Bring an earlier version's file back, as a new version.")
    private Integer backTo;

    // Reads the job's file as a new one; no gain in speed was measured. Off because a job of format
    // 3 or
    // earlier then counts events that it left out. Turn it on if you want that. See
    // journal/decisions/one-format-runs.md.
    @Option(
        names = "--raise-format",
        description =
            "Upgrade the job now, and read its file as a new one. Nodes upgrade it by themselves, but keep its meaning.")
    private boolean raisesFormat;

    // Shows the versions that --back-to can name. Off because it changes nothing; turn it on to
    // look before a change. No gain was measured; see journal/decisions/changing-a-job.md.
    @Option(names = "--list", description = "Change nothing, and list the job's versions.")
    private boolean lists;
  }

  @Override
  public Integer call() {
    String given = change.file == null ? null : JobFile.read(change.file);
    TopicNames topics =
        given == null
            ? running.topics()
            : JobChanger.topicsOf(given, named -> JobHistory.read(kafka.connect(), named));
    KafkaSettings settings = kafka.connect();
    JobHistory history = RunningJobOptions.history(settings, topics);
    if (change.lists) {
      history.versions().forEach(version -> System.out.println(describe(version)));
      return 0;
    }
    if (given != null && !given.equals(history.latest().jobFile())) {
      JobChanger.requireShards(history, given);
    }
    if (given != null && !isForced && !given.equals(history.latest().jobFile())) {
      Job next = JobFile.parse(given);
      try (TableTrial tables = new TableTrial(settings, next)) {
        tables.report().forEach(System.err::println);
        tryOnRecentEvents(settings, next, history.latest().job());
      }
    }
    String jobFile = given != null ? given : earlierFile(history);
    JobManifest latest = JobChanger.apply(settings, history, jobFile, change.raisesFormat, seam());
    System.out.println(
        (latest.equals(history.latest()) ? "Nothing has changed. " : "") + describe(latest));
    return 0;
  }

  /** It only warns of a new query or field, since producers may not have begun to write it. */
  private static void tryOnRecentEvents(KafkaSettings settings, Job next, Job running) {
    if (next.topic().equals(running.topic())) { // Any other change is refused anyway.
      next.topics().forEach(topic -> tryOn(topic, settings, next, running));
    }
  }

  private static void tryOn(String topic, KafkaSettings settings, Job next, Job running) {
    TopicSample sample;
    try {
      sample = TopicSample.take(settings, topic, TopicSample.USUAL_EVENTS, /* waits= */ false);
    } catch (SetupException | KafkaException e) {
      System.err.println("The job was not tried on recent events: " + e.getMessage());
      return;
    }
    JobTrial trial = new JobTrial(next, sample);
    List<String> worse =
        running.topics().contains(topic) ? worseThan(running, trial, sample) : List.of();
    if (!trial.faults().isEmpty() || !worse.isEmpty()) {
      System.err.println(trial.report());
      trial.faults().forEach(System.err::println);
    }
    if (!worse.isEmpty()) {
      throw new SetupException(
          "Nothing was changed, since %s would leave out events that the running job uses. Mend the file, or add --force."
              .formatted(String.join(" and ", worse)));
    }
  }

  /** A change may be what drops a table that cannot be read, so that must not stop it. */
  private static List<String> worseThan(Job running, JobTrial trial, TopicSample sample) {
    try {
      return trial.queriesWorseThanIn(new JobTrial(running, sample));
    } catch (SetupException | KafkaException e) {
      System.err.println("The job was not compared with the one that runs: " + e.getMessage());
      return List.of();
    }
  }

  private Seam seam() {
    if (cutsWindows) {
      return Seam.CUT;
    }
    return overlapsWindows ? Seam.OVERLAPPING : Seam.EXACT;
  }

  private String earlierFile(JobHistory history) {
    int count = history.versions().size();
    int number = change.raisesFormat ? count : Objects.requireNonNullElse(change.backTo, 0);
    if (number < 1 || number > count) {
      throw new SetupException("Give --back-to a version from 1 to " + count + ".");
    }
    return history.versions().get(number - 1).jobFile();
  }

  private static String describe(JobManifest version) {
    return "Version %d holds from %s, in format %d, with the queries %s."
        .formatted(
            version.jobVersion(),
            Instant.ofEpochMilli(version.firstWindowMs()),
            Math.max(1, version.format()),
            version.job().queries().stream().map(Query::name).toList());
  }
}
