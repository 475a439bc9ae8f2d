package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.row.ShardResult;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The API's answers about queries that have their own windows, or that select their rows. */
class ComposedResultsTest {

  private static final TokenVerifier.Parties PARTIES =
      new TokenVerifier.Parties(Optional.empty(), "weir");

  @TempDir private Path folder;

  private final ComposedLog log = new ComposedLog();
  private Path secret;
  private Served served;

  @BeforeEach
  void start() throws IOException {
    secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    served =
        new Served(Served.options(TokenVerifier.signedWith(secret, PARTIES), null))
            .serve(log.store, Duration.ofMinutes(1));
    served.clock = () -> START + 111_000;
    served.add(log.upTo(110));
  }

  @AfterEach
  void stop() {
    served.close();
  }

  private String[] bearer(Map<String, Set<String>> only) {
    var rights =
        new AccessRights(true, only, only.isEmpty(), System.currentTimeMillis() + 3_600_000);
    return new String[] {"Authorization", "Bearer " + TokenVerifier.sign(secret, PARTIES, rights)};
  }

  private Served.Answer ask(String question) throws Exception {
    return served.get("/api/queries/" + question, bearer(Map.of()));
  }

  @Test
  void cumulativeWindowsThatShareAStartAreAllKept() throws Exception {
    JsonNode history = ask("so_far/history?last=10m").json();

    assertThat(history.get("missing_windows").asInt()).isZero();
    assertThat(history.findValues("window_end")).hasSize(11).doesNotHaveDuplicates();
    assertThat(history.findValues("window_start"))
        .map(JsonNode::asLong)
        .containsOnly(START, START + 60_000);
    assertThat(ask("so_far/latest").json().get("window_end").asLong()).isEqualTo(START + 110_000);
    assertThat(ask("so_far/history?last=20s").json().get("windows")).hasSize(2);
  }

  @Test
  void totalsThatWouldCountAnEventTwiceOrLeaveItOutAreRefusedWithTheReason() throws Exception {
    assertThat(ask("so_far/totals?last=1m").text()).contains("bad_request", "windows overlap");
    assertThat(ask("so_far/cumulative?last=1m").text()).contains("bad_request", "windows overlap");
    assertThat(ask("best_items/totals?last=1m").text())
        .contains("bad_request", "top-N leaves groups out");
  }

  @Test
  void tumblingWindowsInEventTimeAddUpTheirSumsAndAreStaleOnlyAfterTheirLateness()
      throws Exception {
    JsonNode totals = ask("by_sale_time/totals?shop=a&last=1h").json();

    assertThat(totals.get("exact_windows").asInt()).isEqualTo(3);
    assertThat(totals.at("/rows/0/measures").toString())
        .isEqualTo("{\"revenue\":{\"estimate\":180,\"low\":180,\"high\":180}}");
    served.clock = () -> START + 142_000;
    assertThat(ask("by_sale_time/totals").json().get("stale_ms").asLong()).isZero();
    served.clock = () -> START + 143_000;
    assertThat(ask("by_sale_time/totals").json().get("stale_ms").asLong()).isEqualTo(1000);
  }

  @Test
  void aWindowInEventTimeIsLateOnlyAfterItsLatenessAndDeadline() throws Exception {
    served.add(log.shops("by_sale_time", 120, 22_000), log.shops("by_sale_time", 150, 22_001));

    JsonNode windows = ask("by_sale_time/history?last=1m").json().get("windows");

    assertThat(windows).map(window -> window.get("late").asBoolean()).containsExactly(false, true);
    assertThat(windows.get(0).get("events_late").asInt()).isEqualTo(3);
  }

  @Test
  void uncertainRowsAreMarkedAndTheAuditPassesOverThoseThatTheRecountRulesOut() throws Exception {
    served.recount(log.recountOfBestItems(110));

    assertThat(ask("best_items/latest").json().get("rows"))
        .map(row -> row.has("uncertain"))
        .containsExactly(true, true, false);
    assertThat(ask("best_items/latest?format=csv").text().lines())
        .map(line -> line.replaceAll(".*,", ""))
        .containsExactly("uncertain", "true", "true", "false");
    JsonNode audit = ask("best_items/audit").json();
    assertThat(audit.get("checked").asInt()).isEqualTo(audit.get("held").asInt()).isEqualTo(3);
  }

  @Test
  void rankedRowsComeInTheOrderOfTheirRanks() throws Exception {
    assertThat(ask("best_items/latest").json().get("rows"))
        .map(row -> row.get("group").get("item").asText())
        .containsExactly("tea", "jam", "oil");
    assertThat(ask("best_items/latest?format=csv").text()).containsSubsequence("tea", "jam", "oil");
  }

  @Test
  void aTokenSeesItsOwnRowsAndNoRankAmongOthers() throws Exception {
    String[] shop = bearer(Map.of("shop", Set.of("a")));
    String[] item = bearer(Map.of("item", Set.of("tea")));

    assertThat(served.get("/api/queries/by_sale_time/latest", shop).text())
        .contains("\"a\"")
        .doesNotContain("1000000", "events_late");
    assertThat(served.get("/api/queries/best_items/latest", shop).text())
        .contains("tea")
        .doesNotContain("oil");
    assertThat(served.get("/api/queries/best_items/latest", item).error())
        .isEqualTo("403 forbidden");
  }

  @Test
  void aStreamMissesNoWindowThatWasWrittenBeforeAnotherAndCommittedAfterIt() throws Exception {
    ShardResult slow = log.shops("so_far", 120, 500);
    served.add(log.bestItems(120));

    try (var stream = served.streamAt("/api/queries/so_far/stream", bearer(Map.of()))) {
      assertThat(stream.next().data().get("window_end").asLong()).isEqualTo(START + 110_000);
      served.add(slow);
      assertThat(stream.next().data().get("window_end").asLong()).isEqualTo(START + 120_000);
    }
  }

  @Test
  void oneQueryThatStallsIsCalledOverdue() throws Exception {
    assertThat(served.get("/api/cluster", bearer(Map.of())).text()).doesNotContain("overdue");

    served.add(log.shops("so_far", 140, 500), log.bestItems(140));
    served.clock = () -> START + 144_000;

    assertThat(served.get("/api/cluster", bearer(Map.of())).text())
        .contains("Results are overdue", "The next window of by_sale_time");
  }

  @Test
  void noWindowIsOwedTwiceIfTheJobChangesSoonAfterItsLatenessWasRaised() {
    ComposedLog own = new ComposedLog();
    Job patient = JobFile.parse(ComposedLog.FILE.replace("lateness: 20s", "lateness: 120s"));
    own.store.addJobVersion(2, patient, START + 170_000);
    own.store.addJobVersion(3, patient, START + 180_000);
    Query query = own.store.versions().job(3).orElseThrow().query("by_sale_time");

    assertThat(own.store.versions().windowsIn(query, START, START + 300_000)).isEqualTo(10);
  }

  @Test
  void aTopNThatRanksOtherGroupsTogetherIsANewQuery() {
    ComposedLog own = new ComposedLog();
    own.store.addJobVersion(
        2, JobFile.parse(ComposedLog.FILE.replace("<= 1", "<= 2")), START + 60_000);
    own.store.addJobVersion(
        3,
        JobFile.parse(ComposedLog.FILE.replace("window_end, shop ORDER", "window_end ORDER")),
        START + 120_000);

    assertThat(List.of(2, 3))
        .map(version -> own.store.versions().job(version).orElseThrow().queries().get(2))
        .map(own.store.versions()::beganWithAChange)
        .as("so that a token for one shop cannot reach it through an earlier version")
        .containsExactly(false, true);
  }
}
