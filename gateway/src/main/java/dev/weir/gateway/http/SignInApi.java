package dev.weir.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.gateway.auth.SignIn;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.eclipse.jetty.http.HttpCookie;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/**
 * The dashboard's side of signing in, under /auth. The refresh token stays in a cookie that scripts
 * cannot read. Nothing but these paths accepts that cookie: the API takes only bearer tokens.
 */
record SignInApi(SignIn signIn) {

  /** It alone works without the provider. */
  static final String SIGN_OUT = "/auth/sign-out";

  Reply answer(String path, Request request) {
    Router.requireMethod(request, "POST");
    Authenticator.requireOwnPage(request);
    try {
      return switch (path) {
        case "/auth/start" -> Reply.json(signIn.start());
        case "/auth/finish" ->
            reply(
                signIn.finish(
                    header(request, "Weir-Code"),
                    header(request, "Weir-State"),
                    header(request, "Weir-Pending")));
        case "/auth/renew" ->
            reply(
                signIn.renew(
                    refreshToken(request).orElseThrow(() -> signedOut("Please sign in."))));
        case SIGN_OUT -> {
          String location = signIn.signOut(refreshToken(request)).toString();
          yield withCookie(Optional.empty(), Reply.json(Map.of("location", location)));
        }
        default -> throw Router.noSuchPath();
      };
    } catch (SignIn.Refused refusal) {
      throw signedOut(refusal.getMessage());
    } catch (IOException e) {
      throw Authenticator.noProvider("The identity provider failed: " + e.getMessage() + ".");
    }
  }

  private static ApiError signedOut(String why) {
    return new ApiError(401, "unauthorized", why);
  }

  private static String header(Request request, String name) {
    return Objects.requireNonNullElse(request.getHeaders().get(name), "");
  }

  private Reply reply(SignIn.Session session) {
    return withCookie(session.refreshToken(), Reply.json(Map.of("token", session.accessToken())));
  }

  /** With this prefix, a browser lets no other host of the company set the cookie. */
  private String cookieName() {
    return signIn.isOverTls() ? "__Host-weir-session" : "weir-session";
  }

  private Reply withCookie(Optional<String> refreshToken, Reply reply) {
    byte[] token = refreshToken.orElse("").getBytes(UTF_8);
    HttpCookie cookie =
        HttpCookie.build(
                cookieName(), Base64.getUrlEncoder().withoutPadding().encodeToString(token))
            .path("/")
            .httpOnly(true)
            .secure(signIn.isOverTls())
            .sameSite(HttpCookie.SameSite.STRICT)
            .maxAge(refreshToken.isPresent() ? -1 : 0)
            .build();
    return exchange -> {
      Response.addCookie(exchange.response(), cookie);
      reply.send(exchange);
    };
  }

  private Optional<String> refreshToken(Request request) {
    try {
      return Request.getCookies(request).stream()
          .filter(cookie -> cookie.getName().equals(cookieName()))
          .map(cookie -> new String(Base64.getUrlDecoder().decode(cookie.getValue()), UTF_8))
          .filter(token -> !token.isBlank())
          .findFirst();
    } catch (IllegalArgumentException notOurs) {
      return Optional.empty();
    }
  }
}
