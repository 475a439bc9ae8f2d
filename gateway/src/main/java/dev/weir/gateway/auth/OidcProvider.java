package dev.weir.gateway.auth;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;

/** An OpenID Connect provider. Its discovery document is read again whenever its keys are. */
final class OidcProvider {

  private final Issuer issuer;
  private volatile OIDCProviderMetadata metadata;

  OidcProvider(URI issuer) {
    this.issuer = new Issuer(IssuerKeys.secure(issuer));
  }

  JWKSet readKeys() throws GeneralException, IOException, ParseException {
    metadata = OIDCProviderMetadata.resolve(issuer, IssuerKeys.TIMEOUT_MS, IssuerKeys.TIMEOUT_MS);
    return IssuerKeys.fetch(metadata.getJWKSetURI());
  }

  /** Null until its keys have first been read. */
  OIDCProviderMetadata metadata() {
    return metadata;
  }
}
