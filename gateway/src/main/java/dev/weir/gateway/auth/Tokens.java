package dev.weir.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.jwk.source.ImmutableSecret;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Turns bearer tokens into {@link Access}. A token grants only what it names: {@code weir_groups}
 * is {@code "*"} or an object such as {@code {"campaign_id": ["c0042"]}}, and {@code scope} may
 * include {@code weir:operate}.
 */
public final class Tokens {

  private static final String GROUPS = "weir_groups";
  private static final String EVERY_GROUP = "*";
  private static final String OPERATE = "weir:operate";
  private static final int LEAST_SECRET_BYTES = 32;

  /** What tokens must say about where they come from and whom they are for. */
  public record Parties(Optional<String> issuer, String audience) {}

  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  private Tokens(JWSKeySelector<SecurityContext> keys, Parties parties) {
    var claims =
        new DefaultJWTClaimsVerifier<SecurityContext>(
            parties.audience(),
            parties
                .issuer()
                .map(name -> new JWTClaimsSet.Builder().issuer(name).build())
                .orElse(null),
            Set.of("exp"));
    processor.setJWSKeySelector(keys);
    processor.setJWTClaimsSetVerifier(claims);
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
  }

  /** Accepts tokens signed with HS256 and the secret in a file. */
  public static Tokens signedWith(Path secretFile, Parties parties) {
    var secret = new ImmutableSecret<>(secret(secretFile));
    return new Tokens(new JWSVerificationKeySelector<>(JWSAlgorithm.HS256, secret), parties);
  }

  /** Accepts tokens signed by an RSA or elliptic-curve key whose public half is in a JWK set. */
  public static Tokens verifiedBy(Path jwksFile, Parties parties) {
    try {
      var keys = new ImmutableJWKSet<>(JWKSet.load(jwksFile.toFile()).toPublicJWKSet());
      return new Tokens(
          new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys), parties);
    } catch (IOException | ParseException e) {
      throw new SetupException(
          "Cannot read a JWK set from " + jwksFile + ". Check the file in --jwt-jwks-file.");
    }
  }

  /** The access that a token grants, or empty if it is forged, expired or meant for another. */
  public Optional<Access> verify(String token) {
    try {
      JWTClaimsSet claims = processor.process(token, null);
      String scope = claims.getStringClaim("scope");
      Map<String, Set<String>> only = restrictions(claims.getClaim(GROUPS));
      return Optional.of(
              new Access(
                  !only.isEmpty() || EVERY_GROUP.equals(claims.getClaim(GROUPS)),
                  only,
                  scope != null && List.of(scope.split(" ")).contains(OPERATE),
                  claims.getExpirationTime().toInstant().toEpochMilli(),
                  Optional.ofNullable(claims.getSubject())))
          .filter(access -> access.expiresMs() > System.currentTimeMillis());
    } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
      // The parser throws unchecked exceptions too, as for a header that is the JSON value null.
      return Optional.empty();
    }
  }

  private static Map<String, Set<String>> restrictions(Object claim) throws ParseException {
    Map<String, Set<String>> only = new HashMap<>();
    if (claim instanceof Map<?, ?> fields) {
      for (var field : fields.entrySet()) {
        if (!(field.getValue() instanceof List<?> values)) {
          throw new ParseException("Each field of " + GROUPS + " must hold a list", 0);
        }
        only.put(
            field.getKey().toString(),
            values.stream().map(String::valueOf).collect(Collectors.toSet()));
      }
    }
    return only;
  }

  /** Makes a token that {@link #signedWith} the same secret and parties turns back into access. */
  public static String sign(Path secretFile, Parties parties, Access access) {
    var claims =
        new JWTClaimsSet.Builder()
            .issuer(parties.issuer().orElse(null))
            .subject(access.subject().orElse(null))
            .audience(parties.audience())
            .expirationTime(Date.from(Instant.ofEpochMilli(access.expiresMs())));
    if (access.reader()) {
      claims.claim(GROUPS, access.only().isEmpty() ? EVERY_GROUP : access.only());
    }
    if (access.operator()) {
      claims.claim("scope", OPERATE);
    }
    try {
      SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
      token.sign(new MACSigner(secret(secretFile)));
      return token.serialize();
    } catch (JOSEException e) {
      throw new IllegalStateException("HS256 is unavailable", e);
    }
  }

  private static byte[] secret(Path file) {
    byte[] secret;
    try {
      secret = Files.readString(file).strip().getBytes(StandardCharsets.UTF_8);
    } catch (AccessDeniedException e) {
      throw new SetupException(
          "The user %s may not read %s. Change the file's owner, group or mode."
              .formatted(System.getProperty("user.name"), file),
          e);
    } catch (IOException e) {
      throw new SetupException(
          "Cannot read text from " + file + ". Check the path in --jwt-secret-file.", e);
    }
    if (secret.length < LEAST_SECRET_BYTES) {
      throw new SetupException(
          "The secret in %s is under %d bytes. Make one with: openssl rand -hex 32"
              .formatted(file, LEAST_SECRET_BYTES));
    }
    return secret;
  }
}
