package dev.weir.engine.merge;

import dev.weir.core.job.Schedule;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Merger;
import dev.weir.core.sample.Partial;
import dev.weir.engine.Context;
import dev.weir.engine.Worker;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the two places from which a shard is merged. Both seats read every partial and draft every
 * result. The one that holds the claim publishes; the other watches the ledger, and if a due window
 * does not appear there, claims the shard and publishes it. So a takeover waits for no failure
 * detector, and is as quick on a Kafka with stock settings.
 */
final class Seat implements Worker.Task, ShardLog.Listener {

  private static final Logger LOG = LoggerFactory.getLogger(Seat.class);

  /**
   * A new claimant is left in peace this long, so that two seats do not fence each other by turns.
   */
  private static final long TRUCE_MS = 1000;

  private static final int MOST_DOUBLINGS = 3;

  /** A gap this long between steps means that the process or Kafka was stalled. */
  private static final long STALL_MS = 1500;

  private static final long ASK_AHEAD_MS = 100;
  private static final long WATCH_MS = 10;
  private static final long IDLE_MS = 500;

  private record Rendered(Decision decision, List<byte[]> records) {}

  private final Context context;
  private final Merger.Settings settings;
  private final int shard;
  private final Schedule schedule;
  private final ShardLog log;
  private final InputWidth width;
  private final MergeMeters meters;

  private volatile List<String> seated;
  private volatile boolean holdsClaim;
  private volatile double rowsKeptShare = 1;

  private Ledger ledgerAtStart;
  private Merger merger;
  private Publisher publisher;
  private Rendered rendered;
  private String claimant = "";
  private long ownClaimOffset = -1;
  private long truceUntilMs;
  private int trucesInARow;
  private long steppedMs;
  private long stampedMs;

  private long warnedMs;

  Seat(Context context, Merger.Settings settings, List<String> seated, MergeMeters meters) {
    this.context = context;
    this.settings = settings;
    this.seated = seated;
    this.meters = meters;
    shard = settings.shard();
    schedule = new Schedule(context.layout().job());
    log = new ShardLog(context, shard, this);
    width = new InputWidth(context);
    ledgerAtStart = Ledger.startingAt(context.charter().firstWindowMs());
  }

  /** The nodes that now have this shard's seats, the senior first. For any thread. */
  void seated(List<String> nodes) {
    seated = nodes;
  }

  boolean isPublishing() {
    return holdsClaim;
  }

  double rowsKeptShare() {
    return rowsKeptShare;
  }

  @Override
  public void step() {
    try {
      if (merger == null) {
        catchUp();
      } else {
        log.poll(serve());
      }
    } catch (AuthorizationException e) {
      throw e;
    } catch (KafkaException e) {
      giveUpClaim();
      long nowMs = nowMs();
      // Let the other seat have its turn: most often this one was fenced by it.
      long waitMs = TRUCE_MS / 4 + ThreadLocalRandom.current().nextLong(TRUCE_MS / 2);
      truce(waitMs);
      interrupted(nowMs);
      if (nowMs - warnedMs > schedule.windowMs()) {
        warnedMs = nowMs;
        LOG.warn("Shard {} could not be published from here: {}", shard, e.toString());
      }
      Worker.rest(WATCH_MS);
    }
  }

  private void catchUp() {
    width.isCurrent(nowMs());
    log.readLedgerToEnd();
    log.followPartials(ledgerAtStart.resumeOffset());
    merger = new Merger(context.layout(), settings, ledgerAtStart, 0, nowMs());
  }

  /** Does what is due, and says how long the next poll may wait. */
  private long serve() {
    long nowMs = nowMs();
    if (nowMs - steppedMs > STALL_MS || context.clock().recoveredMs() > steppedMs) {
      interrupted(nowMs);
    }
    steppedMs = nowMs;
    if (publisher == null) {
      publisher = new Publisher(context, shard);
      publisher.prepare();
    }
    boolean vacant = claimant.equals(context.node()) || !seated.contains(claimant);
    boolean isHeir = claimant.equals(context.node()) || seated.get(0).equals(context.node());
    if (!holdsClaim && vacant && isHeir && nowMs >= truceUntilMs) {
      claim();
      return 0;
    }
    if (!width.isCurrent(nowMs)) {
      return 2;
    }
    merger.inputHas(width.partitions());
    boolean nearCutoff =
        nowMs >= schedule.cutoffMs(merger.ledger().settledBeforeMs()) - ASK_AHEAD_MS;
    Optional<Long> due = merger.due(nowMs, nearCutoff && log.hasAllPartials());
    log.holdPartials(due.isPresent() && merger.isFull());
    if (due.isPresent()) {
      Merger.Draft draft = merger.draft(due.get());
      render(draft, decide(draft)); // A standby too: then it is ready, and warm.
      if (holdsClaim) {
        publish(draft);
        return 0;
      } else if (nowMs >= truceUntilMs && merger.standbyShouldPublish(due.get(), nowMs)) {
        claim();
        return 0;
      }
    }
    long lastEnded = context.layout().job().windowOf(nowMs) - schedule.windowMs();
    boolean watching = !merger.ledger().has(lastEnded) && !schedule.isLate(lastEnded, nowMs);
    long untilEndMs = schedule.endMs(schedule.endMs(lastEnded)) - nowMs;
    return watching || due.isPresent() ? WATCH_MS : Math.min(IDLE_MS, untilEndMs);
  }

  private void claim() {
    long startMs = nowMs();
    ownClaimOffset = publisher.claim();
    holdsClaim = true; // Until the ledger shows a later claim.
    log.readLedgerTo(ownClaimOffset + 1);
    meters.claims().increment();
    LOG.info("Publishing shard {} from here; claiming it took {} ms", shard, nowMs() - startMs);
  }

  /** A suspended machine's clock stands still until it is next set, but the log's does not. */
  private Decision decide(Merger.Draft draft) {
    return merger.decide(draft, Math.max(nowMs(), stampedMs));
  }

  private List<byte[]> render(Merger.Draft draft, Decision decision) {
    if (rendered == null || !rendered.decision().equals(decision)) {
      List<byte[]> records =
          ResultJson.records(
              context.layout().job(), context.charter().shards(), draft.result(), decision.late());
      rendered = new Rendered(decision, records);
    }
    return rendered.records();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A lost plan costs only accuracy.
  private void publish(Merger.Draft draft) {
    long startMs = nowMs();
    long windowMs = draft.result().windowMs();
    Decision decision = decide(draft);
    Ledger ledger = merger.ledgerWith(windowMs);
    boolean published =
        publisher.publish(
            render(draft, decision),
            decision,
            ledger,
            stampMs -> {
              stampedMs = stampMs;
              // If Kafka was stalled, so were the readers, and what is missing may be on its way.
              boolean hasty = !draft.isWhole() && nowMs() - startMs > STALL_MS;
              return !hasty && decide(draft).late().equals(decision.late());
            });
    if (published) {
      meters.published(draft.result(), decision, nowMs() - schedule.endMs(windowMs));
      settle(ledger);
      context
          .producer()
          .send(
              new ProducerRecord<>(
                  context.topics().plan(), shard, new byte[1], merger.plan().toBytes()));
    }
  }

  private void settle(Ledger ledger) {
    merger.settle(ledger, nowMs());
    rowsKeptShare = merger.rowsKeptShare();
    rendered = null;
    trucesInARow = 0;
    stampedMs = 0;
  }

  /** Doubles while nothing gets published, since a slow Kafka may need longer than was allowed. */
  private void truce(long waitMs) {
    truceUntilMs = Math.max(truceUntilMs, nowMs() + (waitMs << trucesInARow));
    trucesInARow = Math.min(trucesInARow + 1, MOST_DOUBLINGS);
  }

  private void interrupted(long nowMs) {

    if (merger != null) {
      merger.wasInterrupted(nowMs);
    }
  }

  private void giveUpClaim() {
    holdsClaim = false;
    if (publisher != null) {
      publisher.close();
      publisher = null;
    }
  }

  @Override
  public void claimed(String node, long offset) {
    claimant = node;
    if (offset > ownClaimOffset && !node.equals(context.node())) {
      if (merger != null) {
        truce(TRUCE_MS);
      }
      if (holdsClaim) {
        LOG.info("Standing by for shard {}, which {} has claimed", shard, node);
        giveUpClaim();
      }
    }
  }

  @Override
  public void published(Ledger ledger, long offset) {
    if (merger == null) {
      ledgerAtStart = ledger;
    } else if (ledger.windowsMs() > merger.ledger().windowsMs()) { // Else it is an echo of our own.
      settle(ledger);
    }
  }

  @Override
  public void partial(Optional<Partial> partial, long offset) {
    if (partial.isPresent()) {
      merger.accept(partial.get(), offset, nowMs());
    } else {
      meters.corruptPartials().increment();
      LOG.warn("The partial at offset {} of shard {} is corrupt, and is ignored", offset, shard);
    }
  }

  private long nowMs() {
    return context.clock().nowMs();
  }

  @Override
  public void finish() {
    giveUpClaim();
    log.close();
  }
}
