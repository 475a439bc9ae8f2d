package dev.weir.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/**
 * A shell command that runs when this process ends, even by SIGKILL, which skips shutdown hooks.
 *
 * <p>A shell waits on a pipe that only this process holds open. The kernel closes it at our death.
 */
public final class CleanupOnExit {

  private final Process shell;

  private CleanupOnExit(Process shell) {
    this.shell = shell;
  }

  static CleanupOnExit toKill(Process process) {
    return of("kill -9 \"$1\"", Long.toString(process.pid()));
  }

  /** Deletes a folder, after a moment in which the children that write to it are killed. */
  public static CleanupOnExit toDelete(Path folder) {
    return of("sleep 1; rm -rf \"$1\"", folder.toAbsolutePath().toString());
  }

  /** The script finds the argument in {@code $1}, so that nothing has to be quoted. */
  public static CleanupOnExit of(String script, String argument) {
    // Ctrl-C and a closing terminal signal the whole process group, and the shell must survive it.
    String waiting = "trap '' INT TERM HUP; read -r line; " + script;
    try {
      return new CleanupOnExit(
          new ProcessBuilder("sh", "-c", waiting, "last-will", argument)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void revoke() {
    shell.destroyForcibly();
  }
}
