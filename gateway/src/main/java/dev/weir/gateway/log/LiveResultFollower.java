package dev.weir.gateway.log;

import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.DaySumsSnapshot;
import dev.weir.gateway.store.OldData;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.follow.LastEpochs;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the results topic into a store, on one thread that sleeps in the broker's long poll. It
 * begins near the end, so that a gateway is soon ready. It takes the past from a snapshot if there
 * is one, and leaves the rest to a {@link HistoryBackfill}. Once it has caught up it starts the
 * backfill, the {@link RecountFollower}, the {@link GapSearches} and the {@link SnapshotSaver}.
 */
final class LiveResultFollower implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(LiveResultFollower.class);

  private static final long RECENT_MS = 2 * 60_000;

  private static final long ROLLUPS_APART_MS = 10_000;

  /** Long enough to ride out a change of leader. */
  private static final long STALE_MS = 5000;

  /** For this long after a window, the CPU is left to its subscribers. */
  private static final long DELIVERY_MS = 600;

  /** How often it looks whether other threads have sorted a committed result. */
  private static final long SORTING_MS = 5;

  private final KafkaSettings kafka;
  private final LastEpochs epochs = new LastEpochs();
  private final ResultTopicIds origin;
  private final TopicNames topics;
  private final ResultStore store;

  /** The log's clock, by which it saves and deletes. Empty if it only reads. */
  private final Optional<LongSupplier> savingClock;

  private final DoubleSupplier rebuildCpus;
  private final Runnable onWindow;
  private final ResultReaderFactory readers;
  private final RollupTopics rollups;
  private final int firstShards;
  private final RepeatedFailure failures = new RepeatedFailure("The gateway cannot read results");
  private final RetryingThread following =
      new RetryingThread("weir-results", failures, this::follow);

  private final List<RetryingThread> others = new CopyOnWriteArrayList<>();

  private volatile RetryingThread recounts;
  private volatile SnapshotSaver saver;
  private volatile long lastWindowAtMs;

  // The last times at which the store had every committed result, and at which the gateway had
  // read to the end of a log whose leaders still led.
  private volatile long addedAsOfMs;
  private volatile long currentAsOfMs;

  // Owned by the thread, and kept from one attempt to the next.
  private SnapshotTopic sums;
  private boolean restored;
  private Start start;
  private CommittedResultReader resultReader;
  private long[] positions;
  private long firstAtEndMs;
  private boolean hasCaughtUp;

  /** Where following began, the time for which that was found, and whether anything is older. */
  private static final class Start {
    final long timeMs;
    final long[] offsets;
    final boolean hasPast;

    /** A fresh snapshot knows where its newest window is, and nothing before that is needed. */
    Start(OffsetsByTime results, ResultStore store, boolean restored) {
      long recentMs = results.newestMs() - RECENT_MS;
      long[] recent = results.at(recentMs);
      long summedMs = restored ? store.newestSummedMs() : 0;
      long[] summed = restored ? store.firstOffsets(summedMs) : recent;
      boolean fresh =
          restored && IntStream.range(0, recent.length).allMatch(s -> summed[s] >= recent[s]);
      timeMs = fresh ? summedMs : recentMs;
      offsets = fresh ? summed : recent;
      hasPast = !Arrays.equals(offsets, results.earliest());
    }
  }

  /** Calls {@code onWindow} whenever a window has been completed. */
  LiveResultFollower(
      KafkaSettings kafka,
      ResultTopicIds origin,
      ResultStore store,
      JobHistoryFollower history,
      Optional<LongSupplier> savingClock,
      DoubleSupplier rebuildCpus,
      Runnable onWindow) {
    this.kafka = kafka;
    this.origin = origin;
    this.topics = new TopicNames(store.job().namespace());
    this.store = store;
    readers = new ResultReaderFactory(store, history);

    rollups = new RollupTopics(kafka, topics, history.get().first().id());
    firstShards = history.get().versions().get(0).shards();
    this.savingClock = savingClock;
    this.rebuildCpus = rebuildCpus;
    this.onWindow = onWindow;
  }

  void start() {
    store.follow(origin.resultsId());
    store.expectRecounts(true);
    store.archive().expectSearch(true);
    store.readOldRowsFrom(new KafkaEvictedRowReader(kafka, store.shards(), readers));
    store.archive().readFrom(rollups);
    following.start();
    run("weir-merges", RetryingThread.undying(this::tidy));
  }

  /** Whether the store was lately seen to hold the end of the results topic. */
  boolean current() {
    return currentAsOfMs > 0 && BatchFollower.nowMs() - currentAsOfMs < STALE_MS;
  }

  /** Whether results or recounts were to be read at an offset that their topic does not have. */
  boolean isOutOfRange() {
    return following.wasOutOfRange() || (recounts != null && recounts.wasOutOfRange());
  }

  private void follow() throws InterruptedException {

    try (Admin admin = ProvenAdmin.of(kafka)) {
      readers.catchUp();
      if (sums == null) {
        restore(admin);
      }
      if (start == null) {
        start =
            new Start(new OffsetsByTime(admin, topics.results(), store.shards()), store, restored);
        positions = start.offsets.clone();
        resultReader = readers.urgent().open(ResultTopic.RESULTS, positions, this::add);
      }
    }
    try (BatchFollower results =
        new BatchFollower(kafka, topics.results(), positions, epochs, resultReader::take)) {
      while (true) {
        RetryingThread.stopIfClosed();
        boolean isSorting = resultReader.releaseSorted();
        results.poll(shard -> true, isSorting ? SORTING_MS : BatchFollower.WAIT_MS);
        noteProgress(results);

        readers.catchUp();
      }
    }
  }

  /** A merge may take seconds, for which no result may wait. */
  private void tidy() throws InterruptedException {
    while (true) {
      Thread.sleep(BatchFollower.WAIT_MS);
      if (BatchFollower.nowMs() - lastWindowAtMs > DELIVERY_MS) {
        store.tidy();
      }
    }
  }

  private void noteProgress(BatchFollower results) {
    resultReader.expireReceipts(results);
    store.resultsSettled(resultReader.settledBefore(positions));
    long completeAsOfMs = results.completeAsOfMs();
    if (completeAsOfMs > 0) {
      failures.succeeded();
      firstAtEndMs = firstAtEndMs == 0 ? BatchFollower.nowMs() : firstAtEndMs;
    }
    long awaitingSinceMs = resultReader.awaitingSinceMs();
    if (!hasCaughtUp) {
      if (firstAtEndMs == 0 || awaitingSinceMs <= firstAtEndMs) {
        return;
      }
      caughtUp();
      hasCaughtUp = true;
    }
    if (!resultReader.holdsAny()) {
      addedAsOfMs = Math.max(addedAsOfMs, completeAsOfMs);
    }
    currentAsOfMs = Math.max(currentAsOfMs, Math.min(results.confirmEnds(), awaitingSinceMs));
  }

  private void restore(Admin admin) {
    long beganMs = BatchFollower.nowMs();
    try {
      store.archive().setWritten(rollups.readIndexInto(store.archive()));
    } catch (AuthorizationException e) {
      LOG.warn("Let this gateway read {}, or its totals reach back only a day", topics.rollups());
    }
    SnapshotTopic topic = new SnapshotTopic(rollups, origin, store, firstShards);
    Optional<DaySumsSnapshot> snapshot = topic.load(admin);
    snapshot.ifPresent(store::restore);
    store.archive().takeNewerRollups();
    restored = snapshot.isPresent();
    sums = topic;
    if (restored) {
      LOG.info(
          "Loaded the day's sums from {} in {} ms", topics.sums(), BatchFollower.nowMs() - beganMs);
    }
  }

  private void add(List<ShardResult> committed) {
    boolean completed = false;
    for (ShardResult result : committed) {
      completed |= OldData.readFor(() -> store.add(result));
    }
    if (completed) {
      lastWindowAtMs = BatchFollower.nowMs();
      onWindow.run();
    }
  }

  private void caughtUp() {
    store.loaded(resultReader.wholeAfter(), start.hasPast ? start.timeMs : 0);
    if (!store.summed()) {
      LOG.info(
          "No gateway has saved the day's sums lately, so this one must read old results before it"
              + " is ready. That is quickest with --roles gateway.");
    }
    if (start.hasPast) {
      run(
          "weir-rebuild",
          new HistoryBackfill(kafka, store, readers, rebuildCpus, start.offsets, start.timeMs));
    }
    var recounted = new RecountFollower(kafka, store, readers, () -> addedAsOfMs);
    recounts = run("weir-recounts", recounted);
    LongSupplier allAddedAsOfMs = () -> Math.min(addedAsOfMs, recounted.addedAsOfMs());
    var past = new KafkaPastResults(kafka, store.shards(), readers, new CpuShare(rebuildCpus));
    run("weir-gaps", RetryingThread.undying(new GapSearches(store, past)));
    run("weir-runs", this::mergeRuns);
    savingClock.ifPresentOrElse(
        clock -> startSaving(clock, allAddedAsOfMs),
        () -> run("weir-rollups", this::followRollups));
  }

  private void startSaving(LongSupplier clock, LongSupplier allAddedAsOfMs) {
    saver = new SnapshotSaver(store, sums, rollups, clock, allAddedAsOfMs);
    run("weir-saver", RetryingThread.undying(saver));
    var expiry =
        new ExpiryWatch(
            kafka,
            store,
            new KafkaPastResults(kafka, store.shards(), readers, new CpuShare(rebuildCpus)),
            clock,
            allAddedAsOfMs);
    run("weir-expiry", RetryingThread.undying(expiry));
  }

  /** It may let go of old sums only once it knows that they are saved. */
  private void followRollups() throws InterruptedException {
    while (true) {
      Thread.sleep(ROLLUPS_APART_MS);
      store.archive().setWritten(rollups.readIndexInto(store.archive()));
    }
  }

  private void mergeRuns() throws InterruptedException {
    while (true) {
      Thread.sleep(store.ready() && store.totals().mergeNextRun() ? 0 : BatchFollower.WAIT_MS);
    }
  }

  private RetryingThread run(String name, RetryingThread.Work work) {
    RetryingThread thread = new RetryingThread(name, work);
    others.add(thread);
    thread.start();
    return thread;
  }

  /** See {@link SnapshotSaver#finish}. It does not wait for a Kafka that is out of reach. */
  void saveLastRollups() throws InterruptedException {
    if (saver != null && store.ready() && current()) {
      saver.finish();
    }
  }

  /** Returns once nothing will touch the store again. */
  void stop() throws InterruptedException {
    following.stop();
    for (RetryingThread other : others) {
      other.stop();
    }
  }

  @Override
  public void close() {
    following.close();
    others.forEach(RetryingThread::close);
  }
}
