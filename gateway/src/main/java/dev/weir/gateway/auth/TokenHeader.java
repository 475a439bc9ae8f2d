package dev.weir.gateway.auth;

import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.text.ParseException;
import java.util.Map;
import java.util.Optional;

/** Reads a token's header, which anyone can write, since no signature has been checked yet. */
final class TokenHeader {
  private TokenHeader() {}

  /** Empty unless it is the header of a signed token, and safe to hand to Nimbus. */
  static Optional<JWSHeader> of(String token) {
    try {
      Base64URL encoded = new Base64URL(token.substring(0, token.indexOf('.')));
      Map<String, Object> members = JSONObjectUtils.parse(encoded.decodeToString());
      return members.values().stream().anyMatch(TokenHeader::isKeyWithCertificates)
          ? Optional.empty()
          : Optional.of(JWSHeader.parse(members, encoded));
    } catch (ParseException | RuntimeException notAToken) {
      return Optional.empty();
    }
  }

  /**
   * Nimbus gives the certificates of an embedded key to the JDK's parser, which recurses without a
   * limit. A gateway never trusts a key that comes with the token.
   */
  private static boolean isKeyWithCertificates(Object member) {
    return member instanceof Map<?, ?> key && key.containsKey("x5c");
  }
}
