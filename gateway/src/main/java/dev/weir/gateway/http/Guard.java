package dev.weir.gateway.http;

import dev.weir.gateway.auth.Access;
import dev.weir.gateway.auth.Tokens;
import java.util.Optional;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/** Decides who is asking. */
record Guard(Optional<Tokens> tokens) {

  private static final String BEARER = "Bearer ";
  private static final Pattern LOOPBACK =
      Pattern.compile(
          "(.+\\.)?localhost|127(\\.[0-9]{1,3}){3}|\\[(::|0:0:0:0:0:0:0:)1]",
          Pattern.CASE_INSENSITIVE);

  Access identify(Request request) {
    if (MonitoringPort.carried(request)) {
      return Access.MONITOR;
    }
    if (tokens.isEmpty()) {
      // Any web page can point its own name at 127.0.0.1, and would then be allowed to read us.
      if (!LOOPBACK.matcher(Request.getServerName(request)).matches()) {
        throw Problem.forbidden(
            "Without authentication this gateway answers only as localhost or 127.0.0.1.");
      }
      return Access.FULL;
    }
    String header = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new Problem(401, "unauthorized", "Send a token, as 'Authorization: Bearer TOKEN'.");
    }
    return tokens
        .get()
        .verify(header.substring(BEARER.length()).strip())
        .orElseThrow(
            () ->
                new Problem(
                    401,
                    "unauthorized",
                    "The token has expired, is wrongly signed, or names another issuer or"
                        + " audience. Get a new one."));
  }

  static void requireOperator(Access access) {
    if (!access.operator()) {
      throw Problem.forbidden("This is for operators. Use a token with the scope weir:operate.");
    }
  }
}
