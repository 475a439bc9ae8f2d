package dev.weir.gateway.log;

import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.PastResults;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.batch.FetchedBatch;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Makes the readers that fill one store, and keeps the store's versions of the job up with the
 * job's history. For any thread.
 */
final class ResultReaderFactory {

  private static final long LEAST_RECOUNT_BYTES = 100 << 20;

  private final ResultStore store;
  private final JobHistoryFollower history;
  private final ShardResultParser.Wanted wanted;
  private final boolean isUrgent;

  ResultReaderFactory(ResultStore store, JobHistoryFollower history) {
    this(store, history, (query, positionMs, endMs) -> true, false);
  }

  private ResultReaderFactory(
      ResultStore store,
      JobHistoryFollower history,
      ShardResultParser.Wanted wanted,
      boolean isUrgent) {
    this.isUrgent = isUrgent;
    this.store = store;
    this.history = history;
    this.wanted = wanted;
  }

  /**
   * Its readers may leave out the windows that end by a time. A search by time can land far before
   * those that are wanted, if the job began in the past.
   */
  ResultReaderFactory wantingWindowsAfter(long timeMs) {
    return new ResultReaderFactory(
        store, history, (query, positionMs, endMs) -> endMs > timeMs, false);
  }

  /** Its readers may leave out all other windows. */
  ResultReaderFactory wanting(PastResults.Windows some) {
    return new ResultReaderFactory(
        store, history, (query, positionMs, endMs) -> some.has(query, positionMs), false);
  }

  /** Its readers use every core, and more of the heap. There should be only one. */
  ResultReaderFactory urgent() {
    return new ResultReaderFactory(store, history, wanted, true);
  }

  CommittedResultReader open(
      ResultTopic topic, long[] starts, Consumer<List<ShardResult>> onCommit) {
    return new CommittedResultReader(this, topic, starts, onCommit);
  }

  /** For the transaction that begins with a batch; empty if it names no version of the job. */
  Optional<ShardResultParser> parserFor(FetchedBatch batch, ResultTopic topic, int shard) {
    int version = batch.jobVersion();
    if (version > store.versions().count()) {
      history.covering(version);
      catchUp();
    }
    // Mergers limit a result's rows, but a recount can have any number.
    long mostBytes =
        topic != ResultTopic.RESULTS
            ? Math.max(LEAST_RECOUNT_BYTES, store.room().dayBytes() / store.shards())
            : Long.MAX_VALUE;
    return store
        .versions()
        .job(version)
        .map(
            job ->
                new ShardResultParser(job, version, topic, shard, store.room().disk())
                    .limitedTo(mostBytes)
                    .helped(isUrgent)
                    .sortingIn(store.room().heapBytes() / (isUrgent ? 4 : 16) / store.shards())
                    .onTooLarge(store.archive()::noteLoss)
                    .wanting(wanted));
  }

  StragglerNoticeReader openNotices(KafkaSettings kafka) {
    return new StragglerNoticeReader(kafka, store, history);
  }

  /** Tells the store of the versions that the node has heard of. */
  void catchUp() {
    JobHistory known = history.get();
    for (int next = store.versions().count(); next < known.versions().size(); next++) {
      JobManifest version = known.versions().get(next);
      store.addJobVersion(version.jobVersion(), known.outline(version), version.firstWindowMs());
    }
    store.disbelieve(known.unverified());
  }

  String nameOf(ResultTopic topic) {
    TopicNames names = new TopicNames(store.job().namespace());
    return switch (topic) {
      case RESULTS -> names.results();
      case RECOUNTS -> names.recounts();
      case CORRECTIONS -> names.corrections();
    };
  }
}
