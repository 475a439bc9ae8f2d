package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.ResultStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Totals that begin inside an old quarter of an hour, whose rows must be read from Kafka again. */
class OldRangesTest {

  private static final int QUARTER = 90;
  private static final int FLOOD = 40;
  private static final int WINDOWS = (FLOOD + 8) * QUARTER;
  private static final TokenVerifier.Parties PARTIES =
      new TokenVerifier.Parties(Optional.empty(), "weir");

  @TempDir Path folder;

  @Test
  void aCallerWithManyOfThemTakesTurnsWithOneWhoHasOne() throws Exception {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    Map<ResultLocation, ShardResult> kafka = new HashMap<>();
    for (int nth = 0; nth < WINDOWS; nth++) {
      ShardResult result =
          log.window(nth, 0).row("greedy", "east", 1).row("modest", "east", 2).commit();
      kafka.put(result.location(), result);
      store.add(result);
    }
    store.tidy();
    Semaphore firstRead = new Semaphore(0);
    AtomicInteger reads = new AtomicInteger();
    store.readOldRowsFrom(
        (wanted, found) -> {
          if (reads.incrementAndGet() == 1) {
            firstRead.acquireUninterruptibly();
          }
          LockSupport.parkNanos(50_000_000);
          wanted.stream().map(kafka::get).forEach(found);
        });
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    ExecutorService clients = Executors.newCachedThreadPool();
    try (Served served =
        new Served(Served.options(TokenVerifier.signedWith(secret, PARTIES), null))) {
      served.serve(store, Duration.ofMinutes(1));
      List<Future<Served.Answer>> flood = new ArrayList<>();
      for (int nth = 0; nth < FLOOD; nth++) {
        int from = nth * QUARTER + 40;
        flood.add(clients.submit(() -> total(served, secret, "greedy", from)));
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  served.meters.get("weir.gateway.connections").gauges().stream()
                          .mapToDouble(gauge -> gauge.value())
                          .sum()
                      >= FLOOD);
      await().atMost(Duration.ofMinutes(1)).until(firstRead::hasQueuedThreads);
      firstRead.release();

      int from = FLOOD * QUARTER + 40;
      int readsBefore = reads.get();
      Served.Answer modest = total(served, secret, "modest", from);

      assertThat(modest.json().at("/rows/0/measures/spend/low").asInt())
          .isEqualTo(2 * (WINDOWS - from));
      assertThat(reads.get() - readsBefore).as("reads while it waited").isLessThan(FLOOD / 2);
      for (Future<Served.Answer> greedy : flood) {
        assertThat(greedy.get().status()).isEqualTo(200);
      }
    } finally {
      clients.shutdownNow();
    }
  }

  private static Served.Answer total(Served served, Path secret, String campaign, int fromWindow)
      throws Exception {
    var only = Map.of("campaign_id", Set.of(campaign));
    long expiresMs = System.currentTimeMillis() + 3_600_000;
    String token =
        TokenVerifier.sign(secret, PARTIES, new AccessRights(true, only, false, expiresMs));
    String path = Served.PACING + "totals?from=" + (START + fromWindow * WINDOW);
    return served.get(path, "Authorization", "Bearer " + token);
  }
}
