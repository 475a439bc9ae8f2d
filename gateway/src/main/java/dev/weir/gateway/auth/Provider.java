package dev.weir.gateway.auth;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;

/** An OpenID Connect provider. What it says of itself is read again whenever its keys are. */
final class Provider {

  private final Issuer issuer;
  private volatile OIDCProviderMetadata metadata;

  Provider(URI issuer) {
    this.issuer = new Issuer(Keys.secure(issuer));
  }

  JWKSet readKeys() throws GeneralException, IOException, ParseException {
    metadata = OIDCProviderMetadata.resolve(issuer, Keys.TIMEOUT_MS, Keys.TIMEOUT_MS);
    return Keys.fetch(metadata.getJWKSetURI());
  }

  /** Null until its keys have first been read. */
  OIDCProviderMetadata metadata() {
    return metadata;
  }
}
