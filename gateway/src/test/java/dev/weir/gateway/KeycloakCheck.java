package dev.weir.gateway;

import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jwt.SignedJWT;
import dev.weir.gateway.auth.SignIn;
import dev.weir.gateway.auth.TokenVerifier;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;

/**
 * A manager's day, in Chromium and against a real Keycloak, whose tokens last eight seconds and
 * whose refresh tokens work once. {@code scripts/test-integrations} runs this.
 */
class KeycloakCheck {

  private static final String REALM = "kestrel";
  private static final String BOT =
      "grant_type=client_credentials&client_id=bot&client_secret=bot-secret";

  @TempDir private Path folder;

  private Keycloak keycloak;
  private Scene scene;
  private Served served;
  private ChromeDriver browser;
  private int windows = Scene.WINDOWS;

  @Test
  void aManagerSignsInAndStaysLiveThroughNewTokensAndKeysUntilSigningOut() throws Exception {
    int port = Keycloak.freePort();
    URI dashboard = URI.create("http://127.0.0.1:" + port + "/");
    try (Keycloak provider = new Keycloak();
        Scene played = new Scene();
        Served gateway = new Served(options(provider, dashboard)).serve(played.log)) {
      keycloak = provider;
      scene = played;
      served = gateway;
      played.playOn(gateway);
      assertThat(gateway.get("/readyz").error()).isEqualTo("503 no_provider");
      provider.awaitReady();
      String realm = Files.readString(Path.of("../lab/integrations/keycloak-realm.json"));
      provider.admin("POST", "", realm.replace("DASHBOARD", dashboard.toString()));
      browser = BrowserFixture.launch(folder);
      try {
        signIn(dashboard);
        outliveTokens();
        rotateKeys();
        loseAGroup();
        signOutOfTwoTabs(dashboard);
      } finally {
        Files.write(Path.of("target", "keycloak.png"), browser.getScreenshotAs(OutputType.BYTES));
        browser.quit();
      }
    }
  }

  private Gateway.Options options(Keycloak provider, URI dashboard) throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "dashboard-secret\n");
    var client = new SignIn.Client("weir-dashboard", Optional.of(secret), dashboard, "");
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir", Optional.of("groups"));
    return new Gateway.Options(
        "127.0.0.1",
        OptionalInt.of(dashboard.getPort()),
        Optional.empty(),
        Optional.of(TokenVerifier.issuedBy(provider.issuer(REALM), parties, Optional.of(client))),
        Optional.empty(),
        Optional.empty(),
        Long.MAX_VALUE,
        1);
  }

  private void signIn(URI dashboard) throws Exception {
    browser.get(dashboard + "#pick=c0002");
    click("sign-in");
    eventually(() -> browser.findElement(By.id("username")).sendKeys("ada"));
    browser.findElement(By.id("password")).sendKeys("ada-password");
    click("kc-login");

    see("Campaign c0002", "2 campaigns");
    assertThat(browser.getCurrentUrl()).isEqualTo(dashboard + "#pick=c0002");
    assertThat(text()).doesNotContain("c0042", "Cluster");
    eventually(() -> assertThat(status("campaign_id=c0042", token())).isEqualTo(403));
    assertThat((String) browser.executeScript("return document.cookie")).doesNotContain("weir");
  }

  private void outliveTokens() {
    for (int i = 0; i < 2; i++) {
      String old = token();
      eventually(() -> assertThat(token()).isNotEqualTo(old));
      seeANewWindow();
    }
  }

  private void rotateKeys() throws Exception {
    String old = keycloak.token(REALM, BOT);
    assertThat(status("", old)).isEqualTo(200);
    String oldComponent =
        keycloak
            .admin("GET", "/" + REALM + "/components?name=rsa-generated", "")
            .at("/0/id")
            .asText();
    keycloak.admin(
        "POST",
        "/" + REALM + "/components",
        """
        {"name": "next", "providerId": "rsa-generated", "config": {"priority": ["200"]},
         "providerType": "org.keycloak.keys.KeyProvider"}""");

    String fresh = keycloak.token(REALM, BOT);
    assertThat(keyOf(fresh)).isNotEqualTo(keyOf(old));
    assertThat(status("", fresh)).as("the first use of the new key").isEqualTo(200);
    assertThat(status("", old)).isEqualTo(200);
    eventually(() -> assertThat(keyOf(token())).isEqualTo(keyOf(fresh)));

    keycloak.admin("DELETE", "/" + REALM + "/components/" + oldComponent, "");
    eventually(() -> assertThat(status("", old)).isEqualTo(401));
    seeANewWindow();
  }

  private void loseAGroup() throws Exception {
    String groups = "/" + REALM + "/users/ada/groups";
    String group = keycloak.admin("GET", groups + "?search=c0001", "").at("/0/id").asText();
    keycloak.admin("DELETE", groups + "/" + group, "");

    eventually(() -> assertThat(status("campaign_id=c0001", token())).isEqualTo(403));
  }

  private void signOutOfTwoTabs(URI dashboard) throws Exception {
    String first = browser.getWindowHandle();
    browser.switchTo().newWindow(WindowType.TAB).get(dashboard.toString());
    see("Campaign c0002");
    String cookie = "weir-session=" + browser.manage().getCookieNamed("weir-session").getValue();

    click("sign-out");
    eventually(() -> assertThat(browser.getCurrentUrl()).doesNotContain("c0002"));
    see("Sign in with your company account");
    var renewal = served.send("POST", "/auth/renew", "", "Cookie", cookie, "X-Requested-With", "x");
    assertThat(renewal.error()).isEqualTo("401 unauthorized");
    browser.switchTo().window(first);
    click("sign-in");
    eventually(() -> browser.findElement(By.id("password")));
  }

  private void seeANewWindow() {
    scene.publish(served, windows++);
    eventually(
        () -> assertThat(browser.findElements(By.cssSelector(".strip span"))).hasSize(windows));
  }

  private int status(String filter, String token) throws IOException, InterruptedException {
    return served.get(PACING + "latest?" + filter, "Authorization", "Bearer " + token).status();
  }

  private static String keyOf(String token) throws Exception {
    return SignedJWT.parse(token).getHeader().getKeyID();
  }

  private String token() {
    return (String) browser.executeScript("return sessionStorage.getItem('token')");
  }

  private String text() {
    return browser.findElement(By.tagName("body")).getText();
  }

  private void see(String... words) {
    eventually(() -> assertThat(text()).contains(words));
  }

  private void click(String id) {
    eventually(() -> browser.findElement(By.id(id)).click());
  }

  private static void eventually(ThrowingRunnable check) {
    await().atMost(Duration.ofSeconds(90)).ignoreExceptions().untilAsserted(check);
  }
}
