package dev.weir.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenLifeTest {
  private static final String SECRET = "s".repeat(32);

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"0, true", "23, true", "24, false", "8760, false"})
  void aTokenWithAnHourLeftIsJudgedByItsWholeLife(long hoursOld, boolean isAccepted)
      throws Exception {
    long now = Instant.now().getEpochSecond();
    var claims =
        new JWTClaimsSet.Builder()
            .audience("weir")
            .claim(ClaimGrants.GROUPS, ClaimGrants.EVERY_GROUP)
            .claim("iat", now - 3600 * hoursOld)
            .claim("exp", now + 3600);
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
    token.sign(new MACSigner(SECRET));

    try (var verifier =
        TokenVerifier.signedWith(
            Files.writeString(folder.resolve("secret"), SECRET),
            new TokenVerifier.Parties(Optional.empty(), "weir"))) {
      assertThat(verifier.verify(token.serialize()).isPresent()).isEqualTo(isAccepted);
    }
  }
}
