package dev.weir.cli;

import dev.weir.gateway.auth.TokenVerifier;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** What the maker of a token and the gateway that checks it must agree on. */
final class JwtSigningOptions {

  @Option(
      names = "--jwt-secret-file",
      paramLabel = "FILE",
      description = "Bearer tokens are required, signed (HS256) with the secret in this file.")
  private Path secretFile;

  @Option(
      names = "--jwt-issuer",
      paramLabel = "NAME",
      description = "The issuer that tokens name. Default: any.")
  private String issuer;

  @Option(
      names = "--jwt-audience",
      paramLabel = "NAME",
      description = "The audience that tokens name. Default: weir.")
  private String audience = "weir";

  Optional<Path> secretFile() {
    return Optional.ofNullable(secretFile);
  }

  TokenVerifier.Parties parties() {
    return new TokenVerifier.Parties(Optional.ofNullable(issuer), audience);
  }
}
