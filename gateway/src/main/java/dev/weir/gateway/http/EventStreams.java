package dev.weir.gateway.http;

import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.ResultsCursor;
import dev.weir.gateway.store.TotalsRules;
import dev.weir.gateway.store.WindowResult;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;

/** All open streams, shared between two {@link StreamThread}s. */
final class EventStreams implements AutoCloseable {

  static final int MOST_SUBSCRIBERS = 5000;

  private final ApiDataSource source;
  private final DashboardSummaries summaries;
  private final long patienceMs;
  private final Counter dropped;
  private final FairSharePool<Subscriber> open;
  private final List<StreamThread> streamThreads;

  EventStreams(
      ApiDataSource source, Duration patience, RequestWorkers workers, MeterRegistry meters) {
    summaries = new DashboardSummaries(source.store(), workers);
    this.source = source;
    this.patienceMs = patience.toMillis();
    streamThreads = List.of(new StreamThread(source.store()), new StreamThread(source.store()));
    dropped =
        Counter.builder("weir.gateway.subscribers.dropped")
            .description("Streams that were cut because the client was too slow")
            .register(meters);
    Counter evictions = ConnectionLimiter.evictions(meters, "streams");
    open =
        new FairSharePool<>(
            MOST_SUBSCRIBERS,
            subscriber -> {
              evictions.increment();
              subscriber.evict();
            });
    Gauge.builder("weir.gateway.subscribers", open::size)
        .description("Open streams")
        .register(meters);
    streamThreads.forEach(streamThread -> streamThread.sweepWith(this::sweep));
  }

  /** Begins after the request's Last-Event-ID or, without one, with the latest window. */
  void subscribe(GroupSelection selection, Exchange exchange) {
    subscribe(selection, Optional.empty(), exchange);
  }

  /** The same, with summaries if the query has totals. */
  void subscribe(DashboardView view, Exchange exchange) {
    boolean totalled =
        !new TotalsRules(source.store().job(), view.covered().query()).measures().isEmpty();
    var dashboard = Optional.of(new Subscriber.Dashboard(view, summaries));
    subscribe(view.picked(), dashboard.filter(any -> totalled), exchange);
  }

  private void subscribe(
      GroupSelection selection, Optional<Subscriber.Dashboard> dashboard, Exchange exchange) {
    ResultStore store = source.store();
    String lastId = exchange.response().getRequest().getHeaders().get("Last-Event-ID");
    ResultStore.Head head;
    if (lastId == null || lastId.isEmpty()) {
      head = store.head(selection.query());
    } else {
      ResultsCursor cursor = EventId.parse(store, lastId);
      store.requireResumable(selection.query(), cursor);
      head = new ResultStore.Head(Optional.empty(), cursor);
    }
    long latestEndMs =
        dashboard
            .flatMap(any -> store.latest(selection.query()))
            .map(WindowResult::endMs)
            .orElse(0L);
    // Equal filters go to one stream thread, where they can share an event's bytes.
    StreamThread streamThread =
        streamThreads.get(Math.floorMod(selection.filter().hashCode(), streamThreads.size()));
    Subscriber subscriber = new Subscriber(store, selection, exchange, streamThread, dashboard);
    if (!open.offer(exchange.caller(), subscriber)) {
      throw ApiError.tooMany(
          "This gateway has all the streams that it takes, and you have your share. Try another.");
    }
    exchange.connections().handOver(exchange.connection());
    exchange.hangUpAfterwards();
    exchange.response().getHeaders().put(HttpHeader.CONTENT_TYPE, Subscriber.CONTENT_TYPE);
    exchange.response().getHeaders().put("X-Accel-Buffering", "no");
    streamThread.execute(
        () -> {
          streamThread.subscribers.add(subscriber);
          subscriber.begin(head, latestEndMs);
        });
  }

  /** Tells every subscriber that there may be a new window. */
  void wake() {
    streamThreads.forEach(StreamThread::wake);
    summaries.forgetUnused();
  }

  private void sweep(StreamThread streamThread) {
    streamThread.subscribers.stream().filter(Subscriber::ended).forEach(open::remove);
    streamThread.subscribers.removeIf(Subscriber::ended);
    long nowMs = System.currentTimeMillis();
    boolean current = source.current().getAsBoolean();
    for (Subscriber subscriber : streamThread.subscribers) {
      if (subscriber.dropIfSlow(nowMs, patienceMs)) {
        dropped.increment();
      } else if (current) {
        subscriber.advance();
      } else {
        // Silence would look like a quiet job. Another gateway may be doing better.
        subscriber.end(ApiDataSource.behind());
      }
    }
  }

  @Override
  public void close() {
    streamThreads.forEach(StreamThread::close);
  }
}
