package dev.weir.lab.subscribers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.kafka.JsonRecords;
import java.nio.charset.StandardCharsets;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Open dashboards and pacing bots, which make the requests that the real ones do. They are the
 * first subscribers: dashboards, then bots. Every total that they are given is checked.
 *
 * <p>A bot asks for today's total whenever its stream gives it a window. A dashboard fetches its
 * curve once a minute, as it does only while recounts are arriving, and is reloaded every ten.
 */
final class DashboardAndBotClients {

  private static final String PACING = "/api/queries/pacing/";
  private static final long CURVE_EVERY_MS = 60_000;
  private static final long RELOAD_EVERY_MS = 600_000;
  private static final int CAMPAIGNS_PER_MANAGER = 5;
  private static final List<String> PERIODS =
      List.of("today", "1h", "today", "6h", "today", "24h", "today");
  private static final List<String> ZONES =
      List.of("UTC", "America/New_York", "America/Los_Angeles", "Europe/Paris", "Asia/Tokyo");
  private static final List<String> FILES =
      List.of(
          ("/ /uPlot.min.css /style.css /uPlot.iife.min.js /icon.svg /app.js /api.js /dom.js"
                  + " /words.js /chart.js /cluster.js /results.js /running.js /leaders.js"
                  + " /recent.js /breakdowns.js /api/job")
              .split(" "));

  private record Reply(String kind, int visitor, HttpCall.Answer answer) {}

  private final int dashboards;
  private final int campaigns;
  private final List<String> tokens = new ArrayList<>();
  private final AtomicReferenceArray<String> summaries;
  private final Queue<Reply> unchecked = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unanswered = new AtomicInteger();

  /** A zone in which the day is nearly over, so that a bot's total is as long as it gets. */
  private final ZoneOffset botsZone;

  // Owned by the benchmark's main thread.
  private final SplittableRandom random = new SplittableRandom(1);
  private final SortedMap<String, List<Long>> delaysMs = new TreeMap<>();
  private final ExpectedSpendTotals published;
  private final long windowMs;
  private long stirredAtMs;
  private int failed;
  private int wrong;

  DashboardAndBotClients(
      int dashboards,
      int bots,
      int campaigns,
      long windowMs,
      ExpectedSpendTotals published,
      Function<AccessRights, String> sign) {
    this.dashboards = dashboards;
    this.campaigns = campaigns;
    this.windowMs = windowMs;
    this.published = published;
    this.summaries = new AtomicReferenceArray<>(dashboards);
    this.botsZone =
        ZoneOffset.ofHours(
            Math.floorMod(22 - LocalTime.now(ZoneOffset.UTC).getHour() + 12, 24) - 12);
    long expiresMs = System.currentTimeMillis() + 86_400_000;
    for (int visitor = 0; visitor < dashboards + bots; visitor++) {
      var subject = Optional.of("visitor-" + visitor);
      tokens.add(sign.apply(new AccessRights(true, grant(visitor), false, expiresMs, subject)));
    }
  }

  /** A bot has one campaign. One manager in ten sees them all, and the others a few. */
  private Map<String, Set<String>> grant(int visitor) {
    if (visitor < dashboards && visitor % 10 == 0) {
      return Map.of();
    }
    return Map.of(
        "campaign_id",
        IntStream.range(0, visitor < dashboards ? CAMPAIGNS_PER_MANAGER : 1)
            .mapToObj(nth -> campaign(visitor + 97 * nth))
            .collect(Collectors.toSet()));
  }

  private String campaign(int visitor) {
    return SyntheticResults.campaign(visitor % campaigns);
  }

  int count() {
    return tokens.size();
  }

  void join(int visitor, SseClients clients) {
    if (visitor >= dashboards) {
      clients.join(visitor, about(visitor, "stream"), tokens.get(visitor));
      return;
    }
    String view =
        "dashboard?pick=%s&last=%s&tz=%s"
            .formatted(
                campaign(visitor),
                PERIODS.get(visitor % PERIODS.size()),
                ZONES.get(visitor / 10 % ZONES.size()));
    clients.join(visitor, PACING + view, tokens.get(visitor));
  }

  /** Called on the audience's threads. */
  void react(SseClients.Receipt receipt, SseClients clients) {
    int visitor = receipt.subscriber();
    if (receipt.event().equals("summary")) {
      summaries.set(visitor, receipt.data());
    } else if (visitor >= dashboards && visitor < count()) {
      String zone = botsZone.getId().replace("+", "%2B");
      call("bots' totals", visitor, about(visitor, "totals") + "&last=today&tz=" + zone, clients);
    }
  }

  /** Makes the requests that dashboards have come to since the last call, at random. */
  void stir(SseClients clients) {
    long nowMs = System.currentTimeMillis();
    double elapsedMs = stirredAtMs == 0 ? 0 : (double) (nowMs - stirredAtMs);
    stirredAtMs = nowMs;
    for (int tab = 0; tab < dashboards; tab++) {
      boolean reload = random.nextDouble() < elapsedMs / RELOAD_EVERY_MS;
      if (reload) {
        for (String file : FILES) {
          call("pages", tab, file, clients);
        }
        call("history", tab, about(tab, "history") + "&last=5m", clients);
      }
      if (summaries.get(tab) != null
          && (reload || random.nextDouble() < elapsedMs / CURVE_EVERY_MS)) {
        JsonNode summary = parse(summaries.get(tab));
        long fromMs = summary.path("from").asLong();
        long toMs = summary.path("to").asLong();
        String step = toMs - fromMs > 3_600_000 ? "15m" : toMs - fromMs > 1_200_000 ? "1m" : "10s";
        String range = "&from=" + fromMs + "&to=" + toMs + "&step=" + step;
        call("curves", tab, about(tab, "cumulative") + range, clients);
      }
    }
  }

  private String about(int visitor, String question) {
    return PACING + question + "?campaign_id=" + campaign(visitor);
  }

  private void call(String kind, int visitor, String path, SseClients clients) {
    unanswered.incrementAndGet();
    clients.call(
        visitor,
        new HttpCall(
            path,
            tokens.get(visitor),
            answer -> {
              unchecked.add(new Reply(kind, visitor, answer));
              unanswered.decrementAndGet();
            }));
  }

  boolean allAnswered() {
    return unanswered.get() == 0;
  }

  /** Checks the answers so far. */
  void checkAnswers(boolean timed) {
    while (!unchecked.isEmpty()) {
      Reply reply = unchecked.remove();
      if (!reply.answer.ok()) {
        failed++;
      } else if (reply.kind.equals("bots' totals")) {
        JsonNode totals = parse(reply.answer.body());
        check(totals, totals.at("/rows/0"), reply.visitor);
      } else if (reply.kind.equals("curves")) {
        JsonNode curve = parse(reply.answer.body());
        check(curve, curve.get("points").get(curve.get("points").size() - 1), reply.visitor);
      }
      if (timed) {
        time(reply.kind, reply.answer.delayMs());
      }
    }
  }

  /** {@code timedCommits} gives when a window was committed, by its start, if it is timed. */
  void checkSummary(SseClients.Receipt receipt, LongFunction<Optional<Long>> timedCommits) {
    JsonNode summary = parse(receipt.data());
    if (summary.has("error")) {
      failed++;
      return;
    }
    check(summary, summary.get("total"), receipt.subscriber());
    for (JsonNode leader : summary.get("leaders")) {
      check(
          summary, leader, Integer.parseInt(leader.at("/group/campaign_id").asText().substring(1)));
    }
    timedCommits
        .apply(summary.get("to").asLong() - windowMs)
        .ifPresent(committedMs -> time("summaries", receipt.atMs() - committedMs));
  }

  private void check(JsonNode range, JsonNode total, int visitor) {
    JsonNode spend = total.at("/measures/spend");
    boolean right =
        published.allows(
            visitor % campaigns,
            range.get("from").asLong(),
            range.get("to").asLong(),
            spend.path("estimate").asDouble());
    wrong += right && spend.path("high").isNumber() ? 0 : 1;
  }

  private void time(String kind, long delayMs) {
    delaysMs.computeIfAbsent(kind, any -> new ArrayList<>()).add(delayMs);
  }

  private static JsonNode parse(String json) {
    return JsonRecords.read(json.getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }

  /** By kind. A summary's runs from the request to commit its window. */
  SortedMap<String, List<Long>> delaysMs() {
    return delaysMs;
  }

  /** Requests that were refused, broken or never answered, and summaries that never came. */
  int failed(int timedWindows) {
    int missed = dashboards * timedWindows - delaysMs.getOrDefault("summaries", List.of()).size();
    return failed + unanswered.get() + Math.max(0, missed);
  }

  int wrong() {
    return wrong;
  }
}
