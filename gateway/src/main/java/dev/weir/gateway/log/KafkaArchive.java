package dev.weir.gateway.log;

import dev.weir.core.job.Job;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.engine.log.Batch;
import dev.weir.gateway.store.Archive;
import dev.weir.gateway.store.Location;
import dev.weir.gateway.store.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads single results and recounts again, at their offsets in their topics. */
record KafkaArchive(KafkaSettings kafka, Job job, int shards, Groups groups) implements Archive {

  private static final long PATIENCE_MS = 10_000;

  @Override
  public void read(List<Location> wanted, Consumer<Result> found) {
    for (boolean recounts : List.of(false, true)) {
      List<Location> here = wanted.stream().filter(each -> each.recount() == recounts).toList();
      if (!here.isEmpty()) {
        new Pass(recounts, here, found).run();
      }
    }
  }

  /** One pass through one topic, which parses only the records that are wanted. */
  private final class Pass {

    private final boolean recounts;
    private final long[] positions = new long[shards];
    private final Loader loader;

    /** For each shard, by last offset. */
    private final List<NavigableMap<Long, Location>> wanted = new ArrayList<>();

    private long progressMs = Tail.nowMs();

    Pass(boolean recounts, List<Location> locations, Consumer<Result> found) {
      this.recounts = recounts;
      IntStream.range(0, shards).forEach(shard -> wanted.add(new TreeMap<>()));
      locations.forEach(each -> wanted.get(each.shard()).put(each.lastOffset(), each));
      loader = new Loader(job, recounts, groups, positions, results -> results.forEach(found));
    }

    void run() {
      Topics topics = new Topics(job.namespace());
      String topic = recounts ? topics.recounts() : topics.results();
      try (Tail tail = new Tail(kafka, topic, positions, this::take)) {
        while (IntStream.range(0, shards).anyMatch(this::unfinished)) {
          if (Tail.nowMs() - progressMs > PATIENCE_MS) {
            throw new TimeoutException("No answer from the leader of " + topic);
          }
          Arrays.setAll(positions, this::skipAhead);
          tail.poll(this::unfinished, Tail.WAIT_MS);
        }
      } catch (OffsetOutOfRangeException deleted) {
        // The caller sees what it did not get.
      }
    }

    /** Rows that have been read wait for their commit marker, which must not be skipped. */
    private boolean unfinished(int shard) {
      return wanted.get(shard).ceilingKey(positions[shard]) != null || !loader.isIdle(shard);
    }

    private long skipAhead(int shard) {
      var next = wanted.get(shard).ceilingEntry(positions[shard]);
      return next == null || !loader.isIdle(shard)
          ? positions[shard]
          : Math.max(positions[shard], next.getValue().firstOffset());
    }

    private void take(Batch batch, int shard) {
      progressMs = Tail.nowMs();
      if (batch.isMarker() || overlaps(shard, batch.baseOffset(), batch.nextOffset())) {
        loader.take(batch, shard, offset -> overlaps(shard, offset, offset + 1));
      }
    }

    private boolean overlaps(int shard, long fromOffset, long toOffset) {
      var next = wanted.get(shard).ceilingEntry(fromOffset);
      return next != null && next.getValue().firstOffset() < toOffset;
    }
  }
}
