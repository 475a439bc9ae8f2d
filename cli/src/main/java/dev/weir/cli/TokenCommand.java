package dev.weir.cli;

import dev.weir.core.job.SetupException;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Makes tokens for those who have no identity provider to do it. */
@Command(
    name = "token",
    description = "Print a bearer token for a gateway.",
    footer = "A gateway refuses one that lasts longer than its --jwt-max-hours.")
final class TokenCommand implements Runnable {

  @Spec private CommandSpec spec;

  @Mixin private JwtSigningOptions token;

  @Option(
      names = "--only",
      paramLabel = "FIELD=VALUE",
      description = "Grant the groups with this value, such as campaign_id=c0042. May be repeated.")
  private List<String> only = new ArrayList<>();

  // Lets one token read every group. Off so that a token grants only what was asked for; turn it on
  // for callers that may see everyone's figures. No gain was measured, and there is no journal
  // entry.
  @Option(names = "--all-groups", description = "Grant every group.")
  private boolean allGroups;

  // Lets a token see the cluster view and the metrics. Off so that a token grants only what was
  // asked for; turn it on for those who run Weir. No gain was measured, and there is no journal
  // entry.
  @Option(names = "--operator", description = "Grant the cluster view and the metrics.")
  private boolean operator;

  @Option(
      names = "--subject",
      paramLabel = "NAME",
      description = "Who will use it. A busy gateway shares itself out equally among subjects.")
  private String subject;

  @Option(names = "--hours", paramLabel = "N", description = "How long it lasts. Default: 24.")
  private int hours = TokenVerifier.DEFAULT_MAX_HOURS;

  @Override
  public void run() {
    Path secretFile =
        token
            .secretFile()
            .orElseThrow(() -> new SetupException("Give the gateway's --jwt-secret-file."));
    if (allGroups && !only.isEmpty()) {
      throw new SetupException("Give --only or --all-groups, not both.");
    }
    boolean reader = allGroups || !only.isEmpty();
    if (!reader && !operator) {
      throw new SetupException("Say what the token grants: --only, --all-groups or --operator.");
    }
    Map<String, Set<String>> values = new HashMap<>();
    for (String grant : only) {
      String[] parts = grant.split("=", 2);
      if (parts.length < 2) {
        throw new SetupException("Write --only as FIELD=VALUE, such as campaign_id=c0042.");
      }
      values.computeIfAbsent(parts[0], field -> new HashSet<>()).add(parts[1]);
    }
    if (hours > TokenVerifier.DEFAULT_MAX_HOURS) {
      spec.commandLine()
          .getErr()
          .printf("A gateway accepts this token only with --jwt-max-hours %d or more.%n", hours);
    }
    long expiresMs = System.currentTimeMillis() + Duration.ofHours(hours).toMillis();
    AccessRights access =
        new AccessRights(reader, values, operator, expiresMs, Optional.ofNullable(subject));
    spec.commandLine().getOut().println(TokenVerifier.sign(secretFile, token.parties(), access));
  }
}
