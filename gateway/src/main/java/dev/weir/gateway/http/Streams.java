package dev.weir.gateway.http;

import dev.weir.gateway.store.Cursor;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** All open streams, served by one thread that never blocks on a socket. */
final class Streams implements AutoCloseable {

  static final int MOST_SUBSCRIBERS = 5000;

  private final Source source;
  private final long patienceMs;
  private final Counter dropped;
  private final AtomicInteger open = new AtomicInteger();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1, task -> new Thread(task, "weir-streams"), new ThreadPoolExecutor.DiscardPolicy());

  @SuppressWarnings("FutureReturnValueIgnored") // The sweep ends with the executor.
  Streams(Source source, Duration patience, MeterRegistry meters) {
    this.source = source;
    this.patienceMs = patience.toMillis();
    dropped = meters.counter("weir.gateway.subscribers.dropped");
    meters.gauge("weir.gateway.subscribers", open);
    thread.scheduleWithFixedDelay(this::sweep, 1, 1, TimeUnit.SECONDS);
  }

  void subscribe(Selection selection, Request request, Response response, Callback done) {
    Optional<Cursor> resumeAfter =
        Optional.ofNullable(request.getHeaders().get("Last-Event-ID"))
            .filter(id -> !id.isEmpty())
            .map(id -> EventId.parse(source.store(), id));
    resumeAfter.ifPresent(cursor -> source.store().requireResumable(selection.query(), cursor));
    Subscriber subscriber =
        new Subscriber(source.store(), selection, resumeAfter, response, done, thread);
    if (open.incrementAndGet() > MOST_SUBSCRIBERS) {
      open.decrementAndGet();
      throw Problem.busy("This gateway has all the streams that it takes. Try another.");
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, Subscriber.CONTENT_TYPE);
    response.getHeaders().put("X-Accel-Buffering", "no");
    thread.execute(
        () -> {
          subscribers.add(subscriber);
          subscriber.advance();
        });
  }

  /** Tells every subscriber that there may be a new window. */
  void wake() {
    thread.execute(() -> subscribers.forEach(Subscriber::advance));
  }

  private void sweep() {
    int before = subscribers.size();
    subscribers.removeIf(Subscriber::ended);
    open.addAndGet(subscribers.size() - before);
    long nowMs = System.currentTimeMillis();
    boolean current = source.current().getAsBoolean();
    for (Subscriber subscriber : subscribers) {
      if (subscriber.dropIfSlow(nowMs, patienceMs)) {
        dropped.increment();
      } else if (current) {
        subscriber.advance();
      } else {
        // Silence would look like a quiet job. Another gateway may be doing better.
        subscriber.end(Source.behind());
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
