package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.budget.Alert;
import dev.weir.gateway.budget.AlertJudge;
import dev.weir.gateway.budget.AlertOutbox;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AlertsTest {

  private static final long MIDNIGHT = START + 16 * 3_600_000;

  private final List<byte[]> topic = new ArrayList<>();
  private final List<Long> stampsMs = new ArrayList<>();
  private Budgeted job = new Budgeted(START, file -> file);
  private AlertOutbox outbox = new AlertOutbox();
  private AlertJudge judge = new AlertJudge(outbox::offer);

  @AfterEach
  void stop() {
    job.served.close();
  }

  private void replaceGateway() {
    outbox = new AlertOutbox();
    judge = new AlertJudge(outbox::offer);
    read(outbox);
  }

  private void read(AlertOutbox into) {
    IntStream.range(0, topic.size())
        .forEach(at -> into.noteWritten(topic.get(at), stampsMs.get(at)));
  }

  private boolean step() {
    return judge.step(job.served.budgets.view("daily").orElseThrow(), 0);
  }

  /** Judges until nothing is left, and writes what that finds. */
  private List<String> written() throws InterruptedException {
    while (step()) {
      assertThat(outbox.size()).isLessThan(100_000);
    }
    return write();
  }

  private List<String> write() throws InterruptedException {
    List<byte[]> records = outbox.first(1000, 0).stream().map(Alert::toJson).toList();
    topic.addAll(records);
    records.forEach(any -> stampsMs.add(job.served.clock.getAsLong()));
    read(outbox);
    return records.stream()
        .map(json -> Served.parse(new String(json, UTF_8)))
        .map(
            alert ->
                "%s %s %s of %s"
                    .formatted(
                        alert.at("/group/campaign_id").asText(),
                        alert.get("certainty").asText(),
                        alert.get("threshold"),
                        alert.get("limit")))
        .toList();
  }

  @Test
  void anAlertSaysMaybeWhenThePaceCrossesAndSurelyWhenTheLowerBoundDoes() throws Exception {
    job.put("c1", 1000);
    job.spend(0, 1, "c1", 600);
    assertThat(written()).isEmpty();

    job.served.add(
        job.log.window(1, 0).row("c1", "west", bound(290, 50, 350), 1, 0, "accuracy").commit());
    assertThat(written()).containsExactly("c1 maybe 0.9 of 1000");

    job.served.recount(job.log.window(1, 0).row("c1", "west", 300).recount());
    assertThat(written()).containsExactly("c1 surely 0.9 of 1000");

    job.spend(2, 3, "c1", 100);
    assertThat(written()).containsExactly("c1 surely 1.0 of 1000");
    assertThat(new String(topic.get(2), UTF_8))
        .as("The id must be the same in every later build")
        .isEqualTo(
            "{\"kind\":\"alert\",\"budget\":\"daily\",\"group\":{\"campaign_id\":\"c1\"},\"threshold\":1.0,"
                + "\"certainty\":\"surely\",\"period_start\":1799971200000,\"period_end\":1800057600000,"
                + "\"limit\":1000,\"spent\":{\"estimate\":1000,\"low\":1000,\"high\":1000},"
                + "\"to\":1800000030000,\"id\":\"501e6469fbefb9c5\"}");
  }

  @Test
  void aNewLimitIsJudgedAfreshAndNoGatewayRepeatsAnAlert() throws Exception {
    job.put("c1", 1000);
    job.spend(0, 1, "c1", 910);
    assertThat(written()).containsExactly("c1 surely 0.9 of 1000");

    job.put("c1", 500);
    assertThat(written()).containsExactly("c1 surely 0.9 of 500", "c1 surely 1.0 of 500");

    replaceGateway();
    job.put("c1", 1000);
    job.spend(1, 2, "c1", 1);
    assertThat(written()).isEmpty();
  }

  @Test
  void anAlertThatAnotherGatewayHasMadeNeedlessIsNotWritten() throws Exception {
    job.put("c1", 1000);
    job.served.add(
        job.log.window(0, 0).row("c1", "west", bound(900, 800, 950), 1, 0, "accuracy").commit());
    step();
    AlertOutbox behind = outbox;
    List<Alert> inHand = behind.first(10, 0);
    job.served.recount(job.log.window(0, 0).row("c1", "west", 900).recount());
    replaceGateway();
    assertThat(written()).containsExactly("c1 surely 0.9 of 1000");

    read(behind);

    assertThat(inHand).hasSize(1);
    assertThat(behind.areAllNews(inHand)).isFalse();
    assertThat(behind.size()).isZero();
  }

  @Test
  void aDayThatEndedWhileNoGatewayRanIsJudgedByTheLimitThatItHad() throws Exception {
    job.served.close();
    job = new Budgeted(MIDNIGHT - 2 * WINDOW, file -> file);
    job.put("c1", 1000);
    job.put("cut-since", 10, null, null, MIDNIGHT + 1);
    job.spend(0, 1, "cut-since", 500);
    job.spend(1, 3, "c1", 950);

    assertThat(written()).containsExactly("c1 surely 0.9 of 1000", "c1 surely 0.9 of 1000");
    assertThat(
            topic.stream().map(json -> Served.parse(new String(json, UTF_8)).get("period_start")))
        .map(JsonNode::asLong)
        .containsExactly(MIDNIGHT - 86_400_000, MIDNIGHT);
  }

  @Test
  void aLimitThatIsSetAfterMidnightIsNotHeldAgainstTheDayThatResultsAreStillIn() throws Exception {
    job.served.close();
    job = new Budgeted(MIDNIGHT - 2 * WINDOW, file -> file);
    job.put("c1", 1000);
    job.spend(0, 1, "c1", 500);
    assertThat(written()).isEmpty();

    job.put("c1", 100, null, null, MIDNIGHT + 1);
    assertThat(written()).isEmpty();

    job.spend(1, 3, "c1", 90);
    assertThat(written()).containsExactly("c1 surely 0.9 of 100");
  }

  @Test
  void aLimitThatIsCutBackAlertsAgainOnceEachTime() throws Exception {
    job.put("c1", 1000);
    job.spend(0, 1, "c1", 910);
    assertThat(written()).containsExactly("c1 surely 0.9 of 1000");

    for (int round = 1; round <= 3; round++) {
      job.put("c1", 5000, null, null, START + round * WINDOW + 1);
      job.spend(round, round + 1, "c1", 1);
      assertThat(written()).isEmpty();

      job.put("c1", 1000, null, null, START + (round + 1) * WINDOW);
      assertThat(written()).containsExactly("c1 surely 0.9 of 1000");
      replaceGateway();
      assertThat(written()).isEmpty();
    }

    job.remove("c1"); // As on a gateway that never saw the raise.
    job.put("c1", 1000, null, null, START + 4 * WINDOW);
    assertThat(written()).isEmpty();
    assertThat(topic.stream().map(json -> Served.parse(new String(json, UTF_8)).get("id")))
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @Test
  void aCutThatIsFoundBeforeTheTopicIsReadIsWrittenOnlyIfItIsNews() throws Exception {
    job.put("c1", 1000);
    job.spend(0, 1, "c1", 910);
    written();
    job.put("c1", 5000, null, null, START + WINDOW + 1);
    job.spend(1, 2, "c1", 1);
    job.put("c1", 1000, null, null, START + 2 * WINDOW);

    for (int expected : List.of(1, 0)) {
      outbox = new AlertOutbox();
      judge = new AlertJudge(outbox::offer);
      step();
      read(outbox);
      assertThat(write()).hasSize(expected);
    }
  }

  @Test
  void aDayIsJudgedByTheLimitThatItEndedWithThoughItsRowHasTheNextDays() throws Exception {
    job.served.close();
    job = new Budgeted(MIDNIGHT - 2 * WINDOW, file -> file);
    job.put("c1", 10);
    job.put("c1", 1000, null, null, MIDNIGHT - 5);
    job.put("c1", 20, null, null, MIDNIGHT + 1);
    job.put("c1", 5000, null, null, MIDNIGHT + 2);
    job.spend(0, 1, "c1", 950);
    assertThat(written())
        .as("while results are still in it")
        .containsExactly("c1 surely 0.9 of 1000");

    job.spend(1, 3, "c1", 50);
    assertThat(written()).containsExactly("c1 surely 1.0 of 1000");
  }

  @Test
  void theRowsThatAVersionListsHoldOnlyForDaysThatEndAfterItBegins() throws Exception {
    String listed =
        """
        tables:
          caps: {columns: {campaign_id: {type: text}, most: {type: integer}}, rows: [[cut, %d], [raised, %d], [same, 500]]}
        budgets:
          daily: {query: pacing, measure: spend, table: caps, by: campaign_id, limit: most, period: day, notify_at: [100%%]}
        """;
    job.served.close();
    job =
        new Budgeted(
            MIDNIGHT - 2 * WINDOW,
            file -> file.replace(Budgeted.BUDGETS, listed.formatted(9000, 400)));
    Log.Draft window = job.log.window(0, 0);
    List.of("cut", "raised", "same").forEach(name -> window.row(name, "east", 600));
    job.served.add(window.commit());
    job.spend(1, 3, "same", 0);
    job.log.change(job.store, 3, file -> file + listed.formatted(100, 9000));
    job.spend(3, 4, "same", 0);

    assertThat(written()).containsExactly("raised surely 1.0 of 400", "same surely 1.0 of 500");
  }

  @Test
  void aThresholdIsReachedExactlyAndALimitOfNothingOnlyBySpending() throws Exception {
    job.served.close();
    job = new Budgeted(START, file -> file.replace("[90%, 100%]", "[7%]"));
    job.put("c1", 100);
    job.put("paused", 0);
    job.spend(0, 1, "c1", 7);
    assertThat(written()).containsExactly("c1 surely 0.07 of 100");

    job.spend(1, 2, "paused", 1);
    assertThat(written()).containsExactly("paused surely 0.07 of 0");
  }

  @Test
  void aRowThatAWindowTakesPastAThresholdDoesNotWaitForTheSweep() throws Exception {
    IntStream.range(0, 5000).forEach(n -> job.put("c" + n, 1000));
    job.put("last", 1000);
    job.spend(0, 1, "last", 800);
    assertThat(written()).isEmpty();

    job.spend(1, 2, "last", 100);
    step();

    assertThat(write()).containsExactly("last surely 0.9 of 1000");
  }
}
