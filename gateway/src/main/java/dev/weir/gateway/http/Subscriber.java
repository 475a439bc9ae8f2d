package dev.weir.gateway.http;

import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Store;
import dev.weir.gateway.store.Unanswerable;
import dev.weir.gateway.store.Window;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;

/**
 * One Server-Sent Events stream. It has no queue: it is a cursor into the store, and renders its
 * next chunk only when the last has been written. Everything here runs on its {@link Lane}.
 */
final class Subscriber {

  static final String CONTENT_TYPE = "text/event-stream";

  private static final long PING_MS = 15_000;

  private final Store store;
  private final Selection selection;
  private final Response response;
  private final Callback done;
  private final Lane lane;
  private final Callback afterWrite;

  private Cursor cursor;

  /** What is left of the event in hand, if anything. */
  private Body rest;

  private long eventSinceMs;
  private boolean writing;
  private boolean ending;
  private boolean ended;

  Subscriber(Store store, Selection selection, Response response, Callback done, Lane lane) {
    this.store = store;
    this.selection = selection;
    this.response = response;
    this.done = done;
    this.lane = lane;
    // Going to the back of the lane after each chunk makes large subscribers take turns.
    afterWrite =
        Callback.from(
            Invocable.InvocationType.NON_BLOCKING,
            () -> lane.execute(this::written),
            failure -> lane.execute(() -> failed(failure)));
  }

  void begin(Store.Head head) {
    cursor = head.cursor();
    if (head.latest().isPresent()) {
      send(head.latest().get());
    } else {
      // An id with no data fires no event, but a client that has it cannot miss the next window.
      send(text("id: " + EventId.of(store, cursor) + "\n\n"));
    }
  }

  /** Sends whatever is next, unless the client has yet to take the last. */
  void advance() {
    if (writing || ended) {
      return;
    }
    long nowMs = System.currentTimeMillis();
    if (nowMs >= selection.access().expiresMs()) {
      end(new Problem(401, "unauthorized", "Your token has expired. Resume with a new one."));
      return;
    }
    Optional<Store.Step> step;
    try {
      step = store.next(selection.query(), cursor);
    } catch (Unanswerable cause) {
      end(Problem.of(cause));
      return;
    }
    if (step.isPresent()) {
      cursor = step.get().cursor();
      send(step.get().window());
    } else if (nowMs - eventSinceMs >= PING_MS && store.isBehind(cursor)) {
      end(Problem.catchingUp("This gateway has not reached that event id. Try another."));
    } else if (nowMs - eventSinceMs >= PING_MS) {
      send(text(":\n\n"));
    }
  }

  /** Tells the client why the stream ends. Does nothing in the middle of an event. */
  void end(Problem why) {
    if (!writing && !ended) {
      ending = true;
      send(text("event: end\ndata: ").then(why::write).then(out -> out.writeRaw("\n\n")));
    }
  }

  /** Cuts the connection if the client has spent too long over one event. True if it did. */
  boolean dropIfSlow(long nowMs, long patienceMs) {
    if (ended || !writing || nowMs - eventSinceMs <= patienceMs) {
      return false;
    }
    var connection = response.getRequest().getConnectionMetaData().getConnection();
    connection.getEndPoint().close(new IOException("Too slow"));
    return true;
  }

  boolean ended() {
    return ended;
  }

  private void send(Window window) {
    String id = EventId.of(store, cursor);
    var key =
        new Lane.EventKey(
            window.query().name(),
            window.startMs(),
            id,
            selection.filter(),
            selection.access().operator());
    ByteBuffer chunk = lane.shared(key);
    if (chunk == null) {
      // The id comes last, so that no client can hold the id of a window that it got only part of.
      chunk =
          takeChunk(
              JsonFormat.window(text("event: window\ndata: "), window, selection)
                  .then(out -> out.writeRaw("\nid: " + id + "\n\n")));
      if (rest == null) {
        lane.share(key, chunk);
      }
    }
    eventSinceMs = System.currentTimeMillis();
    write(chunk);
  }

  private void send(Body event) {
    eventSinceMs = System.currentTimeMillis();
    write(takeChunk(event));
  }

  private ByteBuffer takeChunk(Body body) {
    ByteBuffer chunk = body.nextChunk();
    rest = body.finished() ? null : body;
    return chunk;
  }

  private void write(ByteBuffer chunk) {
    writing = true;
    response.write(false, chunk, afterWrite);
  }

  private void written() {
    writing = false;
    if (rest != null) {
      write(takeChunk(rest));
    } else if (ending) {
      ended = true;
      done.succeeded();
    } else {
      advance();
    }
  }

  private void failed(Throwable failure) {
    ended = true;
    done.failed(failure);
  }

  private static Body text(String text) {
    return new Body(CONTENT_TYPE).then(out -> out.writeRaw(text));
  }
}
