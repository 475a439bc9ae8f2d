package dev.weir.gateway.http;

import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Store;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** All open streams, shared between two {@link Lane}s. */
final class Streams implements AutoCloseable {

  static final int MOST_SUBSCRIBERS = 5000;

  private final Source source;
  private final long patienceMs;
  private final Counter dropped;
  private final AtomicInteger open = new AtomicInteger();
  private final List<Lane> lanes;

  Streams(Source source, Duration patience, MeterRegistry meters) {
    this.source = source;
    this.patienceMs = patience.toMillis();
    lanes = List.of(new Lane(source.store()), new Lane(source.store()));
    dropped = meters.counter("weir.gateway.subscribers.dropped");
    meters.gauge("weir.gateway.subscribers", open);
    lanes.forEach(lane -> lane.sweepWith(this::sweep));
  }

  /** Begins after the request's Last-Event-ID or, without one, with the latest window. */
  void subscribe(Selection selection, Request request, Response response, Callback done) {
    Store store = source.store();
    String lastId = request.getHeaders().get("Last-Event-ID");
    Store.Head head;
    if (lastId == null || lastId.isEmpty()) {
      head = store.head(selection.query());
    } else {
      Cursor cursor = EventId.parse(store, lastId);
      store.requireResumable(selection.query(), cursor);
      head = new Store.Head(Optional.empty(), cursor);
    }
    if (open.incrementAndGet() > MOST_SUBSCRIBERS) {
      open.decrementAndGet();
      throw Problem.busy("This gateway has all the streams that it takes. Try another.");
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, Subscriber.CONTENT_TYPE);
    response.getHeaders().put("X-Accel-Buffering", "no");
    // Equal filters go to one lane, where they can share an event's bytes.
    Lane lane = lanes.get(Math.floorMod(selection.filter().hashCode(), lanes.size()));
    lane.execute(
        () -> {
          Subscriber subscriber = new Subscriber(store, selection, response, done, lane);
          lane.subscribers.add(subscriber);
          subscriber.begin(head);
        });
  }

  /** Tells every subscriber that there may be a new window. */
  void wake() {
    lanes.forEach(Lane::wake);
  }

  private void sweep(Lane lane) {
    int before = lane.subscribers.size();
    lane.subscribers.removeIf(Subscriber::ended);
    open.addAndGet(lane.subscribers.size() - before);
    long nowMs = System.currentTimeMillis();
    boolean current = source.current().getAsBoolean();
    for (Subscriber subscriber : lane.subscribers) {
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
    lanes.forEach(Lane::close);
  }
}
