package dev.weir.engine.recount;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.Correction;
import dev.weir.core.compose.Handover;
import dev.weir.core.compose.JobVersions;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.engine.InputSource;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.CompiledJobVersions;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SchemaArchive;
import dev.weir.engine.merge.ResultJson;
import dev.weir.engine.read.InputSourceFactory;
import dev.weir.engine.read.SourcesInput;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.engine.table.PastRows;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.query.table.RowsOfPanes;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes {@link LostRecounts} again from the input, by the nodes' own code, on a command's thread.
 */
public final class RecountRemaker {
  private static final Logger LOG = LoggerFactory.getLogger(RecountRemaker.class);

  private final PastInput input;
  private final JobVersions versions;
  private final long mostBytes = Runtime.getRuntime().maxMemory() / 8;

  private RecountRemaker(PastInput input) {
    this.input = input;
    versions = new CompiledJobVersions(input.history());
  }

  /** Hands over each window's records, as JSON. It warns of any that it cannot make. */
  public static void remake(
      KafkaSettings kafka,
      JobHistory history,
      List<LostRecounts.Lost> windows,
      BiConsumer<LostRecounts.Lost, List<byte[]>> receiver) {
    if (windows.isEmpty()) {
      return;
    }
    JobManifest latest = history.latest();
    SchemaArchive.restore(kafka, history);
    RowsOfPanes.Offer tables = PastRows.offer(kafka, history);
    try (tables;
        Admin admin = ProvenAdmin.of(kafka)) {
      LogClock clock =
          InputSourceFactory.clock(kafka, admin, history.job(latest), latest.byArrival());
      WorkerThread ticking = new WorkerThread("clock", clock, new CompletableFuture<>());
      try {
        clock.awaitTimeToWaitBy();
        var setup = InputSourceContext.ofCommand(kafka, admin, history, latest, clock);
        try (InputSource source = SourcesInput.open(setup, Sources.ALL)) {
          var remaker =
              new RecountRemaker(
                  new PastInput(kafka, admin, setup.history(), clock, source, Runnable::run));
          for (LostRecounts.Lost lost : windows) {
            remaker
                .recordsOf(lost)
                .ifPresentOrElse(
                    records -> receiver.accept(lost, records),
                    () ->
                        LOG.warn(
                            "The damaged recount of {} cannot be made again. Try `weir recount`",
                            Instant.ofEpochMilli(lost.result().startMs())));
          }
        }
      } finally {
        ticking.abandon();
      }
    }
  }

  private Optional<List<byte[]>> recordsOf(LostRecounts.Lost lost) {
    Job job = input.history().get().job(lost.version());
    return lost.result().isOfPlainQuery(job)
        ? ofPlain(lost.result(), lost.version(), job)
        : ofComposed(lost.result(), lost.version());
  }

  private Optional<List<byte[]>> ofPlain(ShardWindowRecord window, JobManifest version, Job job) {
    var handover = new Handover(versions, versions.at(version.firstWindowMs()), window.query());
    var read =
        new LeadInRecount(
            input,
            job,
            window.query(),
            handover,
            window.startMs(),
            window.endMs(),
            mostBytes,
            false);
    if (!read.run(version.firstWindowMs()) || read.hasObstacle()) {
      return Optional.empty();
    }
    Result all = read.result(window.startMs(), window.shard());
    return all.answers().stream()
        .filter(answer -> answer.query().name().equals(window.query()))
        .filter(RecountResultBuilder::isWhole)
        .findAny()
        .map(
            own ->
                ResultJson.records(
                    job, version.shards(), all.withAnswers(List.of(own)), List.of(false)));
  }

  private Optional<List<byte[]>> ofComposed(ShardWindowRecord window, JobManifest version) {
    JobHistory history = input.history().get();
    JobVersions.Version own = versions.at(version.firstWindowMs());
    var again =
        Correction.ofWindow(
            versions, own, window.query(), window.endMs(), history.first().shards(), mostBytes);
    var panes = new LeadInReader(input, mostBytes);
    Supplier<Optional<List<PaneResult>>> next =
        () -> panes.pane(own, window.query(), again.nextPaneMs(), again.untilMs());
    List<ComposedWindow> closed = List.of();
    while (!again.isDone()) {
      Optional<List<PaneResult>> pane = next.get().or(next); // The second time, it reads only one.
      if (pane.isEmpty()) {
        return Optional.empty();
      }
      closed = again.add(pane.get());
    }
    return closed.stream()
        .filter(made -> made.endMs() == window.endMs() && made.unrecountable().isEmpty())
        .findAny()
        .map(made -> ResultJson.composedRecount(history.jobFor(made, version), made));
  }
}
