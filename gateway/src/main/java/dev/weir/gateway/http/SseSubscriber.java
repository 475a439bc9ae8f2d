package dev.weir.gateway.http;

import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.limit.ConnectionLimiter;
import dev.weir.gateway.limit.FairShareResponseSender;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.StreamCursors;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;

/**
 * One Server-Sent Events stream. It has no queue: it is a cursor into the store, and renders its
 * next chunk only when the last has been written. Everything here runs on its {@link SseThread}.
 */
final class SseSubscriber {

  static final String CONTENT_TYPE = "text/event-stream";

  private static final long PING_MS = 15_000;

  /** What a dashboard's stream has besides windows: a summary after each that is the newest. */
  record Dashboard(DashboardSelection view, DashboardSummaries summaries) {}

  private final ResultStore store;
  private final AuthorizedGroupFilter selection;
  private final FairShareResponseSender channel;
  private final SseThread streamThread;
  private final Callback afterWrite;
  private final int jobVersionAtStart;
  private final int clearingsAtStart;
  private final BooleanSupplier isSigned;

  private final Optional<Dashboard> dashboard;

  private ResultsCursor cursor;

  /** The id that it resumed from, until the store has reached that and found it sound. */
  private Optional<SseEventId> unchecked = Optional.empty();

  private long summarizedToMs;

  /** A summary that has yet to be sent, if there is one. A newer one replaces it. */
  private ByteBuffer summary;

  /** The unsent rest of the current event, if any. */
  private ChunkedBody rest;

  private long eventSinceMs;
  private boolean writing;
  private boolean ending;
  private boolean ended;

  SseSubscriber(
      ResultStore store,
      AuthorizedGroupFilter selection,
      FairShareResponseSender channel,
      SseThread streamThread,
      Optional<Dashboard> dashboard,
      BooleanSupplier isSigned) {
    this.dashboard = dashboard;
    this.store = store;
    this.selection = selection;
    jobVersionAtStart = store.versions().current();
    clearingsAtStart = store.clearings();
    this.isSigned = isSigned;
    this.channel = channel;
    this.streamThread = streamThread;
    // A subscriber goes to the back of its thread's queue after each chunk, so that large ones take
    // turns.
    afterWrite =
        Callback.from(
            Invocable.InvocationType.NON_BLOCKING,
            () -> streamThread.execute(this::written),
            failure -> streamThread.execute(() -> failed(failure)));
  }

  void begin(StreamCursors.Head head, Optional<SseEventId> resumed, long latestEndMs) {
    cursor = head.cursor();
    unchecked = resumed;
    if (ending) {
      return;
    }
    summarize(latestEndMs);
    if (head.latest().isPresent()) {
      send(streamThread.events.of(head.latest().get(), cursor));
    } else if (!sendNext()) {
      // An id with no data fires no event, but a client that has it cannot miss the next window.
      SseEventId id = resumed.orElseGet(() -> SseEventId.of(store, cursor));
      send(text("id: " + id.text(store) + "\n\n"));
    }
  }

  /** Sends whatever is next, unless the client has yet to take the last. */
  void advance() {
    if (writing || ended) {
      return;
    }
    long nowMs = System.currentTimeMillis();
    if (nowMs >= selection.access().expiresMs()) {
      end(new ApiError(401, "unauthorized", "Your token has expired. Resume with a new one."));
      return;
    }
    if (!isSigned.getAsBoolean()) {
      end(
          new ApiError(
              401, "unauthorized", "Your token's key was withdrawn. Resume with a new one."));
      return;
    }
    if (store.clearings() != clearingsAtStart) {
      end(
          ApiError.catchingUp(
              "This gateway has read the results afresh. Resume with your last id."));
      return;
    }
    // Looked at first, so that the query's last window is sure to be sent before the end.
    boolean isOutdated =
        store.versions().isOver(selection.query())
            || (dashboard.isPresent() && store.versions().current() != jobVersionAtStart);
    if (sendNext() || sendSummary()) {
      return;
    }
    if (isOutdated) {
      end(
          new ApiError(
              410, "job_changed", "The job has changed. See /api/job, and subscribe again."));
      return;
    }
    if (nowMs - eventSinceMs < PING_MS) {
      return;
    }
    if (store.cursors().isBehind(cursor)) {
      end(ApiError.catchingUp("This gateway has not reached that event id. Try another."));
    } else {
      send(text(":\n\n"));
    }
  }

  /**
   * Sends the next window, or else the error that prevents it. Returns false if there is nothing to
   * send yet.
   */
  private boolean sendNext() {
    Optional<RenderedSseEventCache.Event> next;
    try {
      next = streamThread.events.after(cursor, selection);
      if (next.isPresent() && unchecked.isPresent()) {
        store.cursors().requireUnchanged(selection.query(), cursor, unchecked.get().asOfMs());
        unchecked = Optional.empty();
      }
      next.ifPresent(event -> QueryAccess.requireDuring(store, selection, event.window));
    } catch (UnanswerableException cause) {
      end(ApiError.of(cause));
      return true;
    } catch (ApiError forbidden) {
      end(forbidden);
      return true;
    }
    // A window waits for its summary, to share one write, but only until the next sweep.
    if (next.isPresent() && !summarize(next.get().window.endMs())) {
      send(next.get());
    }
    return next.isPresent();
  }

  private boolean sendSummary() {
    if (summary != null) {
      eventSinceMs = System.currentTimeMillis();
      write(withSummary(ByteBuffer.allocate(0)));
    }
    return writing;
  }

  private ByteBuffer withSummary(ByteBuffer chunk) {
    if (summary == null || rest != null) {
      return chunk;
    }
    ByteBuffer event = summary;
    summary = null;
    return ByteBuffer.allocate(chunk.remaining() + event.remaining()).put(chunk).put(event).flip();
  }

  /** Asks for a summary if this is a dashboard that needs a newer one, and says whether it did. */
  private boolean summarize(long toMs) {
    if (dashboard.isEmpty() || toMs <= summarizedToMs) {
      return false;
    }
    summarizedToMs = toMs;
    summary = null;
    Consumer<ByteBuffer> take =
        ready -> {
          if (toMs == summarizedToMs) {
            summary = ready;
            advance();
          }
        };
    var unused =
        dashboard
            .get()
            .summaries
            .upTo(dashboard.get().view, toMs)
            .thenAcceptAsync(take, streamThread);
    return true;
  }

  /** Tells the client why the stream ends. Does nothing in the middle of an event. */
  void end(ApiError why) {
    if (!writing && !ended) {
      ending = true;
      send(event("end", why));
    }
  }

  /** Cuts the connection if the client has spent too long over one event. True if it did. */
  boolean dropIfSlow(long nowMs, long patienceMs) {
    if (ended || !writing || nowMs - eventSinceMs <= patienceMs) {
      return false;
    }
    ConnectionLimiter.cut(channel.connection());
    return true;
  }

  /** Ends the stream at once, to make room for another caller's. Any thread may call it. */
  void evict() {
    ConnectionLimiter.cut(channel.connection());
    streamThread.execute(
        () -> end(ApiError.tooMany("Others needed the room."))); // The write fails.
  }

  /** The memory that its client chose for it. The server keeps a few copies of a request's text. */
  long bytes() {
    Request request = channel.response().getRequest();
    long characters =
        (long) request.getHttpURI().getPathQuery().length()
            + request.getHeaders().asString().length();
    return 3 * characters
        + selection.bytes()
        + dashboard.map(its -> its.view.covered().bytes()).orElse(0L);
  }

  boolean ended() {
    return ended;
  }

  private void send(RenderedSseEventCache.Event event) {
    cursor = event.cursor;
    ByteBuffer chunk = event.shared(selection);
    if (chunk == null) {
      chunk = takeChunk(event.render(selection));
      if (rest == null) {
        event.share(selection, chunk);
      }
    }
    eventSinceMs = System.currentTimeMillis();
    write(withSummary(chunk));
  }

  private void send(ChunkedBody event) {
    eventSinceMs = System.currentTimeMillis();
    write(takeChunk(event));
  }

  private ByteBuffer takeChunk(ChunkedBody body) {
    ByteBuffer chunk = body.nextChunk();
    rest = body.finished() ? null : body;
    return chunk;
  }

  private void write(ByteBuffer chunk) {
    writing = true;
    if (rest == null) {
      channel.response().write(false, chunk, afterWrite);
    } else {
      channel.write(false, chunk, rest.heldBytes(), afterWrite);
    }
  }

  private void written() {
    writing = false;
    if (rest != null) {
      ByteBuffer chunk = takeChunk(rest);
      if (rest == null) {
        channel.release();
      }
      write(chunk);
    } else if (ending) {
      ended = true;
      channel.done().succeeded();
    } else {
      advance();
    }
  }

  private void failed(Throwable failure) {
    ended = true;
    channel.done().failed(failure);
  }

  static ChunkedBody event(String name, ApiError data) {
    return text("event: " + name + "\ndata: ").then(data::write).then(out -> out.writeRaw("\n\n"));
  }

  static ChunkedBody text(String text) {
    return new ChunkedBody(CONTENT_TYPE).then(out -> out.writeRaw(text));
  }
}
