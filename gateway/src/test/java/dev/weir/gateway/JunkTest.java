package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.ShardResult;
import dev.weir.kafka.JsonRecords;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Whatever is on Weir's own topics, a gateway skips it or serves it, and never fails over it. */
class JunkTest {

  private static final int ROUNDS = Integer.getInteger("rounds", 20);

  @Test
  void damagedResultsNeverBreakTheStoreOrTheApi() throws Exception {
    int accepted = 0;
    for (int seed = 0; seed < ROUNDS; seed++) {
      Log log = new Log(1);
      try (Served served = Served.open(log)) {
        served.add(log.window(0, 0).row("c1", "east", 5).commit());
        Mutator mutator = new Mutator(seed);
        for (int nth = 1; nth < 300; nth++) {
          for (ShardResult result : damaged(log, nth, mutator)) {
            served.add(result);
            accepted++;
          }
        }
        for (String question : List.of("latest", "history?last=1h", "totals?last=1h&by=region")) {
          Served.Answer answer = served.get(Served.PACING + question);
          assertThat(answer.status()).as("seed %d: %s", seed, answer.text()).isIn(200, 410);
          assertThat(answer.json().isObject()).isTrue();
        }
        assertThat(served.get("/api/cluster").status()).isEqualTo(200);
      }
    }
    assertThat(accepted).as("some got past the parser, and not all").isBetween(1, 290 * ROUNDS);
  }

  private static List<ShardResult> damaged(Log log, int nth, Mutator mutator) {
    List<byte[]> records =
        log.window(nth, 0).row("c1", "east", bound(9, 8, 11), 3, 1, "accuracy").records();
    ShardResultParser parser = new ShardResultParser(Log.JOB, false, 0);
    for (int index = 0; index < records.size(); index++) {
      byte[] json = index == nth % 2 ? mutator.damage(records.get(index)) : records.get(index);
      try {
        parser.read(json, 0, json.length, 10L * nth + index);
      } catch (IOException junk) {
        // Any other exception would end the thread that reads the topic.
      }
    }
    return parser.commit(START + (nth + 1) * WINDOW);
  }

  @Test
  void damagedStatusReportsNeverBreakTheClusterViewOrHideARealNode() throws Exception {
    try (Served served = Served.open(new Log(1))) {
      long nowMs = System.currentTimeMillis();
      served.cluster.offer(JsonRecords.write(Scene.status(0, nowMs, false)), nowMs);
      Random random = new Random(1);
      for (int seed = 0; seed < 500 * ROUNDS; seed++) {
        long timeMs = nowMs + random.nextInt(4000);
        byte[] report = JsonRecords.write(Scene.status(10, timeMs, true));
        served.cluster.offer(new Mutator(random.nextLong()).damage(report), timeMs);
      }

      assertThat(served.cluster.members(nowMs))
          .anyMatch(member -> member.status().node().equals("node-0"));
      assertThat(served.get("/api/cluster").json().get("nodes")).isNotEmpty();
    }
  }
}
