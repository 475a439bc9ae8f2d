package dev.weir.gateway;

import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.gateway.store.StoreRoom;
import dev.weir.gateway.table.DiskCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Neither those who name groups nor those who ask about them decide how much heap is used. */
class MemoryLimitsTest {
  private static final long BUDGET_BYTES = 16 << 20;
  private static final TokenVerifier.Parties PARTIES =
      new TokenVerifier.Parties(Optional.empty(), "weir");

  private final Log log = new Log(1);
  private final ResultStore store = log.store(BUDGET_BYTES);
  private Path secret;
  private Served served;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    served = new Served(Served.options(TokenVerifier.signedWith(secret, PARTIES), null));
    served.serve(store, Duration.ofMinutes(1));
  }

  @AfterEach
  void stop() {
    served.close();
  }

  @Test
  void aDiskLimitThatIsBelowTheHeapsBudgetIsKept(@TempDir Path folder) {
    DiskCache disk = new DiskCache(folder, 1 << 20);
    var small = new ResultStore(Log.JOB, 1, Log.START, StoreRoom.inLargerOf(BUDGET_BYTES, disk));

    IntStream.range(0, 3).forEach(n -> small.add(log.window(n, 0).row("c", "east", 1).commit()));
    small.tidy();

    assertThat(small.bytes()).isPositive();
    assertThat(disk.fileBytes()).isZero();
  }

  @Test
  void namesThatOnlyTheSumsStillHoldCountAgainstTheBudget() {
    // One window in each quarter of an hour, so that rows expire and no single rollup is large.
    for (int quarter = 0; quarter < 30; quarter++) {
      publish(90 * quarter, 1000, nth -> "u".repeat(900) + nth);
    }
    store.tidy();

    assertThat(
            store.snapshot().sums().stream()
                .map(ShardQuarterHourSums::toBytes)
                .mapToLong(bytes -> bytes.length)
                .sum())
        .isBetween(BUDGET_BYTES / 8, BUDGET_BYTES);
  }

  @Test
  void totalsOfManyGroupsAreAddedUpInSlicesAndOnlyWhatMustHoldThemAllIsRefused() throws Exception {
    for (int window = 0; window < 5; window++) {
      publish(window, 3000, nth -> "c" + nth);
    }
    String[] everyone = bearer("analyst", Map.of());

    JsonNode last =
        served
            .get(PACING + "totals?last=1h&by=campaign_id&top=2&sort=-campaign_id", everyone)
            .json();
    assertThat(last.get("groups").asInt()).isEqualTo(15_000);
    assertThat(last.findValuesAsText("campaign_id")).containsExactly("c9999", "c9998");
    assertThat(
            served.get(PACING + "totals?last=1h", everyone).json().at("/rows/0/pace/spend").asInt())
        .isEqualTo(15_000);
    assertThat(summary(everyone)).contains("\"groups\":15000,", "\"pick_seen\":true");
    assertThat(summary(bearer("manager", Map.of("campaign_id", Set.of("c1")))))
        .contains("\"groups\":1,");
    publish(5, 10_000, nth -> "c" + nth);
    assertThat(served.get(PACING + "cumulative?last=1h", everyone).text())
        .contains("more groups than");
  }

  @Test
  void theLeadersAmongManyGroupsAreThoseOfAFullSort() throws Exception {
    for (int window = 0; window < 3; window++) {
      Log.Draft draft = log.window(window, 0);
      for (int n = 0; n < 9000; n++) {
        draft.row("c" + n / 3, "r" + n % 3, Log.bound(n + 1, n, n + 2), 10_000, 9000 - n);
      }
      served.add(draft.commit());
    }
    String[] everyone = bearer("analyst", Map.of());
    String totals = PACING + "totals?last=1h&by=campaign_id&top=2";

    for (var leaders :
        Map.of("", "c2999,c2998", "&sort=-ctr", "c0,c1", "&search=C17", "c1799,c1798").entrySet()) {
      String picked = "&campaign_id=" + leaders.getValue().replace(",", "&campaign_id=");
      assertThat(served.get(totals + leaders.getKey(), everyone).json().get("rows"))
          .hasSize(2)
          .isEqualTo(served.get(totals + leaders.getKey() + picked, everyone).json().get("rows"));
    }
  }

  @Test
  void streamsWithLongFiltersDisplaceTheirOwnCallersAndNobodyElses() throws Exception {
    String regions =
        IntStream.range(0, 1200).mapToObj(n -> "region=" + n).collect(Collectors.joining("&"));
    List<Served.Stream> greedy = new ArrayList<>();
    try (var modest = served.subscribe("", bearer("modest", Map.of()))) {
      modest.next();
      while (greedy.size() < 100) {
        greedy.add(served.subscribe(regions, bearer("greedy", Map.of())));
      }
      await()
          .until(
              () ->
                  served
                          .meters
                          .get("weir.gateway.evictions")
                          .tag("pool", "streams")
                          .counter()
                          .count()
                      > 30);

      publish(0, 1, nth -> "c1");
      assertThat(modest.next().name()).isEqualTo("window");
    } finally {
      greedy.forEach(Served.Stream::close);
    }
  }

  /** A window whose groups are all new. */
  private void publish(int window, int groups, IntFunction<String> name) {
    Log.Draft draft = log.window(window, 0);
    IntStream.range(0, groups).forEach(n -> draft.row(name.apply(window * groups + n), "east", 1));
    served.add(draft.commit());
  }

  private String summary(String[] token) throws IOException {
    try (var stream = served.follow("dashboard?pick=c1", token)) {
      stream.next();
      return stream.next().data().toString();
    }
  }

  private String[] bearer(String subject, Map<String, Set<String>> only) {
    var access =
        new AccessRights(
            true, only, false, System.currentTimeMillis() + 3_600_000, Optional.of(subject));
    return new String[] {"Authorization", "Bearer " + TokenVerifier.sign(secret, PARTIES, access)};
  }
}
