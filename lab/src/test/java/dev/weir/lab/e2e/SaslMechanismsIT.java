package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A command signs in by each mechanism that needs no Kerberos server. It runs in a process of its
 * own, which has only the libraries of a release.
 */
class SaslMechanismsIT {
  private static final String SECURITY = "org.apache.kafka.common.security.";
  private static final String PLAIN = SECURITY + "plain.PlainLoginModule required";
  private static final String SCRAM = SECURITY + "scram.ScramLoginModule required";
  private static final String OAUTH = SECURITY + "oauthbearer.OAuthBearerLoginModule required";
  private static final String USER = " username=\"weir\" password=\"horse\";";
  private static final String EVENT =
      "{\"type\":\"click\",\"campaign_id\":\"c\",\"region\":\"eu\",\"cost_micros\":7}";

  @TempDir private Path folder;
  private final String secured = "127.0.0.1:" + FreePorts.free();

  @Test
  void aQueryReadsTheLogByEachMechanism() throws Exception {
    RSAKey key = new RSAKeyGenerator(2048).keyID("only").generate();
    var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    serve(provider, "/keys", new JWKSet(key).toString());
    serve(provider, "/token", "{\"access_token\":\"%s\"}".formatted(tokenBy(key, 3600)));
    provider.start();
    String url = "http://127.0.0.1:" + provider.getAddress().getPort();
    String allowed = "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=";
    try (LocalKafka kafka =
        LocalKafka.in(folder.resolve("kafka"))
            .heap("256m")
            .jvmFlag(allowed + url + "/keys")
            .configure((address, settings) -> addListener(settings, url + "/keys"))
            .start()) {
      long atMs = prepare(kafka);
      Map<String, String> logins =
          Map.of(
              "PLAIN", PLAIN + USER,
              "SCRAM-SHA-256", SCRAM + USER,
              "SCRAM-SHA-512", SCRAM + USER,
              "OAUTHBEARER",
                  """
                  %s clientId="weir" clientSecret="horse";
                  sasl.login.callback.handler.class=%soauthbearer.OAuthBearerLoginCallbackHandler
                  sasl.oauthbearer.token.endpoint.url=%s/token
                  """
                      .formatted(OAUTH, SECURITY, url));
      Map<String, ChildProcess> queries = new HashMap<>();
      for (var login : logins.entrySet()) {
        queries.put(
            login.getKey(),
            query(login.getKey(), login.getValue(), allowed + url + "/token", atMs));
      }

      queries.forEach(
          (mechanism, query) -> assertThat(Site.succeed(query)).as(mechanism).contains(",7,7,7"));
    } finally {
      provider.stop(0);
    }
  }

  /** Brokers here ask every connection to sign in again, and allow an expired token no grace. */
  @Test
  void aNodeWaitsOutAFailingProviderAndEndsOnlyAtItsRefusal() throws Exception {
    RSAKey key = new RSAKeyGenerator(2048).keyID("only").generate();
    var status = new AtomicInteger(503);
    var failures = new AtomicInteger();
    var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    serve(provider, "/keys", new JWKSet(key).toString());
    provider.createContext(
        "/token",
        exchange -> {
          try (exchange) {
            int now = status.get();
            String json =
                now == 200 ? "{\"access_token\":\"%s\"}".formatted(tokenBy(key, 6)) : "{}";
            failures.addAndGet(now == 200 ? 0 : 1);
            exchange.sendResponseHeaders(now, json.length());
            exchange.getResponseBody().write(json.getBytes(UTF_8));
          } catch (JOSEException e) {
            throw new IllegalStateException(e);
          }
        });
    provider.start();
    String url = "http://127.0.0.1:" + provider.getAddress().getPort();
    String allowed = "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=";
    Path file =
        Files.writeString(
            folder.resolve("client.properties"),
            """
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=OAUTHBEARER
            sasl.jaas.config=%s clientId="weir" clientSecret="horse";
            sasl.login.callback.handler.class=%soauthbearer.OAuthBearerLoginCallbackHandler
            sasl.oauthbearer.token.endpoint.url=%s/token
            sasl.login.retry.backoff.ms=0
            sasl.login.retry.backoff.max.ms=1000
            """
                .formatted(OAUTH, SECURITY, url));
    try (LocalKafka kafka =
        LocalKafka.in(folder.resolve("kafka"))
            .heap("256m")
            .jvmFlag(allowed + url + "/keys")
            .configure(
                (address, settings) -> {
                  addListener(settings, url + "/keys");
                  settings.put("connections.max.reauth.ms", "3600000");
                  settings.put("sasl.oauthbearer.clock.skew.seconds", "0");
                })
            .start()) {
      prepare(kafka);
      try (ChildProcess node =
          ChildProcess.start(
              InstallDirectory.weir(
                  "run",
                  "--bootstrap=" + secured,
                  "--kafka-config=" + file,
                  "--data-dir=" + folder.resolve("data"),
                  "--roles=reader,merger"),
              Map.of("WEIR_JAVA_OPTS", "-Xmx384m " + allowed + url + "/token"),
              folder.resolve("node.log"))) {
        for (int outage : List.of(503, 404)) {
          // The second request comes 10 s after the first, so the token has expired by then.
          failures.set(0);
          status.set(outage);
          awaitOf(node, () -> failures.get() >= 2);
          long before = resultsEnd(kafka);
          status.set(200);
          awaitOf(node, () -> resultsEnd(kafka) > before);
        }

        status.set(401);
        await().atMost(Site.PATIENCE).until(() -> !node.isAlive());
        assertThat(folder.resolve("node.log")).content().contains("response code 401");
      }
    } finally {
      provider.stop(0);
    }
  }

  private void awaitOf(ChildProcess node, BooleanSupplier condition) throws IOException {
    await().atMost(Site.PATIENCE).until(() -> !node.isAlive() || condition.getAsBoolean());
    assertThat(node.isAlive()).as(Files.readString(folder.resolve("node.log"))).isTrue();
  }

  private static long resultsEnd(LocalKafka kafka) {
    var results = new TopicPartition("weir.results", 0);
    try (var consumer = kafka.settings().consumer(Map.of())) {
      return consumer.partitionsFor(results.topic()).isEmpty()
          ? 0
          : consumer.endOffsets(List.of(results)).get(results);
    }
  }

  private ChildProcess query(String mechanism, String login, String jvmFlag, long atMs)
      throws Exception {
    Path file =
        Files.writeString(
            folder.resolve(mechanism),
            "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=%s\nsasl.jaas.config=%s"
                .formatted(mechanism, login));
    return ChildProcess.start(
        InstallDirectory.weir(
            "query",
            "--bootstrap=" + secured,
            "--kafka-config=" + file,
            "--from=" + atMs,
            "--to=" + (atMs + 1),
            "SELECT SUM(cost_micros) FROM impressions"),
        Map.of("WEIR_JAVA_OPTS", jvmFlag),
        folder.resolve(mechanism + ".log"));
  }

  /** Gives the time of the one event. */
  private static long prepare(LocalKafka kafka) throws Exception {
    try (Admin admin = kafka.settings().admin();
        var producer = kafka.settings().producer(Map.of())) {
      for (var hash : List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)) {
        var user =
            new UserScramCredentialUpsertion("weir", new ScramCredentialInfo(hash, 4096), "horse");
        admin.alterUserScramCredentials(List.of(user)).all().get();
      }
      admin.createTopics(List.of(new NewTopic("impressions", 1, (short) 1))).all().get();
      return producer
          .send(new ProducerRecord<>("impressions", EVENT.getBytes(UTF_8)))
          .get()
          .timestamp();
    }
  }

  private void addListener(Map<String, String> settings, String keysUrl) {
    for (String key : List.of("listeners", "advertised.listeners")) {
      settings.merge(key, ",S://" + secured, String::concat);
    }
    settings.merge("listener.security.protocol.map", ",S:SASL_PLAINTEXT", String::concat);
    settings.put("sasl.enabled.mechanisms", "PLAIN,SCRAM-SHA-256,SCRAM-SHA-512,OAUTHBEARER");
    settings.put("listener.name.s.plain.sasl.jaas.config", PLAIN + " user_weir=\"horse\";");
    settings.put("listener.name.s.scram-sha-256.sasl.jaas.config", SCRAM + ";");
    settings.put("listener.name.s.scram-sha-512.sasl.jaas.config", SCRAM + ";");
    settings.put("listener.name.s.oauthbearer.sasl.jaas.config", OAUTH + ";");
    settings.put(
        "listener.name.s.oauthbearer.sasl.server.callback.handler.class",
        SECURITY + "oauthbearer.OAuthBearerValidatorCallbackHandler");
    settings.put("sasl.oauthbearer.jwks.endpoint.url", keysUrl);
    settings.put("sasl.oauthbearer.expected.audience", "kafka");
    settings.put("sasl.oauthbearer.expected.issuer", "provider");
  }

  private static String tokenBy(RSAKey key, int lifeSeconds) throws JOSEException {
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .issuer("provider")
                .audience("kafka")
                .subject("weir")
                .issueTime(Date.from(Instant.now()))
                .expirationTime(Date.from(Instant.now().plusSeconds(lifeSeconds)))
                .build());
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }

  private static void serve(HttpServer server, String path, String json) {
    byte[] body = json.getBytes(UTF_8);
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
