package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {

  @TempDir private Path folder;

  @Test
  void theDemoOfAReleaseSurvivesItsButtonsVerifiesItselfAndLeavesNothingBehind() throws Exception {
    Path launcher = unpackRelease();
    assertThat(launcher.resolveSibling("journal")).doesNotExist();
    assertThat(brokenLinks(launcher.getParent())).isEmpty();
    Path data = Files.createDirectory(folder.resolve("my data"));
    Path usersFile = Files.createFile(data.resolve("notes.txt"));
    List<String> command =
        List.of(
            launcher.toString(),
            "demo",
            "--duration=40",
            "--scale=0.001",
            "--http-port=0",
            "--data-dir=" + data);
    try (ChildProcess demo = ChildProcess.start(command, folder.resolve("demo.log"))) {
      URI dashboard = URI.create(awaitText(demo, "Dashboard: (\\S+)"));
      Path files = Path.of(awaitText(demo, "deletes (.+)"));
      assertThat(files).hasParentRaw(data);
      assertThat(dashboard.getPort()).as("a port that the system chose").isGreaterThan(9000);
      awaitText(demo, "(pacing) ");
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () -> assertThat(get(dashboard, "/api/budgets/daily")).contains("c0000", "c0023"));
      List<ProcessHandle> processes =
          ProcessHandle.of(demo.pid()).orElseThrow().descendants().toList();
      assertThat(processes)
          .as("processes that use the clone")
          .noneMatch(p -> p.info().commandLine().orElse("").contains("/target/lib/"));

      assertThat(press(dashboard, "kill-node")).isEqualTo(200);
      assertThat(press(dashboard, "kill-node")).isEqualTo(409);

      assertThat(demo.awaitExit(Duration.ofMinutes(4))).as(demo::output).isZero();
      assertThat(demo.output()).contains("-- Burst", "-- Killed node 2");
      await()
          .atMost(Site.PATIENCE)
          .until(() -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
      assertThat(Files.exists(files)).isFalse();
      assertThat(usersFile).exists();
    }
  }

  /** The relative links of a folder's pages that lead to no file. */
  private static List<Path> brokenLinks(Path root) throws Exception {
    Pattern link = Pattern.compile("]\\((?![a-z]+:)([^)#\\s]+)[^)\\s]*\\)");
    List<Path> targets = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        String prose = Files.readString(page).replaceAll("(?s)```.*?```", "");
        link.matcher(prose).results().forEach(to -> targets.add(page.resolveSibling(to.group(1))));
      }
    }
    assertThat(targets).isNotEmpty();
    return targets.stream().filter(target -> !Files.exists(target)).toList();
  }

  /** The folder's name has a space, as a user's may. */
  private Path unpackRelease() throws Exception {
    Path place = folder.resolve("my downloads");
    String script = "archive=$(\"$0\" \"$1\") && tar -xzf \"$archive\" -C \"$1\"";
    String release = InstallDirectory.path().resolve("scripts/release").toString();
    List<String> command = List.of("bash", "-c", script, release, place.toString());
    ChildProcess child = ChildProcess.start(command, folder.resolve("release.log"));
    assertThat(child.awaitExit(Duration.ofMinutes(2))).as(child::output).isZero();
    try (var made = Files.newDirectoryStream(place, "weir-[0-9]*.tar.gz")) {
      return Path.of(made.iterator().next().toString().replace(".tar.gz", "/weir"));
    }
  }

  private static String get(URI dashboard, String path) throws Exception {
    HttpRequest request = HttpRequest.newBuilder(dashboard.resolve(path)).build();
    return HttpClient.newHttpClient().send(request, BodyHandlers.ofString()).body();
  }

  private static int press(URI dashboard, String button) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(dashboard.resolve("/api/demo/" + button))
            .header("X-Requested-With", "test")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    return HttpClient.newHttpClient().send(request, BodyHandlers.discarding()).statusCode();
  }

  private static String awaitText(ChildProcess demo, String regex) {
    Pattern pattern = Pattern.compile(regex);
    await()
        .atMost(Site.PATIENCE)
        .untilAsserted(() -> assertThat(demo.output()).containsPattern(pattern));
    Matcher matcher = pattern.matcher(demo.output());
    return matcher.results().findFirst().orElseThrow().group(1);
  }
}
