package dev.weir.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;

/**
 * A shell command that runs when this process ends, even by SIGKILL, which skips shutdown hooks.
 *
 * <p>A shell waits on a pipe that only this process holds open. The kernel closes it at our death.
 */
public final class LastWill {

  private final Process shell;

  private LastWill(Process shell) {
    this.shell = shell;
  }

  /** The script finds the argument in {@code $1}, so that nothing has to be quoted. */
  public static LastWill of(String script, String argument) {
    // Ctrl-C and a closing terminal signal the whole process group, and the shell must survive it.
    String waiting = "trap '' INT TERM HUP; read -r line; " + script;
    try {
      return new LastWill(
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
