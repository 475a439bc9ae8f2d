package dev.weir.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildProcessTest {

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir private Path folder;

  @Test
  void aChildDiesWithAParentThatIsKilled() {
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Parent.class.getName(),
            folder.resolve("child.log").toString());
    try (ChildProcess parent = ChildProcess.start(command, folder.resolve("parent.log"))) {
      await().atMost(PATIENCE).until(() -> parent.lastLines(1).matches("\\d+"));
      ProcessHandle child = ProcessHandle.of(Long.parseLong(parent.lastLines(1))).orElseThrow();

      parent.kill();

      // An orphan that nothing reaps still counts as alive, but no longer has a command.
      await().atMost(PATIENCE).until(() -> child.info().command().isEmpty());
    }
  }

  @Test
  void aChildThatIgnoresSigtermIsKilledAfterItsGrace() {
    List<String> stubborn = List.of("sh", "-c", "trap '' TERM; echo ready; exec sleep 600");
    try (ChildProcess child = ChildProcess.start(stubborn, folder.resolve("child.log"))) {
      await().atMost(PATIENCE).until(() -> child.output().contains("ready"));

      assertThat(child.stop(Duration.ofMillis(100))).isEqualTo(128 + 9);
    }
  }

  /** Starts a child, prints its pid and waits. */
  static final class Parent {
    public static void main(String[] args) {
      ChildProcess child = ChildProcess.start(List.of("sleep", "600"), Path.of(args[0]));
      System.out.println(child.pid());
      child.awaitExit(Duration.ofMinutes(10));
    }
  }
}
