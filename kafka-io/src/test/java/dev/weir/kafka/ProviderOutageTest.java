package dev.weir.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client signs in to Kafka with OAuth while its identity provider answers 503. */
class ProviderOutageTest {
  private static final String OAUTH = "org.apache.kafka.common.security.oauthbearer.";
  private static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";

  private final AtomicBoolean wasAsked = new AtomicBoolean();
  private volatile int status = 503;
  private HttpServer provider;
  private String address;

  @BeforeEach
  void startProvider() throws IOException {
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/token",
        exchange -> {
          try (exchange) {
            wasAsked.set(true);
            exchange.sendResponseHeaders(status, -1);
          }
        });
    provider.start();
    address = "127.0.0.1:" + provider.getAddress().getPort();
    System.setProperty(ALLOWED_URLS, "http://" + address + "/token");
  }

  @AfterEach
  void stopProvider() {
    System.clearProperty(ALLOWED_URLS);
    provider.stop(0);
  }

  /** A starting node waits out a retriable error, and exits at a mistake in its setup. */
  @Test
  void theOutageIsNotTakenForAMistakeInTheSettings() {
    assertThat(failureToMakeAClient()).isNull();
  }

  @Test
  void theProvidersOwnRefusalIs() {
    status = 401;

    assertThat(failureToMakeAClient())
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("401", "--kafka-config");
  }

  private Throwable failureToMakeAClient() {
    Map<String, String> settings =
        Map.of(
            "security.protocol",
            "SASL_PLAINTEXT",
            "sasl.mechanism",
            "OAUTHBEARER",
            "sasl.oauthbearer.token.endpoint.url",
            "http://" + address + "/token",
            "sasl.login.callback.handler.class",
            OAUTH + "OAuthBearerLoginCallbackHandler",
            "sasl.login.retry.backoff.max.ms",
            "1000",
            "sasl.jaas.config",
            OAUTH + "OAuthBearerLoginModule required clientId=\"weir\" clientSecret=\"s\";");

    Throwable thrown =
        catchThrowable(() -> new KafkaSettings(address, settings).ownAdmin().close());

    if (!wasAsked.get()) {
      throw new IllegalStateException("The provider was never asked", thrown);
    }
    return thrown;
  }
}
