package dev.weir.engine.failover;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.WorkerThread;
import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.probe.ProbeConnection;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionOptions;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.FenceProducersResult;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transactional id by which the writers of one output fence each other. For any thread.
 *
 * <p>Kafka does not flush its transaction log by default, so a power cut can leave a coordinator
 * behind the flushed partitions. It may then have forgotten a transaction that is open there, which
 * this class aborts. Or it may try to end one that the partitions have long passed. They refuse its
 * marker, and nobody can use the id again. So an id has <i>generations</i>, and writers use the
 * last that Kafka knows. The next is begun only on proof that this one is stuck, which fences its
 * writers as surely as a claim would. A commit that the cut has torn is {@linkplain TornCommits
 * completed} before the id is given out again.
 *
 * <p>A takeover has no time to ask, so an answer is kept for a while. A writer with a stale answer
 * only fails to claim, since an id stays stuck until its coordinator is next elected, and usually
 * for a day beyond that.
 */
public final class TransactionalId implements FencedWriter.Id {

  private static final Logger LOG = LoggerFactory.getLogger(TransactionalId.class);

  private static final int GENERATIONS = 16;

  private static final long ASK_EVERY_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long TRUSTED_NS = TimeUnit.SECONDS.toNanos(20);

  private static final int LOOKS_AT_LAST_TRANSACTION = 20;
  private static final long BETWEEN_LOOKS_MS = 100;
  private static final long RECEIPT_MS = 500;

  /** No cluster comes back from a power cut as soon as this. */
  private static final long FRESH_NS = TimeUnit.SECONDS.toNanos(5);

  private static final Executor BACKGROUND =
      Executors.newCachedThreadPool(new DaemonThreads("weir-transactional-ids"));

  private record Answer(String id, long askedNs) {

    boolean isYoungerThan(long ageNs) {
      return System.nanoTime() - askedNs < ageNs;
    }
  }

  private final KafkaSettings kafka;
  private final Admin admin;
  private final List<String> generations;
  private final String probe;
  private final List<TopicPartition> partitions;

  /** Held while the last commit is checked, so that all who need that share one check. */
  private final Object checking = new Object();

  private volatile Runnable afterDisconnect = () -> {};
  private volatile List<TransactionalId> predecessors = List.of();

  /** How many connections had been lost when the last commit was found whole. */
  private volatile double wholeAfterDisconnects = -1;

  /** Those who held that commit then. Null until it has been checked once. */
  private volatile ReplicasSeen seenWhole;

  private volatile Answer answer;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> aborting = CompletableFuture.completedFuture(null);
  private long nextAskNs = System.nanoTime();

  /**
   * Asks Kafka nothing yet.
   *
   * @param name the first generation
   * @param partitions all that its transactions may write to, beginning with their ledger
   */
  public TransactionalId(
      KafkaSettings kafka, Admin admin, String name, Collection<TopicPartition> partitions) {
    this.kafka = kafka;
    this.admin = admin;
    this.partitions = List.copyOf(partitions);
    generations = generationsOf(name);
    probe = WriterIds.sibling(name, "probe");
  }

  private static List<String> generationsOf(String name) {
    return IntStream.range(0, GENERATIONS)
        .mapToObj(n -> n == 0 ? name : WriterIds.sibling(name, Integer.toString(n)))
        .toList();
  }

  /** Fences each generation of some ids that Kafka knows, and shows to this principal. */
  static void fenceUsed(Admin admin, List<String> names) {
    Set<String> used = new HashSet<>();
    await(admin.listTransactions().all()).forEach(each -> used.add(each.transactionalId()));
    List<String> ids =
        names.stream()
            .flatMap(name -> generationsOf(name).stream())
            .filter(used::contains)
            .toList();
    await(admin.fenceProducers(ids).all());
  }

  /** Makes it also mend what a power cut has left open of ids whose work it has taken on. */
  public void succeed(List<TransactionalId> earlier) {
    predecessors = earlier;
  }

  /** The first so many partitions of each of some topics. */
  public static List<TopicPartition> partitionsOf(int count, String... topics) {
    return Stream.of(topics)
        .flatMap(topic -> IntStream.range(0, count).mapToObj(n -> new TopicPartition(topic, n)))
        .toList();
  }

  /** Makes it wait, after a power cut, for what another id was writing to this one's ledger. */
  public TransactionalId after(TransactionalId other) {
    afterDisconnect = () -> other.askIfUncommittedIn(partitions.get(0));
    return this;
  }

  private void askIfUncommittedIn(TopicPartition ledger) {
    boolean hasUncommitted =
        survey(List.of(ledger)).partitions().stream()
            .map(each -> each.tail(0, TornCommits.MOST_OFFSETS_IN_LEDGER))
            .flatMap(tail -> tail.outcomes().values().stream())
            .anyMatch(outcome -> outcome != LabelledPartition.Outcome.COMMITTED);
    if (hasUncommitted) {
      ask();
    }
  }

  /** Asks again in the background, if that is due. Call it often. */
  public synchronized void keepKnown() {
    if (asking.isDone() && System.nanoTime() - nextAskNs >= 0) {
      nextAskNs = System.nanoTime() + ASK_EVERY_NS;
      asking = CompletableFuture.runAsync(this::ask, BACKGROUND); // A failure lets the answer age.
    }
  }

  /**
   * Aborts its transaction, in the background, if that has outlived its timeout. A stock Kafka
   * looks for those only every ten seconds.
   *
   * @param nowMs by the log's clock
   */
  public synchronized void abortIfOverdue(long nowMs) {
    if (aborting.isDone()) {
      aborting = CompletableFuture.runAsync(() -> fenceIfOverdue(current(), nowMs), BACKGROUND);
    }
  }

  /**
   * For an id whose writers have nothing more to publish, so that none would fence one that died in
   * a transaction. It leaves a live writer a moment to end its own.
   */
  public void endLastTransaction() {
    String id = current();
    for (int looks = 1; isOpen(id); looks++) {
      if (looks == LOOKS_AT_LAST_TRANSACTION) {
        fence(id);
        LOG.warn("Aborted the last transaction of {}, whose writer had left it open", id);
        return;
      }
      WorkerThread.rest(BETWEEN_LOOKS_MS);
    }
  }

  /** The same in the background, once another node has had time to begin its last receipt. */
  public CompletableFuture<Void> endLastTransactionSoon() {
    var soon = CompletableFuture.delayedExecutor(RECEIPT_MS, TimeUnit.MILLISECONDS, BACKGROUND);
    return CompletableFuture.runAsync(this::endLastTransaction, soon);
  }

  /** Aborts whatever is open under it, in the background, and so fences its writer. */
  public CompletableFuture<Void> fenceSoon() {
    return CompletableFuture.runAsync(() -> fence(current()), BACKGROUND);
  }

  private boolean isOpen(String id) {
    try {
      return describe(id).state() == TransactionState.ONGOING;
    } catch (TransactionalIdNotFoundException | TransactionalIdAuthorizationException unused) {
      return false;
    }
  }

  private TransactionDescription describe(String id) {
    var options = new DescribeTransactionsOptions().timeoutMs(TransactionSurvey.ANSWER_MS);
    return await(admin.describeTransactions(List.of(id), options).description(id));
  }

  private void fenceIfOverdue(String id, long nowMs) {
    TransactionDescription found = describe(id);
    if (found.state() == TransactionState.ONGOING
        && nowMs - found.transactionStartTimeMs().orElse(nowMs) > found.transactionTimeoutMs()) {
      fence(id);
      LOG.warn("Aborted the transaction of {}, whose writer had left it open", id);
    }
  }

  ClaimFailures newClaimFailures() {
    return new ClaimFailures(admin, generations.get(0));
  }

  /** Whether {@link #current} need not wait. */
  public boolean isKnown() {
    return answerWithin(TRUSTED_NS).isPresent();
  }

  /** The id to use. It waits for Kafka if need be, and throws if that does not answer. */
  @Override
  public String current() {
    return answerWithin(TRUSTED_NS).orElseGet(this::ask);
  }

  /**
   * Does the slow part of {@link #requireCurrent}, if that is owed. A writer calls it before it
   * fences, since a rival who hears of no claim for long fences it in return.
   */
  @Override
  public void prepareToFence() {
    if (answerWithin(FRESH_NS).isEmpty() && disconnects() > wholeAfterDisconnects) {
      ask();
    }
  }

  /**
   * Throws if an id has been replaced. A writer calls it once its producer has fenced all others,
   * and before it writes. That producer may have been made before a power cut, and would then
   * commit a forgotten transaction as part of its own.
   */
  @Override
  public void requireCurrent(String id) {
    if (!answerWithin(FRESH_NS).orElseGet(this::ask).equals(id)) {
      throw new TimeoutException("The transactional id " + id + " has been replaced.");
    }
  }

  private Optional<String> answerWithin(long ageNs) {
    return Optional.ofNullable(answer).filter(a -> a.isYoungerThan(ageNs)).map(Answer::id);
  }

  private String ask() {
    long askedNs = System.nanoTime();
    TransactionSurvey survey = survey(partitions);
    boolean isSound = survey.isSound();
    String id = isSound ? survey.latestId() : repair();
    double disconnects = disconnects();
    var seen = new ReplicasSeen(survey.holders(), System.nanoTime(), this::ping);
    if (disconnects > wholeAfterDisconnects) {
      synchronized (checking) {
        if (disconnects > wholeAfterDisconnects) {
          if (!isSound || seenWhole == null || !seen.haveKeptAllSince(seenWhole)) {
            completeLastCommit(survey, id);
          }
          wholeAfterDisconnects = disconnects;
        }
      }
    }
    seenWhole = seen;
    answer = new Answer(id, askedNs);
    return id;
  }

  private CompletableFuture<Optional<ProbeConnection>> ping(Node broker) {
    return ProbeConnection.to(kafka, broker, Duration.ofMillis(TransactionSurvey.ANSWER_MS));
  }

  /** No connection outlives a power cut. */
  private double disconnects() {
    return KafkaSettings.connectionsClosed(admin.metrics());
  }

  private void completeLastCommit(TransactionSurvey survey, String id) {
    var isOver = new AtomicBoolean();
    keepConnectedUntil(isOver);
    try {
      afterDisconnect.run();
      if (survey.showsAnothersTransaction()) {
        predecessors.forEach(TransactionalId::askIfUnsound);
      }
      new TornCommits(survey.partitions()).complete(() -> producer(id));
    } finally {
      isOver.set(true);
    }
  }

  /** A connection that was closed as idle during a slow check would call for the next, for ever. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure costs only another check.
  private void keepConnectedUntil(AtomicBoolean isOver) {
    CompletableFuture.runAsync(
        () -> {
          if (!isOver.get()) {
            try {
              survey(partitions);
            } finally {
              keepConnectedUntil(isOver);
            }
          }
        },
        CompletableFuture.delayedExecutor(ASK_EVERY_NS, TimeUnit.NANOSECONDS, BACKGROUND));
  }

  private void askIfUnsound() {
    if (!survey(partitions).isSound()) {
      ask();
    }
  }

  /** For one who is no writer, and need not know all its partitions. */
  void abortForgotten() {
    if (!survey(partitions).isSound()) {
      repair();
    }
  }

  private TransactionSurvey survey(List<TopicPartition> of) {
    return new TransactionSurvey(kafka, admin, generations, probe, of);
  }

  private Producer<byte[], byte[]> producer(String id) {
    return kafka
        .patient()
        .producer(
            Map.of(
                "transactional.id",
                id,
                "max.block.ms",
                10_000,
                "compression.type",
                "gzip", // It may write results again, and every client reads this codec.
                "max.request.size",
                TopicNames.LARGEST_RECORD_BYTES));
  }

  /**
   * A deposed coordinator is behind the partitions too, and a transaction that it does not know is
   * alive. So the survey is taken again, of a coordinator that has seen a write made just now.
   */
  private String repair() {
    FenceProducersResult written = fence(probe);
    TransactionSurvey survey = survey(partitions);
    if (!survey.knows(probe, await(written.producerId(probe)), await(written.epochId(probe)))) {
      throw new TimeoutException("The coordinator of " + generations.get(0) + " is out of date.");
    }
    String id = survey.latestId();
    boolean isStuck = survey.isStuck(id);
    if (isStuck && canFence(id)) {
      throw new TimeoutException("The transaction of " + id + " has only just ended.");
    }
    String usable = isStuck ? beginAfter(id) : id;
    survey.abandoned().forEach(this::abort);
    return usable;
  }

  private boolean canFence(String id) {
    try {
      fence(id);
      return true;
    } catch (TimeoutException stillStuck) {
      return false;
    }
  }

  private String beginAfter(String stuck) {
    int next = generations.indexOf(stuck) + 1;
    if (next == GENERATIONS) {
      LOG.error("{} is stuck, and has no successor. Flush __transaction_state", stuck);
      throw new KafkaException("The transactional id " + stuck + " is stuck.");
    }
    String id = generations.get(next);
    fence(id); // Which makes it known to all other writers.
    LOG.warn(
        "Kafka has lost part of its transaction log, as in a power cut, and cannot end the transaction of {}. Going on as {}",
        stuck,
        id);
    return id;
  }

  private FenceProducersResult fence(String id) {
    var options = new FenceProducersOptions().timeoutMs(TransactionSurvey.ANSWER_MS);
    FenceProducersResult result = admin.fenceProducers(List.of(id), options);
    await(result.all());
    return result;
  }

  /** Left open, it would hide all later records, or be committed as part of the next. */
  private void abort(AbortTransactionSpec open) {
    try {
      var options = new AbortTransactionOptions().timeoutMs(TransactionSurvey.ANSWER_MS);
      await(admin.abortTransaction(open, options).all());
      LOG.warn("Aborted a transaction in {} that Kafka had forgotten", open.topicPartition());
    } catch (AuthorizationException refused) {
      LOG.error(
          "Kafka has forgotten a transaction that is open in {}, and nothing more can be published there. Allow Alter on the cluster, or use find-hanging and abort of kafka-transactions.sh",
          open.topicPartition());
      throw new TimeoutException("A forgotten transaction is open.", refused);
    }
  }
}
