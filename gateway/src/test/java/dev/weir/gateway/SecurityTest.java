package dev.weir.gateway;

import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Log.exact;
import static dev.weir.gateway.Served.PACING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.weir.core.job.SetupException;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.http.HttpListener;
import dev.weir.gateway.store.ResultStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityTest {

  private static final TokenVerifier.Parties PARTIES =
      new TokenVerifier.Parties(Optional.of("kestrel"), "weir");
  private static final Map<String, Set<String>> MINE = Map.of("campaign_id", Set.of("mine"));
  private static final String THEIR_SPEND = "777777";

  @TempDir Path folder;

  private final Log log = new Log(1);
  private final long tomorrowMs = System.currentTimeMillis() + 86_400_000;
  private final ResultStore store = log.store(Long.MAX_VALUE);
  private Path secret;
  private Served served;

  @BeforeEach
  void start() throws IOException {
    secret = Files.writeString(folder.resolve("secret"), "s".repeat(32) + "\n");
    served =
        new Served(
                Served.options(
                    TokenVerifier.signedWith(secret, PARTIES), URI.create("http://[::1]:1")))
            .serve(store, Duration.ofMinutes(1));
    long theirs = Long.parseLong(THEIR_SPEND);
    served.add(
        log.window(0, 0).row("mine", "east", 4242).row("theirs", "east", theirs).commit(),
        log.window(0, 0).phone("mine", exact(4242)).phone("theirs", exact(theirs)).commit());
  }

  @AfterEach
  void stop() {
    served.close();
  }

  private String[] bearer(AccessRights access) {
    return bearer(TokenVerifier.sign(secret, PARTIES, access));
  }

  private static String[] bearer(String token) {
    return new String[] {"Authorization", "Bearer " + token};
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "latest?",
        "latest?format=csv",
        "history?region=east",
        "totals?",
        "cumulative?",
        "totals?by=region&format=csv",
        "breakdown?by=device"
      })
  void aTokenSeesOnlyItsOwnCampaignsOnEveryEndpoint(String question) throws Exception {
    String path = PACING + question;
    String[] manager = bearer(new AccessRights(true, MINE, false, tomorrowMs));
    String[] operator = bearer(new AccessRights(false, Map.of(), true, tomorrowMs));

    assertThat(served.get(path, manager).text())
        .contains("4242")
        .doesNotContain("theirs", THEIR_SPEND, "\"events\"");
    assertThat(served.get(path + "&campaign_id=theirs", manager).status()).isEqualTo(403);
    assertThat(served.get(path + "&group.campaign_id=", manager).status()).isEqualTo(403);
    assertThat(served.get(path, operator).status()).isEqualTo(403);
    assertThat(served.get(path).status()).isEqualTo(401);
  }

  @Test
  void aStreamIsScopedAndEndsWhenItsTokenDoes() throws Exception {
    String[] lasting = bearer(new AccessRights(true, MINE, false, tomorrowMs));
    assertThat(served.get(PACING + "stream?campaign_id=theirs", lasting).status()).isEqualTo(403);
    assertThat(served.get(PACING + "stream").status()).isEqualTo(401);

    // Only one request, on code that is warm by now, has to be made before the token ends.
    String[] brief = bearer(new AccessRights(true, MINE, false, System.currentTimeMillis() + 4000));
    try (var stream = served.subscribe("", brief)) {
      assertThat(stream.next().data().findValuesAsText("campaign_id")).containsExactly("mine");
      assertThat(stream.next().data().get("error").asText()).isEqualTo("unauthorized");
      assertThat(stream.next()).isNull();
    }
  }

  @Test
  void streamsWithTheSameAddressShareNothingBetweenTokens() throws Exception {
    try (var operator =
            served.subscribe("", bearer(new AccessRights(true, MINE, true, tomorrowMs)));
        var everyone =
            served.subscribe("", bearer(new AccessRights(true, Map.of(), false, tomorrowMs)));
        var manager =
            served.subscribe("", bearer(new AccessRights(true, MINE, false, tomorrowMs)))) {
      assertThat(operator.next().data().has("events")).isTrue();
      assertThat(everyone.next().data().get("rows")).hasSize(2);
      assertThat(manager.next().data().toString()).doesNotContain("theirs", "events");
    }
  }

  @Test
  void dashboardsShareTheirSumsButShowEachTokenOnlyItsOwn() throws Exception {
    String[] everyone = bearer(new AccessRights(true, Map.of(), false, tomorrowMs));
    String[] manager = bearer(new AccessRights(true, MINE, false, tomorrowMs));
    String[] west =
        bearer(new AccessRights(true, Map.of("region", Set.of("west")), false, tomorrowMs));

    assertThat(summary(everyone)).contains("4242", "theirs", "\"groups\":2");
    assertThat(summary(manager)).contains("4242", "\"groups\":1").doesNotContain("theirs");
    assertThat(summary(west)).contains("\"groups\":0").doesNotContain("4242", "theirs");
    assertThat(served.get(PACING + "dashboard?pick=theirs", manager).status()).isEqualTo(403);
    assertThat(served.get(PACING + "dashboard?pick=mine").status()).isEqualTo(401);
  }

  @Test
  void tabsThatShareACampaignEachGetWhatTheirTokenCoversOfIt() throws Exception {
    Log.Draft window = log.window(1, 0).row("mine", "west", 5).row("ours", "east", 4244);
    served.add(window.row("ours", "west", 9).commit());
    Set<String> few = Set.of("mine", "ours", "unseen");
    for (Map<String, Set<String>> grant :
        List.of(
            MINE,
            Map.of("campaign_id", few),
            Map.of("campaign_id", few, "region", Set.of("east")),
            Map.of("campaign_id", few, "region", Set.of("west")))) {
      String[] token = bearer(new AccessRights(true, grant, false, tomorrowMs));
      try (var stream = served.follow("dashboard?pick=mine", token)) {
        stream.next();
        JsonNode summary = stream.next().data();
        JsonNode rows =
            served.get(PACING + "totals?by=campaign_id&last=today", token).json().get("rows");

        assertThat(rows).hasSize(grant.equals(MINE) ? 1 : 2).contains(summary.get("total"));
        assertThat(summary.get("leaders")).isEqualTo(rows);
        assertThat(summary.get("groups").asInt()).isEqualTo(rows.size());
      }
    }
  }

  private String summary(String[] token) throws IOException {
    try (var stream = served.follow("dashboard?pick=mine", token)) {
      assertThat(stream.next().data().toString()).doesNotContain("theirs");
      return stream.next().data().toString();
    }
  }

  @Test
  void onlyATokenForEveryGroupLearnsFromTheAuditWhatTheyAddUpTo() throws Exception {
    String[] everyone = bearer(new AccessRights(true, Map.of(), false, tomorrowMs));
    String[] manager = bearer(new AccessRights(true, MINE, false, tomorrowMs));
    String[] operator = bearer(new AccessRights(false, Map.of(), true, tomorrowMs));
    served.add(log.window(1, 0).row("theirs", "east", bound(5000, 4000, 6000), 1, 0).commit());
    served.recount(log.window(1, 0).row("theirs", "east", 5151).recount());

    assertThat(served.get(PACING + "audit", everyone).text()).contains("5151");
    assertThat(served.get(PACING + "audit", manager).text())
        .contains("alarm")
        .doesNotContain("5151");
    try (var stream = served.follow("dashboard?pick=mine", manager)) {
      stream.next();
      assertThat(stream.next().data().get("audit").toString()).doesNotContain("5151");
    }
    assertThat(served.get("/metrics", operator).text().lines())
        .filteredOn(line -> line.contains("slice=\"amount\""))
        .isNotEmpty()
        .noneMatch(line -> line.contains("5151"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "history", "totals", "cumulative"})
  void aBreakdownDoesNotTellALimitedTokenHowMuchOthersLeftUnlisted(String question)
      throws Exception {
    publishABreakdownThatLeavesOut(5151);

    assertOnlyATokenForEveryGroupSees(5151, question);
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "history", "totals", "cumulative"})
  void norDoesItOnceItsFieldHasJoinedTheKey(String question) throws Exception {
    publishABreakdownThatLeavesOut(5151);
    log.change(store, 2, Log::withDeviceInKey);
    store.advanceTo(Log.START + 2 * Log.WINDOW);

    assertOnlyATokenForEveryGroupSees(5151, question);
  }

  @Test
  void aCampaignsTotalOfABreakdownIsBoundedAndTheSameWhoeverAsks() throws Exception {
    publishABreakdownThatLeavesOut(5151);
    String path = "/api/queries/pacing_by_device/totals?campaign_id=mine";
    String[] everyone = bearer(new AccessRights(true, Map.of(), false, tomorrowMs));
    String[] manager = bearer(new AccessRights(true, MINE, false, tomorrowMs));

    JsonNode rows = served.get(path, manager).json().get("rows");

    assertThat(rows.at("/0/measures/spend/high").asInt()).isEqualTo(9000);
    assertThat(rows.at("/0/measures").fieldNames())
        .toIterable()
        .containsExactly("spend", "impressions");
    assertThat(rows).isEqualTo(served.get(path, everyone).json().get("rows"));
  }

  /** The campaign spent 9,000 in the latest window, which had under 10,000 events. */
  @ParameterizedTest
  @CsvSource({
    "totals?device=phone,     9000",
    "totals?by=region,        9000",
    "totals?by=device,        0",
    "cumulative?device=phone, 10000000000"
  })
  void anyOtherTotalOfACampaignIsBoundedAndTheSameWhoeverAsks(String question, long high)
      throws Exception {
    publishABreakdownThatLeavesOut(5151);

    assertBoundedAlike("/api/queries/pacing_by_device/" + question + "&campaign_id=mine", high);
  }

  @ParameterizedTest
  @CsvSource({"campaign_id=mine&region=east, 30", "campaign_id=mine, 10000000030"})
  void soIsOneInEventTime(String filter, long high) throws Exception {
    log.change(store, 1, Log::inEventTime);
    served.add(
        log.window(1, 0).row("mine", "east", bound(20, 10, 30), 1, 0).unlisted(5151).commit());

    assertBoundedAlike(PACING + "totals?" + filter, high);
  }

  private void assertBoundedAlike(String path, long high) throws Exception {
    JsonNode own = served.get(path, bearer(new AccessRights(true, MINE, false, tomorrowMs))).json();

    assertThat(own.findValue("spend").get("high").asLong(-1)).isEqualTo(high);
    assertThat(own.toString()).doesNotContain("5151");
    JsonNode full =
        served.get(path, bearer(new AccessRights(true, Map.of(), false, tomorrowMs))).json();
    for (String part : List.of("rows", "points")) {
      assertThat(full.path(part)).isEqualTo(own.path(part));
    }
  }

  @Test
  void norDoesAStreamWhoseQueryBecomesABreakdown() throws Exception {
    log.change(store, 1, Log::withDeviceInKey);
    served.add(log.window(1, 0).phone("mine", exact(1)).unlisted(30).commit());
    String[] manager = bearer(new AccessRights(true, MINE, false, tomorrowMs));
    try (var stream = served.streamAt("/api/queries/pacing_by_device/stream", manager)) {
      assertThat(stream.next().data().at("/unlisted/spend/high").asInt()).isEqualTo(30);

      log.change(store, 2, file -> file);
      served.add(log.window(2, 0).phone("mine", exact(1)).unlisted(5151).commit());

      assertThat(stream.next().data().at("/unlisted/spend/high").isNull()).isTrue();
    }
  }

  private void publishABreakdownThatLeavesOut(long spend) {
    served.add(
        log.window(1, 0).row("mine", "east", 9000).row("theirs", "east", spend).commit(),
        log.window(1, 0).phone("mine", exact(0)).unlisted(spend).commit());
  }

  private void assertOnlyATokenForEveryGroupSees(long amount, String question) throws Exception {
    String path = "/api/queries/pacing_by_device/" + question;
    assertThat(served.get(path, bearer(new AccessRights(true, Map.of(), false, tomorrowMs))).text())
        .contains("" + amount);
    assertThat(served.get(path, bearer(new AccessRights(true, MINE, false, tomorrowMs))).text())
        .contains("spend")
        .doesNotContain("" + amount);
  }

  @Test
  void aQueryThatMixesTheTokensFieldIsClosedToIt() throws Exception {
    String[] phones =
        bearer(new AccessRights(true, Map.of("device", Set.of("phone")), false, tomorrowMs));
    log.change(store, 1, Log::withDeviceInKey);
    store.advanceTo(Log.START + Log.WINDOW);

    assertThat(served.get(PACING + "totals", phones).status()).isEqualTo(403);
    assertThat(served.get("/api/job", phones).json().at("/queries")).hasSize(1);
  }

  @Test
  void aTokenThatLastsOverADayIsRefusedUnlessTheGatewayAllowsIt() throws Exception {
    var twoDays = new AccessRights(true, MINE, false, tomorrowMs + 86_400_000);

    assertThat(served.get(PACING + "latest", bearer(twoDays)).status()).isEqualTo(401);
    assertThat(served.get(PACING + "latest", bearer(twoDays)).text()).contains("--jwt-max-hours");
    try (var tokens = TokenVerifier.signedWith(secret, PARTIES).lastingAtMost(Duration.ofDays(2))) {
      assertThat(tokens.verify(TokenVerifier.sign(secret, PARTIES, twoDays))).isPresent();
    }
  }

  @Test
  void aTokenWithAnEmptyListSeesNothing() throws Exception {
    String[] none =
        bearer(new AccessRights(true, Map.of("campaign_id", Set.of()), false, tomorrowMs));

    assertThat(served.get(PACING + "latest", none).json().get("rows")).isEmpty();
  }

  @Test
  void operatorViewsNeedTheirOwnScope() throws Exception {
    String[] reader = bearer(new AccessRights(true, Map.of(), false, tomorrowMs));
    String[] operator = bearer(new AccessRights(false, Map.of(), true, tomorrowMs));

    for (String path : List.of("/api/cluster", "/metrics")) {
      assertThat(served.get(path).status()).isEqualTo(401);
      assertThat(served.get(path, reader).status()).isEqualTo(403);
      assertThat(served.get(path, operator).status()).isEqualTo(200);
    }
    assertThat(served.send("POST", "/api/demo/burst", "", reader).text()).contains("weir:operate");
    assertThat(served.send("POST", "/api/demo/burst", "", operator).text())
        .as("a request that another site could have made")
        .contains("X-Requested-With");
  }

  @Test
  void refusesTokensThatAreForgedExpiredEndlessOrMeantForAnother() throws Exception {
    AccessRights all = new AccessRights(true, Map.of(), true, tomorrowMs);
    JWTClaimsSet claims =
        SignedJWT.parse(TokenVerifier.sign(secret, PARTIES, all)).getJWTClaimsSet();
    SignedJWT endless =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256),
            new JWTClaimsSet.Builder(claims).expirationTime(null).build());
    endless.sign(new MACSigner("s".repeat(32)));

    for (String token :
        List.of(
            "nonsense",
            new PlainJWT(claims).serialize(),
            endless.serialize(),
            TokenVerifier.sign(
                Files.writeString(folder.resolve("other"), "o".repeat(32)), PARTIES, all),
            TokenVerifier.sign(
                secret, new TokenVerifier.Parties(Optional.of("kestrel"), "billing"), all),
            TokenVerifier.sign(secret, new TokenVerifier.Parties(Optional.empty(), "weir"), all),
            TokenVerifier.sign(
                secret,
                PARTIES,
                new AccessRights(true, Map.of(), true, System.currentTimeMillis() - 1000)))) {
      Served.Answer answer = served.get(PACING + "latest", bearer(token));
      assertThat(answer.error()).as(token).isEqualTo("401 unauthorized");
      assertThat(answer.text()).doesNotContain(token);
    }
  }

  @Test
  void acceptsAnIdentityProvidersSignatureButNotItsPublicKeyUsedAsASecret() throws Exception {
    RSAKey key = new RSAKeyGenerator(2048).generate();
    Path jwks = Files.writeString(folder.resolve("jwks"), new JWKSet(key).toString(true));
    AccessRights access = new AccessRights(true, MINE, false, tomorrowMs / 1000 * 1000);
    JWTClaimsSet claims =
        SignedJWT.parse(TokenVerifier.sign(secret, PARTIES, access)).getJWTClaimsSet();
    SignedJWT genuine = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), claims);
    genuine.sign(new RSASSASigner(key));
    SignedJWT confused = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    confused.sign(new MACSigner(key.toPublicKey().getEncoded()));

    TokenVerifier tokens = TokenVerifier.verifiedBy(jwks, PARTIES);

    assertThat(tokens.verify(genuine.serialize())).contains(access);
    assertThat(tokens.verify(confused.serialize())).isEmpty();
  }

  @Test
  void aLongPathOfDotsIsSimplyNotFound() throws Exception {
    assertThat(served.get("/a" + ".a".repeat(7000)).status()).isEqualTo(404);
  }

  @Test
  void refusesAPublicAddressWithoutAuthentication() {
    assertThatThrownBy(() -> new Served(options("0.0.0.0", Optional.empty())))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("--jwt-secret-file");
  }

  @Test
  void withoutAuthenticationRefusesAPageThatPointsItsOwnNameAtLoopback() throws Exception {
    try (Served open = Served.open(log);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), open.gateway.port())) {
      String request = "GET /api/job HTTP/1.1\r\nHost: evil.example\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 403");
    }
  }

  @Test
  void servesHttpsAndNothingInTheClear() throws Exception {
    Path keystore = folder.resolve("keys.p12");
    SSLContext tls = newKeyIn(keystore);
    HttpClient client = HttpClient.newBuilder().sslContext(tls).build();
    Path password = Files.writeString(folder.resolve("password"), "hunter22\n");

    try (Served https =
        new Served(options("127.0.0.1", Optional.of(new HttpListener.Tls(keystore, password))))
            .serve(log)) {
      String url = https.gateway.url() + "/api/job";
      assertThat(status(client, url)).isEqualTo(200);
      assertThatThrownBy(() -> status(client, url.replace("https:", "http:")))
          .isInstanceOf(IOException.class);
    }
    assertThatThrownBy(
            () ->
                new Served(
                    options("127.0.0.1", Optional.of(new HttpListener.Tls(keystore, secret)))))
        .isInstanceOf(SetupException.class)
        .hasMessageNotContaining("ssss");
  }

  /** Gives a client that trusts it. */
  static SSLContext newKeyIn(Path keystore) throws Exception {
    List<String> keytool = new ArrayList<>();
    keytool.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    keytool.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=weir"));
    keytool.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", "hunter22"));
    keytool.addAll(List.of("-keystore", keystore.toString()));
    assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(KeyStore.getInstance(keystore.toFile(), "hunter22".toCharArray()));
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }

  private static int status(HttpClient client, String url) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(url)).build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static Gateway.Options options(String host, Optional<HttpListener.Tls> tls) {
    return new Gateway.Options(
        host, OptionalInt.of(0), tls, Optional.empty(), Optional.empty(), Optional.empty(), 1, 1);
  }
}
