package dev.weir.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.OAuth2Error;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.TokenRevocationRequest;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.LogoutRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs people in with OpenID Connect's authorization code flow and PKCE, and hands the dashboard
 * the provider's own access token. It remembers nothing and signs nothing, so any gateway can take
 * any step. Its methods wait for the provider, and need {@link TokenVerifier#hasKeys}.
 */
public final class SignIn {

  private static final Logger LOG = LoggerFactory.getLogger(SignIn.class);
  private static final Pattern PENDING =
      Pattern.compile("([\\w-]{43})\\.([\\w-]{43})\\.([\\w-]{43})");

  /**
   * How the dashboard is registered with the provider.
   *
   * @param secretFile empty for a public client
   * @param dashboard the address at which people open it, and to which they are sent back
   */
  public record Client(String id, Optional<Path> secretFile, URI dashboard, String scope) {}

  /** Where to send a browser, and what it must keep until it comes back. */
  public record Start(String location, String pending) {}

  /** The provider's tokens. Without a refresh token, the session ends with the access token. */
  public record Session(String accessToken, Optional<String> refreshToken) {}

  /** The person must sign in again. */
  public static final class Refused extends Exception {
    private static final long serialVersionUID = 1L;

    Refused(String message) {
      super(message);
    }
  }

  private final OidcProvider provider;
  private final IssuerKeys keys;
  private final TokenVerifier tokens;
  private final Client client;
  private final ClientID id;
  private final Optional<ClientAuthentication> credentials;

  SignIn(OidcProvider provider, IssuerKeys keys, TokenVerifier tokens, Client client) {
    this.provider = provider;
    this.keys = keys;
    this.tokens = tokens;
    this.client = client;
    IssuerKeys.secure(client.dashboard());
    id = new ClientID(client.id());
    credentials =
        client
            .secretFile()
            .map(file -> TokenVerifier.text(file, "--oidc-client-secret-file"))
            .map(secret -> new ClientSecretBasic(id, new Secret(secret)));
  }

  /** Whether browsers reach the dashboard over TLS, if only as far as a proxy. */
  public boolean isOverTls() {
    return client.dashboard().getScheme().equals("https");
  }

  public Start start() {
    State state = new State();
    Nonce nonce = new Nonce();
    CodeVerifier verifier = new CodeVerifier();
    Scope scope = Scope.parse("openid " + client.scope());
    URI location =
        new AuthenticationRequest.Builder(ResponseType.CODE, scope, id, client.dashboard())
            .endpointURI(provider.metadata().getAuthorizationEndpointURI())
            .state(state)
            .nonce(nonce)
            .codeChallenge(verifier, CodeChallengeMethod.S256)
            .build()
            .toURI();
    return new Start(location.toString(), state + "." + nonce + "." + verifier.getValue());
  }

  /**
   * Completes a sign-in, given the code and state from the provider's redirect, and the value that
   * {@link #start} told the browser to keep.
   */
  public Session finish(String code, String state, String pending) throws Refused, IOException {
    Matcher kept = PENDING.matcher(pending);
    if (!kept.matches() || !kept.group(1).equals(state) || code.isBlank()) {
      throw new Refused("This sign-in did not begin in this tab. Please sign in again.");
    }
    var verifier = new CodeVerifier(kept.group(3));
    OIDCTokens issued =
        redeem(
            new AuthorizationCodeGrant(new AuthorizationCode(code), client.dashboard(), verifier));
    validate(issued.getIDToken(), new Nonce(kept.group(2)));
    return session(issued, Optional.empty());
  }

  public Session renew(String refreshToken) throws Refused, IOException {
    OIDCTokens issued = redeem(new RefreshTokenGrant(new RefreshToken(refreshToken)));
    return session(issued, Optional.of(refreshToken));
  }

  /** Revokes the token if the provider can, and returns where to send the browser. */
  public URI signOut(Optional<String> refreshToken) {
    if (provider.metadata() == null) {
      return client.dashboard();
    }
    URI revocation = provider.metadata().getRevocationEndpointURI();
    if (revocation != null && refreshToken.isPresent()) {
      RefreshToken token = new RefreshToken(refreshToken.get());
      try {
        send(
            credentials
                .map(proof -> new TokenRevocationRequest(revocation, proof, token))
                .orElseGet(() -> new TokenRevocationRequest(revocation, id, token))
                .toHTTPRequest());
      } catch (IOException e) {
        LOG.warn("Could not revoke a session at the provider: {}", e.toString());
      }
    }
    URI end = provider.metadata().getEndSessionEndpointURI();
    return end == null
        ? client.dashboard()
        : new LogoutRequest(end, null, null, id, client.dashboard(), null, null).toURI();
  }

  private OIDCTokens redeem(AuthorizationGrant grant) throws Refused, IOException {
    URI endpoint = provider.metadata().getTokenEndpointURI();
    TokenRequest request =
        credentials
            .map(proof -> new TokenRequest.Builder(endpoint, proof, grant))
            .orElseGet(() -> new TokenRequest.Builder(endpoint, id, grant))
            .build();
    try {
      TokenResponse response = OIDCTokenResponseParser.parse(send(request.toHTTPRequest()));
      if (response.indicatesSuccess()) {
        return response.toSuccessResponse().getTokens().toOIDCTokens();
      }
      ErrorObject error = response.toErrorResponse().getErrorObject();
      if (OAuth2Error.INVALID_GRANT.equals(error)) {
        throw new Refused("Your session has ended. Please sign in again.");
      }
      throw new IOException("it answered " + error.getHTTPStatusCode() + " " + error.getCode());
    } catch (ParseException e) {
      throw new IOException("its answer was malformed", e);
    }
  }

  private static HTTPResponse send(HTTPRequest request) throws IOException {
    IssuerKeys.secure(request.getURI());
    request.setConnectTimeout(IssuerKeys.TIMEOUT_MS);
    request.setReadTimeout(IssuerKeys.TIMEOUT_MS);
    request.setFollowRedirects(false);
    return request.send();
  }

  private void validate(JWT idToken, Nonce nonce) throws Refused {
    if (idToken == null) {
      throw new Refused("The identity provider sent no ID token.");
    }
    keys.awaitKeyOf(idToken.getParsedString()).ifPresent(CompletableFuture::join);
    var selector = new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys);
    try {
      new IDTokenValidator(provider.metadata().getIssuer(), id, selector, null)
          .validate(idToken, nonce);
    } catch (BadJOSEException | JOSEException e) {
      throw new Refused("The identity provider's ID token is not valid for this sign-in.");
    }
  }

  private Session session(OIDCTokens issued, Optional<String> lastRefreshToken) throws Refused {
    String accessToken = issued.getAccessToken().getValue();
    keys.awaitKeyOf(accessToken).ifPresent(CompletableFuture::join);
    if (tokens.verify(accessToken).isEmpty()) {
      throw new Refused(
          "The identity provider's access tokens must be JWTs with Weir's audience"
              + " (--jwt-audience), and last no longer than --jwt-max-hours."
              + " Please tell your operator.");
    }
    Optional<String> next =
        Optional.ofNullable(issued.getRefreshToken()).map(RefreshToken::getValue);
    return new Session(accessToken, next.or(() -> lastRefreshToken));
  }
}
