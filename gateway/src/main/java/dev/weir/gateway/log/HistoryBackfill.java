package dev.weir.gateway.log;

import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.store.OldData;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.Arrays;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;

/**
 * Loads the results from before a gateway's start into its store, newest first because those are
 * wanted soonest. It reads an hour if a snapshot gave the day's sums, and otherwise the whole day,
 * or back to where the durable rollups end. That is gigabytes of JSON and a reader may share the
 * process, so it uses only a share of one core.
 */
final class HistoryBackfill implements RetryingThread.Work {

  private static final long STEP_MS = 5 * 60_000;

  private final KafkaSettings kafka;
  private final ResultStore store;
  private final ResultReaderFactory readers;
  private final CpuShare cpu;
  private final String topic;
  private final long startMs;
  private final long resumeMs;
  private final long[] positions;

  private CommittedResultReader resultReader;
  private long[] loadedFrom;
  private long loadedFromMs;

  /** Reads backward from offsets, which were found for a time. */
  HistoryBackfill(
      KafkaSettings kafka,
      ResultStore store,
      ResultReaderFactory readers,
      DoubleSupplier cpus,
      long[] from,
      long fromMs) {
    this.kafka = kafka;
    this.store = store;
    this.readers = readers;
    this.cpu = new CpuShare(cpus);
    this.topic = new TopicNames(store.job().namespace()).results();
    this.startMs = fromMs;
    this.resumeMs = Math.min(fromMs, store.archive().resumeMs());
    this.positions = new long[from.length];
    this.loadedFrom = from;
    this.loadedFromMs = fromMs;
  }

  @Override
  public void run() throws InterruptedException {
    try (Admin admin = ProvenAdmin.of(kafka);
        BatchFollower tail = new BatchFollower(kafka, topic, positions, this::take)) {
      OffsetsByTime offsets = new OffsetsByTime(admin, topic, store.shards());
      while (store.rebuilding()) {
        long fromMs = loadedFromMs - STEP_MS;
        boolean summed = store.summed();
        long[] earliest = offsets.earliest();
        long[] from = summed ? store.firstOffsets(fromMs) : offsets.at(fromMs);
        Arrays.setAll(from, s -> Math.max(earliest[s], Math.min(from[s], loadedFrom[s])));
        long reachMs =
            summed ? store.resultHorizonMs() : Math.max(store.horizonMs(), startMs - resumeMs);
        boolean last = fromMs < startMs - reachMs || Arrays.equals(from, earliest);
        System.arraycopy(from, 0, positions, 0, from.length);
        resultReader =
            readers.open(
                ResultTopic.RESULTS,
                from,
                results -> results.forEach(each -> OldData.readFor(() -> store.add(each))));
        while (IntStream.range(0, positions.length).anyMatch(this::unfinished)) {
          RetryingThread.stopIfClosed();
          tail.poll(this::unfinished, BatchFollower.WAIT_MS);
          resultReader.expireReceipts(tail);
        }
        store.loaded(resultReader.wholeAfter(), last ? 0 : fromMs);
        loadedFrom = from;
        loadedFromMs = fromMs;
      }
    }
  }

  /** A step reads up to what is loaded, and on to the end of any transaction that straddles it. */
  private boolean unfinished(int shard) {
    return positions[shard] < loadedFrom[shard] || !resultReader.isIdle(shard);
  }

  private void take(FetchedBatch batch, int shard) {
    if (unfinished(shard)) {
      resultReader.take(batch, shard);
      cpu.rest();
    }
  }
}
