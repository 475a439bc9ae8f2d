package dev.weir.lab.reference;

import dev.weir.cli.local.InstallDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Writes the generated pages of the manual. */
@Command(name = "reference", description = "Write docs/reference again from the code.")
public final class ReferenceCommand implements Callable<Integer> {

  /** What each file should hold. */
  static Map<Path, String> pages() throws IOException {
    Path folder = InstallDirectory.path().resolve("docs/reference");
    return Map.of(
        folder.resolve("commands.md"), CommandsPage.text(),
        folder.resolve("metrics.md"), MetricsPage.text(),
        folder.resolve("api.md"), ApiPage.text());
  }

  @Override
  public Integer call() throws IOException {
    for (var page : pages().entrySet()) {
      Files.writeString(page.getKey(), page.getValue());
    }
    return 0;
  }
}
