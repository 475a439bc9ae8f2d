package dev.weir.lab.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.kafka.common.errors.InterruptException;

/** Runs the short commands that set up and break things. */
final class Shell {

  private Shell() {}

  /** Gives the output of a script, which finds its arguments in $1 and on, or throws. */
  static String run(String script, Object... arguments) {
    ProcessBuilder builder = new ProcessBuilder("sh", "-ec", script, "sh");
    for (Object argument : arguments) {
      builder.command().add(argument.toString());
    }
    try {
      Process process = builder.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new IllegalStateException("`" + script + "` failed: " + output.strip());
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  static boolean succeeds(String script) {
    try {
      run(script);
      return true;
    } catch (IllegalStateException e) {
      return false;
    }
  }
}
