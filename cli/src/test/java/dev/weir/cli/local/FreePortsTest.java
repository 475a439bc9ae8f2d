package dev.weir.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreePortsTest {

  @Test
  void aPortThatIsHandedOutButNotYetBoundIsNotGivenToAnotherProcess(@TempDir Path folder) {
    String port = Integer.toString(FreePorts.free());
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    ChildProcess other =
        ChildProcess.start(
            List.of(java, "-cp", classes, Rival.class.getName(), port), folder.resolve("log"));

    assertThat(other.awaitExit(Duration.ofMinutes(1))).isZero();
    assertThat(other.output()).contains("reserved: false");
  }

  static final class Rival {
    private Rival() {}

    public static void main(String[] arguments) {
      System.out.println("reserved: " + FreePorts.reserve(Integer.parseInt(arguments[0])));
    }
  }
}
