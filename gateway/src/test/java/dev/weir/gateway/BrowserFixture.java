package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the dashboard in headless Chromium, and leaves pictures in target/screenshots. */
abstract class BrowserFixture {

  @TempDir static Path downloads;

  static ChromeDriver browser;

  Scene scene;
  Served served;

  @BeforeEach
  void start() throws IOException {
    if (browser == null) {
      browser = launch(downloads);
    }
    screen(1440, 1300, "light");
    scene = new Scene();
    served = new Served(Served.options(null, scene.demo()));
  }

  @AfterEach
  void noScriptFailedAndNothingWasFetchedFromElsewhere() {
    if (served != null) {
      browser.get("about:blank");
      served.close();
      scene.close();
      assertThat(browser.manage().logs().get("browser").getAll())
          .map(Object::toString)
          .noneMatch(line -> line.contains("Uncaught") || line.contains("Content Security Policy"));
    }
  }

  @AfterAll
  static void quit() {
    if (browser != null) {
      browser.quit();
      browser = null;
    }
  }

  void play(String address) {
    scene.playOn(served.serve(scene.log));
    browser.get(served.gateway.url() + address);
  }

  static void see(String selector, String... words) {
    eventually(() -> assertThat(text(selector)).contains(words));
  }

  static String text(String selector) {
    return (String)
        browser.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText).join()",
            selector);
  }

  static int count(String selector) {
    return browser.findElements(By.cssSelector(selector)).size();
  }

  static void eventually(ThrowingRunnable check) {
    await().atMost(Duration.ofSeconds(30)).ignoreExceptions().untilAsserted(check);
  }

  static void screen(int width, int height, String theme) {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", width < 800));
    browser.executeCdpCommand(
        "Emulation.setEmulatedMedia",
        Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", theme))));
  }

  static void picture(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  static ChromeDriver launch(Path downloads) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(installed("chromium"))
            .addArguments("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--lang=en-US")
            .addArguments("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    var driver = new ChromeDriverService.Builder().usingDriverExecutable(installed("chromedriver"));
    return new ChromeDriver(driver.build(), options);
  }

  private static File installed(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(
            () -> abort("No " + program + " on PATH. Install chromium and chromium-driver."));
  }

  Log.Draft window(int nth) {
    return scene.log.window(nth, 0);
  }

  void open(String fragment) {
    browser.get(served.gateway.url() + "/" + fragment);
  }

  /** An empty zone is the machine's own. */
  static void beIn(String zone) {
    browser.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", zone));
  }

  static void click(String selector) {
    eventually(() -> browser.findElement(By.cssSelector(selector)).click());
  }

  static boolean overflows(String selector) {
    return (Boolean)
        browser.executeScript(
            "return [...document.querySelectorAll(arguments[0])].some(e => e.scrollWidth > e.clientWidth)",
            selector);
  }

  static List<String> download(String part, String name) throws IOException {
    Path file = downloads.resolve(name);
    browser.findElement(By.cssSelector(part)).findElement(By.xpath(".//button[.='CSV']")).click();
    eventually(() -> assertThat(file).isNotEmptyFile());
    return Files.readAllLines(file);
  }
}
