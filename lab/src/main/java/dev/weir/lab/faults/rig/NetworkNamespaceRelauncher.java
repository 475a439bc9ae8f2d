package dev.weir.lab.faults.rig;

import dev.weir.cli.local.CleanupOnExit;
import dev.weir.cli.local.InstallDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Moves a command into a new network namespace, where it can be the router between its hosts. */
public final class NetworkNamespaceRelauncher {

  /** The hidden option by which a command knows that it is in one. */
  public static final String FLAG = "--in-namespace";

  private NetworkNamespaceRelauncher() {}

  /** Runs {@code ./weir} with these arguments and the {@link #FLAG}, and gives its exit code. */
  public static int runAgain(List<String> arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("unshare", "--net"));
    command.addAll(InstallDirectory.weir(arguments.toArray()));
    command.add(FLAG);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put("WEIR_NO_BUILD", "1");
    Process process = builder.start();
    CleanupOnExit cleanup = CleanupOnExit.of("kill -9 \"$1\"", Long.toString(process.pid()));
    int exitCode = process.waitFor();
    cleanup.revoke();
    return exitCode;
  }
}
