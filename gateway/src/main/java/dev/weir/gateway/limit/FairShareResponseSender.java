package dev.weir.gateway.limit;

import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the response to one request. Its unsent bytes count against the caller's share of memory,
 * and its work against the caller's turns.
 *
 * @param caller the holder of the request's token or, until that is known, its address
 */
public record FairShareResponseSender(
    Response response,
    Callback done,
    Object caller,
    ConnectionLimiter connections,
    FairRequestExecutor workers) {

  private static final Logger LOG = LoggerFactory.getLogger(FairShareResponseSender.class);

  public FairShareResponseSender from(Object identified) {
    return new FairShareResponseSender(response, done, identified, connections, workers);
  }

  public Connection connection() {
    return ConnectionLimiter.of(response.getRequest());
  }

  /** Makes this the connection's last answer. */
  public void hangUpAfterwards() {
    response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
  }

  /**
   * Writes a part of the answer. {@code heldBytes} is the memory that the answer holds until the
   * write ends.
   */
  public void write(boolean last, ByteBuffer part, long heldBytes, Callback written) {
    connections.sending(connection(), caller, heldBytes);
    response.write(last, part, written);
  }

  /** Says that the memory behind the last write is free. */
  public void release() {
    connections.sent(connection());
  }

  public void finish(ByteBuffer lastPart) {
    write(true, lastPart, lastPart.remaining(), Callback.from(this::release, done));
  }

  /** Runs some work in the caller's turn or, if the queue overflows, a refusal. */
  public void later(Runnable work, Runnable refusal) {
    later(workers, work, refusal);
  }

  /** The same on other threads. */
  public void later(FairRequestExecutor others, Runnable work, Runnable refusal) {
    Runnable guarded =
        () -> {
          try {
            if (connection().getEndPoint().isOpen()) {
              work.run();
            } else {
              done.failed(new EofException("The connection was closed"));
            }
          } catch (RuntimeException | StackOverflowError bug) {
            fail(bug);
          }
        };
    others.submit(caller, guarded, refusal);
  }

  public void fail(Throwable bug) {
    LOG.error("Failed to answer a request", bug);
    done.failed(bug);
  }

  /** Sends a body a chunk at a time, and lets other callers have a turn between chunks. */
  public void send(ChunkedBody body) {
    ByteBuffer chunk = body.nextChunk();
    if (body.finished()) {
      finish(chunk);
      return;
    }
    Runnable next = () -> later(() -> send(body), () -> done.failed(new EofException("Busy")));
    write(
        false,
        chunk,
        body.heldBytes(),
        Callback.from(Invocable.InvocationType.NON_BLOCKING, next, done::failed));
  }
}
