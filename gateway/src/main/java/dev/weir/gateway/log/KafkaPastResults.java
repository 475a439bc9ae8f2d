package dev.weir.gateway.log;

import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.PastResults;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.InterruptException;

/** Reads a topic of results forward from a time, on a share of a core. For one thread. */
record KafkaPastResults(KafkaSettings kafka, int shards, ResultReaderFactory readers, CpuShare cpu)
    implements PastResults {
  @Override
  public void read(
      ResultTopic topic, long sinceMs, Windows wanted, Predicate<ShardResult> receiver) {
    long[] positions;
    long[] ends;
    try (Admin admin = ProvenAdmin.of(kafka)) {
      OffsetsByTime offsets = new OffsetsByTime(admin, readers.nameOf(topic), shards);
      positions = offsets.at(sinceMs);
      ends = offsets.ends();
    }
    Queue<ShardResult> found = new ArrayDeque<>();
    CommittedResultReader reader = readers.wanting(wanted).open(topic, positions, found::addAll);
    IntPredicate unfinished = shard -> positions[shard] < ends[shard] || !reader.isIdle(shard);
    try (var tail =
        new BatchFollower(
            kafka,
            readers.nameOf(topic),
            positions,
            (batch, shard) -> {
              reader.take(batch, shard);
              cpu.rest();
            })) {
      while (IntStream.range(0, shards).anyMatch(unfinished)) {
        if (Thread.interrupted()) {
          throw new InterruptException("The gateway is stopping");
        }
        tail.poll(unfinished, BatchFollower.WAIT_MS);
        reader.expireReceipts(tail);
        while (!found.isEmpty()) {
          if (!receiver.test(found.remove())) {
            return;
          }
        }
      }
    }
  }
}
