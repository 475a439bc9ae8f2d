package dev.weir.lab.faults;

import static dev.weir.lab.faults.FaultSequence.WINDOW_MS;

import dev.weir.core.job.Job;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.replay.Replay;
import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.faults.judge.WindowReplayOutcome;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.tools.verify.Verifier;
import dev.weir.tools.verify.audit.Audit;
import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.WindowRange;
import dev.weir.tools.verify.truth.WindowTruth;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the truth and runs {@code replay} a little behind the live window, and deletes the input
 * that both have finished with. A run at peak writes several gigabytes a minute, so it cannot all
 * be kept to the end. The exact answers are kept, and every result is audited at the end.
 */
final class RollingVerifier {

  private static final Logger LOG = LoggerFactory.getLogger(RollingVerifier.class);

  /** So long after a window's end, no broker's clock or backlog can add to it. */
  private static final long SETTLED_MS = 10_000;

  private static final Duration RECOUNT_PATIENCE = Duration.ofMinutes(5);

  private final KafkaSettings kafka;
  private final Job job;
  private final JobManifest manifest;
  private final ResultsTopicObserver client;
  private final LoadSourceWithTruth load;
  private final NavigableMap<Long, WindowTruth> truth = new TreeMap<>();
  private final Map<Long, WindowReplayOutcome> replays = new HashMap<>();

  /** A replay that waits for dead brokers must not fill the common pool, which restarts need. */
  private final ForkJoinPool replayers = new ForkJoinPool(3);

  private Set<Integer> partitions = Set.of();
  private AckOutcomeCounts acks = AckOutcomeCounts.NONE;
  private long countedToMs;
  private long replayedToMs;
  private long freedBeforeMs;
  private volatile long deletedByFaultBeforeMs;

  RollingVerifier(
      KafkaSettings kafka,
      Job job,
      JobManifest manifest,
      ResultsTopicObserver client,
      LoadSourceWithTruth load) {
    this.kafka = kafka;
    this.job = job;
    this.manifest = manifest;
    this.client = client;
    this.load = load;
    countedToMs = manifest.firstWindowMs();
    replayedToMs = manifest.firstWindowMs();
  }

  /** May throw while brokers are in trouble, and can then be called again. */
  synchronized void keepUp() {
    count(job.windowOf(System.currentTimeMillis() - SETTLED_MS), false);
    replay(countedToMs);
  }

  synchronized void freeDisk() {
    freedBeforeMs = Math.min(countedToMs, replayedToMs) - WINDOW_MS / 2;
    Map<TopicPartition, Long> ends = offsetsAt(freedBeforeMs);
    ends.replaceAll((each, end) -> Math.min(end, load.uncheckedFrom(each.partition())));
    delete(ends);
  }

  /** Notes that a fault has destroyed input of the windows that start before a time. */
  void excuseReplayBefore(long timeMs) {
    deletedByFaultBeforeMs = timeMs;
  }

  /** Replays every window once more: a log that has changed since must not give other rows. */
  synchronized void replayAgain() {
    Comparison comparison = compare(manifest.firstWindowMs(), replayedToMs);
    comparison.outcomes.values().removeIf(outcome -> outcome == WindowReplayOutcome.INPUT_DELETED);
    comparison
        .outcomes
        .keySet()
        .removeIf(windowMs -> replayed(windowMs) == WindowReplayOutcome.DIFFERENT);
    replays.putAll(comparison.outcomes);
  }

  /** Deletes input whether or not any node has read it, and says how many events that was. */
  synchronized long deleteInputBefore(long timeMs) {
    count(job.windowOf(timeMs) + WINDOW_MS, false);
    replay(countedToMs);
    excuseReplayBefore(timeMs);
    Map<TopicPartition, Long> starts = offsetsAt(0);
    Map<TopicPartition, Long> ends = offsetsAt(timeMs);
    delete(ends);
    return ends.keySet().stream()
        .mapToLong(p -> Math.max(0, ends.get(p) - 1 - starts.get(p)))
        .sum();
  }

  /**
   * Call once the input has ended and the results are in.
   *
   * @param awaitRecounts whether to demand every recount that is due
   * @param operated whether an operator may have destroyed any window's input
   */
  synchronized AuditReport finish(long toMs, boolean awaitRecounts, boolean operated)
      throws InterruptedException {
    count(toMs, true);
    WindowRange span = new WindowRange(manifest.firstWindowMs(), toMs);
    long destroyedBeforeMs = operated ? toMs : Math.max(freedBeforeMs, deletedByFaultBeforeMs);
    var recounts = new Verifier.RecountsOwed(RECOUNT_PATIENCE, destroyedBeforeMs);
    return verifier(kafka, job, span, Optional.of(recounts).filter(owed -> awaitRecounts))
        .audit(List.of(new InputCensus(partitions, span, span.fromMs(), truth, acks)));
  }

  synchronized NavigableMap<Long, WindowTruth> truth() {
    return new TreeMap<>(truth);
  }

  synchronized WindowReplayOutcome replayed(long windowMs) {
    return replays.getOrDefault(windowMs, WindowReplayOutcome.ABSENT);
  }

  private void count(long toMs, boolean isLast) {
    if (toMs <= countedToMs && !isLast) {
      return;
    }
    try {
      InputCensus census = load.count(new WindowRange(countedToMs, toMs), isLast);
      truth.putAll(census.windows());
      partitions = census.partitions();
      acks = acks.plus(census.acks());
      countedToMs = toMs;
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  static Verifier verifier(KafkaSettings kafka, Job job, WindowRange span) {
    return verifier(kafka, job, span, Optional.empty());
  }

  private static Verifier verifier(
      KafkaSettings kafka, Job job, WindowRange span, Optional<Verifier.RecountsOwed> recounts) {
    return new Verifier(
        kafka,
        job,
        new Verifier.Options(
            Optional.empty(),
            OptionalLong.of(span.fromMs()),
            OptionalLong.of(span.toMs()),
            Audit.Scope.EVERYTHING,
            Duration.ZERO,
            recounts));
  }

  synchronized void replay(long limitMs) {
    long toMs = replayedToMs;
    while (toMs < limitMs && client.has(toMs)) {
      toMs += WINDOW_MS;
    }
    if (toMs > replayedToMs) {
      Comparison comparison = compare(replayedToMs, toMs);
      // A decision can become visible a moment after its result does. Next time, then.
      for (; replayedToMs < toMs && comparison.isDone(replayedToMs); replayedToMs += WINDOW_MS) {
        replays.put(replayedToMs, comparison.outcomes.get(replayedToMs));
      }
    }
  }

  private Comparison compare(long fromMs, long toMs) {
    Comparison comparison = new Comparison();
    replayers
        .submit(() -> Replay.run(kafka, JobHistory.of(manifest, job), fromMs, toMs, comparison))
        .join();
    return comparison;
  }

  /** Compares what a replay makes with what the client got. */
  private final class Comparison implements Replay.Listener {
    final Map<Long, WindowReplayOutcome> outcomes = new HashMap<>();
    final Map<Long, Integer> shards = new HashMap<>();

    @Override
    public void replayed(long windowMs, int shard, List<byte[]> records) {
      shards.merge(windowMs, 1, Integer::sum);
      outcomes.putIfAbsent(windowMs, WindowReplayOutcome.SAME);
      if (!client.got(windowMs, shard, records)) {
        outcomes.put(windowMs, WindowReplayOutcome.DIFFERENT);
      }
    }

    @Override
    public void impossible(long windowMs, String why) {
      LOG.warn("The window at {} cannot be replayed: {}", windowMs, why);
      shards.put(windowMs, manifest.shards());
      outcomes.put(
          windowMs,
          windowMs < deletedByFaultBeforeMs
              ? WindowReplayOutcome.INPUT_DELETED
              : WindowReplayOutcome.ABSENT);
    }

    boolean isDone(long windowMs) {
      return shards.getOrDefault(windowMs, 0) >= manifest.shards();
    }
  }

  private Map<TopicPartition, Long> offsetsAt(long timeMs) {
    return offsetsAt(kafka, job.topic(), timeMs);
  }

  /** In each partition, the first offset at or after a time, or else the end. */
  static Map<TopicPartition, Long> offsetsAt(KafkaSettings kafka, String topic, long timeMs) {
    try (var consumer = kafka.consumer(Map.of("default.api.timeout.ms", 10_000))) {
      Map<TopicPartition, Long> times =
          consumer.partitionsFor(topic).stream()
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
    Map<TopicPartition, Long> doomed = new HashMap<>(before);
    doomed.replaceAll((partition, end) -> Math.max(0, end - 1));
    try (TopicAdmin admin = new TopicAdmin(kafka)) {
      admin.deleteBefore(doomed);
    }
  }
}
