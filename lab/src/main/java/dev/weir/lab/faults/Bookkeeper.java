package dev.weir.lab.faults;

import static dev.weir.lab.faults.Track.WINDOW_MS;

import dev.weir.core.job.Job;
import dev.weir.engine.Charter;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Replies;
import dev.weir.engine.replay.Replay;
import dev.weir.lab.Part;
import dev.weir.lab.faults.judge.Replayed;
import dev.weir.lab.generate.AckedRange;
import dev.weir.lab.verify.Verifier;
import dev.weir.lab.verify.audit.Audit;
import dev.weir.lab.verify.audit.Report;
import dev.weir.lab.verify.truth.AckTally;
import dev.weir.lab.verify.truth.Census;
import dev.weir.lab.verify.truth.Span;
import dev.weir.lab.verify.truth.WindowTruth;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Runs {@code verify}'s census and {@code replay} a little behind the live window, and deletes the
 * input that both have finished with. A run at peak writes several gigabytes a minute, so it cannot
 * all be kept to the end. The exact answers are kept, and every result is audited at the end.
 */
final class Bookkeeper {

  /** So long after a window's end, no broker's clock or backlog can add to it. */
  private static final long SETTLED_MS = 10_000;

  /** Enough to keep up with a burst, and few enough to leave the cluster its CPU. */
  private static final int THREADS = 3;

  private final KafkaSettings kafka;
  private final Job job;
  private final Charter charter;
  private final Client client;
  private final Path ackFile;
  private final NavigableMap<Long, WindowTruth> truth = new TreeMap<>();
  private final Set<AckedRange> checked = new HashSet<>();
  private final Map<Long, Replayed> replays = new HashMap<>();

  private Set<Integer> partitions = Set.of();
  private AckTally acks = AckTally.NONE;
  private long countedToMs;
  private long replayedToMs;
  private long deletedByFaultBeforeMs;

  Bookkeeper(KafkaSettings kafka, Job job, Charter charter, Client client, Path ackFile) {
    this.kafka = kafka;
    this.job = job;
    this.charter = charter;
    this.client = client;
    this.ackFile = ackFile;
    countedToMs = charter.firstWindowMs();
    replayedToMs = charter.firstWindowMs();
  }

  /** May throw while brokers are in trouble, and can then be called again. */
  synchronized void keepUp() {
    count(job.windowOf(System.currentTimeMillis() - SETTLED_MS), false);
    replay(countedToMs);
    delete(offsetsAt(Math.min(countedToMs, replayedToMs) - WINDOW_MS / 2));
  }

  /** Deletes input whether or not any node has read it, and says how many events that was. */
  synchronized long deleteInputBefore(long timeMs) {
    count(job.windowOf(timeMs) + WINDOW_MS, false);
    replay(countedToMs);
    deletedByFaultBeforeMs = timeMs;
    Map<TopicPartition, Long> starts = offsetsAt(0);
    Map<TopicPartition, Long> ends = offsetsAt(timeMs);
    delete(ends);
    return ends.keySet().stream()
        .mapToLong(p -> Math.max(0, ends.get(p) - 1 - starts.get(p)))
        .sum();
  }

  /** Call once the input has ended and the results are in. */
  synchronized Report finish(long toMs) throws InterruptedException {
    count(toMs, true);
    replay(toMs);
    Span span = new Span(charter.firstWindowMs(), toMs);
    return verifier(span).audit(List.of(new Census(partitions, span, span.fromMs(), truth, acks)));
  }

  synchronized NavigableMap<Long, WindowTruth> truth() {
    return new TreeMap<>(truth);
  }

  synchronized Replayed replayed(long windowMs) {
    return replays.getOrDefault(windowMs, Replayed.ABSENT);
  }

  private void count(long toMs, boolean isLast) {
    if (toMs <= countedToMs && !isLast) {
      return;
    }
    Map<TopicPartition, Long> ends = offsetsAt(toMs);
    List<AckedRange> due =
        AckedRange.read(ackFile).stream()
            .filter(range -> !checked.contains(range))
            .filter(
                r -> isLast || r.start() < ends.get(new TopicPartition(job.topic(), r.partition())))
            .toList();
    try {
      Census census = verifier(new Span(countedToMs, toMs)).census(Part.WHOLE, due, THREADS);
      if (census.intactFromMs() > countedToMs) {
        throw new AssertionError("Input was deleted before it was counted, at " + countedToMs);
      }
      truth.putAll(census.windows());
      partitions = census.partitions();
      acks = acks.plus(census.acks());
      checked.addAll(due);
      countedToMs = toMs;
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private Verifier verifier(Span span) {
    return new Verifier(
        kafka,
        job,
        new Verifier.Options(
            Optional.empty(),
            OptionalLong.of(span.fromMs()),
            OptionalLong.of(span.toMs()),
            Audit.Scope.EVERYTHING,
            Duration.ZERO));
  }

  private void replay(long limitMs) {
    long toMs = replayedToMs;
    while (toMs < limitMs && client.has(toMs)) {
      toMs += WINDOW_MS;
    }
    if (toMs > replayedToMs) {
      Comparison comparison = new Comparison();
      try (Replay replay = new Replay(kafka, charter)) {
        replay.run(replayedToMs, toMs, comparison);
      }
      // A decision can become visible a moment after its result does. Next time, then.
      for (; replayedToMs < toMs && comparison.isDone(replayedToMs); replayedToMs += WINDOW_MS) {
        replays.put(replayedToMs, comparison.outcomes.get(replayedToMs));
      }
    }
  }

  /** Compares what a replay makes with what the client got. */
  private final class Comparison implements Replay.Listener {
    final Map<Long, Replayed> outcomes = new HashMap<>();
    final Map<Long, Integer> shards = new HashMap<>();

    @Override
    public void replayed(long windowMs, int shard, List<byte[]> records) {
      shards.merge(windowMs, 1, Integer::sum);
      outcomes.putIfAbsent(windowMs, Replayed.SAME);
      if (!client.got(windowMs, shard, records)) {
        outcomes.put(windowMs, Replayed.DIFFERENT);
      }
    }

    @Override
    public void impossible(long windowMs, String why) {
      shards.put(windowMs, charter.shards());
      outcomes.put(
          windowMs, windowMs < deletedByFaultBeforeMs ? Replayed.INPUT_DELETED : Replayed.ABSENT);
    }

    boolean isDone(long windowMs) {
      return shards.getOrDefault(windowMs, 0) >= charter.shards();
    }
  }

  /** In each partition, the first offset at or after a time, or else the end. */
  private Map<TopicPartition, Long> offsetsAt(long timeMs) {
    try (var consumer = kafka.consumer(Map.of("default.api.timeout.ms", 10_000))) {
      Map<TopicPartition, Long> times =
          consumer.partitionsFor(job.topic()).stream()
              .collect(
                  Collectors.toMap(p -> new TopicPartition(p.topic(), p.partition()), p -> timeMs));
      Map<TopicPartition, Long> offsets = new HashMap<>(consumer.endOffsets(times.keySet()));
      consumer
          .offsetsForTimes(times)
          .forEach(
              (p, found) ->
                  offsets.compute(
                      p, (q, end) -> found == null ? end : Long.valueOf(found.offset())));
      return offsets;
    }
  }

  /** Spares the last of them, which shows that nothing later is gone from an idle partition. */
  private void delete(Map<TopicPartition, Long> before) {
    Map<TopicPartition, RecordsToDelete> doomed = new HashMap<>();
    before.forEach(
        (partition, end) ->
            doomed.put(partition, RecordsToDelete.beforeOffset(Math.max(0, end - 1))));
    try (Admin admin = kafka.admin()) {
      Replies.await(admin.deleteRecords(doomed).all());
    }
  }
}
