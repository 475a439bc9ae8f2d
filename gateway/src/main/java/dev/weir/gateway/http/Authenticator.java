package dev.weir.gateway.http;

import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/** Decides who is asking. */
record Authenticator(Optional<TokenVerifier> tokens) {

  private static final String BEARER = "Bearer ";
  private static final Pattern LOOPBACK =
      Pattern.compile(
          "(.+\\.)?localhost|127(\\.[0-9]{1,3}){3}|\\[(::|0:0:0:0:0:0:0:)1]",
          Pattern.CASE_INSENSITIVE);

  AccessRights identify(Request request) {
    if (MonitoringPort.carried(request)) {
      return AccessRights.MONITOR;
    }
    if (tokens.isEmpty()) {
      // Guards against DNS rebinding: any web page can point its own host name at 127.0.0.1, and
      // could then read this API.
      if (!LOOPBACK.matcher(Request.getServerName(request)).matches()) {
        throw ApiError.forbidden(
            "Without authentication this gateway answers only as localhost or 127.0.0.1.");
      }
      return AccessRights.FULL;
    }
    String token =
        bearer(request)
            .orElseThrow(
                () ->
                    new ApiError(
                        401, "unauthorized", "Send a token, as 'Authorization: Bearer TOKEN'."));
    requireKeys();
    return tokens
        .get()
        .verify(token)
        .orElseThrow(
            () ->
                new ApiError(
                    401,
                    "unauthorized",
                    "The token has expired, is wrongly signed, names another issuer or audience,"
                        + " or lasts longer than the gateway's --jwt-max-hours. Get a new one."));
  }

  /** Tells whether a request's token is still signed by a known key. For one thread at a time. */
  BooleanSupplier watch(Request request) {
    return tokens.flatMap(known -> bearer(request).map(known::watch)).orElse(() -> true);
  }

  private static Optional<String> bearer(Request request) {
    return Optional.ofNullable(request.getHeaders().get(HttpHeader.AUTHORIZATION))
        .filter(header -> header.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(header -> header.substring(BEARER.length()).strip());
  }

  /**
   * If the request's token may be signed by a new key, a future to wait for before identifying the
   * caller.
   */
  Optional<CompletableFuture<Void>> awaitKey(Request request) {
    return tokens.flatMap(known -> bearer(request).flatMap(known::awaitKeyOf));
  }

  void requireKeys() {
    if (!tokens.map(TokenVerifier::hasKeys).orElse(true)) {
      throw noProvider("This gateway cannot read the identity provider's keys. Its log says why.");
    }
  }

  static ApiError noProvider(String message) {
    return new ApiError(503, "no_provider", message);
  }

  /**
   * Guards against cross-site requests by requiring a header. A browser lets another site set it
   * only after a CORS preflight, which this server never allows.
   */
  static void requireOwnPage(Request request) {
    if (!request.getHeaders().contains("X-Requested-With")) {
      throw ApiError.forbidden("Send the header X-Requested-With, with any value.");
    }
  }

  static void requireOperator(AccessRights access) {
    if (!access.operator()) {
      throw ApiError.forbidden("This is for operators. Use a token with the scope weir:operate.");
    }
  }
}
