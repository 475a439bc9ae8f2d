package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Served.PACING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.gateway.row.ShardResult;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamTest {

  private final Log log = new Log(2);

  private ShardResult[] window(int nth) {
    return new ShardResult[] {
      log.window(nth, 0).row("c1", "east", nth).row("c2", "east", nth).commit(),
      log.window(nth, 1).row("c1", "west", nth).commit()
    };
  }

  private static long nth(Served.Event event) {
    return (event.data().get("window_start").asLong() - START) / WINDOW;
  }

  @Test
  void beginsWithTheLatestWindowAndSendsOnlyTheRowsAskedFor() throws Exception {
    try (Served served = Served.open(log)) {
      served.add(window(0));
      served.add(window(1));
      try (var stream = served.subscribe("campaign_id=c1")) {
        assertThat(nth(stream.next())).isEqualTo(1);

        served.add(window(2));

        Served.Event event = stream.next();
        assertThat(nth(event)).isEqualTo(2);
        assertThat(event.data().findValuesAsText("campaign_id")).containsExactly("c1", "c1");
      }
    }
  }

  @Test
  void resumesOnAnotherGatewayEvenOneThatIsBehind() throws Exception {
    try (Served first = Served.open(log);
        Served second = Served.open(log)) {
      ShardResult[] one = window(1);
      ShardResult[] zero = window(0);
      ShardResult[] two = window(2);
      first.add(one);
      String id;
      try (var stream = first.subscribe("")) {
        id = stream.next().id();
      }

      try (var stream = second.subscribe("", "Last-Event-ID", id)) {
        assertThat(stream.next().id()).isEqualTo(id);
        second.add(one[1], zero[1], two[1], one[0], zero[0], two[0]);

        assertThat(nth(stream.next())).isEqualTo(0);
        assertThat(nth(stream.next())).isEqualTo(2);
      }
    }
  }

  @Test
  void refusesAnIdAfterWhichItWouldLeaveAGap() throws Exception {
    try (Served small =
        new Served(Gateway.Options.local(0)).serve(log.store(1), Duration.ofMinutes(1))) {
      String id;
      try (var stream = small.subscribe("")) {
        id = stream.next().id();
      }
      for (int nth = 0; nth < 3; nth++) {
        small.add(window(nth));
      }

      String path = PACING + "stream";
      assertThat(small.get(path, "Last-Event-ID", id).error()).isEqualTo("410 too_old");
      assertThat(small.get(path, "Last-Event-ID", "zz:9.9").text()).contains("another job");
      assertThat(small.get(path, "Last-Event-ID", id + ".4").error()).isEqualTo("400 bad_request");
    }
  }

  @Test
  void dropsAClientThatDoesNotReadWhileOthersCarryOn() throws Exception {
    try (Served served =
            new Served(Gateway.Options.local(0))
                .serve(log.store(Long.MAX_VALUE), Duration.ofSeconds(2));
        Socket stalled = new Socket(InetAddress.getLoopbackAddress(), served.gateway.port());
        var healthy = served.subscribe("campaign_id=c7")) {
      String request = "GET " + PACING + "stream HTTP/1.1\r\nHost: localhost\r\n\r\n";
      stalled.getOutputStream().write(request.getBytes(UTF_8));
      var subscribers = served.meters.get("weir.gateway.subscribers").gauge();
      await().atMost(Duration.ofMinutes(1)).until(() -> subscribers.value() == 2);
      healthy.next();

      for (int nth = 0; nth < 4; nth++) {
        Log.Draft large = log.window(nth, 0);
        for (int campaign = 0; campaign < 6000; campaign++) {
          large.row("c" + campaign, "east", 1);
        }
        served.add(large.commit(), log.window(nth, 1).commit());
        assertThat(nth(healthy.next())).isEqualTo(nth);
      }

      await().atMost(Duration.ofSeconds(20)).until(() -> subscribers.value() == 1);
      assertThat(served.meters.counter("weir.gateway.subscribers.dropped").count()).isEqualTo(1);
      served.add(window(4));
      assertThat(nth(healthy.next())).isEqualTo(4);
    }
  }

  @Test
  void endsStreamsWhenTheGatewayFallsBehind() throws Exception {
    try (Served served = Served.open(log);
        var stream = served.subscribe("")) {
      stream.next();

      served.current.set(false);

      assertThat(stream.next().data().get("error").asText()).isEqualTo("catching_up");
      assertThat(stream.next()).isNull();
    }
  }

  @Test
  void anIdFromAnEndThatTheTopicLostIsRefusedThoughItsOffsetsAreUsedAgain() throws Exception {
    Log before = new Log(1);
    Log after = new Log(1);
    String id;
    try (Served old = Served.open(before)) {
      IntStream.range(0, 3).forEach(nth -> old.add(before.window(nth, 0).commit()));
      try (var stream = old.subscribe("")) {
        id = stream.next().id();
      }
    }

    try (Served fresh = Served.open(after)) {
      fresh.add(after.window(0, 0).commit());
      try (var early = fresh.subscribe("", "Last-Event-ID", id)) {
        assertThat(early.next().id()).isEqualTo(id);
        IntStream.range(3, 6).forEach(nth -> fresh.add(after.window(nth, 0).commit()));

        assertThat(early.next().data().path("error").asText()).isEqualTo("too_old");
      }
      assertThat(fresh.get(PACING + "stream", "Last-Event-ID", id).error())
          .isEqualTo("410 too_old");
    }
  }

  @Test
  void anIdThatNamesOnlySomeOfTheNewShardsResumes() throws Exception {
    Log raised = new Log(3);
    try (Served served = Served.open(raised)) {
      String id;
      try (var stream = served.subscribe("")) {
        id = stream.next().id();
      }
      assertThat(id).contains(":-1.-1.-1.");

      // After shards are raised, a cursor grows only as far as the last that has published.
      try (var stream = served.subscribe("", "Last-Event-ID", id.replace(":-1.", ":"))) {
        stream.next();
        for (int shard = 0; shard < 3; shard++) {
          served.add(raised.window(0, shard).commit());
        }
        assertThat(nth(stream.next())).isZero();
      }
    }
  }
}
