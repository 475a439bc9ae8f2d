package dev.weir.gateway.log;

import dev.weir.core.job.SetupException;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.SavedJob;
import dev.weir.engine.node.JobArrival;
import dev.weir.engine.node.JobDeparture;
import dev.weir.gateway.backup.RollupFile;
import dev.weir.gateway.backup.TotalsFolder;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.SavedPart;
import dev.weir.gateway.store.SavedPeriod;
import dev.weir.gateway.store.StoreRoom;
import dev.weir.gateway.store.WholeRollups;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.probe.ProvenAdmin;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.Admin;

/** Does the work of {@code weir totals}: copies a job's rollups between Kafka and a folder. */
public record TotalsCopier(KafkaSettings kafka, TotalsFolder folder) {

  /** Beyond the deadline, it waits this long for the next of the windows that it lacks. */
  private static final long PATIENCE_MS = 10_000;

  private static final long PAUSE_MS = 500;

  /** What a save has written. */
  public record Saved(SavedJob job, List<WholeRollups.Tally> tallies, List<String> warnings) {}

  /** It writes nothing to Kafka, and needs no node. */
  public Saved save(JobHistory known, StoreRoom room) throws IOException {
    var topics = new TopicNames(known.outline(known.latest()).namespace());
    var history = new JobHistoryFollower(kafka, topics, known);
    ResultStore store = ResultStore.of(known, room);
    var readers = new ResultReaderFactory(store, history);
    var past = new KafkaPastResults(kafka, store.shards(), readers, new CpuShare(() -> 1));
    var rollups = new RollupTopics(kafka, topics, known.first().id());
    store.readOldRowsFrom(new KafkaEvictedRowReader(kafka, store.shards(), readers));
    try (RollupFile file = folder.begin();
        StragglerNoticeReader notices = readers.openNotices(kafka)) {
      rollups.readIndexInto(store.archive());
      var whole = new WholeRollups(store, past, file);
      whole.takeCopies(copy(whole.periods(), rollups, room, file), RollupFile::isGone);
      notices.takeNews();
      catchUp(whole, known.outline(known.latest()).deadlineMs() + PATIENCE_MS);
      List<SavedPeriod> periods = whole.finish();
      JobHistory now = history.refresh();
      if (now.at(whole.untilMs() - 1).shards() > store.shards()) {
        throw new SetupException("The job has just gained shards. Run this again.");
      }
      SavedJob job = JobDeparture.read(kafka, now, whole.untilMs());
      List<String> warnings = JobDeparture.warnings(kafka, now, job);
      folder.finish(new TotalsFolder.Contents(job, periods), file);
      return new Saved(job, whole.tallies(), warnings);
    }
  }

  private static List<SavedPeriod> copy(
      List<SavedPeriod> periods, RollupTopics from, StoreRoom room, RollupFile to) {
    Map<SavedPart, SavedPart> copies = new ConcurrentHashMap<>();
    from.read(
        periods.stream().flatMap(each -> each.parts().stream()).distinct().toList(),
        room,
        (part, pieces) -> copies.put(part, to.add(part, pieces)));
    return periods.stream()
        .map(each -> with(each, part -> copies.getOrDefault(part, RollupFile.gone(part))))
        .toList();
  }

  private static SavedPeriod with(SavedPeriod period, UnaryOperator<SavedPart> copy) {
    return period.withParts(period.parts().stream().map(copy).toList());
  }

  /** In a running job, other shards and queries are about to publish what one already has. */
  private static void catchUp(WholeRollups whole, long patienceMs) {
    long fewest = Long.MAX_VALUE;
    long giveUpMs = Long.MAX_VALUE;
    while (fewest > 0 && BatchFollower.nowMs() < giveUpMs) {
      WorkerThread.rest(fewest == Long.MAX_VALUE ? 0 : PAUSE_MS);
      whole.catchUp();
      long missing = whole.tallies().stream().mapToLong(WholeRollups.Tally::missing).sum();
      if (missing < fewest) {
        fewest = missing;
        giveUpMs = BatchFollower.nowMs() + patienceMs;
      }
    }
  }

  /**
   * Says whether it loaded the copy, and false if an earlier load has.
   *
   * @param registries those that take the place of the job's, by the old address
   * @param onWarning hears what the loaded job cannot know
   */
  public boolean load(
      TotalsFolder.Contents contents, Map<String, String> registries, Consumer<String> onWarning)
      throws IOException {
    var topics = new TopicNames(contents.job().namespace());
    try (RollupFile file = folder.rollups();
        Admin admin = ProvenAdmin.of(kafka)) {
      return new JobArrival(kafka, admin, contents.job(), registries)
          .load(
              jobId -> {
                try (var rollups = new RollupTopics(kafka, topics, jobId)) {
                  for (SavedPeriod period : contents.periods()) {
                    rollups.index(with(period, part -> file.copyTo(rollups, part)));
                  }
                }
              },
              onWarning);
    }
  }
}
