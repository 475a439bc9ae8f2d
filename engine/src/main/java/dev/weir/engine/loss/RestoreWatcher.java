package dev.weir.engine.loss;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.SetupException;
import dev.weir.core.loss.InputDoubt;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.ProvenEnd;
import dev.weir.kafka.connect.KafkaSilence;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.LeaderOffsetsProbe;
import dev.weir.kafka.probe.RoutineAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToLongFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the node if Kafka goes back in time, as after a restore from a backup. All that the node
 * knows is then of a log that is gone, and Kafka's clients ignore leader epochs below those that
 * they have seen. The sign is the end of the input-ends topic, which grows every second. After a
 * long silence, it is that other records lie before the old end, or that the {@linkplain SeenEpoch
 * leader epoch} of that end stops short of it. If compaction has removed those offsets, the node
 * goes on only if the status topic still has a record that it saw written in that epoch, or the
 * decisions do, which are kept much longer.
 */
public final class RestoreWatcher implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(RestoreWatcher.class);

  private static final long EVERY_MS = 1000;
  private static final long LEAST_REST_MS = 50;
  private static final int ANSWER_MS = 5000;

  /** They are needed only once the status has expired, and any record of the epoch will do. */
  private static final int CHECKS_PER_LOOK_AT_DECISIONS = 30;

  /** No restore is this quick. */
  private static final long RECENT_NS = TimeUnit.SECONDS.toNanos(3);

  private static final long LONGEST_DOUBT_NS = TimeUnit.SECONDS.toNanos(30);

  private final NodeContext context;
  private final TopicPartition partition;
  private final TopicPartition status;
  private final TopicPartition decisions;

  private final IntToLongFunction endOfEpoch;
  private final Optional<RoutineAdmin> routine;

  /** For this step's questions. */
  private Admin admin;

  private final Map<TopicPartition, Future<?>> reading = new HashMap<>();
  private long checks;
  private final OwnWrites writes = new OwnWrites(TimeUnit.NANOSECONDS.toMillis(RECENT_NS));

  private Uuid topicId;
  private long reached;
  private SeenRecords seen = new SeenRecords(this::ask, this::isInLog);
  private SeenEpoch epoch = new SeenEpoch(SeenEpoch.UNKNOWN);
  private volatile boolean isRestored;
  private volatile long checkedNs = System.nanoTime();
  private volatile boolean isAwaited;
  private volatile Thread thread;

  /** Whether Kafka is up, and would not answer the last check. */
  private volatile boolean isRefused;

  /** When {@link #isRuledOut} was first asked since the last check. */
  private volatile long doubtedNs = checkedNs - 1;

  public RestoreWatcher(NodeContext context) {
    this(
        context,
        number -> askEndOfEpoch(context, number),
        Optional.of(new RoutineAdmin(context.kafka(), Duration.ofMillis(EVERY_MS))));
  }

  RestoreWatcher(NodeContext context, IntToLongFunction endOfEpoch) {
    this(context, endOfEpoch, Optional.empty());
  }

  private RestoreWatcher(
      NodeContext context, IntToLongFunction endOfEpoch, Optional<RoutineAdmin> routine) {
    this.context = context;
    this.routine = routine;
    admin = context.admin();
    this.endOfEpoch = endOfEpoch;
    partition = new TopicPartition(context.topics().inputEnds(), 0);
    status = new TopicPartition(context.topics().status(), 0);
    decisions = new TopicPartition(context.topics().decisions(), 0);
  }

  /** Takes the acknowledgement of a record of ends that this node wrote. For any thread. */
  void noteWrite(RecordMetadata written) {
    if (written.topic().equals(partition.topic()) && written.partition() == partition.partition()) {
      writes.add(new OwnWrites.Write(written.offset(), written.timestamp()));
    }
  }

  /** Whether Kafka had not gone back by a time. If that is not known yet, it soon finds out. */
  boolean hasCheckedSince(long timeNs) {
    boolean hasChecked = checkedNs - timeNs >= 0;
    boolean isNews = !hasChecked && !isAwaited;
    isAwaited = !hasChecked;
    if (isNews) {
      LockSupport.unpark(thread);
    }
    return hasChecked;
  }

  /**
   * Whether a loss of input may be put on record. After a restore, all the time since the backup
   * looks lost to this node, though the next will know better. If Kafka gives no answer for long,
   * it says yes, so that results are not held up for ever. For any thread.
   */
  public boolean isRuledOut() {
    long nowNs = System.nanoTime();
    if (isRestored || nowNs - checkedNs < RECENT_NS) {
      return !isRestored;
    }
    if (doubtedNs - checkedNs < 0) {
      doubtedNs = nowNs;
    }
    return nowNs - doubtedNs > LONGEST_DOUBT_NS;
  }

  /** Whether Kafka may have been restored since it last answered the caller. */
  public boolean isPossibleSince(long answeredNs) {
    long nowNs = System.nanoTime();
    return isSuspected()
        || (nowNs - answeredNs > RECENT_NS && nowNs - checkedNs > RECENT_NS && !isRefused);
  }

  /**
   * Whether a new connection may carry what this node has read. Kafka cannot have been restored
   * unless it was silent. For any thread.
   */
  public boolean mayReconnect() {
    long silentUntilNs = KafkaSilence.untilNs();
    return !isRestored
        && (hasCheckedSince(silentUntilNs)
            || isRefused
            || System.nanoTime() - silentUntilNs > LONGEST_DOUBT_NS);
  }

  /** Whether a restore has been found, or a loss has been seen that one might explain. */
  public boolean isSuspected() {
    return isRestored || (doubtedNs - checkedNs >= 0 && !isRuledOut());
  }

  @Override
  public void step() {
    thread = Thread.currentThread();
    long askedNs = System.nanoTime();
    // A shared proof of who leads is too recent for a restore to have come since.
    admin =
        routine
            .filter(any -> isRecent(checkedNs) && !isAwaited)
            .map(RoutineAdmin::admin)
            .orElse(context.admin());
    try {
      List<OwnWrites.Write> written = writes.unchecked();
      isRestored = isRestored || hasGoneBack(written, askedNs);
      writes.forget(written);
      if (isRestored) {
        InputDoubt doubt = recordDoubt();
        throw new SetupException(
            ("Kafka has gone back in time, as after a restore from a backup, so this node must be"
                    + " started again. The time %s is in doubt. %s")
                .formatted(
                    doubt,
                    doubt.advice(context.kafka().bootstrap(), context.topics().namespace())));
      }
      checkedNs = askedNs;
      isRefused = false;
      isAwaited = false;
      noteStatus(askedNs);
    } catch (RetriableException | InterruptException e) {
      LOG.debug("Cannot tell yet whether Kafka has been restored", e);
    } catch (KafkaException e) {
      isRefused = true;
      LOG.warn("Cannot tell whether Kafka has been restored: {}", e.toString());
      WorkerThread.rest(ANSWER_MS);
    }
    WorkerThread.rest(LEAST_REST_MS);
    if (!isAwaited) {
      WorkerThread.rest(EVERY_MS - LEAST_REST_MS);
    }
  }

  private ListOffsetsResultInfo ask(OffsetSpec spec) {
    return await(ask(admin, partition, spec));
  }

  private static KafkaFuture<ListOffsetsResultInfo> ask(
      Admin admin, TopicPartition of, OffsetSpec spec) {
    var options = new ListOffsetsOptions().timeoutMs(ANSWER_MS);
    return admin.listOffsets(Map.of(of, spec), options).partitionResult(of);
  }

  private static long askEndOfEpoch(NodeContext context, int number) {
    try (var leaders = new LeaderOffsetsProbe(context.kafka(), context.topics().inputEnds())) {
      return await(
          leaders
              .prove(Duration.ofMillis(ANSWER_MS))
              .thenCompose(any -> leaders.endOfEpoch(0, number)));
    } catch (KafkaException e) {
      throw e.getCause() instanceof java.util.concurrent.TimeoutException
          ? new TimeoutException("The leader does not say where an epoch ended", e)
          : e;
    }
  }

  private void noteStatus(long askedNs) {
    noteLatest(status, askedNs);
    if (checks++ % CHECKS_PER_LOOK_AT_DECISIONS == 0) {
      noteLatest(decisions, askedNs);
    }
  }

  /** It does not wait, so that a second broker's silence delays no check. */
  private void noteLatest(TopicPartition witness, long askedNs) {
    if (!reading.containsKey(witness) || reading.get(witness).isDone()) {
      SeenEpoch current = epoch;
      reading.put(
          witness,
          ask(
                  current.hasFirstWitness(witness) ? admin : context.admin(),
                  witness,
                  OffsetSpec.maxTimestamp())
              .toCompletionStage()
              .thenAccept(
                  latest -> {
                    // Kafka gives no stamp while the latest record waits for its replicas.
                    if (latest.timestamp() >= 0 && isRecent(askedNs)) {
                      current.witness(witness, latest.timestamp());
                    }
                  })
              .toCompletableFuture());
    }
  }

  /** An answer that comes after a pause may be that of a restored log. */
  private static boolean isRecent(long timeNs) {
    return System.nanoTime() - timeNs <= RECENT_NS;
  }

  /**
   * It records no doubt, since a long silence is the likelier cause. If there was a restore, the
   * next node finds that by the leader epochs.
   */
  private void requireProofOfNoRestore(List<OwnWrites.Write> written, long epochEnd) {
    if (seen.areCompacted()
        && topicId().equals(topicId)
        && !((hasWitness(status) || (hasStatusExpired() && hasWitness(decisions)))
            && written.stream().allMatch(write -> write.offset() < epochEnd || isInLog(write)))) {
      isRestored = true;
      throw new SetupException(
          "Kafka no longer has the records that this node saw before it lost touch, and may have"
              + " been restored from a backup meanwhile. Start this node again.");
    }
  }

  /** The status is the later witness, so its lack counts unless retention explains it. */
  private boolean hasStatusExpired() {
    long oldestMs = await(ask(admin, status, OffsetSpec.forTimestamp(0))).timestamp();
    return oldestMs < 0 || oldestMs > epoch.witnessMs(status);
  }

  private boolean hasWitness(TopicPartition witness) {
    long stampMs = epoch.witnessMs(witness);
    return stampMs >= 0 && SeenRecords.has(spec -> await(ask(admin, witness, spec)), stampMs);
  }

  private boolean hasGoneBack(List<OwnWrites.Write> written, long askedNs) {
    ListOffsetsResultInfo latest = ask(OffsetSpec.latest());
    long end = latest.offset();
    int currentEpoch = latest.leaderEpoch().orElse(SeenEpoch.UNKNOWN);
    boolean wasAway = !isRecent(checkedNs);
    if (wasAway || end < reached) {
      admin = context.admin();
    }
    if (wasAway) {
      written.forEach(write -> reached = Math.max(reached, write.offset() + 1));
    }
    long epochEnd = wasAway ? epoch.endIn(currentEpoch, endOfEpoch) : Long.MAX_VALUE;
    boolean isReplaced = wasAway && (epoch.hasPassed(epochEnd) || seen.areReplaced(written));
    if (topicId == null || end < reached || isReplaced) {
      Uuid id = topicId();
      if (id.equals(topicId)) {
        // That end may be a deposed leader's, which cannot acknowledge a write. But the log may
        // grow back before that write.
        return isReplaced
            || ProvenEnd.ofCompacted(context.kafka(), partition).offset() <= reached
            || seen.areReplaced(written);
      }
      if (topicId != null) {
        context.history().refresh(); // This ends the node if the new topic is another job's.
      }
      topicId = id;
      seen = new SeenRecords(this::ask, this::isInLog);
      epoch = new SeenEpoch(SeenEpoch.UNKNOWN);
      // These may be those of a topic which has just been deleted.
      end = 0;
      currentEpoch = SeenEpoch.UNKNOWN;
    } else if (wasAway) {
      requireProofOfNoRestore(written, epochEnd);
    }
    reached = end;
    epoch = epoch.reach(currentEpoch, end);
    seen.reach(end, () -> isRecent(askedNs));
    return false;
  }

  /** New clients are used, which know no later leader epochs than a restored log's. */
  private boolean isInLog(OwnWrites.Write write) {
    List<Long> stamps = new ArrayList<>();
    try (var reader = new TopicReader(context.kafka().unshared())) {
      RecordSink sink = RecordSink.of(record -> stamps.add(record.timestamp()));
      reader.readRange(partition, write.offset(), write.offset() + 1, sink);
    }
    return stamps.contains(write.stampMs());
  }

  private Uuid topicId() {
    var options = new DescribeTopicsOptions().timeoutMs(ANSWER_MS);
    var found = context.admin().describeTopics(List.of(partition.topic()), options);
    return await(found.allTopicNames()).get(partition.topic()).topicId();
  }

  /**
   * The next node would find this doubt by the leader epochs, unless the backup is one that a build
   * without a watch left. New clients are used, which know no later epochs.
   */
  private InputDoubt recordDoubt() {
    long nowMs = context.clock().nowMs();
    long wholeMs = nowMs - (System.nanoTime() - checkedNs) / 1_000_000;
    try (var topic = new InputEndsTopic(context.kafka().unshared(), context.topics())) {
      topic.catchUp();
      for (InputDoubt known : topic.doubts()) {
        if (known.touches(wholeMs, nowMs)) {
          return known;
        }
      }
      long firstMs = context.history().get().first().firstWindowMs();
      var doubt =
          new InputDoubt(Math.min(wholeMs, topic.ends().watchedMs().orElse(firstMs)), nowMs);
      topic.save(new InputDoubt.Entry(doubt, false));
      return doubt;
    }
  }

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  @Override
  public void finish() {
    routine.ifPresent(RoutineAdmin::close);
  }
}
