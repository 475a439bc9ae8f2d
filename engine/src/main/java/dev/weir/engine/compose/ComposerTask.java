package dev.weir.engine.compose;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.ComposerLedger;
import dev.weir.core.compose.ComposerReplica;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.merge.MergerReplicas;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ComposerReplica} beside each merger of shard 0, and has it lead where that merger
 * does. So it needs no placement or heartbeats of its own, and fails over as quickly. Recounts have
 * no deadline, and so their composer has no standby.
 */
public final class ComposerTask implements WorkerThread.Task, ComposerReplica.Observer {

  private static final Logger LOG = LoggerFactory.getLogger(ComposerTask.class);

  private static final long BUFFER_BYTES = 32 << 20;
  private static final long IDLE_MS = 100;
  private static final long REST_AFTER_FAILURE_MS = 20;
  private static final long QUIET_AFTER_WARNING_MS = 10_000;

  private final NodeContext context;
  private final MergerReplicas mergers;
  private final ComposerTopics topics;

  // Null while it has no replica.
  private KafkaComposerLog log;
  private ComposerReplica replica;

  private long warnedMs;
  private volatile long settledToMs;

  public ComposerTask(NodeContext context, MergerReplicas mergers, boolean ofRecounts) {
    this.context = context;
    this.mergers = mergers;
    topics = new ComposerTopics(context.topics(), context.manifest().shards(), ofRecounts);
  }

  @Override
  public void step() {
    boolean shouldLead = mergers.publishing().contains(0);
    if (!shouldLead && (topics.ofRecounts() || !mergers.shards().contains(0))) {
      finish();
      WorkerThread.rest(IDLE_MS);
      return;
    }
    if (replica == null) {
      start();
    }
    try {
      replica.step(shouldLead);
      settledToMs = replica.settledToMs();
    } catch (AuthorizationException e) {
      throw e;
    } catch (KafkaException e) {
      if (log.nowMs() - warnedMs > QUIET_AFTER_WARNING_MS) {
        warnedMs = log.nowMs();
        LOG.warn("Composing {} failed here, and is tried again: {}", what(), e.toString());
      }
      replica.failed();
      log.reconnect();
      WorkerThread.rest(REST_AFTER_FAILURE_MS);
    }
  }

  /** Every window that closes by this time is known to be published. For any thread. */
  public long settledToMs() {
    return settledToMs;
  }

  private void start() {
    var setup =
        new ComposerReplica.Setup(
            context.layout(),
            topics.shards(),
            context.manifest().firstWindowMs(),
            topics.ofRecounts(),
            BUFFER_BYTES);
    log = new KafkaComposerLog(context, topics);
    replica = new ComposerReplica(setup, log, this);
  }

  private String what() {
    return topics.ofRecounts() ? "recounts" : "results";
  }

  @Override
  public void claimed() {
    LOG.info("Composing {} from here", what());
  }

  @Override
  public void published(List<ComposedWindow> windows, ComposerLedger ledger) {
    for (ComposedWindow window : windows) {
      Counter.builder("weir.composed.windows")
          .tags("query", window.query(), "topic", what(), "late", "" + ledger.marksLate(window))
          .description("Windows that were composed of panes and published")
          .register(context.meters())
          .increment();
    }
    if (!topics.ofRecounts()) {
      Timer.builder("weir.composed.delay")
          .description("From a composed window's close to its commit")
          .register(context.meters())
          .record(Duration.ofMillis(log.nowMs() - ledger.closedMs()));
    }
  }

  @Override
  public void finish() {
    if (log != null) {
      log.close();
      log = null;
      replica = null;
    }
  }
}
