package dev.weir.gateway.log;

import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.OldData;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.follow.LastEpochs;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Keeps a store up to date with the recounts topic, once the store has the day's results. It has a
 * thread of its own because a recount may have to wait for old rows, and no live result may wait
 * for that.
 */
final class RecountFollower implements RetryingThread.Work {

  private static final long PAUSE_MS = 50;

  /**
   * A long wait, since recounts are rare and not urgent, and each poll costs a small node
   * noticeable CPU.
   */
  private static final long IDLE_MS = 1000;

  private record Seen(ShardResult recount, long atMs) {}

  private final KafkaSettings kafka;
  private final LastEpochs epochs = new LastEpochs();
  private final ResultStore store;
  private final ResultReaderFactory readers;
  private final LongSupplier resultsCompleteAsOfMs;
  private final String topic;
  private final long resumeMs;

  /** For each shard, the recounts that have been read and not yet added. */
  private final List<Queue<Seen>> waiting = new ArrayList<>();

  private volatile long addedAsOfMs;

  // Kept from one attempt to the next.
  private long[] positions;
  private CommittedResultReader resultReader;
  private long reachedEndMs;

  RecountFollower(
      KafkaSettings kafka,
      ResultStore store,
      ResultReaderFactory readers,
      LongSupplier resultsCompleteAsOfMs) {
    this.kafka = kafka;
    this.store = store;
    this.readers = readers;
    this.resumeMs = store.archive().resumeMs();
    this.resultsCompleteAsOfMs = resultsCompleteAsOfMs;
    this.topic = readers.nameOf(ResultTopic.RECOUNTS);
    IntStream.range(0, store.shards()).forEach(shard -> waiting.add(new ArrayDeque<>()));
  }

  @Override
  public void run() throws InterruptedException {
    while (!store.summed()) {
      Thread.sleep(PAUSE_MS);
    }
    try {
      follow();
    } catch (UnknownTopicOrPartitionException | AuthorizationException e) {
      // Totals are still correct without recounts, but their bounds are wider.
      store.expectRecounts(false);
      throw e;
    }
  }

  private void follow() throws InterruptedException {
    if (resultReader == null) {
      positions = start();
      resultReader = readers.open(ResultTopic.RECOUNTS, positions, all -> all.forEach(this::queue));
    }
    try (BatchFollower tail =
            new BatchFollower(kafka, topic, positions, epochs, resultReader::take);
        StragglerNoticeReader notices = readers.openNotices(kafka);
        CorrectionReader corrections = new CorrectionReader(kafka, store, readers, resumeMs)) {
      while (true) {
        RetryingThread.stopIfClosed();
        notices.takeNews();
        store.recountsSettled(resultReader.settledBefore(firstWaitingOffsets()));
        long[] before = positions.clone();
        tail.poll(shard -> waiting.get(shard).isEmpty(), BatchFollower.WAIT_MS);
        for (List<Seen> window = next(tail); !window.isEmpty(); window = next(tail)) {
          add(window.stream().map(Seen::recount).toArray(ShardResult[]::new), window.get(0).atMs);
          window.forEach(seen -> waiting.get(seen.recount.shard()).remove());
        }
        if (reachedEndMs == 0 && tail.completeAsOfMs() > 0) {
          reachedEndMs = BatchFollower.nowMs();
        }
        if (hasAddedThePast()) {
          // Shards may be corrected one at a time, since a window is open until all are.
          corrections.takeNews(each -> add(new ShardResult[] {each}, BatchFollower.nowMs()));
          if (waiting.stream().allMatch(Queue::isEmpty)) {
            addedAsOfMs = tail.completeAsOfMs();
          }
          store.expectRecounts(false);
          Thread.sleep(Arrays.equals(before, positions) ? IDLE_MS : 0);
        }
      }
    }
  }

  /** By {@link BatchFollower#nowMs}, when the store had last been given every recount. */
  long addedAsOfMs() {
    return addedAsOfMs;
  }

  /** Whether the store has every recount that the topic had when it was first read to its end. */
  private boolean hasAddedThePast() {
    return reachedEndMs > 0
        && waiting.stream().flatMap(Queue::stream).allMatch(seen -> seen.atMs > reachedEndMs);
  }

  /** For each shard, where the first recount begins that is still to be read or added. */
  private long[] firstWaitingOffsets() {
    long[] offsets = positions.clone();
    for (int shard = 0; shard < offsets.length; shard++) {
      for (Seen seen : waiting.get(shard)) {
        offsets[shard] = Math.min(offsets[shard], seen.recount.location().firstOffset());
      }
    }
    return offsets;
  }

  private void queue(ShardResult recount) {
    waiting.get(recount.shard()).add(new Seen(recount, BatchFollower.nowMs()));
  }

  /**
   * Every shard's part of the oldest recount, or nothing if a part may still arrive. All parts are
   * written before any is committed, so a shard that has since been read to its end has none to
   * come.
   */
  private List<Seen> next(BatchFollower tail) {
    List<Seen> heads =
        waiting.stream()
            .map(Queue::peek)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingLong(seen -> seen.recount.committedMs()))
            .toList();
    for (int shard = 0; shard < waiting.size() && !heads.isEmpty(); shard++) {
      boolean hasNone =
          tail.completeAsOfMs(shard) > heads.get(0).atMs && resultReader.isIdle(shard);
      if (waiting.get(shard).isEmpty() && !hasNone) {
        return List.of();
      }
    }
    return heads.stream()
        .filter(seen -> isOfSameWindow(seen.recount, heads.get(0).recount))
        .toList();
  }

  private static boolean isOfSameWindow(ShardResult one, ShardResult other) {
    return one.positionMs() == other.positionMs()
        && one.summary().query().equals(other.summary().query());
  }

  /**
   * A recount is written after its window, so those before the horizon matter only if no rollup has
   * them.
   */
  private long[] start() {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      long[] offsets =
          new OffsetsByTime(admin, topic, store.shards()).last(store.horizonMs(), resumeMs);
      ResultsCursor done = store.snapshot().recounts();
      Arrays.setAll(offsets, shard -> Math.max(offsets[shard], done.offset(shard) + 1));
      return offsets;
    }
  }

  private void add(ShardResult[] recount, long seenMs) throws InterruptedException {
    // Its result was committed first, but may not have been read yet.
    while (!OldData.readFor(() -> Arrays.stream(recount).allMatch(store::hasResultOf))
        && resultsCompleteAsOfMs.getAsLong() <= seenMs) {
      Thread.sleep(PAUSE_MS);
    }
    // Amid a window, a recount would leave totals without their quarter's sums until its end.
    while (store.ready() && store.isAmidWindow() && BatchFollower.nowMs() < seenMs + IDLE_MS) {
      Thread.sleep(PAUSE_MS);
    }
    OldData.addRecount(store, recount);
  }
}
