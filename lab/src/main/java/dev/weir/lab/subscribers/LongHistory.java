package dev.weir.lab.subscribers;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.engine.block.ResultBlock;
import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Publishes exact results of the pacing job as blocks, for many groups over many days.
 *
 * <p>A live window has every group. The past has them once in each period that becomes a rollup,
 * and a quarter of them twice, so its rollups are of full size at a ninetieth of the writing. That
 * period is a quarter of an hour for the last 24.5 hours, and a day before that.
 */
final class LongHistory implements AutoCloseable {

  static final int REGIONS = 4;
  static final long WINDOW_MS = 10_000;
  static final long DAY_MS = 86_400_000;
  static final long QUARTER_HOUR_MS = 900_000;

  private static final Pattern RANGE = Pattern.compile("\"from\":(\\d+),\"to\":(\\d+),");

  private final Job job;
  private final int groups;
  private final long firstLiveMs;
  private final List<KafkaProducer<byte[], byte[]>> shards = new ArrayList<>();
  private final Map<List<Long>, long[]> factorsByRange = new ConcurrentHashMap<>();

  LongHistory(KafkaSettings kafka, Job job, int shardCount, int groups, long firstLiveMs) {
    this.job = job;
    this.groups = groups;
    this.firstLiveMs = firstLiveMs;
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(
          kafka.producer(
              Map.of(
                  "transactional.id",
                  "history-" + shard,
                  "compression.type",
                  "lz4",
                  "batch.size",
                  1 << 18,
                  "linger.ms",
                  50,
                  "request.timeout.ms",
                  20_000)));
      shards.get(shard).initTransactions();
    }
  }

  static String campaign(int number) {
    return "c" + (1_000_000 + number);
  }

  /** What a group spends in a window, for each unit of that window's factor. It has a Zipf tail. */
  private static long weight(int group) {
    return 50_000_000L / (1 + group / REGIONS) + new SplittableRandom(group).nextInt(5000);
  }

  /** 0 if a region has no rows in a window. */
  private long factor(long startMs, int region) {
    long factor = 1 + startMs / WINDOW_MS % 7;
    if (startMs >= firstLiveMs) {
      return factor;
    }
    long periodMs =
        startMs >= firstLiveMs - DAY_MS - 2 * QUARTER_HOUR_MS ? QUARTER_HOUR_MS : DAY_MS;
    long windowsLeft = (periodMs - startMs % periodMs) / WINDOW_MS;
    return windowsLeft == 1 || (windowsLeft == 2 && region == 0) ? 90 * factor : 0;
  }

  /** Whether an answer has a campaign's true spend, for the range that it states. */
  boolean isRightTotal(int campaign, String answer) {
    Matcher range = RANGE.matcher(answer);
    long spend =
        range.find()
            ? spend(campaign, Long.parseLong(range.group(1)), Long.parseLong(range.group(2)))
            : -1;
    return answer.contains(
        "\"spend\":{\"estimate\":" + spend + ",\"low\":" + spend + ",\"high\":" + spend + "}");
  }

  /** A campaign's true spend. */
  long spend(int campaign, long fromMs, long toMs) {
    long[] factors =
        factorsByRange.computeIfAbsent(
            List.of(fromMs, toMs),
            any ->
                IntStream.range(0, REGIONS)
                    .mapToLong(region -> windows(fromMs, toMs).map(ms -> factor(ms, region)).sum())
                    .toArray());
    return IntStream.range(0, REGIONS)
        .mapToLong(region -> factors[region] * weight(campaign * REGIONS + region))
        .sum();
  }

  private static LongStream windows(long fromMs, long toMs) {
    return LongStream.iterate(fromMs, ms -> ms < toMs, ms -> ms + WINDOW_MS);
  }

  /**
   * Publishes some windows, in a transaction for each shard and quarter of an hour. A gateway's
   * work on a transaction grows with the square of its results, of which a merger's have few.
   */
  void publish(long fromMs, long toMs) {
    IntStream all = IntStream.range(0, shards.size());
    (fromMs < firstLiveMs ? all.parallel() : all)
        .forEach(
            shard -> {
              for (long atMs = fromMs; atMs < toMs; atMs += QUARTER_HOUR_MS) {
                shards.get(shard).beginTransaction();
                windows(atMs, Math.min(toMs, atMs + QUARTER_HOUR_MS))
                    .forEach(startMs -> write(startMs, shard));
                shards.get(shard).commitTransaction();
              }
            });
  }

  private void write(long startMs, int shard) {
    ResultRows rows = factor(startMs, 0) == 0 ? new ResultRows(4, 0) : rowsOf(startMs, shard);
    Query query = job.queries().get(0);
    if (!rows.isEmpty()) {
      var heading =
          new ResultBlock.Heading(
              query.name(),
              startMs,
              startMs + WINDOW_MS,
              false,
              shard,
              query.confidence(),
              false,
              job.groupFields(query),
              query.columns().stream().map(ResultColumn::name).toList());
      for (byte[] block :
          new ResultBlock(heading, new ResultBlock.Rows(rows, new BitSet()), Optional.empty())
              .toArrow()) {
        send(shard, "{\"kind\":\"block\"}", BlockHeader.carrying(block, List.of()));
      }
    }
    String window =
        """
        {"kind":"window","query":"pacing","window_start":%d,"window_end":%d,"shard":%d,"shards":%d,\
        "rows":%d,"events_missing":0,"reasons":[],"unlisted":{"spend":{"high":0},\
        "impressions":{"high":0},"clicks":{"high":0}}}""";
    send(
        shard,
        window.formatted(startMs, startMs + WINDOW_MS, shard, shards.size(), rows.size()),
        List.of());
  }

  private ResultRows rowsOf(long startMs, int shard) {
    ResultRows rows = new ResultRows(4, groups / shards.size() + 1);
    int flags = rows.codeOf(new ResultRows.Flags(Result.Basis.EXACT, Set.of()));
    long end = (shard + 1L) * groups / shards.size();
    for (long nth = (long) shard * groups / shards.size(); nth < end; nth++) {
      int group = (int) (nth * Integer.MAX_VALUE % groups); // A prime, so this shuffles them.
      long spend = factor(startMs, group % REGIONS) * weight(group);
      if (spend > 0) {
        byte[] name = GroupNames.spell(List.of(campaign(group / REGIONS), "r" + group % REGIONS));
        int row = rows.append(name, 0, name.length, flags);
        double impressions = Math.ceil(spend / 2000.0);
        double clicks = Math.floor(impressions / 97);
        rows.setExact(row, 0, (double) spend);
        rows.setExact(row, 1, impressions);
        rows.setExact(row, 2, clicks);
        rows.setExact(row, 3, clicks / impressions);
      }
    }
    return rows;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed send fails the commit.
  private void send(int shard, String json, List<Header> headers) {
    String topic = new TopicNames(job.namespace()).results();
    shards
        .get(shard)
        .send(
            new ProducerRecord<byte[], byte[]>(
                topic, shard, null, json.getBytes(StandardCharsets.UTF_8), headers));
  }

  @Override
  public void close() {
    shards.forEach(KafkaProducer::close);
  }
}
