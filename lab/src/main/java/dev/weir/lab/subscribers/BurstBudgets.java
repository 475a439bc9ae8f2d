package dev.weir.lab.subscribers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.tools.traffic.GeneratedAdEvent;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * A budget for each campaign of some {@link BurstResults}. Of those that the first, exact windows
 * use up, 200 do so in each. No other is ever near its limit.
 */
record BurstBudgets(KafkaSettings kafka, BurstTruth truth, int campaigns) {
  static final String JOB_TEXT =
      """
      tables:
        campaigns: {topic: campaigns, columns: {campaign_id: {type: text}, most: {type: integer}}}
      budgets:
        whole: {query: pacing, measure: spend, table: campaigns, by: campaign_id, limit: most, period: day, notify_at: [100%]}
      """;
  static final int CAMPAIGNS_PER_BOT = 10;
  private static final int ALERTS_PER_WINDOW = 200;
  private static final long PLENTY = 1_000_000_000_000_000L;

  @SuppressWarnings("FutureReturnValueIgnored") // A row that is lost shows as a wrong answer.
  void writeTable() throws InterruptedException, ExecutionException {
    try (Admin admin = kafka.admin();
        var producer = kafka.producer(Map.of("linger.ms", 20, "request.timeout.ms", 20_000))) {
      var topic =
          new NewTopic("campaigns", 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
      admin.createTopics(List.of(topic)).all().get();
      for (int campaign = 0; campaign < campaigns; campaign++) {
        String id = GeneratedAdEvent.campaignId(campaign);
        byte[] row = JsonRecords.write(Map.of("campaign_id", id, "most", limitOf(campaign)));
        producer.send(new ProducerRecord<>("campaigns", id.getBytes(StandardCharsets.UTF_8), row));
      }
    }
  }

  private int exactWindows() {
    return (int) truth.kinds().stream().takeWhile(BurstResults.Kind.EXACT::equals).count();
  }

  /** The window that uses a campaign's budget up, or -1. */
  private int lastWindowOf(int campaign) {
    int window = campaign % (campaigns / ALERTS_PER_WINDOW);
    return window < exactWindows() && BurstResults.spend(truth.startOf(window), campaign) > 0
        ? window
        : -1;
  }

  private long limitOf(int campaign) {
    int last = lastWindowOf(campaign);
    return last < 0
        ? PLENTY
        : IntStream.rangeClosed(0, last)
            .mapToLong(w -> BurstResults.spend(truth.startOf(w), campaign))
            .sum();
  }

  static String streamOf(int bot) {
    return IntStream.range(CAMPAIGNS_PER_BOT * bot, CAMPAIGNS_PER_BOT * (bot + 1))
        .mapToObj(campaign -> "campaign_id=" + GeneratedAdEvent.campaignId(campaign))
        .collect(Collectors.joining("&", "/api/budgets/whole/stream?", ""));
  }

  /** A row does not say how many of its windows are recounted, so any number will do. */
  boolean isRightRow(JsonNode row, long toMs) {
    int campaign = numberOf(row);
    JsonNode spent = row.path("spent");
    boolean isExact = spent.path("low").equals(spent.path("high"));
    return row.path("limit").asLong() == limitOf(campaign)
        && (!isExact || row.path("left").asLong() == limitOf(campaign) - spent.path("low").asLong())
        && IntStream.range(0, truth.kinds().size())
            .anyMatch(recounted -> truth.isRight(spent, campaign, 0, toMs, recounted));
  }

  private static int numberOf(JsonNode row) {
    return Integer.parseInt(row.at("/group/campaign_id").asText().substring(1));
  }

  /**
   * Notes each alert's delay from its window's last commit. It gives the number of alerts that were
   * wrong, repeated or missing.
   */
  int watchAlerts(
      String topic,
      BooleanSupplier isOver,
      IntToLongFunction committedMs,
      List<List<Long>> delaysMs) {
    Set<Integer> owed =
        IntStream.range(0, campaigns)
            .filter(c -> lastWindowOf(c) >= 0)
            .boxed()
            .collect(Collectors.toCollection(HashSet::new));
    IntStream.range(0, exactWindows()).forEach(any -> delaysMs.add(new ArrayList<>()));
    int wrong = 0;
    try (var consumer =
        kafka.consumer(
            Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      while (!isOver.getAsBoolean()) {
        for (var record : consumer.poll(Duration.ofMillis(500))) {
          JsonNode alert = JsonRecords.read(record.value(), JsonNode.class);
          int window = lastWindowOf(numberOf(alert));
          if (owed.remove(numberOf(alert))
              && alert.path("certainty").asText().equals("surely")
              && alert.path("to").asLong() > truth.startOf(window)) {
            delaysMs.get(window).add(System.currentTimeMillis() - committedMs.applyAsLong(window));
          } else {
            wrong++;
          }
        }
      }
    }
    return wrong + owed.size();
  }
}
