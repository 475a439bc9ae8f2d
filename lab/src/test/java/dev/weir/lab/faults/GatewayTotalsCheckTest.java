package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Job;
import dev.weir.kafka.JsonRecords;
import dev.weir.lab.faults.judge.GatewayResponses;
import dev.weir.query.JobFile;
import dev.weir.tools.verify.truth.ParsedEvent;
import dev.weir.tools.verify.truth.WindowTruth;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The truth is five events of one group and seven of another. */
class GatewayTotalsCheckTest {

  private static final Job JOB =
      JobFile.parse(
          """
          topic: t
          fields: {name: {type: text}}
          queries:
            q: {sql: "SELECT name, COUNT(*) AS n FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), name"}
          """);

  @Test
  void exactTotalsMustBeRight() {
    assertThat(check(row("a", 5, 5), row("b", 7, 7)).wrong()).isEmpty();
    assertThat(check(row("a", 5, 5), row("b", 8, 8)).wrong()).hasSize(1);
  }

  @Test
  void unflaggedTotalsMayLeaveOutNoGroup() {
    assertThat(check(row("a", 5, 5)).wrong()).singleElement().asString().contains("[b]");
  }

  @Test
  void anOpenBoundCountsOnlyIfItMisses() {
    GatewayResponses.Sums sums = check(row("a", 1, null), row("b", 8, null));

    assertThat(List.of(sums.bounded(), sums.missed())).containsExactly(1L, 1L);
  }

  @Test
  void answersForOneRangeMayDifferOnlyInHowStaleTheyAre() {
    JsonNode fresh = answer(0, row("a", 4, 6), row("b", 7, 7));

    assertThat(check(fresh, answer(900, row("a", 4, 6), row("b", 7, 7))).wrong()).isEmpty();
    assertThat(check(fresh, answer(900, row("a", 4, 7), row("b", 7, 7))).wrong())
        .singleElement()
        .asString()
        .contains("different totals");
  }

  @Test
  void groupsThatSwapTheirBoundsChangeTheHashOfAResult() {
    assertThat(hash(row("a", 5, 5)) + hash(row("b", 7, 7)))
        .isNotEqualTo(hash(row("a", 7, 7)) + hash(row("b", 5, 5)));
  }

  private static GatewayResponses.Sums check(String... rows) {
    return check(answer(0, rows));
  }

  private static JsonNode answer(long staleMs, String... rows) {
    return json(
        "{'from':0,'to':10000,'stale':%s,'stale_ms':%d,'rows':[%s]}"
            .formatted(staleMs > 0, staleMs, String.join(",", rows)));
  }

  private static GatewayResponses.Sums check(JsonNode... answers) {
    WindowTruth truth = new WindowTruth();
    truth.add(JOB, new ParsedEvent(List.of("a"), true), 5);
    truth.add(JOB, new ParsedEvent(List.of("b"), true), 7);
    return new GatewayTotalsCheck(
            JOB.queries().get(0), List.of("name"), new TreeMap<>(Map.of(0L, truth)))
        .of(List.of(answers));
  }

  private static String row(String name, int low, Integer high) {
    return "{'group':{'name':'%s'},'measures':{'n':{'estimate':%d,'low':%d,'high':%d}},'reasons':[]}"
        .formatted(name, low, low, high);
  }

  private static long hash(String row) {
    return ResultsTopicObserver.hashOfRow(json(row));
  }

  private static JsonNode json(String text) {
    return JsonRecords.read(text.replace('\'', '"').getBytes(UTF_8), JsonNode.class);
  }
}
