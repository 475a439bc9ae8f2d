package dev.weir.kafka.follow;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.Fetcher;
import dev.weir.kafka.log.OffsetRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;

/**
 * Drives a {@link BatchReader} through one of the job's topics, for all that Kafka's consumer hides
 * from a {@link TopicReader}:
 *
 * <ul>
 *   <li>commit markers, whose timestamps say when a result became visible;
 *   <li>a transaction's batches before their marker, so that they are parsed while Kafka commits;
 *   <li>whether a quiet broker is idle or deposed;
 *   <li>other replicas' copies of a damaged batch.
 * </ul>
 *
 * <p>For one thread.
 */
public final class BatchFollower implements AutoCloseable {

  /** How long an idle broker holds a fetch. New records end the wait at once. */
  public static final int WAIT_MS = 500;

  private static final long BACKOFF_MS = 50;

  /**
   * How often it checks who leads, since a deposed leader may be frozen, or may go on answering
   * with no new records.
   */
  private static final long CHECK_LEADERS_MS = 1000;

  /** How long a first read waits for a quorum to confirm who leads. */
  private static final long CONFIRMATION_MS = 3000;

  /** How long it waits for other replicas' copies of a damaged batch. Later results wait too. */
  private static final long COPY_PATIENCE_MS = 5000;

  /** A batch that is damaged on some replicas, and where to go on if it is on all. */
  private record Damage(long offset, long resumeOffset, long foundMs, Set<Node> replicas) {}

  private static final long ORIGIN_NS = System.nanoTime();

  private final BrokerClient brokers;
  private final BatchReader batches;
  private final EndLookup endLookup;
  private final boolean isThorough;
  private final long[] positions;
  private final PartitionEnd[] ends;
  private final Map<Integer, Damage> damages = new HashMap<>();

  private long consultedMs = -CHECK_LEADERS_MS;
  private long provenMs;

  private final Set<Integer> askingLogEnds = new HashSet<>();
  private final Map<Integer, Long> exhaustedMs = new HashMap<>();

  private long firstLeaderMs;
  private long retryMs;
  private long doubtedMs;

  /** Advances {@code positions}, one for each partition, in place. */
  public BatchFollower(
      KafkaSettings kafka, String topic, long[] positions, ObjIntConsumer<FetchedBatch> onBatch) {
    this(kafka, topic, positions, new LastEpochs(), onBatch);
  }

  /** For positions that outlive it, as their epochs then must. */
  public BatchFollower(
      KafkaSettings kafka,
      String topic,
      long[] positions,
      LastEpochs epochs,
      ObjIntConsumer<FetchedBatch> onBatch) {
    this(new BrokerClient(kafka, topic), false, positions, epochs, onBatch);
  }

  /**
   * One that reads only what is committed, and passes over a damaged batch only once every replica
   * has shown it damaged, however long that takes.
   */
  public static BatchFollower thorough(
      KafkaSettings kafka, String topic, long[] positions, ObjIntConsumer<FetchedBatch> onBatch) {
    return new BatchFollower(
        new BrokerClient(kafka, topic), true, positions, new LastEpochs(), onBatch);
  }

  private BatchFollower(
      BrokerClient brokers,
      boolean isThorough,
      long[] positions,
      LastEpochs epochs,
      ObjIntConsumer<FetchedBatch> onBatch) {
    this.brokers = brokers;
    this.isThorough = isThorough;
    Fetcher fetcher = isThorough ? new Fetcher(brokers) : Fetcher.ofOwnTopic(brokers);
    this.batches = new BatchReader(brokers, fetcher, positions, epochs, onBatch);
    this.endLookup = new EndLookup(brokers);
    this.positions = positions;
    this.ends = new PartitionEnd[positions.length];
    Arrays.setAll(ends, partition -> new PartitionEnd());
  }

  /** Above 0, and steady whatever is done to this machine's clock. */
  public static long nowMs() {
    return 1 + (System.nanoTime() - ORIGIN_NS) / 1_000_000;
  }

  /** Asks for more of the wanted partitions, and hands over whatever arrives within a time. */
  public void poll(IntPredicate wanted, long timeoutMs) {
    long nowMs = nowMs();
    if (nowMs < retryMs) {
      brokers.poll(Math.min(timeoutMs, BACKOFF_MS));
      return;
    }
    Map<Node, List<Want>> wants = new HashMap<>();
    for (int partition = 0; partition < positions.length; partition++) {
      Optional<BrokerClient.Leader> leader = brokers.leaderOf(partition);
      if (leader.isPresent() && wanted.test(partition) && isConfirmed(nowMs)) {
        List<Node> sources = sourcesOf(partition, leader.get(), nowMs);
        Want want = batches.want(partition, leader.get());
        sources.forEach(
            source -> wants.computeIfAbsent(source, any -> new ArrayList<>()).add(want));
      }
    }
    wants.forEach(
        (broker, itsWants) ->
            batches.ask(
                broker, itsWants, WAIT_MS, (want, fetched) -> take(broker, want, fetched, nowMs)));
    if (nowMs - doubtedMs >= CHECK_LEADERS_MS) {
      doubtedMs = nowMs;
      brokers.refresh();
    }
    brokers.pollAll(timeoutMs);
  }

  /**
   * Polls one partition from an offset until it has passed another, and gives where it then is.
   *
   * @param patience how long to go on without progress. An answer that is on its way is waited for.
   */
  public long read(int partition, long from, long to, Duration patience) {
    positions[partition] = from;
    return batches.stepTo(
        partition,
        to,
        new Patience(patience)
            .orWhile(() -> nowMs() - firstLeaderMs <= CONFIRMATION_MS + patience.toMillis()),
        () -> poll(each -> each == partition, BACKOFF_MS),
        () -> whyStuck(partition));
  }

  /**
   * Between {@linkplain #read reads}, tests the batch before an offset, or the last of any that
   * came with it. The usual receiver gets none of them.
   */
  public boolean endsWith(
      int partition, long end, Duration patience, Predicate<FetchedBatch> test) {
    boolean[] passes = {false};
    batches.glance(
        batch -> passes[0] = test.test(batch),
        () -> read(partition, Math.max(0, end - 1), end, patience));
    return passes[0];
  }

  private String whyStuck(int partition) {
    String why =
        damages.containsKey(partition)
            ? "is damaged, and a replica that may have it does not answer"
            : "cannot be read";
    return "Offset %d of %s %s."
        .formatted(positions[partition], brokers.partitions().at(partition), why);
  }

  /** Waits for a partition's end, from its leader. */
  public long end(int partition, IsolationLevel level, Duration patience) {
    return endLookup.await(partition, level, patience);
  }

  /** Whom to ask: the leader, or at a damaged batch the replicas that may have a sound copy. */
  private List<Node> sourcesOf(int partition, BrokerClient.Leader leader, long nowMs) {
    Damage damage = damages.get(partition);
    if (damage != null && damage.offset() == positions[partition]) {
      List<Node> others =
          holdersOf(partition, leader)
              .filter(replica -> !damage.replicas().contains(replica))
              .toList();
      if (!others.isEmpty() && (isThorough || nowMs - damage.foundMs() < COPY_PATIENCE_MS)) {
        return others.stream().filter(replica -> !replica.isEmpty()).toList();
      }
      // A result that loses rows is left out, and counts as missing.
      positions[partition] = damage.resumeOffset();
    }
    damages.remove(partition);
    return List.of(leader.node());
  }

  /** The replicas that are waited for. One that is down is an empty node. */
  private Stream<Node> holdersOf(int partition, BrokerClient.Leader leader) {
    return isThorough
        ? brokers.partitionsOf(brokers.partitions().at(partition).topic()).stream()
            .filter(info -> info.partition() == partition)
            .flatMap(info -> Arrays.stream(info.replicas()))
        : leader.inSync().stream().filter(replica -> !replica.isEmpty());
  }

  /**
   * Whether a quorum has confirmed the leader. A new follower may have got all its metadata from a
   * deposed leader, whose log is out of date.
   */
  private boolean isConfirmed(long nowMs) {
    firstLeaderMs = firstLeaderMs == 0 ? nowMs : firstLeaderMs;
    return confirm(nowMs) > 0 || nowMs - firstLeaderMs > CONFIRMATION_MS;
  }

  /**
   * The last time at which it is known to have read every partition to its true end. A leader that
   * is cut off from its cluster goes on answering with no new records, so it is not believed on its
   * own word.
   */
  public long confirmEnds() {
    long nowMs = nowMs();
    long oldestMs = nowMs;
    for (int partition = 0; partition < positions.length; partition++) {
      Optional<BrokerClient.Leader> leader = brokers.leaderOf(partition);
      int epoch = leader.map(BrokerClient.Leader::epoch).orElse(-1);
      long vouchedMs = leader.map(its -> confirm(nowMs)).orElse(0L);
      oldestMs = Math.min(oldestMs, ends[partition].trueAsOfMs(epoch, vouchedMs));
    }
    return oldestMs;
  }

  /**
   * Asks a quorum now and then, which moves the client on from a deposed leader. It says when the
   * last one that answered was asked; 0 if none has.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Without an answer it asks again.
  private long confirm(long nowMs) {
    if (brokers.isOnlyBroker()) {
      return nowMs;
    } else if (nowMs - consultedMs >= CHECK_LEADERS_MS) {
      consultedMs = nowMs;
      brokers
          .proveLeaders(brokers.partitions().at(0).topic())
          .thenRun(() -> provenMs = Math.max(provenMs, nowMs));
    }
    return provenMs;
  }

  private void take(Node broker, Want want, Fetched<FetchedBatch> fetched, long askedAtMs) {
    int partition = want.partition();
    // A follower may lag, so it says nothing of where the log ends.
    boolean isMending =
        damages.containsKey(partition) && damages.get(partition).offset() == want.offset();
    if (!isMending || fetched.outcome() == Outcome.READ) {
      batches.handOver(partition, fetched, Long.MAX_VALUE);
    }
    if (fetched.outcome() != Outcome.READ) {
      retryMs = nowMs() + BACKOFF_MS;
      return;
    }
    if (fetched.endsInCorruption()) {
      long offset = positions[partition];
      var found = new Damage(offset, fetched.resumeOffset(offset), nowMs(), new HashSet<>());
      damages
          .merge(partition, found, (old, any) -> old.offset() == offset ? old : found)
          .replicas()
          .add(broker);
    }
    if (isMending) {
      return;
    }
    if (positions[partition] > want.offset()) {
      ends[partition].grew(want.leaderEpoch());
    }
    if (positions[partition] >= fetched.visibleEnd()) {
      ends[partition].reached(want.leaderEpoch(), askedAtMs);
    }
  }

  /**
   * The last time at which a partition's true leader had nothing that has not been handed over, not
   * even a record that awaits its replicas; 0 at first. Each call asks again.
   */
  public long exhaustedAsOfMs(int partition) {
    Optional<BrokerClient.Leader> leader = brokers.leaderOf(partition);
    if (leader.isPresent() && askingLogEnds.add(partition)) {
      long vouchedMs = confirm(nowMs());
      new OffsetRequests(brokers)
          .logEnds(
              leader.get().node(),
              List.of(new Question(partition, leader.get().epoch(), 0)),
              logEnds -> {
                askingLogEnds.remove(partition);
                if (logEnds.getOrDefault(partition, -1L) == positions[partition]) {
                  exhaustedMs.put(partition, vouchedMs);
                }
              });
    }
    return exhaustedMs.getOrDefault(partition, 0L);
  }

  /** Everything that was committed before this {@link #nowMs} has been handed over; 0 at first. */
  public long completeAsOfMs() {
    return Arrays.stream(ends).mapToLong(PartitionEnd::reachedMs).min().orElseThrow();
  }

  /** The same for one partition. */
  public long completeAsOfMs(int partition) {
    return ends[partition].reachedMs();
  }

  @Override
  public void close() {
    brokers.close();
  }
}
