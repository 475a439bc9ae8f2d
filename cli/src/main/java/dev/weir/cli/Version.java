package dev.weir.cli;

import java.util.Objects;
import picocli.CommandLine.IVersionProvider;

/** The version in {@code pom.xml}, which the build writes into the jar's manifest. */
public final class Version implements IVersionProvider {

  @Override
  public String[] getVersion() {
    String version = Version.class.getPackage().getImplementationVersion();
    return new String[] {"weir " + Objects.requireNonNullElse(version, "unpackaged")};
  }
}
