package dev.weir.cli;

import dev.weir.core.job.LateCounter;
import dev.weir.core.job.SetupException;
import dev.weir.engine.HeapShare;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.SavedJob;
import dev.weir.gateway.backup.TotalsFolder;
import dev.weir.gateway.log.TotalsCopier;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.StoreRoom;
import dev.weir.gateway.store.WholeRollups.Tally;
import dev.weir.gateway.table.DiskCache;
import dev.weir.kafka.KafkaSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "totals",
    description = "Back up a job's totals, or move the job to another cluster.",
    subcommands = {TotalsCommand.Save.class, TotalsCommand.Load.class})
final class TotalsCommand {

  @Command(
      name = "save",
      description = "Copy a job's versions and totals to files, up to its newest window.",
      sortOptions = false,
      footer = "It writes nothing to Kafka, and the job may be running or stopped.")
  static final class Save implements Callable<Integer> {
    @Mixin private KafkaOptions kafkaOptions;
    @Mixin private RunningJobOptions jobOptions;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "DIR",
        description = "A folder that is new or empty.")
    private Path folder;

    @Override
    public Integer call() {
      KafkaSettings kafka = kafkaOptions.connect();
      JobHistory history = RunningJobOptions.history(kafka, jobOptions.topics());
      var room =
          new StoreRoom(
              HeapShare.GATEWAY_HISTORY.of(Runtime.getRuntime().maxMemory()),
              DiskCache.in(Path.of(System.getProperty("java.io.tmpdir"))));
      TotalsCopier.Saved saved;
      try {
        saved = new TotalsCopier(kafka, new TotalsFolder(folder)).save(history, room);
      } catch (IOException | UncheckedIOException | KafkaException | UnanswerableException e) {
        throw new SetupException("Nothing is saved in %s: %s".formatted(folder, e), e);
      }
      System.out.printf("Saved %s in %s.%n", describe(saved.job()), folder);
      warn(
          saved.tallies(),
          Tally::missing,
          "have no result, so totals over them stay open. If nodes owe them, save while those run");
      warn(saved.tallies(), Tally::inexact, "are not exact, and cannot be recounted after a move");
      saved.warnings().forEach(warning -> System.err.println("weir: " + warning));
      return 0;
    }

    private static void warn(List<Tally> tallies, ToLongFunction<Tally> count, String what) {
      for (Tally each : tallies.stream().filter(its -> count.applyAsLong(its) > 0).toList()) {
        String query = LateCounter.isName(each.query()) ? "late events" : "'" + each.query() + "'";
        System.err.printf("weir: %d windows of %s %s.%n", count.applyAsLong(each), query, what);
      }
    }
  }

  @Command(
      name = "load",
      description = "Give a cluster a saved job, which its nodes then go on with.",
      sortOptions = false,
      footer =
          "The job's input must exist, and its namespace must be unused. A copy that is damaged or"
              + " partial is refused whole. If a load fails half-way, run it again.")
  static final class Load implements Callable<Integer> {
    @Mixin private KafkaOptions kafkaOptions;

    @Option(
        names = "--from",
        required = true,
        paramLabel = "DIR",
        description = "A folder that `weir totals save` wrote.")
    private Path folder;

    @Option(
        names = "--registry",
        paramLabel = "OLD=NEW",
        description =
            "Read all that comes after the save by another schema registry. It is needed if that one's ids differ.")
    private Map<String, String> registries = new LinkedHashMap<>();

    @Override
    public Integer call() {
      try {
        var copy = new TotalsFolder(folder);
        TotalsFolder.Contents contents = copy.read();
        boolean isNew =
            new TotalsCopier(kafkaOptions.connect(), copy)
                .load(contents, registries, warning -> System.err.println("weir: " + warning));
        System.out.printf(
            isNew
                ? "Loaded %s. Start its nodes. The time from then until they start will be in doubt.%n"
                : "This cluster already has %s, so nothing is changed.%n",
            describe(contents.job()));
        if (isNew && contents.job().hasChangeToCome()) {
          System.err.println("weir: A change of the job had not begun by then. Apply it again.");
        }
        return 0;
      } catch (IOException | UncheckedIOException | KafkaException e) {
        throw new SetupException(
            "The load is not finished: %s. Once that is put right, run it again.".formatted(e), e);
      }
    }
  }

  private static String describe(SavedJob job) {
    return "the job '%s' with its totals until %s"
        .formatted(job.namespace(), Instant.ofEpochMilli(job.untilMs()));
  }
}
