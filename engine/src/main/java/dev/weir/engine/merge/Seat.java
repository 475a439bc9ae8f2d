package dev.weir.engine.merge;

import dev.weir.core.job.Schedule;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.Pulse;
import dev.weir.core.merge.Vigil;
import dev.weir.core.sample.Partial;
import dev.weir.engine.Context;
import dev.weir.engine.Worker;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the two places from which a shard is merged. Both seats read every partial and draft every
 * result. The one that holds the claim publishes. The other claims the shard if the publisher's
 * pulses stop, or if a due window does not appear in the ledger. So a takeover waits for no group,
 * is over before the cutoff, and is as quick on a Kafka with stock settings.
 */
final class Seat implements Worker.Task, ShardLog.Listener {

  private static final Logger LOG = LoggerFactory.getLogger(Seat.class);

  /**
   * A new claimant is left in peace this long, so that two seats do not fence each other by turns.
   */
  private static final long TRUCE_MS = 1000;

  private static final int MOST_DOUBLINGS = 3;

  /**
   * A gap this long between steps means that the process or Kafka was stalled. It must be longer
   * than publishing ever takes, or a late window would never be given up.
   */
  private static final long STALL_MS = 5000;

  /** If writing takes this long, readers were held up too, and what is missing may yet come. */
  private static final long HELD_UP_MS = 1500;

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
  private final Vigil vigil;
  private final long nodeStartedMs;

  private final AtomicBoolean pulseSaved = new AtomicBoolean();
  private volatile List<String> seated;
  private volatile boolean holdsClaim;
  private volatile long owedSinceMs = Long.MAX_VALUE;
  private volatile double rowsKeptShare = 1;

  private Ledger ledgerAtStart;
  private Merger merger;
  private Publisher publisher;
  private Rendered rendered;
  private boolean isWarm;
  private String claimant = "";
  private long ownClaimOffset = -1;
  private long truceUntilMs;
  private int trucesInARow;
  private long steppedMs;
  private long triedWindowMs;
  private long warnedMs;

  Seat(
      Context context,
      Merger.Settings settings,
      List<String> seated,
      MergeMeters meters,
      long nodeStartedMs) {
    this.nodeStartedMs = nodeStartedMs;
    vigil = new Vigil(context.node());
    this.context = context;
    this.settings = settings;
    this.seated = seated;
    this.meters = meters;
    shard = settings.shard();
    schedule = new Schedule(context.layout().job());
    log = ShardLog.open(context, shard, this);
    width = new InputWidth(context);
    ledgerAtStart = Ledger.startingAt(context.charter().firstWindowMs());
  }

  /** The nodes that now have this shard's seats, the senior first. For any thread. */
  void seated(List<String> nodes) {
    seated = nodes;
  }

  /** Kafka has acknowledged one of its pulses. For any thread. */
  void pulseWasSaved() {
    pulseSaved.set(true);
  }

  boolean isPublishing() {
    return holdsClaim;
  }

  /** The end of the oldest window that is not published. For any thread. */
  long owedSinceMs() {
    return owedSinceMs;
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
    merger = new Merger(context.layout(), settings, ledgerAtStart, 0, nodeStartedMs);
    owedSinceMs = merger.owedSinceMs();
  }

  /** Does what is due, and says how long the next poll may wait. */
  private long serve() {
    long nowMs = nowMs();
    if (nowMs - steppedMs > STALL_MS || context.clock().recoveredMs() > steppedMs) {
      interrupted(nowMs);
    }
    steppedMs = nowMs;
    if (pulseSaved.getAndSet(false)) {
      log.savedBy(context.producer().partitionsFor(context.topics().partials()));
    }
    if (publisher == null) {
      publisher = Publisher.open(context, shard);
      publisher.prepare();
    }
    boolean mayClaim = !holdsClaim && nowMs >= truceUntilMs;
    if (mayClaim && (vigil.publisherIsSilent() || (inherits() && !vigil.hasRival(nowMs)))) {
      claim();
      return 0;
    }
    if (!width.isCurrent(nowMs)) {
      return 2;
    }
    merger.inputHas(width.partitions());
    Optional<Long> due = merger.due(nowMs, vigil.readToMs());
    log.holdPartials(due.isPresent() && merger.isFull());
    if (due.isPresent()) {
      Merger.Draft draft = merger.draft(due.get());
      render(draft); // A standby too: then it is ready, and warm.
      if (holdsClaim) {
        LOG.debug("Drafting took {} ms", nowMs() - nowMs);
        publish(draft);
        return 0;
      } else if (mayClaim && merger.standbyShouldPublish(due.get(), nowMs)) {
        claim();
        return 0;
      }
    }
    long lastEnded = context.layout().job().windowOf(nowMs) - schedule.windowMs();
    boolean watching = !merger.ledger().has(lastEnded) && !schedule.isLate(lastEnded, nowMs);
    long untilEndMs = schedule.endMs(schedule.endMs(lastEnded)) - nowMs;
    if (!isWarm && due.isEmpty() && !watching) {
      rehearse(schedule.endMs(lastEnded), untilEndMs);
    }
    return watching || due.isPresent() ? WATCH_MS : Math.min(IDLE_MS, untilEndMs);
  }

  /**
   * Drafts an open window for nothing, once, when most of it is in. With thousands of groups the
   * first draft takes several times as long as later ones, since its code and strata are new.
   */
  private void rehearse(long windowMs, long untilEndMs) {
    long tenthsLeft = 10 * untilEndMs / schedule.windowMs();
    if (merger.bytesHeld() > 0 && (tenthsLeft == 1 || tenthsLeft == 2)) {
      render(merger.draft(windowMs));
    }
  }

  /** Whether the claim is this node's own, or is vacant and this is the senior seat. */
  private boolean inherits() {
    List<String> nodes = seated;
    return claimant.equals(context.node())
        || (!nodes.contains(claimant) && nodes.get(0).equals(context.node()));
  }

  private void claim() {
    long startMs = nowMs();
    holdsClaim = true; // Until this fails, or the ledger shows a later claim.
    ownClaimOffset = publisher.claim(context.node());
    log.savedBy(publisher.ledgerLeaders());
    log.readLedgerTo(ownClaimOffset + 1);
    meters.claims().increment();
    LOG.info("Publishing shard {} from here; claiming it took {} ms", shard, nowMs() - startMs);
  }

  private Rendered render(Merger.Draft draft) {
    Decision decision = merger.decide(draft, publisher.judgedMs());
    if (rendered == null || !rendered.decision().equals(decision)) {
      List<byte[]> records =
          ResultJson.records(
              context.layout().job(), context.charter().shards(), draft.result(), decision.late());
      rendered = new Rendered(decision, records);
      isWarm |= records.size() > context.layout().outputs().size();
    }
    return rendered;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A lost plan costs only accuracy.
  private void publish(Merger.Draft draft) {
    long startMs = nowMs();
    long windowMs = draft.result().windowMs();
    Rendered result = render(draft);
    Decision decision = result.decision();
    Ledger ledger = merger.ledgerWith(windowMs);
    // Only once, since writing may always be that slow.
    boolean mayWait = !draft.isWhole() && windowMs != triedWindowMs;
    triedWindowMs = windowMs;
    boolean published =
        publisher.publish(
            result.records(),
            decision,
            ledger,
            judgedMs -> {
              boolean hasty = mayWait && nowMs() - startMs > HELD_UP_MS;
              return !hasty && merger.decide(draft, judgedMs).equals(decision);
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
    owedSinceMs = merger.owedSinceMs();
    vigil.ledgerMoved();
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
    vigil.ledgerMoved();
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
  public void pulse(Pulse pulse) {
    vigil.hear(pulse, owedSinceMs, nowMs());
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
