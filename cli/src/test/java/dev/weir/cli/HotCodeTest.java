package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.weir.cli.local.InstallDirectory;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * The JVM says nothing of a compiler directive that matches no method, so a rename would silently
 * cost the renamed code its speed.
 */
class HotCodeTest {

  /** Such as {@code "-dev/weir/core/sample/Scanner.offer"}, where the sign is about inlining. */
  private static final Pattern NAME = Pattern.compile("\"[-+]?([^\"]*/[^\"]*)\"");

  @Test
  void everyNameInTheCompilerDirectivesMatchesAMethod() throws IOException {
    String directives =
        Files.readString(InstallDirectory.path().resolve("cli/hot-code.json"))
            .replaceAll("//.*", "");
    List<String> names = NAME.matcher(directives).results().map(m -> m.group(1)).toList();

    assertThat(names).isNotEmpty();
    assertThat(names.stream().filter(name -> !matchesAMethod(name)))
        .as("names in cli/hot-code.json that match no method")
        .isEmpty();
  }

  @Test
  void aRenamedPackageClassOrMethodIsNoticed() {
    assertThat(matchesAMethod("dev/weir/cli/Weir.comm*")).isTrue();
    assertThat(matchesAMethod("dev/weir/cli/Weir.gone")).isFalse();
    assertThat(matchesAMethod("dev/weir/cli/Gone.*")).isFalse();
    assertThat(matchesAMethod("dev/weir/gone/*.*")).isFalse();
  }

  private static boolean matchesAMethod(String name) {
    String type = name.substring(0, name.lastIndexOf('.'));
    Pattern wanted =
        Pattern.compile(
            Arrays.stream(name.replace('/', '.').split("\\*", -1))
                .map(Pattern::quote)
                .collect(Collectors.joining(".*")));
    return candidates(type).stream()
        .flatMap(candidate -> candidate.getCodeUnits().stream())
        .anyMatch(m -> wanted.matcher(m.getOwner().getName() + "." + m.getName()).matches());
  }

  /** Class files are read and not loaded, since some need a module that tests do not have. */
  private static List<JavaClass> candidates(String type) {
    if (type.contains("*")) {
      String inPackage = type.substring(0, type.lastIndexOf('/')).replace('/', '.');
      return List.copyOf(new ClassFileImporter().importPackages(inPackage));
    }
    URL file = HotCodeTest.class.getResource("/" + type + ".class");
    return file == null ? List.of() : List.copyOf(new ClassFileImporter().importUrl(file));
  }
}
