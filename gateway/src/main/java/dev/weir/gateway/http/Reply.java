package dev.weir.gateway.http;

import dev.weir.kafka.JsonRecords;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;

/** An answer, ready to be sent without blocking. */
interface Reply {

  void send(ResponseChannel exchange);

  static Reply of(String contentType, byte[] content) {
    return exchange -> {
      exchange.response().getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
      exchange.finish(ByteBuffer.wrap(content));
    };
  }

  static Reply json(Object value) {
    return of(ChunkedBody.JSON, JsonRecords.write(value));
  }

  static Reply of(ChunkedBody body) {
    return exchange -> {
      exchange.response().getHeaders().put(HttpHeader.CONTENT_TYPE, body.contentType());
      exchange.send(body);
    };
  }
}
