package dev.weir.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.weir.gateway.Mutator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a stranger sends as a token is refused, and nothing is thrown. */
class HostileTokenTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 20);

  /** Far less than a worker has, so that no depth that fits in a request passes by luck. */
  private static final int STACK_BYTES = 256 * 1024;

  private static final String CLAIMS =
      "{\"aud\":[\"weir\"],\"exp\":%d,\"sub\":\"a\"}"
          .formatted(System.currentTimeMillis() / 1000 + 3600);
  private static final String KEY = "{\"kty\":\"RSA\",\"n\":\"AQ\",\"e\":\"AQ\",\"x5c\":[\"%s\"]}";

  private ECKey key;
  private TokenVerifier tokens;

  @BeforeEach
  void trustOneKey(@TempDir Path folder) throws Exception {
    key = new ECKeyGenerator(Curve.P_256).keyID("k").generate();
    Path jwks = Files.writeString(folder.resolve("jwks"), new JWKSet(key).toString(true));
    tokens = TokenVerifier.verifiedBy(jwks, new TokenVerifier.Parties(Optional.empty(), "weir"));
  }

  @AfterEach
  void close() {
    tokens.close();
  }

  @Test
  void deeplyNestedCertificatesAndJsonDoNotOverflowTheStack() throws Exception {
    String nestedKey = KEY.formatted(Base64.encode("0\u0080".repeat(4450).getBytes(ISO_8859_1)));
    String arrays = "{\"alg\":\"ES256\",\"a\":" + "[".repeat(6000) + "]".repeat(6000) + "}";
    String objects = "{\"a\":".repeat(2000) + "1" + "}".repeat(2000);
    List<String> hostile =
        List.of(
            token("{\"alg\":\"ES256\",\"jwk\":" + nestedKey + "}", CLAIMS),
            token("{\"alg\":\"ECDH-ES\",\"enc\":\"A128GCM\",\"epk\":" + nestedKey + "}", "")
                + ".AA.AA",
            token(arrays, CLAIMS),
            token(objects, CLAIMS),
            token("{\"alg\":\"ES256\"}", arrays),
            token("{\"alg\":\"ES256\"}", objects));

    var refusing = new FutureTask<Void>(() -> hostile.forEach(this::assertRefused), null);
    new Thread(null, refusing, "small-stack", STACK_BYTES).start();
    refusing.get();
  }

  @Test
  void damagedHeadersAndClaimsAreRefused() {
    String header =
        """
        {"alg":"ES256","typ":"JWT","kid":"k","crit":["b64"],"b64":true,"jku":"https://a/b",\
        "x5c":["MAA="],"x5t":"AQ","jwk":%s}"""
            .formatted(key.toPublicJWK());
    Mutator mutator = new Mutator(1);
    for (int round = 0; round < 100 * ROUNDS; round++) {
      assertRefused(token(damaged(header, mutator), CLAIMS));
      assertRefused(token("{\"alg\":\"ES256\"}", damaged(CLAIMS, mutator)));
      assertRefused(damaged(token(header, CLAIMS), mutator));
    }
  }

  @Test
  void aProvidersTokenMayStillCarryItsCertificatesAndItsKey() throws Exception {
    JWSHeader header =
        new JWSHeader.Builder(JWSAlgorithm.ES256)
            .x509CertChain(List.of(Base64.encode(new byte[3000])))
            .jwk(key.toPublicJWK())
            .build();
    SignedJWT token = new SignedJWT(header, JWTClaimsSet.parse(CLAIMS));
    token.sign(new ECDSASigner(key));

    assertThat(tokens.verify(token.serialize())).isPresent();
  }

  private void assertRefused(String token) {
    var unused = tokens.awaitKeyOf(token);
    assertThat(tokens.verify(token)).isEmpty();
  }

  private static String damaged(String text, Mutator mutator) {
    return new String(mutator.damage(text.getBytes(ISO_8859_1)), ISO_8859_1);
  }

  private static String token(String header, String claims) {
    return Base64URL.encode(header) + "." + Base64URL.encode(claims) + ".AA";
  }
}
