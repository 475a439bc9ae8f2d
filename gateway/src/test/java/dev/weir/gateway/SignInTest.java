package dev.weir.gateway;

import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.weir.gateway.auth.SignIn;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.kafka.JsonRecords;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A provider that misbehaves on request. {@link KeycloakCheck} has a real one. */
class SignInTest {

  private static final String[] OWN_PAGE = {"X-Requested-With", "test"};

  private final Log log = new Log(1);
  private final AtomicInteger keyReads = new AtomicInteger();
  private volatile CompletableFuture<Void> answering = CompletableFuture.completedFuture(null);
  private volatile ECKey key;
  private volatile Map<String, String> issued;
  private HttpServer provider;
  private String issuer;
  private Served served;

  @BeforeEach
  void start() throws Exception {
    key = newKey();
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    offer(
        "/.well-known/openid-configuration",
        () ->
            Map.of(
                "issuer", issuer,
                "jwks_uri", issuer + "/keys",
                "authorization_endpoint", issuer + "/authorize",
                "token_endpoint", issuer + "/token",
                "subject_types_supported", List.of("public")));
    offer("/token", () -> issued);
    offer(
        "/keys",
        () -> {
          keyReads.incrementAndGet();
          answering.join();
          return new JWKSet(key).toJSONObject();
        });
    provider.start();
    served = gatewayOf(issuer);
    await().atMost(Duration.ofMinutes(1)).until(() -> latest(token(key, "weir", null)) == 200);
  }

  private void offer(String path, Supplier<Object> answer) {
    provider.createContext(
        path,
        exchange -> {
          byte[] json = JsonRecords.write(answer.get());
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, json.length);
          exchange.getResponseBody().write(json);
          exchange.close();
        });
  }

  private Served gatewayOf(String address) {
    var client =
        new SignIn.Client("page", Optional.empty(), URI.create("https://weir.example/"), "");
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir", Optional.of("groups"));
    TokenVerifier tokens =
        TokenVerifier.issuedBy(URI.create(address), parties, Optional.of(client));
    Served gateway = new Served(Served.options(tokens, null)).serve(log);
    gateway.add(log.window(0, 0).row("mine", "east", 1).commit());
    return gateway;
  }

  @AfterEach
  void stop() {
    answering.complete(null);
    served.close();
    provider.stop(0);
  }

  @Test
  void theFirstTokenOfANewKeyIsAcceptedAndTheKeyThatItReplacedIsNot() throws Exception {
    String old = token(key, "weir", null);
    key = newKey();

    assertThat(latest(token(key, "weir", null))).isEqualTo(200);
    assertThat(latest(old)).isEqualTo(401);
  }

  @Test
  void anAccessTokenOutlivesASignOut() throws Exception {
    String token = token(key, "weir", null);

    served.send(
        "POST", "/auth/sign-out", "", "Authorization", "Bearer " + token, "X-Requested-With", "x");

    assertThat(latest(token)).isEqualTo(200);
  }

  @Test
  void aStreamEndsWhenItsTokensKeyIsWithdrawn() throws Exception {
    try (var stream = served.subscribe("", "Authorization", "Bearer " + token(key, "weir", null))) {
      stream.next();
      served.add(log.window(1, 0).commit());
      assertThat(stream.next().name()).isEqualTo("window");

      key = newKey();
      assertThat(latest(token(key, "weir", null))).isEqualTo(200);
      served.add(log.window(2, 0).commit());

      assertThat(stream.next().data().path("error").asText()).isEqualTo("unauthorized");
    }
  }

  @Test
  void anAudienceThatIdTokensHaveIsRefusedAtTheStart() {
    var client =
        new SignIn.Client("weir", Optional.empty(), URI.create("https://weir.example/"), "");
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");

    assertThatThrownBy(
            () -> TokenVerifier.issuedBy(URI.create(issuer), parties, Optional.of(client)).close())
        .hasMessageContaining("--jwt-audience");
  }

  @Test
  void madeUpKeysShareTheirReadsAndHoldUpNobodyWhileTheProviderHangs() throws Exception {
    answering = new CompletableFuture<>();
    int before = keyReads.get();
    HttpClient http = HttpClient.newHttpClient();
    List<CompletableFuture<HttpResponse<Void>>> forged = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      var request =
          HttpRequest.newBuilder(URI.create(served.gateway.url() + PACING + "latest"))
              .header("Authorization", "Bearer " + token(newKey(), "weir", null));
      forged.add(http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding()));
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> keyReads.get() > before);

    assertThat(latest(token(key, "weir", null))).isEqualTo(200);
    assertThat(forged).noneMatch(CompletableFuture::isDone);
    answering.complete(null);
    assertThat(forged).allMatch(answer -> answer.join().statusCode() == 401);
    assertThat(keyReads.get() - before).isLessThan(10);
  }

  @Test
  void withoutKeysAGatewayIsNotReadyAndCallsNoTokenForged() throws Exception {
    try (Served lost = gatewayOf(issuer + "/elsewhere")) {
      String bearer = "Bearer " + token(key, "weir", null);
      assertThat(lost.get("/api/job", "Authorization", bearer).error())
          .isEqualTo("503 no_provider");
      assertThat(lost.get("/readyz").error()).isEqualTo("503 no_provider");
      assertThat(lost.send("POST", "/auth/start", "", OWN_PAGE).status()).isEqualTo(503);
    }
  }

  @Test
  void signingOutNeedsNoProvider() throws Exception {
    try (Served lost = gatewayOf(issuer + "/elsewhere")) {
      assertThat(lost.send("POST", "/auth/sign-out", "", OWN_PAGE).status()).isEqualTo(200);
    }
  }

  @Test
  void oneGatewayFinishesWhatAnotherBeganAndTheCookieOpensNoResults() throws Exception {
    JsonNode start;
    try (Served other = gatewayOf(issuer)) {
      start =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> other.send("POST", "/auth/start", "", OWN_PAGE), a -> a.status() == 200)
              .json();
    }
    assertThat(start.get("location").asText()).contains("code_challenge_method=S256");
    issue(token(key, "page", parameter(start, "nonce")), token(key, "weir", null));

    Served.Answer answer = finish(start, parameter(start, "state"));

    assertThat(latest(answer.json().get("token").asText())).isEqualTo(200);
    assertThat(answer.text()).doesNotContain("the-refresh-token");
    String cookie = answer.response().headers().firstValue("Set-Cookie").orElseThrow();
    assertThat(cookie).startsWith("__Host-").contains("Secure", "HttpOnly", "SameSite=Strict");
    String sent = cookie.substring(0, cookie.indexOf(';'));
    assertThat(served.get(PACING + "latest", "Cookie", sent).status()).isEqualTo(401);
    assertThat(served.send("POST", "/auth/renew", "", "Cookie", sent).status()).isEqualTo(403);
    assertThat(
            served
                .send("POST", "/auth/renew", "", "Cookie", sent, "X-Requested-With", "x")
                .json()
                .has("token"))
        .isTrue();
  }

  @Test
  void aSignInIsRefusedUnlessItsStateAndBothItsTokensAreRight() throws Exception {
    JsonNode start = served.send("POST", "/auth/start", "", OWN_PAGE).json();
    String state = parameter(start, "state");
    String nonce = parameter(start, "nonce");
    String access = token(key, "weir", null);

    issue(token(key, "page", nonce), access);
    assertThat(finish(start, state).status()).isEqualTo(200);
    assertThat(finish(start, "another").text()).contains("did not begin in this tab");
    for (String wrong :
        List.of(
            token(key, "page", "another"),
            token(key, "another", nonce),
            token(newKey(), "page", nonce))) {
      issue(wrong, access);
      assertThat(finish(start, state).text()).contains("ID token is not valid");
    }
    issue(token(key, "page", nonce), "opaque");
    assertThat(finish(start, state).text()).contains("must be JWTs");
    assertThat(latest(token(key, "page", nonce))).as("an ID token").isEqualTo(401);
  }

  private void issue(String idToken, String accessToken) {
    issued =
        Map.of(
            "token_type",
            "Bearer",
            "id_token",
            idToken,
            "access_token",
            accessToken,
            "refresh_token",
            "the-refresh-token");
  }

  private Served.Answer finish(JsonNode start, String state) throws Exception {
    String[] headers = {
      "X-Requested-With",
      "test",
      "Weir-Code",
      "code",
      "Weir-State",
      state,
      "Weir-Pending",
      start.get("pending").asText()
    };
    return served.send("POST", "/auth/finish", "", headers);
  }

  private static String parameter(JsonNode start, String name) {
    return start.get("location").asText().replaceFirst(".*[?&]" + name + "=([^&]*).*", "$1");
  }

  private int latest(String token) throws IOException, InterruptedException {
    return served.get(PACING + "latest", "Authorization", "Bearer " + token).status();
  }

  private static ECKey newKey() throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
  }

  private String token(ECKey signer, String audience, String nonce) throws JOSEException {
    var claims =
        new JWTClaimsSet.Builder()
            .issuer(issuer)
            .subject("ada")
            .audience(audience)
            .issueTime(Date.from(Instant.now()))
            .expirationTime(Date.from(Instant.now().plusSeconds(3600)))
            .claim("nonce", nonce)
            .claim("groups", List.of("weir:campaign_id:mine"));
    var header = new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(signer.getKeyID());
    SignedJWT token = new SignedJWT(header.build(), claims.build());
    token.sign(new ECDSASigner(signer));
    return token.serialize();
  }
}
