package dev.weir.kafka;

import java.io.IOException;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import org.apache.kafka.common.internals.SecurityManagerCompatibility;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslClientCallbackHandler;
import org.ietf.jgss.GSSException;

/**
 * Keeps an expired token from brokers, whose refusal every client takes as final. The connection
 * fails instead as if the broker were down, so that clients try again.
 */
public final class TokenGate extends OAuthBearerSaslClientCallbackHandler {

  @Override
  public void handle(Callback[] callbacks) throws IOException, UnsupportedCallbackException {
    Subject subject = SecurityManagerCompatibility.get().current();
    for (TokenSupply supply : subject.getPublicCredentials(TokenSupply.class)) {
      TokenSupply.State state = supply.state();
      if (state == TokenSupply.State.REFUSED) {
        throw new IOException("The identity provider refuses to give a token");
      }
      if (state == TokenSupply.State.AWAITED) {
        // Kafka retries a sign-in only for this cause, which Kerberos gives between two tickets.
        throw new IOException("No token yet", new GSSException(GSSException.NO_CRED));
      }
    }
    super.handle(callbacks);
  }
}
