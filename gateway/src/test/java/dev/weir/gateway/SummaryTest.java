package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A dashboard's summaries must agree with the API's totals. */
class SummaryTest {

  private final Log log = new Log(1);
  private final Served served = Served.open(log);

  @AfterEach
  void stop() {
    served.close();
  }

  /** In some windows c2 has no row, and in some a group may have gone unlisted. */
  private void publish(int nth) {
    Log.Draft window = log.window(nth, 0).unlisted(nth % 5 == 0 ? 64 : 0);
    window.row("c1", "east", bound(1024 + nth, 1016 + nth, 1032 + nth), 10, 1);
    window.row("c1", "west", nth);
    served.add((nth % 3 == 0 ? window : window.row("c2", "east", 4096)).commit());
  }

  private JsonNode summaryOf(int nth, Served.Stream stream) throws IOException {
    assertThat(stream.next().data().get("window_start").asLong()).isEqualTo(START + nth * WINDOW);
    Served.Event event = stream.next();
    assertThat(event.name()).isEqualTo("summary");
    assertThat(event.data().get("to").asLong()).isEqualTo(START + (nth + 1) * WINDOW);
    return event.data();
  }

  private JsonNode totals(JsonNode summary, String more) throws Exception {
    String range = "totals?from=" + summary.get("from") + "&to=" + summary.get("to");
    return served.get(PACING + range + more).json();
  }

  @Test
  void everySummaryEqualsTheTotalsOfItsRangeAsItsStartMovesOn() throws Exception {
    publish(0);
    try (var stream = served.follow("dashboard?pick=c1&last=20m");
        var absent = served.follow("dashboard?pick=nobody")) {
      long fromMs = 0;
      for (int nth = 0; nth < 220; publish(++nth)) {
        JsonNode summary = summaryOf(nth, stream);
        JsonNode nobody = summaryOf(nth, absent);
        fromMs = summary.get("from").asLong();

        JsonNode totals = totals(summary, "&by=campaign_id");
        assertThat(summary.get("leaders")).isEqualTo(totals.get("rows"));
        assertThat(summary.get("estimated_windows")).isEqualTo(totals.get("estimated_windows"));
        assertThat(summary.at("/total/measures"))
            .isEqualTo(totals(summary, "&campaign_id=c1").at("/rows/0/measures"));
        assertThat(summary.get("parts"))
            .isEqualTo(totals(summary, "&campaign_id=c1&by=region").get("rows"));
        assertThat(nobody.get("total"))
            .isEqualTo(totals(nobody, "&campaign_id=nobody").at("/rows/0"));
      }
      assertThat(fromMs).isEqualTo(START + 30 * 60_000);
    }
  }

  @Test
  void todayBeginsAfreshAtTheViewersMidnight() throws Exception {
    publish(88);
    // The job begins at 23:45 in this zone.
    try (var stream = served.follow("dashboard?pick=c1&tz=-08:15")) {
      summaryOf(88, stream);
      publish(89);
      assertThat(summaryOf(89, stream).get("windows").asInt()).isEqualTo(90);
      publish(90);
      assertThat(summaryOf(90, stream).get("windows").asInt()).isEqualTo(1);
    }
  }

  @Test
  void aWindowThatIsPublishedOutOfOrderReachesALaterSummary() throws Exception {
    publish(1);
    try (var stream = served.follow("dashboard?pick=c1")) {
      assertThat(summaryOf(1, stream).at("/total/measures/spend/high").isNull()).isTrue();
      publish(0);
      assertThat(stream.next().data().get("window_start").asLong()).isEqualTo(START);

      AtomicInteger nth = new AtomicInteger(1);
      JsonNode mended =
          await()
              .atMost(Duration.ofSeconds(30))
              .until(
                  () -> {
                    publish(nth.incrementAndGet());
                    return summaryOf(nth.get(), stream);
                  },
                  summary -> summary.get("open_windows").asInt() == 0);
      assertThat(mended.get("leaders")).isEqualTo(totals(mended, "&by=campaign_id").get("rows"));
    }
  }

  @Test
  void aRangeThatHasEndedStaysPutAndTakesInItsRecounts() throws Exception {
    IntStream.range(0, 4).forEach(this::publish);
    String range = "&from=" + (START + WINDOW) + "&to=" + (START + 2 * WINDOW);
    try (var stream = served.follow("dashboard?pick=c1" + range)) {
      stream.next();
      assertThat(stream.next().data().at("/leaders/0/measures/spend/high").asInt()).isEqualTo(4096);

      served.recount(log.window(1, 0).row("c1", "east", 1030).row("c2", "east", 5).recount());
      publish(4);

      stream.next();
      JsonNode summary = stream.next().data();
      assertThat(summary.get("to").asLong()).isEqualTo(START + 2 * WINDOW);
      assertThat(summary.at("/leaders/0/measures/spend/high").asInt()).isEqualTo(1030);
    }
  }

  @Test
  void refusesAViewThatItCannotFollow() throws Exception {
    for (String view :
        new String[] {"", "pick=c1&last=soon", "pick=c1&from=2&to=1", "pick=c1&region=a"}) {
      assertThat(served.get(PACING + "dashboard?" + view).error()).isEqualTo("400 bad_request");
    }
  }
}
