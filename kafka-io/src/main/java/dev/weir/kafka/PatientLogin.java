package dev.weir.kafka;

import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;
import javax.security.auth.login.LoginContext;
import javax.security.auth.login.LoginException;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerTokenCallback;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerRefreshingLogin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's own OAuth login, but a client can be made while the identity provider is down. With
 * {@link TokenGate}, such an outage looks to every client like one of the brokers, which all of
 * Weir already waits out. Kafka shares one login among all clients that have the same settings.
 */
public final class PatientLogin extends OAuthBearerRefreshingLogin {
  private static final Logger LOG = LoggerFactory.getLogger(PatientLogin.class);

  /** Kafka's login has no timeouts, so a provider that hangs would never be asked again. */
  private static final int TIMEOUT_MS = 10_000;

  private static final String NO_TOKEN = "no_token";
  private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

  /** Why the last request of each open login failed, if it did. */
  private static final Map<PatientLogin, String> FAILURES = new ConcurrentHashMap<>();

  private final TokenSupply supply = new TokenSupply(InstantSource.system());
  private final Object asking = new Object();
  private Map<String, ?> settings;
  private volatile boolean goesWithoutToken;
  private volatile boolean isClosed;

  /** The defaults that put it to use, if the user's settings are for OAuth. */
  static Map<String, Object> defaultsFor(Map<String, ?> fromUser) {
    if (!"OAUTHBEARER".equals(String.valueOf(fromUser.get("sasl.mechanism")).strip())) {
      return Map.of();
    }
    return Map.of(
        "sasl.login.class",
        PatientLogin.class.getName(),
        "sasl.client.callback.handler.class",
        TokenGate.class.getName(),
        "sasl.login.connect.timeout.ms",
        TIMEOUT_MS,
        "sasl.login.read.timeout.ms",
        TIMEOUT_MS);
  }

  /** Why this process has no token, if it has none. */
  static Optional<String> lackOfToken() {
    return FAILURES.entrySet().stream()
        .filter(failure -> !failure.getKey().isClosed)
        .filter(failure -> failure.getKey().supply.state() != TokenSupply.State.USABLE)
        .map(Map.Entry::getValue)
        .findAny();
  }

  @Override
  public void configure(
      Map<String, ?> configs,
      String context,
      Configuration configuration,
      AuthenticateCallbackHandler provider) {
    settings = configs;
    super.configure(configs, context, configuration, new WatchedProvider(provider));
  }

  @Override
  public synchronized LoginContext login() throws LoginException {
    LoginContext context;
    try {
      context = super.login();
    } catch (LoginException e) {
      if (!FAILURES.containsKey(this) || supply.state() != TokenSupply.State.AWAITED) {
        throw e;
      }
      // Clients need the login's subject now. A later login adds its token to the same one.
      goesWithoutToken = true;
      context = super.login();
      goesWithoutToken = false;
      new DaemonThreads("weir-sign-in").execute(this::awaitFirstToken);
    }
    subject().getPublicCredentials().add(supply);
    return context;
  }

  /** Kafka's own thread renews it from then on. */
  private void awaitFirstToken() {
    while (!isClosed && !tryLogin()) {
      LockSupport.parkNanos(RETRY_NS);
    }
    if (isClosed) {
      close();
    }
  }

  private boolean tryLogin() {
    try {
      super.login();
      return true;
    } catch (LoginException e) {
      return false;
    }
  }

  /**
   * Kafka's thread is interrupted only between requests, since it would otherwise repeat one with
   * no pause. The caller does not wait for that.
   */
  @Override
  public void close() {
    isClosed = true;
    new DaemonThreads("weir-sign-out")
        .execute(
            () -> {
              synchronized (asking) {
                FAILURES.remove(this);
              }
              super.close();
            });
  }

  private void noteFailure(String reason) {
    if (!isClosed && !reason.equals(FAILURES.put(this, reason))) {
      LOG.warn("The identity provider gives no token for Kafka: {}", reason);
    }
  }

  /** Notes how each request for a token ends. */
  private final class WatchedProvider implements AuthenticateCallbackHandler {
    private final AuthenticateCallbackHandler provider;

    WatchedProvider(AuthenticateCallbackHandler provider) {
      this.provider = provider;
    }

    @Override
    public void handle(Callback[] callbacks) throws IOException, UnsupportedCallbackException {
      if (callbacks.length != 1 || !(callbacks[0] instanceof OAuthBearerTokenCallback answer)) {
        provider.handle(callbacks);
      } else if (!goesWithoutToken) {
        synchronized (asking) {
          if (isClosed) {
            answer.error(NO_TOKEN, "The login is closed", null);
          } else {
            ask(answer);
          }
        }
      }
    }

    private void ask(OAuthBearerTokenCallback answer) throws UnsupportedCallbackException {
      try {
        provider.handle(new Callback[] {answer});
      } catch (IOException | RuntimeException e) {
        supply.failed(e);
        String reason = ClientFault.describe(e, settings);
        noteFailure(reason);
        answer.error(NO_TOKEN, reason, null); // Kafka would log an exception's whole trace.
        return;
      }
      if (answer.token() == null) {
        supply.refused();
      } else {
        supply.received(answer.token().lifetimeMs());
        if (FAILURES.remove(PatientLogin.this) != null) {
          LOG.info("The identity provider gives tokens again");
        }
      }
    }

    @Override
    public void configure(
        Map<String, ?> configs, String mechanism, List<AppConfigurationEntry> entries) {
      // Kafka configures and closes the provider itself.
    }

    @Override
    public void close() {}
  }
}
