package dev.weir.tap;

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

  /** Half of the time for which a reader waits, at the usual deadline. */
  private static final long ROUND_MS = 100;

  /** Rounds come just after round times, so that a window's last digests leave as it ends. */
  private static final long PHASE_MS = 15;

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
    terms.ifPresent(tap::begin);
    while (running) {
      line.receive(tap::follow);
      rest(ROUND_MS - Math.floorMod(System.currentTimeMillis() - PHASE_MS, ROUND_MS));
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
