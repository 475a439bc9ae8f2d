package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.InstallDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps readers from being sent to a page or a heading that has moved. */
class LinksTest {
  private static final Path ROOT = InstallDirectory.path();

  @Test
  void everyRelativeLinkInMarkdownLeadsSomewhere() throws IOException {
    List<Path> pages = files(ROOT, ".*\\.md");
    List<String> broken = new ArrayList<>();
    for (Path page : pages) {
      for (String link : find("]\\((?![a-z]+:)([^)\\s]+)\\)", prose(page))) {
        if (!exists(page.getParent(), link.startsWith("#") ? page.getFileName() + link : link)) {
          broken.add(ROOT.relativize(page) + ": " + link);
        }
      }
    }

    assertThat(pages).contains(ROOT.resolve("README.md"));
    assertThat(broken).isEmpty();
  }

  @Test
  void everyPageThatTheCodeNamesExists() throws IOException {
    List<Path> sources = files(ROOT, ".*\\.(java|py|js|html|sql|yaml|properties)|openapi\\.json");
    List<String> broken = new ArrayList<>();
    for (Path source : sources) {
      for (String link : find("\\b(docs/[\\w/-]+\\.md(?:#[\\w-]+)?)", Files.readString(source))) {
        if (!exists(ROOT, link)) {
          broken.add(ROOT.relativize(source) + ": " + link);
        }
      }
    }

    assertThat(sources).isNotEmpty();
    assertThat(broken).isEmpty();
  }

  private static boolean exists(Path folder, String link) throws IOException {
    String[] fileAndAnchor = link.split("#", 2);
    Path file = folder.resolve(fileAndAnchor[0]);
    return Files.exists(file)
        && (fileAndAnchor.length == 1 || anchors(file).contains(fileAndAnchor[1]));
  }

  /** As GitHub makes them of headings. */
  private static List<String> anchors(Path page) throws IOException {
    return find("(?m)^#+ (.*)", prose(page)).stream()
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String prose(Path page) throws IOException {
    return Files.readString(page).replaceAll("(?s)```.*?```", "");
  }

  private static List<Path> files(Path folder, String nameRegex) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.toList()) {
        String name = entry.getFileName().toString();
        if (Files.isDirectory(entry)) {
          if (!name.matches("\\..*|target|node_modules")) {
            found.addAll(files(entry, nameRegex));
          }
        } else if (name.matches(nameRegex)) {
          found.add(entry);
        }
      }
    }
    return found;
  }

  private static List<String> find(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
