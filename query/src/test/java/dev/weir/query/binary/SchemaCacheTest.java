package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.weir.core.job.Decoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SchemaCacheTest {

  private final AtomicLong nanos = new AtomicLong();
  private final HttpServer registry;
  private final SchemaCache schemas;
  private volatile String answer = "{\"error_code\":40403}";

  SchemaCacheTest() throws IOException {
    registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        exchange -> {
          String body = answer;
          exchange.sendResponseHeaders(body.contains("error") ? 404 : 200, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    registry.start();
    schemas = new SchemaCache("http://127.0.0.1:" + registry.getAddress().getPort(), nanos::get);
  }

  @AfterEach
  void stop() {
    registry.stop(0);
  }

  @Test
  void aReaderBelievesThatThereIsNoSchemaOnlyAfterALongTime() {
    assertThat(isSettledAt(0)).isFalse();
    assertThat(isSettledAt(Decoder.SCHEMA_LAG_MS - 10_000)).isFalse();
    assertThat(isSettledAt(Decoder.SCHEMA_LAG_MS)).isTrue();
    assertThat(schemas.hasSchema(1)).isFalse();
  }

  @Test
  void aSchemaThatComesLateIsUsed() {
    assertThat(isSettledAt(0)).isFalse();
    answer = "{\"schema\":\"\\\"int\\\"\"}";

    assertThat(isSettledAt(10_000)).isTrue();
    assertThat(schemas.hasSchema(1)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-26, a schema that is over 30 s late",
      withExceptions = AssertionError.class)
  void aReaderNeverCallsInvalidWhatReplayWillRead() {
    isSettledAt(0);
    boolean calledInvalid = isSettledAt(Decoder.SCHEMA_LAG_MS);
    answer = "{\"schema\":\"\\\"int\\\"\"}";
    isSettledAt(2 * Decoder.SCHEMA_LAG_MS);

    assertThat(calledInvalid && schemas.hasSchema(1)).isFalse();
  }

  /** It asks first, so that the verdict does not depend on how quick the answer is. */
  private boolean isSettledAt(long ms) {
    nanos.set(TimeUnit.MILLISECONDS.toNanos(ms));
    schemas.find(1);
    return schemas.isSettled(1);
  }
}
