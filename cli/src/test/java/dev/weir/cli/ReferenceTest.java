package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.weir.cli.local.InstallDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the documents in step with the commands. */
class ReferenceTest {

  @Test
  void everyCommandLineInTheHowToPagesParses() throws IOException {
    // The commands that are left out are in another module.
    List<String> lines =
        find("(?m)^\\./weir (?!generate|verify)((?:\"[^\"]*\"|[^#>\\n])*)", howToPages());

    assertThat(lines).isNotEmpty();
    for (String line : lines) {
      String[] words = find("(\"[^\"]*\"|\\S+)", line).toArray(String[]::new);
      assertThatNoException()
          .as(line)
          .isThrownBy(() -> Weir.commandLine(new Weir()).parseArgs(words));
    }
  }

  /** With continued lines joined. */
  private static String howToPages() throws IOException {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> pages = Files.list(InstallDirectory.path().resolve("docs/how-to"))) {
      for (Path page : pages.toList()) {
        text.append(Files.readString(page));
      }
    }
    return text.toString().replace("\\\n", "");
  }

  private static List<String> find(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
