package dev.weir.lab.subscribers;

import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Publishes results of the pacing job's size and shape as mergers would, a transaction for each
 * shard, without the forty million events a second that they would stand for.
 */
public final class SyntheticResults implements AutoCloseable {

  public static final int REGIONS = 8;

  private static final long WINDOW_MS = 10_000;

  private final String topic;
  private final int campaigns;
  private final List<KafkaProducer<byte[], byte[]>> shards = new ArrayList<>();
  private boolean inTransaction;

  public SyntheticResults(KafkaSettings kafka, String topic, int shardCount, int campaigns) {
    this.topic = topic;
    this.campaigns = campaigns;
    for (int shard = 0; shard < shardCount; shard++) {
      var producer =
          kafka.producer(
              Map.of(
                  "transactional.id",
                  "made-up-" + topic + "-" + shard,
                  "compression.type",
                  "lz4",
                  "batch.size",
                  1 << 18,
                  "request.timeout.ms",
                  20_000));
      producer.initTransactions();
      shards.add(producer);
    }
  }

  public static String campaign(int number) {
    return "c%04d".formatted(number);
  }

  /** The estimate in a row: different in each, so that a mix-up cannot go unseen. */
  public static double spend(long startMs, int campaign, int region) {
    return new SplittableRandom(startMs + (long) campaign * REGIONS + region).nextDouble(1e6, 1e8);
  }

  /** What an exact row has, which lies within the bounds of the sampled one. */
  public static long exactSpend(long startMs, int campaign, int region) {
    return Math.round(1.003 * spend(startMs, campaign, region));
  }

  /** Writes a sampled window's records to the log, and leaves their transactions open. */
  public void write(long startMs) {
    write(startMs, false);
  }

  /** The same for a window that is sampled or exact. */
  public void write(long startMs, boolean exact) {
    append(startMs, exact);
    shards.forEach(KafkaProducer::flush);
  }

  /** The same, without waiting for them to be sent. */
  public void append(long startMs, boolean exact) {
    int[] rows = new int[shards.size()];
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (int campaign = 0; campaign < campaigns; campaign++) {
      for (int region = 0; region < REGIONS; region++) {
        int shard = (campaign + region) % shards.size();
        records.add(record(shard, row(startMs, shard, campaign, region, exact)));
        rows[shard]++;
      }
    }
    for (int shard = 0; shard < rows.length; shard++) {
      records.add(record(shard, window(startMs, shard, rows[shard])));
    }
    // All at once, as a merger does: a trickle would give gateways a head start.
    if (!inTransaction) {
      shards.forEach(KafkaProducer::beginTransaction);
      inTransaction = true;
    }
    records.forEach(this::send);
  }

  /** Commits every shard at once, which is the most that a gateway can be given in one go. */
  public void commit() {
    shards.parallelStream().forEach(KafkaProducer::commitTransaction);
    inTransaction = false;
  }

  /** Commits one shard after another, as the markers of one transaction may reach their brokers. */
  public void commitInTurn(Runnable afterEach) {
    for (var shard : shards) {
      shard.commitTransaction();
      afterEach.run();
    }
    inTransaction = false;
  }

  public void abort() {
    shards.forEach(KafkaProducer::abortTransaction);
    inTransaction = false;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed send fails the commit.
  private void send(ProducerRecord<byte[], byte[]> record) {
    shards.get(record.partition()).send(record);
  }

  private ProducerRecord<byte[], byte[]> record(int shard, Object value) {
    return new ProducerRecord<>(topic, shard, null, JsonRecords.write(value));
  }

  record Bound(double estimate, double low, double high) {
    static Bound exact(double value) {
      return new Bound(value, value, value);
    }
  }

  record Row(
      String kind,
      String query,
      long windowStart,
      long windowEnd,
      int shard,
      Map<String, String> group,
      Map<String, Bound> measures,
      String basis,
      double confidence,
      boolean degraded,
      List<String> reasons,
      boolean late) {}

  private static Row row(long startMs, int shard, int campaign, int region, boolean exact) {
    double spend = spend(startMs, campaign, region);
    double impressions = Math.rint(spend / 2000);
    double clicks = Math.rint(impressions / 97);
    return new Row(
        "row",
        "pacing",
        startMs,
        startMs + WINDOW_MS,
        shard,
        Map.of("campaign_id", campaign(campaign), "region", "r" + region),
        Map.of(
            "spend",
                exact
                    ? Bound.exact((double) exactSpend(startMs, campaign, region))
                    : new Bound(spend, 0.992 * spend, 1.007 * spend),
            "impressions", Bound.exact(impressions),
            "clicks", Bound.exact(clicks),
            "ctr", Bound.exact(clicks / impressions)),
        exact ? "exact" : "sampled",
        0.95,
        false,
        List.of(),
        false);
  }

  private Map<String, Object> window(long startMs, int shard, int rows) {
    var none = Map.of("low", 0, "high", 0);
    return Map.of(
        "kind",
        "window",
        "query",
        "pacing",
        "window_start",
        startMs,
        "window_end",
        startMs + WINDOW_MS,
        "shard",
        shard,
        "shards",
        shards.size(),
        "rows",
        rows,
        "unlisted",
        Map.of("spend", none, "impressions", none, "clicks", none),
        "reasons",
        List.of(),
        "late",
        false);
  }

  @Override
  public void close() {
    shards.forEach(KafkaProducer::close);
  }
}
