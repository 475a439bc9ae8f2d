package dev.weir.gateway.http;

import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Store;
import dev.weir.gateway.store.Totalling;
import dev.weir.gateway.store.Window;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;

/** All open streams, shared between two {@link Lane}s. */
final class Streams implements AutoCloseable {

  static final int MOST_SUBSCRIBERS = 5000;

  private final Source source;
  private final Summaries summaries;
  private final long patienceMs;
  private final Counter dropped;
  private final FairPool<Subscriber> open;
  private final List<Lane> lanes;

  Streams(Source source, Duration patience, Workers workers, MeterRegistry meters) {
    summaries = new Summaries(source.store(), workers);
    this.source = source;
    this.patienceMs = patience.toMillis();
    lanes = List.of(new Lane(source.store()), new Lane(source.store()));
    dropped =
        Counter.builder("weir.gateway.subscribers.dropped")
            .description("Streams that were cut because the client was too slow")
            .register(meters);
    Counter evictions = Connections.evictions(meters, "streams");
    open =
        new FairPool<>(
            MOST_SUBSCRIBERS,
            subscriber -> {
              evictions.increment();
              subscriber.evict();
            });
    Gauge.builder("weir.gateway.subscribers", open::size)
        .description("Open streams")
        .register(meters);
    lanes.forEach(lane -> lane.sweepWith(this::sweep));
  }

  /** Begins after the request's Last-Event-ID or, without one, with the latest window. */
  void subscribe(Selection selection, Exchange exchange) {
    subscribe(selection, Optional.empty(), exchange);
  }

  /** The same, with summaries if the query has totals. */
  void subscribe(DashboardView view, Exchange exchange) {
    boolean totalled =
        !new Totalling(source.store().job(), view.covered().query()).measures().isEmpty();
    var dashboard = Optional.of(new Subscriber.Dashboard(view, summaries));
    subscribe(view.picked(), dashboard.filter(any -> totalled), exchange);
  }

  private void subscribe(
      Selection selection, Optional<Subscriber.Dashboard> dashboard, Exchange exchange) {
    Store store = source.store();
    String lastId = exchange.response().getRequest().getHeaders().get("Last-Event-ID");
    Store.Head head;
    if (lastId == null || lastId.isEmpty()) {
      head = store.head(selection.query());
    } else {
      Cursor cursor = EventId.parse(store, lastId);
      store.requireResumable(selection.query(), cursor);
      head = new Store.Head(Optional.empty(), cursor);
    }
    long latestEndMs =
        dashboard.flatMap(any -> store.latest(selection.query())).map(Window::endMs).orElse(0L);
    // Equal filters go to one lane, where they can share an event's bytes.
    Lane lane = lanes.get(Math.floorMod(selection.filter().hashCode(), lanes.size()));
    Subscriber subscriber = new Subscriber(store, selection, exchange, lane, dashboard);
    if (!open.offer(exchange.caller(), subscriber)) {
      throw Problem.tooMany(
          "This gateway has all the streams that it takes, and you have your share. Try another.");
    }
    exchange.connections().handOver(exchange.connection());
    exchange.hangUpAfterwards();
    exchange.response().getHeaders().put(HttpHeader.CONTENT_TYPE, Subscriber.CONTENT_TYPE);
    exchange.response().getHeaders().put("X-Accel-Buffering", "no");
    lane.execute(
        () -> {
          lane.subscribers.add(subscriber);
          subscriber.begin(head, latestEndMs);
        });
  }

  /** Tells every subscriber that there may be a new window. */
  void wake() {
    lanes.forEach(Lane::wake);
    summaries.forgetUnused();
  }

  private void sweep(Lane lane) {
    lane.subscribers.stream().filter(Subscriber::ended).forEach(open::remove);
    lane.subscribers.removeIf(Subscriber::ended);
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
