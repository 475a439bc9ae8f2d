package dev.weir.gateway;

import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer is cut short in silence, and pages neither skip nor repeat a row. */
class PagingTest {
  private final Log log = new Log(1);
  private Served served = Served.open(log);
  private String[] headers = {};

  @AfterEach
  void stop() {
    served.close();
  }

  /** Many have the same spend, so that pages end among ties. */
  private void publish(int nth, int firstCampaign, int campaigns) {
    Log.Draft window = log.window(nth, 0);
    IntStream.range(firstCampaign, firstCampaign + campaigns)
        .forEach(n -> window.row("c" + n, "r" + n % 2, 1 + n % 3));
    served.add(window.commit());
  }

  private static Optional<String> next(Served.Answer page) {
    assertThat(page.status()).as(page.text()).isEqualTo(200);
    return page.response().headers().firstValue("Weir-Next");
  }

  /** The rows of CSV, from a first page on. */
  private List<String> rowsFrom(Served.Answer first, String question) throws Exception {
    List<String> rows = new ArrayList<>();
    for (Served.Answer page = first; ; ) {
      Optional<String> next = next(page);
      page.text().lines().skip(1).forEach(rows::add);
      if (next.isEmpty()) {
        return rows;
      }
      page = csv(question + "&after=" + next.get());
    }
  }

  private Served.Answer csv(String question) throws Exception {
    return served.get(PACING + question + "&format=csv", headers);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "totals?last=1h&by=campaign_id",
        "totals?last=1h&by=campaign_id&format=csv",
        "history?last=1h&by=campaign_id&step=1d&format=csv",
        "metrics?last=1h&by=campaign_id",
        "metrics?job_version=1"
      })
  void anAnswerOverItsCapIsRefusedUnlessTopIsGiven(String question) throws Exception {
    publish(0, 0, 10_001);

    assertThat(served.get(PACING + question).text()).contains("bad_request", "over 10000", "'top'");
    assertThat(served.get(PACING + question + "&top=10000").status()).isEqualTo(200);
  }

  @Test
  void aScrapeHasEveryGroupUpToTheCap() throws Exception {
    publish(0, 0, 150);

    assertThat(served.get(PACING + "metrics").text().lines())
        .contains("weir_window_groups_left_out{query=\"pacing\"} 0");
  }

  /** In a small heap, totals are chosen by their estimates alone. */
  @ParameterizedTest
  @ValueSource(longs = {16 << 20, Long.MAX_VALUE})
  void pagesOfTheLargestSizeHaveEveryGroupOnce(long heapBytes) throws Exception {
    served.close();
    served =
        new Served(Gateway.Options.local(0)).serve(log.store(heapBytes), Duration.ofMinutes(1));
    publish(0, 0, 12_000);
    String byName =
        "totals?last=1h&by=campaign_id" + (heapBytes < Long.MAX_VALUE ? "&top=2500" : "");
    String bySpend = "totals?last=1h&by=campaign_id&top=2500";

    assertThat(rowsFrom(csv(byName + "&after="), byName))
        .hasSize(12_000)
        .isSorted()
        .doesNotHaveDuplicates()
        .isEqualTo(rowsFrom(csv(bySpend), bySpend).stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "totals?last=1h&by=campaign_id",
        "totals?last=30s&by=campaign_id&sort=spend",
        "totals?last=today&by=campaign_id,region&sort=-region",
        "totals?last=today&by=campaign_id&sort=ctr&search=1",
        "history?last=1h&by=campaign_id&step=1d",
        "history?last=1h&by=campaign_id&sort=campaign_id",
        "history?last=1h",
        "history?last=30s&recounts=true&region=r1"
      })
  void pagesMakeUpTheWholeAnswerThoughWindowsComeBetweenThem(String whole) throws Exception {
    publish(0, 0, 20);
    publish(1, 0, 0);
    publish(2, 15, 9);
    publish(3, 5, 30);
    List<String> all = rowsFrom(csv(whole), whole);
    List<Served.Answer> firsts = new ArrayList<>();
    for (int top = 1; top <= 10; top++) {
      firsts.add(csv(whole + "&top=" + top));
    }
    publish(4, 30, 20);

    assertThat(all).hasSizeGreaterThan(10);
    for (int top = 1; top <= 10; top++) {
      assertThat(rowsFrom(firsts.get(top - 1), whole + "&top=" + top))
          .containsExactlyInAnyOrderElementsOf(all);
    }
  }

  @Test
  void historyAndStepsArePagedPastTheirOwnCaps() throws Exception {
    IntStream.range(0, 12).forEach(nth -> publish(nth, nth, 9000));

    for (String question : List.of("history?last=1h", "history?last=1h&by=campaign_id")) {
      assertThat(csv(question).text()).contains("bad_request", "after=");
      assertThat(Set.copyOf(rowsFrom(csv(question + "&after="), question))).hasSize(108_000);
    }
  }

  @Test
  void nullsAndOddTextEndAPageLikeAnyValue() throws Exception {
    Log.Draft window = log.window(0, 0);
    List.of("", "a,b", "page.", "é&=\n", "\ud83d\ude00").forEach(name -> window.row(name, "r", 1));
    served.add(window.commit());
    String question = "totals?last=1h&by=campaign_id&sort=campaign_id";

    assertThat(rowsFrom(csv(question + "&top=1"), question + "&top=1"))
        .isEqualTo(rowsFrom(csv(question), question));
  }

  @Test
  void aRecountThatMovesAGroupAcrossPagesIsRefusedUnlessTheyAreInTheOrderOfGroups()
      throws Exception {
    served.add(
        log.window(0, 0)
            .row("a", "r", Log.bound(30, 10, 50), 1, 0)
            .row("b", "r", Log.bound(20, 10, 50), 1, 0)
            .commit());
    String question = "totals?last=1h&by=campaign_id&top=1";
    JsonNode bySpend = served.get(PACING + question).json();
    Served.Answer byName = csv(question + "&after=");

    served.recount(log.window(0, 0).row("a", "r", 15).row("b", "r", 45).recount());

    assertThat(csv(question + "&after=" + bySpend.get("next").asText()).error())
        .isEqualTo("409 order_changed");
    assertThat(rowsFrom(byName, question)).hasSize(2);
  }

  @Test
  void aPageThatLacksAGroupWhichARecountRevealsSaysThatItsWindowWasOpen() throws Exception {
    served.add(log.window(0, 0).row("b", "r", 1).row("c", "r", 1).missingInput().commit());
    String question = PACING + "totals?last=1h&by=campaign_id&top=1&after=";
    JsonNode first = served.get(question).json();

    served.recount(log.window(0, 0).row("a", "r", 1).row("b", "r", 1).row("c", "r", 1).recount());

    assertThat(first.findValuesAsText("campaign_id")).containsExactly("b");
    assertThat(first.get("open_windows").asInt()).isOne();
    assertThat(
            served
                .get(question + first.get("next").asText())
                .json()
                .findValuesAsText("campaign_id"))
        .containsExactly("c");
  }

  @Test
  void aValueIsACursorOnlyInTheOrderOfItsField() throws Exception {
    publish(0, 0, 4);
    String question = PACING + "totals?last=1h&by=campaign_id&after=c1";

    assertThat(served.get(question + "&sort=campaign_id").json().findValuesAsText("campaign_id"))
        .containsExactly("c2", "c3");
    assertThat(served.get(question).text()).contains("bad_request", "sort=campaign_id");
  }

  @Test
  void aValueThatBeginsLikeACursorIsStillAValue() throws Exception {
    served.add(
        log.window(0, 0)
            .row("click", "r", 1)
            .row("page.view", "r", 1)
            .row("sale", "r", 1)
            .commit());
    String question = PACING + "totals?by=campaign_id&sort=campaign_id&after=page.view";

    assertThat(served.get(question).json().findValuesAsText("campaign_id")).containsExactly("sale");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "totals?last=1h&by=campaign_id",
        "totals?last=1h&by=region,campaign_id&sort=-campaign_id",
        "history?last=1h&by=campaign_id&sort=campaign_id",
        "history?last=1h"
      })
  void longNamesEndPagesThoughTheyDifferOnlyAtTheirEnds(String question) throws Exception {
    for (int nth = 0; nth < 2; nth++) {
      Log.Draft window = log.window(nth, 0).row("a", "r", 9).row("z", "r", 1);
      for (int name = nth; name < 6; name += 2) {
        window.row("é".repeat(10_000) + name, "r", 1 + name % 3);
      }
      served.add(window.commit());
    }
    Served.Answer first = csv(question + "&top=2");

    assertThat(next(first).orElseThrow()).hasSizeLessThan(100);
    assertThat(rowsFrom(first, question + "&top=2"))
        .containsExactlyInAnyOrderElementsOf(rowsFrom(csv(question), question));
  }

  @Test
  void aCursorThatIsDamagedOrAnotherQuestionsIsRefused() throws Exception {
    publish(0, 0, 4);
    publish(1, 0, 4);
    String question = "totals?last=1h&by=campaign_id&top=1";
    String next = next(csv(question)).orElseThrow();

    for (String wrong :
        List.of(
            question + "&after=" + next.substring(0, next.length() - 2),
            question + "&after=page.",
            question + "&sort=campaign_id&after=" + next.substring(0, next.length() - 2),
            question + "&after=" + next + ".!",
            question + "&after=page.!",
            question + "&sort=campaign_id&after=" + next,
            "totals?last=1h&by=campaign_id,region&after=" + next,
            "history?last=1h&after=" + next,
            "history?last=1h&by=campaign_id&after=" + next)) {
      assertThat(csv(wrong).error()).as(wrong).isEqualTo("400 bad_request");
    }
  }

  @Test
  void pagesHaveOnlyWhatTheirOwnTokenGrants(@TempDir Path folder) throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");
    served.close();
    served = new Served(Served.options(TokenVerifier.signedWith(secret, parties), null)).serve(log);
    publish(0, 0, 10);
    String question = "totals?last=1h&by=campaign_id&top=2";
    headers = bearer(secret, parties, Map.of());
    String ofEveryone = next(csv(question + "&after=")).orElseThrow();
    headers = bearer(secret, parties, Map.of("campaign_id", Set.of("c0", "c4", "c7")));

    for (String each : List.of(question, "history?last=1h&top=2")) {
      assertThat(rowsFrom(csv(each), each))
          .map(row -> row.split(",", -1)[2])
          .containsExactlyInAnyOrder("\"c0\"", "\"c4\"", "\"c7\"");
    }
    assertThat(rowsFrom(csv(question + "&after=" + ofEveryone), question))
        .map(row -> row.split(",", -1)[2])
        .containsExactly("\"c4\"", "\"c7\"");
  }

  private static String[] bearer(
      Path secret, TokenVerifier.Parties parties, Map<String, Set<String>> only) {
    var rights =
        new AccessRights(true, only, false, System.currentTimeMillis() + 600_000, Optional.empty());
    return new String[] {"Authorization", "Bearer " + TokenVerifier.sign(secret, parties, rights)};
  }
}
