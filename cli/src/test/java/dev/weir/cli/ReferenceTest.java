package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.weir.cli.local.InstallDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Keeps the documents in step with the commands. */
class ReferenceTest {

  @Test
  void everyCommandLineInTheOperatorsGuideParses() throws IOException {
    List<String> lines = find("(?m)^\\./weir (.*)", read("docs/operating.md"));

    assertThat(lines).isNotEmpty();
    for (String line : lines) {
      assertThatNoException()
          .as(line)
          .isThrownBy(() -> Weir.commandLine(new Weir()).parseArgs(line.split(" ", -1)));
    }
  }

  private static String read(String file) throws IOException {
    return Files.readString(InstallDirectory.path().resolve(file));
  }

  private static List<String> find(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
