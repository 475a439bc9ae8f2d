package dev.weir.gateway.http;

import dev.weir.engine.kafka.Json;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.IteratingNestedCallback;

/** An answer, ready to be sent without blocking. */
interface Reply {

  void send(Response response, Callback done);

  static Reply of(String contentType, byte[] content) {
    return (response, done) -> {
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
      response.write(true, ByteBuffer.wrap(content), done);
    };
  }

  static Reply json(Object value) {
    return of(Body.JSON, Json.write(value));
  }

  static Reply of(Problem problem) {
    return (response, done) -> {
      response.setStatus(problem.status());
      if (problem.status() == 401) {
        response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
      } else if (problem.status() == 503) {
        response.getHeaders().put(HttpHeader.RETRY_AFTER, "1");
      }
      of(Body.json(problem::write)).send(response, done);
    };
  }

  static Reply of(Body body) {
    return (response, done) -> {
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, body.contentType());
      new IteratingNestedCallback(done) {
        @Override
        protected Action process() {
          if (body.finished()) {
            return Action.SUCCEEDED;
          }
          ByteBuffer chunk = body.nextChunk();
          response.write(body.finished(), chunk, this);
          return Action.SCHEDULED;
        }

        @Override
        public InvocationType getInvocationType() {
          return InvocationType.BLOCKING; // Keeps rendering off the thread that watches sockets.
        }
      }.iterate();
    };
  }
}
