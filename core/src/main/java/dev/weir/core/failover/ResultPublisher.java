package dev.weir.core.failover;

import static dev.weir.core.failover.ReplicaState.COMMITTING;
import static dev.weir.core.failover.ReplicaState.WRITING;

import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Takes each result of a {@link MergerReplica} from its draft to its commit. For that one's thread.
 *
 * <p>Every row says whether it is late, so that is decided before the write, from a forecast of its
 * length. The forecast errs on the short side, so as not to mark a punctual result. A result is
 * written again only if the forecast was wrong. See journal/bugs/time/written-twice.md.
 */
final class ResultPublisher {

  /**
   * If writing a result takes this long, Kafka probably delayed the readers too, so their missing
   * partials may still arrive.
   */
  private static final long HELD_UP_MS = 1500;

  /** A transaction that fails after this long may have been too large for the link or the quota. */
  private static final long SLOW_FAILURE_MS = 2500;

  /** The coordinator saves the transaction's partitions, and then those save the records. */
  private static final int ROUND_TRIPS_IN_A_WRITE = 2;

  private record Transaction(
      Merger.Draft draft, MergeDecision decision, PublicationLedger ledger) {}

  private final Merger merger;
  private final Leadership leadership;
  private final ShardLog log;
  private final MergerReplica.Observer observer;
  private Transaction transaction;

  /** One whose commit failed, until the next claim in the ledger has settled its outcome. */
  private Transaction unconfirmed;

  private long wroteMs;
  private long lastCommittedWroteMs;

  /** The shortest write since the last commit but two. One that was held up says little. */
  private long expectedWriteMs;

  private long abortedWindowMs;
  private Optional<Long> rewrite = Optional.empty();

  ResultPublisher(
      Merger merger, Leadership leadership, ShardLog log, MergerReplica.Observer observer) {
    this.merger = merger;
    this.leadership = leadership;
    this.log = log;
    this.observer = observer;
  }

  void publish(long windowMs) {
    Merger.Draft draft = merger.draft(windowMs);
    render(draft);
    write(draft);
  }

  void render(Merger.Draft draft) {
    log.render(draft.result(), decide(draft));
  }

  MergeDecision decide(Merger.Draft draft) {
    return merger.decide(draft, Math.max(leadership.commitMs(), log.nowMs() + forecastWriteMs()));
  }

  private long forecastWriteMs() {
    return Math.max(expectedWriteMs, ROUND_TRIPS_IN_A_WRITE * log.roundTripMs());
  }

  private void write(Merger.Draft draft) {
    MergeDecision decision = decide(draft);
    log.render(draft.result(), decision);
    PublicationLedger ledger = merger.ledgerWith(draft.result().windowMs());
    transaction = new Transaction(draft, decision, ledger);
    leadership.write(() -> log.write(draft.result(), decision, ledger));
  }

  /** News that could only narrow a long result is not worth adding all of its partials again. */
  boolean keepsDraft() {
    return rewrite.isPresent() && merger.hasLongWindows();
  }

  /** Whether the last result was aborted only because its late marks have changed. */
  boolean hasRewrite() {
    return rewrite.isPresent();
  }

  /** That result's window, once, unless it has been published since. */
  Optional<Long> takeRewrite() {
    Optional<Long> windowMs = rewrite.filter(w -> !merger.ledger().has(w));
    rewrite = Optional.empty();
    return windowMs;
  }

  boolean mayCommit(long writingMs) {
    wroteMs = Math.max(0, writingMs);
    expectedWriteMs = Math.min(expectedWriteMs, wroteMs);
    Merger.Draft draft = transaction.draft();
    long windowMs = draft.result().windowMs();
    // It aborts to wait for missing input only once for each window, since writing may always be
    // this slow.
    boolean awaitsInput = !draft.isWhole() && writingMs > HELD_UP_MS && windowMs != abortedWindowMs;
    if (!awaitsInput && hasRightMarks()) {
      return true;
    }
    abortedWindowMs = windowMs;
    // Otherwise only a late mark has changed, which is no reason to start waiting for input.
    rewrite = Optional.of(windowMs).filter(w -> !awaitsInput);
    return false;
  }

  /** A needless mark stays, unless there is time to abort and to write the result without it. */
  private boolean hasRightMarks() {
    List<Boolean> marked = transaction.decision().late();
    List<Boolean> late = lateIn(0);
    List<Boolean> lateIfWrittenAgain = lateIn(wroteMs + Math.max(wroteMs, forecastWriteMs()));
    return IntStream.range(0, marked.size())
        .allMatch(query -> marked.get(query) ? lateIfWrittenAgain.get(query) : !late.get(query));
  }

  private List<Boolean> lateIn(long waitMs) {
    return merger.decide(transaction.draft(), leadership.commitMs() + waitMs).late();
  }

  /** Reports the result, and gives the ledger that was committed with it. */
  PublicationLedger committed() {
    expectedWriteMs = Math.min(wroteMs, lastCommittedWroteMs);
    lastCommittedWroteMs = wroteMs;
    observer.published(transaction.draft().result(), transaction.decision());
    return transaction.ledger();
  }

  void resigns(ReplicaState from) {
    if (from == WRITING && transaction != null && leadership.writingMs() > SLOW_FAILURE_MS) {
      merger.couldNotWrite(transaction.draft());
    }
    unconfirmed = from == COMMITTING ? transaction : unconfirmed;
    rewrite = Optional.empty();
  }

  void forgetTransaction() {
    transaction = null;
  }

  void sawClaim() {
    unconfirmed = null;
  }

  /** Takes a ledger that has more windows than its merger knows of. */
  void sawLedger(PublicationLedger ledger) {
    if (unconfirmed != null && ledger.has(unconfirmed.decision().windowMs())) {
      observer.publishedAfterAll(unconfirmed.draft().result(), unconfirmed.decision());
      unconfirmed = null;
    }
  }
}
