package dev.weir.tap;

import dev.weir.core.digest.Rounds;
import dev.weir.core.digest.Terms;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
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

  private final Settings settings;
  private final Tap tap;
  private final Thread thread = new Thread(this::run, "weir-tap");
  private volatile boolean running = true;
  private boolean warned;

  private Courier(Settings settings, Tap tap) {
    this.settings = settings;
    this.tap = tap;
  }

  /** Starts serving a tap, unless there is an objection to that; then the tap stays idle. */
  static Courier start(Settings settings, Tap tap, Optional<String> objection) {
    Courier courier = new Courier(settings, tap);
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
      tap.begin(terms.get());
      serve(line, terms.get().rounds());
    }
  }

  private void serve(Line line, Rounds rounds) {
    while (running) {
      line.receive(tap::follow);
      long nowMs = System.currentTimeMillis();
      rest(rounds.nextPublishMs(nowMs) - nowMs);
      tap.take().forEach(line::publish);
    }
  }

  private static void rest(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Starts the next round now. */
  void hurry() {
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
