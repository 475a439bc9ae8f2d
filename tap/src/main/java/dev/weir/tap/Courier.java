package dev.weir.tap;

import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Rounds;
import dev.weir.core.digest.Terms;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tap's own thread. It does all that might wait or fail, so that the application never does.
 */
final class Courier implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(Courier.class);

  private static final long LOOK_AGAIN_MS = 1000;
  private static final long RETRY_MS = 5000;
  private static final long CLOSE_PATIENCE_MS = 300;

  /** The longer events and futures wait, the more memory and the more collecting they cost. */
  private static final long SETTLE_EVERY_MS = 50;

  private final Settings settings;
  private final Tap tap;
  private final Partitioning partitioning;
  private final Thread thread = new Thread(this::run, "weir-tap");
  private final AtomicBoolean hurried = new AtomicBoolean();
  private volatile boolean running = true;
  private boolean warned;

  private Courier(Settings settings, Tap tap, Partitioning partitioning) {
    this.settings = settings;
    this.tap = tap;
    this.partitioning = partitioning;
  }

  /** Starts serving a tap, unless there is an objection to that; then the tap stays idle. */
  static Courier start(
      Settings settings, Tap tap, Partitioning partitioning, Optional<String> objection) {
    Courier courier = new Courier(settings, tap, partitioning);
    courier.thread.setDaemon(true);
    objection.ifPresentOrElse(why -> LOG.warn("The tap is off: {}", why), courier.thread::start);
    return courier;
  }

  private void run() {
    while (running) {
      try (Line line = new Line(settings)) {
        serve(line);
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        if (running && !warned) {
          warned = true;
          LOG.warn("The tap is off, and will keep trying. Events are sent as before.", e);
        }
        tap.end();
        rest(RETRY_MS);
      }
    }
  }

  private void serve(Line line) throws InterruptedException {
    Optional<Terms> terms = line.open();
    for (; terms.isEmpty() && running; terms = line.open()) {
      rest(LOOK_AGAIN_MS);
    }
    if (terms.isPresent()) {
      partitioning.learn(terms.get().topic());
      tap.begin(terms.get());
      serve(line, terms.get());
    }
  }

  private void serve(Line line, Terms terms) {
    Rounds rounds = terms.rounds();
    while (running) {
      long nowMs = System.currentTimeMillis();
      if (rounds.isPlanDue(nowMs)) {
        line.receive(tap::follow);
      }
      settleUntil(rounds.nextPublishMs(nowMs));
      List<Draft> drafts = tap.take();
      if (!drafts.isEmpty() && !partitioning.stillHolds(terms.topic())) {
        throw new KafkaException(terms.topic() + " has more partitions than it had");
      }
      drafts.forEach(line::publish);
    }
  }

  private void settleUntil(long untilMs) {
    for (long leftMs = untilMs - System.currentTimeMillis(); ; ) {
      rest(Math.min(leftMs, SETTLE_EVERY_MS));
      long stillLeftMs = untilMs - System.currentTimeMillis();
      if (hurried.getAndSet(false) || stillLeftMs <= 0 || stillLeftMs > leftMs) {
        return; // The last if the clock was set back.
      }
      leftMs = stillLeftMs;
      tap.settle();
    }
  }

  private static void rest(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Starts the next round now. */
  void hurry() {
    hurried.set(true);
    LockSupport.unpark(thread);
  }

  /** Gives the last digests a moment to leave. */
  @Override
  public void close() {
    running = false;
    hurry();
    try {
      thread.join(CLOSE_PATIENCE_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    thread.interrupt();
    tap.end();
  }
}
