package dev.weir.gateway.http;

import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Store;
import dev.weir.gateway.store.Unanswerable;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;

/**
 * One Server-Sent Events stream. It has no queue: it is a cursor into the store, and pulls its next
 * chunk only when the last has been written. Everything here runs on the thread of {@link Streams}.
 */
final class Subscriber {

  static final String CONTENT_TYPE = "text/event-stream";

  private static final long PING_MS = 15_000;

  private final Store store;
  private final Selection selection;
  private final Response response;
  private final Callback done;
  private final Executor thread;

  private Cursor cursor;
  private Body event;
  private long eventSinceMs;
  private boolean writing;
  private boolean ending;
  private boolean ended;

  /** Begins after {@code resumeAfter} or, without one, with the latest window. */
  Subscriber(
      Store store,
      Selection selection,
      Optional<Cursor> resumeAfter,
      Response response,
      Callback done,
      Executor thread) {
    this.store = store;
    this.selection = selection;
    this.response = response;
    this.done = done;
    this.thread = thread;
    Store.Head head =
        resumeAfter
            .map(after -> new Store.Head(Optional.empty(), after))
            .orElseGet(() -> store.head(selection.query()));
    cursor = head.cursor();
    // An id with no data fires no event, but a client that has it cannot miss the first window.
    begin(
        head.latest()
            .map(window -> windowEvent(new Store.Step(window, cursor)))
            .orElseGet(() -> text("id: " + EventId.of(store, cursor) + "\n\n")));
  }

  /** Writes the next chunk, if there is one and the client has taken the last. */
  void advance() {
    if (writing || ended) {
      return;
    }
    if (event.finished()) {
      if (ending) {
        ended = true;
        done.succeeded();
        return;
      }
      if (!beginNext()) {
        return;
      }
    }
    writing = true;
    // Going to the back of the thread's queue after each chunk makes large subscribers take turns.
    response.write(
        false,
        event.nextChunk(),
        Callback.from(
            Invocable.InvocationType.NON_BLOCKING,
            () -> thread.execute(this::written),
            failure -> thread.execute(() -> failed(failure))));
  }

  private boolean beginNext() {
    long nowMs = System.currentTimeMillis();
    try {
      if (nowMs >= selection.access().expiresMs()) {
        throw new Problem(401, "unauthorized", "Your token has expired. Resume with a new one.");
      }
      Optional<Store.Step> step = store.next(selection.query(), cursor);
      if (step.isPresent()) {
        cursor = step.get().cursor();
        begin(windowEvent(step.get()));
      } else if (nowMs - eventSinceMs < PING_MS) {
        return false;
      } else if (store.isBehind(cursor)) {
        throw Problem.catchingUp("This gateway has not reached that event id. Try another.");
      } else {
        begin(text(":\n\n"));
      }
    } catch (Unanswerable e) {
      beginLast(Problem.of(e));
    } catch (Problem problem) {
      beginLast(problem);
    }
    return true;
  }

  private void written() {
    writing = false;
    advance();
  }

  private void failed(Throwable failure) {
    ended = true;
    done.failed(failure);
  }

  /** Tells the client why the stream ends, unless it is in the middle of an event. */
  void end(Problem why) {
    if (!ending && !writing && event.finished()) {
      beginLast(why);
      advance();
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

  private void begin(Body next) {
    event = next;
    eventSinceMs = System.currentTimeMillis();
  }

  private void beginLast(Problem why) {
    ending = true;
    begin(text("event: end\ndata: ").then(why::write).then(out -> out.writeRaw("\n\n")));
  }

  private Body windowEvent(Store.Step step) {
    Body body = text("event: window\ndata: ");
    // The id comes last, so that no client can hold the id of a window that it got only part of.
    String id = "\nid: " + EventId.of(store, step.cursor()) + "\n\n";
    return JsonFormat.window(body, step.window(), selection).then(out -> out.writeRaw(id));
  }

  private static Body text(String text) {
    return new Body(CONTENT_TYPE).then(out -> out.writeRaw(text));
  }
}
