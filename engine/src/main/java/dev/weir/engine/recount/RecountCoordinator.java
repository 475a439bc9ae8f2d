package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.recount.ExpiryEdge;
import dev.weir.core.recount.LaterEdgeFinder;
import dev.weir.core.recount.PartitionRecountOutcome;
import dev.weir.core.recount.RecountBacklog;
import dev.weir.core.recount.RecountBacklog.Need;
import dev.weir.core.recount.RecountRequest;
import dev.weir.core.recount.RecountUrgency;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.engine.HeapShare;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.SchemaMissNotes;
import dev.weir.engine.recount.WindowRecountState.Verdict;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the windows to recount, asks the readers for them, and publishes each when all its
 * partitions are reported. It works only on the node that publishes shard 0. That rule only saves
 * an election. If two nodes both think that they coordinate, the {@link RecountPublisher}'s fencing
 * stops one.
 */
final class RecountCoordinator implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(RecountCoordinator.class);

  /**
   * How many windows are recounted at once, so that no reader waits for the slowest. A new
   * coordinator starts them again.
   */
  private static final int WINDOWS_IN_HAND = 4;

  /** How long it waits for news, and how often it repeats its requests. */
  private static final long ROUND_MS = 2000;

  /** A result that has not come this long after its window's end is no longer waited for. */
  private static final long RESULT_PATIENCE_MS = 60_000;

  private static final long GLANCE_MS = 10;
  private static final long SAVE_MS = 60_000;
  private static final long CHECK_MS = 10_000;

  /** After a takeover or a failure, live windows have the node and the brokers to themselves. */
  private static final long BACKOFF_MS = 3000;

  private final NodeContext context;

  private final RecountCpuThrottle throttle;
  private final Supplier<LivePipelineState> live;
  private final RetentionWarning retention;

  private final Counter exact;
  private final Counter unrecountable;
  private final Map<Need, AtomicInteger> waiting = new EnumMap<>(Need.class);
  private final ExpiryEdge expiry = new ExpiryEdge();
  private final Map<Long, WindowRecountState> inHand = new HashMap<>();

  /** The windows in hand that are not yet requested, each with the later one that it waits for. */
  private final Map<Long, Long> held = new HashMap<>();

  // Null unless it holds the claim.
  private JobTopicRangeReader reader;
  private RecountPublisher log;
  private RecountBacklog backlog;
  private LaterEdgeFinder laterEdges;
  private ComposedCorrections corrections;
  private LateSchemaWatcher lateSchemas;
  private Uuid ledgerId;

  // The writer, and the most shards that it may write for.
  private FencedWriter writer;
  private int shards;

  private List<Long> requested = List.of();
  private long notBeforeMs;
  private long requestedMs;
  private long savedMs;
  private long checkedMs;

  RecountCoordinator(
      NodeContext context, RecountCpuThrottle throttle, Supplier<LivePipelineState> live) {
    this.context = context;

    this.throttle = throttle;
    this.live = live;
    retention = new RetentionWarning(context);

    exact = published("exact");
    unrecountable = published("unrecountable");
    for (Need need : List.of(Need.OPEN, Need.DEGRADED, Need.SAMPLED)) {
      waiting.put(need, new AtomicInteger());
      Metric.RECOUNTS_WAITING.gauge(
          context.meters(), waiting.get(need)::get, need.name().toLowerCase(Locale.ROOT));
    }
  }

  private Counter published(String outcome) {
    return Metric.RECOUNTS.counter(context.meters(), outcome);
  }

  @Override
  public void step() {
    int latestShards = context.history().get().latest().shards();
    if (shards != latestShards) {
      if (writer != null) {
        finish();
        writer.close();
      }
      shards = latestShards;
      writer = RecountPublisher.newWriter(context, shards);
    }
    if (!live.get().replicas().publishing().contains(0)) {
      finish();
    }
    // It fetches every shard's results, so it leaves the brokers to their writers and clients.
    long closingMs = Math.max(throttle.closingMs(), live.get().replicas().longCloseLeftMs());
    if (throttle.isBurstWorthWaitingFor() || nowMs() < notBeforeMs) {
      if (log != null) {
        log.pause(); // On a slow link, other shards' results would hold up this node's commit.
      }
      WorkerThread.rest(ROUND_MS / 2);
    } else if (closingMs > 0) {
      WorkerThread.rest(closingMs);
    } else {
      try {
        throttle.run(log == null ? this::claim : this::serve);
        if (log != null && !hasOpenWork()) {
          corrections.step(); // Its reading is throttled step by step.
        }
      } catch (InterruptException stopping) {
        LOG.debug("The node is stopping");
      } catch (AuthorizationException e) {
        throw e;
      } catch (RecordSpool.DiskFailure e) {
        LOG.warn("Recounts are held up. {}", e.getMessage());
        finish();
      } catch (KafkaException e) {
        LOG.info("Recounts are interrupted, and will go on from their ledger: {}", e.toString());
        finish();
      }
    }
  }

  private void claim() {
    reader = new JobTopicRangeReader(context.kafka(), context.admin()).allowingDeleted();
    log = new RecountPublisher(context, writer, shards);
    backlog = log.claim(reader);
    laterEdges = new LaterEdgeFinder(ms -> reader.extents(context.history().get(), ms));
    corrections =
        new ComposedCorrections(
            context, throttle, log, reader, ms -> backlog.hasSeen(ms) && isReady(ms));
    ledgerId = Uuid.ZERO_UUID;
    keepSchemaMisses();
    lateSchemas = new LateSchemaWatcher(log.awaitedSchemas(), this::outlineAt, backlog::hasSeen);
    savedMs = nowMs();
  }

  /** Does at most one slow thing, so that it soon looks again at whether a window is closing. */
  private void serve() {
    if (lateSchemas.look(nowMs(), this::reopenForSchema)) {
      log.save(); // Or else the next coordinator would reopen them too.
    }
    List<Long> next = next();
    inHand.keySet().retainAll(next);
    inHand.keySet().removeIf(windowMs -> held.containsKey(windowMs) && !isDue(held.get(windowMs)));
    held.keySet().retainAll(inHand.keySet());
    waiting.forEach((need, count) -> count.set(backlog.waiting(need)));
    if (inHand.keySet().containsAll(next) || nowMs() - requestedMs >= ROUND_MS) {
      request(next);
    }
    boolean awaitsVerdict = false;
    for (long windowMs : next) {
      WindowRecountState window = inHand.get(windowMs);
      if (window == null) {
        begin(windowMs);
        return;
      }
      if (window.isReported()) {
        Verdict verdict =
            backlog.urgency(windowMs) == RecountUrgency.OPEN ? window.verdict() : Verdict.NO_LOSS;
        if (verdict != Verdict.AWAITED) {
          inHand.remove(windowMs);
          if (verdict == Verdict.NO_LOSS && isReady(windowMs)) { // A doubt may just have come.
            publish(windowMs, window);
          }
          return;
        }
        awaitsVerdict = true;
      }
    }
    boolean isInHaste = awaitsVerdict || (corrections.isBusy() && !hasOpenWork());
    Duration wait = Duration.ofMillis(isInHaste ? GLANCE_MS : ROUND_MS);
    for (PartitionRecountOutcome report : log.poll(wait)) {
      inHand.values().forEach(window -> window.take(report));
    }
    retention.check(backlog.oldestWaitingMs(), reader);
    if (nowMs() - savedMs > SAVE_MS) {
      log.save();
      savedMs = nowMs();
    }
    if (nowMs() - checkedMs > CHECK_MS) {
      checkedMs = nowMs();
      log.passFinishedVersions(reader);
      keepSchemaMisses();
      if (log.notices().isOutdated(reader)) {
        LOG.warn(
            "Topic {} or {} was deleted, so what it had is made again",
            context.topics().recounts(),
            context.topics().corrections());
        finish();
      }
    }
  }

  private List<Long> next() {
    return expiry.next(backlog, WINDOWS_IN_HAND, this::isReady, nowMs());
  }

  /** A window stays in the backlog while it is in doubt, or waits for a schema. */
  private boolean isReady(long windowMs) {
    return live.get()
            .replicas()
            .inputGaps()
            .filter(gaps -> !gaps.awaitsAcceptance(windowMs, endOf(windowMs)))
            .isPresent()
        && !lateSchemas.holds(windowMs, nowMs(), retention.inputKeptMs());
  }

  /** Open windows come before corrections, and may show more stragglers. */
  private boolean hasOpenWork() {
    return backlog.next(1, this::isReady).stream()
        .anyMatch(windowMs -> backlog.urgency(windowMs) == RecountUrgency.OPEN);
  }

  /** Unlike the backlog, they cannot be worked out again from results if the ledger is deleted. */
  private void keepSchemaMisses() {
    Uuid id = reader.describe(context.topics().recountLedger()).topicId();
    if (!id.equals(ledgerId)) {
      var lacked = new SchemaMissNotes(context.kafka(), context.history().get()).lackedByLedger();
      if (!ledgerId.equals(Uuid.ZERO_UUID)) {
        lacked.addAll(log.awaitedSchemas().at(nowMs())); // The schemas topic may have gone too.
      }
      log.restore(lacked);
    }
    ledgerId = id;
  }

  private void reopenForSchema(long windowMs) {
    LOG.info("A schema has come for the window at {}", Instant.ofEpochMilli(windowMs));
    if (backlog.wasSettled(windowMs) || !lateSchemas.cameInTime(windowMs, nowMs())) {
      log.notices().announceLateSchema(endOf(windowMs), lateSchemas.wasMisread(windowMs));
    }
    backlog.reopen(windowMs);
    inHand.remove(windowMs); // What has been read of it may be without that schema.
  }

  private Job outlineAt(long windowMs) {
    JobHistory history = context.history().get();
    return history.outline(history.at(windowMs));
  }

  private long endOf(long windowMs) {
    return windowMs + context.history().get().jobAt(windowMs).windowLengthMs();
  }

  private void begin(long windowMs) {
    var notice = log.notices().at(endOf(windowMs));
    WindowRecountState window =
        new WindowRecountState(context, throttle, live, reader, laterEdges, windowMs, notice);
    inHand.put(windowMs, window);
    window.awaitedMs().stream().filter(this::isDue).forEach(ms -> held.put(windowMs, ms));
  }

  /** Whether a window's result is still to come. */
  private boolean isDue(long windowMs) {
    return !backlog.hasSeen(windowMs) && nowMs() < endOf(windowMs) + RESULT_PATIENCE_MS;
  }

  private void request(List<Long> next) {
    List<RecountRequest> requests =
        next.stream()
            .filter(w -> inHand.containsKey(w) && !held.containsKey(w))
            .map(w -> inHand.get(w).request(backlog.urgency(w)))
            .toList();
    List<Long> ids = requests.stream().map(RecountRequest::id).toList();
    if (!ids.equals(requested) || (!ids.isEmpty() && nowMs() - requestedMs >= ROUND_MS)) {
      log.request(requests);
      requested = ids;
      requestedMs = nowMs();
    }
  }

  private void publish(long windowMs, WindowRecountState window) {
    if (!write(windowMs, window)) {
      LOG.info("What a recount was made from has gone, so it begins again");
    } else if (window.isOnlySearched()) {
      LOG.debug("Searched for stragglers before {}", Instant.ofEpochMilli(windowMs));
    } else if (window.obstacle().isPresent()) {
      unrecountable.increment();
      if (window.obstacle().get() == UnrecountableReason.INPUT_DELETED) {
        expiry.foundDeleted(windowMs, nowMs());
      }
      LOG.warn(
          "The window at {} cannot be recounted, so its result and bounds stand: {}",
          Instant.ofEpochMilli(windowMs),
          window.obstacle().get().explanation());
    } else {
      exact.increment();
      expiry.recounted(windowMs, nowMs());
      LOG.debug("Recounted the window at {}", Instant.ofEpochMilli(windowMs));
    }
    if (window.followsStragglers()) {
      // What has been read of the window before may be without them.
      inHand.remove(context.history().get().windowBefore(windowMs));
    }
  }

  private boolean write(long windowMs, WindowRecountState window) {
    try (var spool = new RecordSpool(context.heapFor(HeapShare.RECOUNT) / 4)) {
      var records = window.records(spool, backlog.urgency(windowMs));
      records.ifPresent(
          ofShards -> log.publish(windowMs, ofShards, window.obstacle().isPresent(), reader));
      return records.isPresent();
    }
  }

  private long nowMs() {
    return context.clock().nowMs();
  }

  /** Gives up the claim. */
  @Override
  public void finish() {
    notBeforeMs = nowMs() + BACKOFF_MS;
    if (log != null) {
      log.close();
      log = null;
      corrections = null;
    }
    if (reader != null) {
      reader.close();
      reader = null;
    }
    inHand.clear();
    waiting.values().forEach(count -> count.set(0));
    retention.clear();
  }
}
