package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.Child;
import dev.weir.cli.local.Home;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {

  @TempDir private Path folder;

  @Test
  void theDemoSurvivesItsButtonsVerifiesItselfAndLeavesNothingBehind() throws Exception {
    List<String> command = Home.weir("demo", "--duration", 40, "--scale", 0.001);
    try (Child demo = Child.start(command, folder.resolve("demo.log"))) {
      URI dashboard = URI.create(awaitText(demo, "Dashboard: (\\S+)"));
      Path files = Path.of(awaitText(demo, "deletes (.+)"));
      awaitText(demo, "(pacing) ");
      List<ProcessHandle> processes =
          ProcessHandle.of(demo.pid()).orElseThrow().descendants().toList();

      assertThat(press(dashboard, "kill-node")).isEqualTo(200);
      assertThat(press(dashboard, "kill-node")).isEqualTo(409);

      assertThat(demo.awaitExit(Duration.ofMinutes(4))).as(demo::output).isZero();
      assertThat(demo.output()).contains("-- Burst", "-- Killed node 2");
      await()
          .atMost(Site.PATIENCE)
          .until(() -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
      assertThat(Files.exists(files)).isFalse();
    }
  }

  private static int press(URI dashboard, String button) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(dashboard.resolve("/api/demo/" + button))
            .header("X-Requested-With", "test")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    return HttpClient.newHttpClient().send(request, BodyHandlers.discarding()).statusCode();
  }

  private static String awaitText(Child demo, String regex) {
    Pattern pattern = Pattern.compile(regex);
    await()
        .atMost(Site.PATIENCE)
        .untilAsserted(() -> assertThat(demo.output()).containsPattern(pattern));
    Matcher matcher = pattern.matcher(demo.output());
    return matcher.results().findFirst().orElseThrow().group(1);
  }
}
