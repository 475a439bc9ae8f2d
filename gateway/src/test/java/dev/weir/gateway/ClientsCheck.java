package dev.weir.gateway;

import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Generates clients from the served document, and has each read answers into its own classes and
 * write them out again. {@code scripts/test-integrations} runs this.
 */
class ClientsCheck {

  /** What each program in lab/integrations/clients asks, in order. */
  private static final List<String> QUESTIONS =
      List.of(
          "/api/job",
          PACING + "latest",
          PACING + "history?campaign_id=c0042&last=5m",
          PACING + "totals?by=campaign_id&last=1h&top=2",
          PACING + "cumulative?campaign_id=c0042&last=1h",
          PACING + "breakdown?by=device&campaign_id=c0042&last=1h",
          PACING + "audit?last=1h",
          "/api/cluster");

  @TempDir private Path folder;

  private Scene scene;
  private Served served;
  private String token;

  @BeforeEach
  void start() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");
    long nowMs = System.currentTimeMillis();
    token =
        TokenVerifier.sign(
            secret, parties, new AccessRights(true, Map.of(), true, nowMs + 3_600_000));
    scene = new Scene();
    served =
        new Served(Served.options(TokenVerifier.signedWith(secret, parties), null))
            .serve(scene.log);
    scene.playOn(served);
    Incident.NODE_DEAD.stage(served, scene.log);
    Log.Draft awkward = scene.log.window(Scene.WINDOWS, 0);
    awkward.row("c0042", "east", Log.bound(5e15, 1.5, null), 0, 0, "missing_input");
    awkward.row("7", "\u00e9\"\u6771", 1);
    served.add(awkward.commit());
  }

  @AfterEach
  void stop() {
    served.close();
    scene.close();
  }

  @Test
  void java() throws Exception {
    check(
        "java --library native",
        "mvn -B -q compile dependency:build-classpath -Dmdep.outputFile=classpath",
        "java -Dfile.encoding=UTF-8 -cp \"target/classes:$(<classpath)\" \"$CLIENTS/Client.java\"");
  }

  @Test
  void python() throws Exception {
    check("python", "true", "PYTHONPATH=. python3 \"$CLIENTS/client.py\"");
  }

  @Test
  void typeScript() throws Exception {
    check(
        "typescript-fetch",
        "cp \"$CLIENTS/client.ts\" . && \"$TOOLS/node_modules/.bin/tsc\" --strict --target es2022"
            + " --module commonjs --outDir out client.ts",
        "node out/client.js");
  }

  private void check(String generator, String build, String run) throws Exception {
    Files.writeString(folder.resolve("openapi.json"), served.get("/openapi.json").text());
    shell(
        "java -jar \"$TOOLS/openapi-generator-cli.jar\" generate -i openapi.json -g " + generator);
    shell(build);

    List<String> printed = shell(run + " " + served.gateway.url() + " " + token);

    for (int i = 0; i < QUESTIONS.size(); i++) {
      Served.Answer direct = served.get(QUESTIONS.get(i), "Authorization", "Bearer " + token);
      assertThat(direct.status()).isEqualTo(200);
      assertThat(leaves(Served.parse(printed.get(i))))
          .as(QUESTIONS.get(i))
          .containsExactlyInAnyOrderEntriesOf(leaves(direct.json()));
    }
    assertThat(printed.subList(QUESTIONS.size(), printed.size()))
        .as("whether an open bound is null, and a refusal's status")
        .containsExactly("true", "404");
  }

  /** Each value by its path. Languages differ in how they write a number, and a null. */
  private static Map<String, Object> leaves(JsonNode json) {
    Map<String, Object> leaves = new TreeMap<>();
    gather("", json, leaves);
    return leaves;
  }

  private static void gather(String path, JsonNode json, Map<String, Object> leaves) {
    if (json.isObject()) {
      json.forEachEntry((name, value) -> gather(path + "/" + name, value, leaves));
    } else if (json.isArray()) {
      for (int i = 0; i < json.size(); i++) {
        gather(path + "/" + i, json.get(i), leaves);
      }
    } else if (!json.isNull()) {
      leaves.put(path, json.isNumber() ? (Object) json.asDouble() : json);
    }
  }

  private List<String> shell(String command) throws Exception {
    Path out = folder.resolve("out.txt");
    Path errors = folder.resolve("errors.txt");
    var builder = new ProcessBuilder("bash", "-c", command).directory(folder.toFile());
    builder.environment().put("TOOLS", Path.of("../.weir/tools").toRealPath().toString());
    builder
        .environment()
        .put("CLIENTS", Path.of("../lab/integrations/clients").toRealPath().toString());
    Process process = builder.redirectOutput(out.toFile()).redirectError(errors.toFile()).start();
    try {
      assertThat(process.waitFor(10, TimeUnit.MINUTES) && process.exitValue() == 0)
          .as("%s%n%s%s", command, Files.readString(errors), Files.readString(out))
          .isTrue();
    } finally {
      process.destroyForcibly();
    }
    return Files.readAllLines(out);
  }
}
