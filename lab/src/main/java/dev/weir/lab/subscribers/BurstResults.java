package dev.weir.lab.subscribers;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.Replicates;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.SetupException;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultSender;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.produce.ReadyBatchWriter;
import dev.weir.tools.traffic.GeneratedAdEvent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;

/**
 * Publishes one topic's windows of the large load with a merger's own writer, and knows what they
 * add up to. Four of five groups have a row in each window.
 */
final class BurstResults implements AutoCloseable {
  static final int REGIONS = 8;
  static final long WINDOW_MS = 10_000;

  /** An inexact row's estimate is the truth times this. */
  static final double BIAS = 1.003;

  /** A window is exact, has skipped input, or lacks some. */
  enum Kind {
    EXACT,
    SKIPPED,
    OPEN;

    static Kind of(int letter) {
      return switch (letter) {
        case 'e' -> EXACT;
        case 's' -> SKIPPED;
        case 'o' -> OPEN;
        default -> throw new SetupException("Write --windows with the letters e, s and o.");
      };
    }

    Set<Result.Reason> reasons() {
      return this == EXACT
          ? Set.of()
          : Set.of(this == OPEN ? Result.Reason.MISSING_INPUT : Result.Reason.ACCURACY);
    }
  }

  private final Job job;
  private final String topic;
  private final int groups;
  private final List<KafkaProducer<byte[], byte[]>> shards = new ArrayList<>();

  BurstResults(KafkaSettings kafka, Job job, String topic, int shardCount, int campaigns) {
    this.job = job;
    this.topic = topic;
    groups = campaigns * REGIONS;
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(
          kafka.producer(
              Map.of(
                  "transactional.id", topic + "-made-up-" + shard, "request.timeout.ms", 20_000)));
    }
    shards.parallelStream().forEach(KafkaProducer::initTransactions);
  }

  /** What a campaign truly spent in a window. */
  static long spend(long startMs, int campaign) {
    long sum = 0;
    for (int region = 0; region < REGIONS; region++) {
      sum += spendOfGroup(startMs, campaign * REGIONS + region);
    }
    return sum;
  }

  private static long spendOfGroup(long startMs, int group) {
    int luck = new SplittableRandom(startMs << 20 ^ group).nextInt(5000);
    return luck < 1000 ? 0 : 500_000_000L / (1 + group / REGIONS) + luck;
  }

  /** Each shard's rows. */
  List<ResultRows> rowsOf(long startMs, Kind kind) {
    return IntStream.range(0, shards.size()).mapToObj(s -> rowsOf(startMs, kind, s)).toList();
  }

  private ResultRows rowsOf(long startMs, Kind kind, int shard) {
    ResultRows rows = new ResultRows(4, groups / shards.size() + 1);
    Result.Basis basis = kind == Kind.EXACT ? Result.Basis.EXACT : Result.Basis.EXTRAPOLATED;
    int flags = rows.codeOf(new ResultRows.Flags(basis, kind.reasons()));
    var random = new SplittableRandom(startMs + shard);
    long end = (shard + 1L) * groups / shards.size();
    for (long nth = (long) shard * groups / shards.size(); nth < end; nth++) {
      int group = (int) (nth * Integer.MAX_VALUE % groups); // A prime, so this shuffles them.
      double spend = (double) spendOfGroup(startMs, group);
      if (spend > 0) {
        byte[] name =
            GroupNames.spell(
                List.of(GeneratedAdEvent.campaignId(group / REGIONS), "region-" + group % REGIONS));
        int row = rows.append(name, 0, name.length, flags);
        double impressions = Math.ceil(spend / 2000);
        double clicks = Math.floor(impressions / 97);
        double[] values = {spend, impressions, clicks, clicks / impressions};
        for (int measure = 0; measure < values.length; measure++) {
          if (kind == Kind.EXACT) {
            rows.setExact(row, measure, values[measure]);
          } else {
            rows.setBound(row, measure, boundOn(values[measure], random));
          }
        }
      }
    }
    return rows;
  }

  private static Bound boundOn(double truth, SplittableRandom random) {
    double[] replicates = new double[Replicates.COUNT];
    replicates[random.nextInt(replicates.length)] = 1;
    double high = truth * 1.05 + random.nextInt(1, 1000) / 8.0;
    return new Bound(
        truth * BIAS, truth * 0.97, high, truth * 0.01, Replicates.pack(replicates), null);
  }

  /** Writes and commits each shard by itself, side by side. */
  void publish(long startMs, Kind kind, List<ResultRows> rows) {
    IntStream.range(0, shards.size())
        .parallel()
        .forEach(
            shard -> {
              write(startMs, kind, shard, rows.get(shard));
              shards.get(shard).commitTransaction();
            });
  }

  /** Writes all shards, one at a time, and then commits them. */
  void publishRecount(long startMs) {
    for (int shard = 0; shard < shards.size(); shard++) {
      write(startMs, Kind.EXACT, shard, rowsOf(startMs, Kind.EXACT, shard));
      shards.get(shard).flush();
    }
    shards.forEach(KafkaProducer::commitTransaction);
  }

  private void write(long startMs, Kind kind, int shard, ResultRows rows) {
    Query query = job.queries().get(0);
    var layout = ResultLayout.of(job);
    shards.get(shard).beginTransaction();
    var sender =
        new ResultSender(
            ReadyBatchWriter.through(
                shards.get(shard),
                new TopicPartition(topic, shard),
                layout.codec(),
                topic.equals(new TopicNames(job.namespace()).results())
                    ? TopicNames.LARGEST_RECORD_BYTES
                    : ReadyBatchWriter.USUAL_BATCH_BYTES),
            layout);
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
    sender.send(
        new ResultBlock(heading, new ResultBlock.Rows(rows, new BitSet()), Optional.empty()),
        List.of());
    String unlisted = kind == Kind.EXACT ? "{\"high\":0}" : "{\"high\":1e9,\"likely\":1e5}";
    String window =
        """
        {"kind":"window","query":"pacing","window_start":%d,"window_end":%d,"shard":%d,"shards":%d,\
        "rows":%d,"events_unopened":%d,"events_missing":%d,"reasons":%s,\
        "unlisted":{"spend":%s,"impressions":%<s,"clicks":%<s}}"""
            .formatted(
                startMs,
                startMs + WINDOW_MS,
                shard,
                shards.size(),
                rows.size(),
                kind == Kind.EXACT ? 0 : 100_000,
                kind == Kind.OPEN ? 1000 : 0,
                kind.reasons().stream()
                    .map(its -> '"' + its.name().toLowerCase(Locale.ROOT) + '"')
                    .toList(),
                unlisted);
    var unused = sender.send(window.getBytes(StandardCharsets.UTF_8), List.of());
    sender.finish();
  }

  @Override
  public void close() {
    shards.forEach(KafkaProducer::close);
  }
}
