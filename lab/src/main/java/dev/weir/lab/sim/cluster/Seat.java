package dev.weir.lab.sim.cluster;

import dev.weir.core.job.Job;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.Pulse;
import dev.weir.core.merge.Vigil;
import dev.weir.core.sample.Partial;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Hosts a real {@link Merger} as the engine's seat does: it publishes while it holds the shard's
 * claim, and otherwise stands by to claim it.
 */
final class Seat {

  static final long MOST_BYTES = 256L << 20;

  private static final long TRUCE_MS = 1000;
  private static final long STALL_MS = 5000;
  private static final long HELD_UP_MS = 1500;
  private static final long CLAIM_MS = 150;
  private static final long FLUSH_MS = 30;
  private static final int NO_CLAIM = -1;

  /** A result that is on the brokers, and not yet committed. */
  private record Transaction(Merger.Draft draft, Decision decision, Ledger ledger, long beganMs) {}

  private final Cluster cluster;
  private final Node node;
  private final int number;
  private final Shard shard;
  private final Merger merger;
  private final Vigil vigil;
  private final Map<Long, Long> cellsOfWindow = new HashMap<>();
  private List<String> seated = List.of();
  private long nextOffset;
  private int epoch = NO_CLAIM;
  private int epochSeen;
  private Merger.Draft draft;
  private boolean draftIsDue;
  private Transaction open;
  private long busyUntilMs;
  private long truceUntilMs;
  private long steppedMs;
  private long nextPulseMs;

  Seat(Cluster cluster, Node node, int number) {
    this.cluster = cluster;
    this.node = node;
    this.number = number;
    shard = cluster.shard(number);
    var settings = new Merger.Settings(number, false, node.machine().room(), MOST_BYTES);
    int partitions = cluster.blueprint().partitions();
    merger = new Merger(cluster.layout(), settings, shard.ledger(), partitions, cluster.nowMs());
    vigil = new Vigil(node.name());
    nextOffset = shard.ledger().resumeOffset();
    epochSeen = shard.epoch();
  }

  void seated(List<String> nodes) {
    seated = nodes;
  }

  boolean isBusy(long nowMs) {
    return nowMs < busyUntilMs;
  }

  long bytesHeld() {
    return merger.bytesHeld();
  }

  /** Reads and drafts. It writes to nothing that is shared. */
  void work(long nowMs) {
    if (!node.hears() || !shard.leader().isUp(nowMs) || open != null) {
      return;
    }
    if (nowMs - steppedMs > STALL_MS) {
      merger.wasInterrupted(nowMs);
    }
    steppedMs = nowMs;
    if (isBusy(nowMs) || draftIsDue) {
      return;
    }
    followLedger(nowMs);
    for (; nextOffset < shard.end(); nextOffset++) {
      shard.partialAt(nextOffset).ifPresent(partial -> accept(partial, nowMs));
      shard.pulseAt(nextOffset).ifPresent(pulse -> vigil.hear(pulse, merger.owedSinceMs(), nowMs));
    }
    Optional<Long> due = merger.due(nowMs, vigil.readToMs());
    draftIsDue = due.isPresent();
    if (draftIsDue && !merger.draft(due.get()).equals(draft)) {
      draft = merger.draft(due.get());
      busyUntilMs = nowMs + (long) (draftNs() / node.coresForASeat() / 1e6);
    }
  }

  private void accept(Partial partial, long nowMs) {
    merger.accept(partial, nextOffset, nowMs);
    cellsOfWindow.merge(partial.span().windowMs(), (long) partial.strata(), Long::sum);
  }

  /** What it takes to add up the draft's partials and write its rows. */
  private long draftNs() {
    Prices prices = cluster.blueprint().prices();
    long rows = draft.result().answers().stream().mapToLong(answer -> answer.rows().size()).sum();
    return cellsOfWindow.getOrDefault(draft.result().windowMs(), 0L) * prices.cellNs()
        + rows * prices.rowNs();
  }

  private void followLedger(long nowMs) {
    if (shard.epoch() > epochSeen && shard.epoch() != epoch) {
      epoch = NO_CLAIM;
      truceUntilMs = nowMs + TRUCE_MS;
      vigil.ledgerMoved();
    }
    epochSeen = shard.epoch();
    if (shard.ledger().windowsMs() > merger.ledger().windowsMs()) {
      merger.settle(shard.ledger(), nowMs);
      vigil.ledgerMoved();
    }
  }

  /** Sends a pulse if one is due, and claims, begins a transaction or commits one. */
  void send(long nowMs) {
    pulse(nowMs);
    if (isBusy(nowMs) || !shard.leader().isUp(nowMs)) {
      return;
    }
    if (open != null) {
      commit(nowMs);
    } else if (epoch != NO_CLAIM && draftIsDue) {
      Ledger ledger = merger.ledgerWith(draft.result().windowMs());
      open = new Transaction(draft, merger.decide(draft, nowMs), ledger, nowMs);
      busyUntilMs = nowMs + FLUSH_MS + node.delayMs();
      node.reached(Node.Moment.PUBLISHING);
    } else if (epoch == NO_CLAIM && nowMs >= truceUntilMs && node.hears()) {
      considerClaim(nowMs);
    }
    draftIsDue = false;
  }

  private void pulse(long nowMs) {
    if (nowMs >= nextPulseMs) {
      Job job = cluster.layout().job();
      nextPulseMs = nowMs + Pulse.untilNextMs(nowMs - job.windowOf(nowMs), job.deadlineMs());
      if (nowMs > merger.owedSinceMs() && node.hears() && shard.leader().isUp(nowMs)) {
        shard.append(new Pulse(node.name(), epoch != NO_CLAIM, nowMs));
      }
    }
  }

  private void considerClaim(long nowMs) {
    boolean own = shard.claimant().equals(node.name());
    boolean inherits =
        own || (!seated.contains(shard.claimant()) && seated.get(0).equals(node.name()));
    long windowMs = draftIsDue ? draft.result().windowMs() : 0;
    boolean overdue =
        draftIsDue && !shard.ledger().has(windowMs) && merger.standbyShouldPublish(windowMs, nowMs);
    if ((inherits && !vigil.hasRival(nowMs)) || overdue || vigil.publisherIsSilent()) {
      epoch = shard.claim(node.name());
      busyUntilMs = nowMs + CLAIM_MS + 4 * node.delayMs();
      if (!inherits) {
        cluster.mark(Mark.STANDBY_TOOK_OVER);
      }
    }
  }

  private void commit(long nowMs) {
    Transaction transaction = open;
    open = null;
    boolean hasty = !transaction.draft().isWhole() && nowMs - transaction.beganMs() > HELD_UP_MS;
    if (epoch != shard.epoch()) {
      cluster.mark(Mark.PUBLISHER_FENCED);
      giveUpClaim(nowMs);
    } else if (!merger
        .decide(transaction.draft(), nowMs)
        .late()
        .equals(transaction.decision().late())) {
      cluster.mark(Mark.ABORTED_TO_MARK_LATE);
    } else if (!hasty) {
      shard.commit(transaction.ledger());
      long visibleMs = nowMs + Cluster.STEP_MS + node.delayMs();
      cluster.published(transaction.draft(), transaction.decision(), nowMs, visibleMs);
      if (node.hears()) {
        merger.settle(transaction.ledger(), nowMs);
        cluster.announce(number, merger.plan());
      } else {
        cluster.mark(Mark.COMMIT_UNACKNOWLEDGED);
        giveUpClaim(nowMs);
      }
    }
  }

  private void giveUpClaim(long nowMs) {
    epoch = NO_CLAIM;
    truceUntilMs = nowMs + TRUCE_MS / 2;
    merger.wasInterrupted(nowMs);
  }
}
