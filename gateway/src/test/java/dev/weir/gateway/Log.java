package dev.weir.gateway;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.LateCounterPlan;
import dev.weir.core.job.Query;
import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.table.DiskCache;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Stands in for a results topic: writes the contract's records, and parses them as the real one.
 */
public final class Log {

  public static final Job JOB = JobFile.parse(text("pacing-breakdown.yaml"));
  public static final Query PACING = JOB.queries().get(0);

  /** 2027-01-15T08:00:00Z. */
  public static final long START = 1_800_000_000_000L;

  public static final long WINDOW = JOB.windowLengthMs();

  private Job job;
  private int jobVersion = 1;
  private final List<LateCounterPlan.Version> counted = new ArrayList<>();
  private DiskCache disk = DiskCache.NONE;
  private final long firstMs;
  private final long windowMs;
  private final long[] nextOffsets;

  public Log(int shards) {
    this(shards, START);
  }

  public Log(int shards, long firstMs) {
    this(shards, firstMs, JOB);
  }

  public Log(int shards, long firstMs, Job job) {
    this.job = job;
    this.windowMs = job.windowLengthMs();
    this.firstMs = firstMs;
    this.nextOffsets = new long[shards];
  }

  /** The usual job with windows of some minutes. */
  public static Job jobOfMinutes(int minutes) {
    return JobFile.parse(
        text("pacing-breakdown.yaml").replace("'10' SECOND", "'%d' MINUTE".formatted(minutes)));
  }

  static String text(String name) {
    try {
      return Files.readString(Path.of("..", "examples", name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For the results that are committed from now. */
  public void keepRowsIn(DiskCache cache) {
    disk = cache;
  }

  /** A store that has read this log from its start. */
  public ResultStore storeOfOwnJob() {
    return storeOfOwnJob(Long.MAX_VALUE);
  }

  public ResultStore storeOfOwnJob(long budgetBytes) {
    return store(job, budgetBytes);
  }

  public ResultStore store(long budgetBytes) {
    return store(JOB, budgetBytes);
  }

  private ResultStore store(Job first, long budgetBytes) {
    ResultStore store = new ResultStore(first, nextOffsets.length, firstMs, budgetBytes);
    store.loaded(ResultsCursor.start(nextOffsets.length), 0);
    return store;
  }

  /** Changes the job from its nth window on, for a store and for the results drafted from now. */
  public void change(ResultStore store, int nth, UnaryOperator<String> edit) {
    change(store, nth, edit, Set.of());
  }

  public void change(ResultStore store, int nth, UnaryOperator<String> edit, Set<JobTrait> rules) {
    job = JobFile.parse(edit.apply(text("pacing-breakdown.yaml")), rules);
    store.addJobVersion(++jobVersion, job, firstMs + nth * windowMs);
  }

  /** The same with the late counters that a running job would have. */
  public void changeWithCounters(ResultStore store, int nth, UnaryOperator<String> edit) {
    Job stated = JobFile.parse(edit.apply(text("pacing-breakdown.yaml")));
    counted.add(new LateCounterPlan.Version(++jobVersion, firstMs + nth * windowMs, stated));
    job = new LateCounterPlan(counted).addTo(stated);
    store.addJobVersion(jobVersion, job, firstMs + nth * windowMs);
  }

  /** The same, with counters too for the times that only earlier versions declare. */
  public void changeKeepingTimes(ResultStore store, int nth, UnaryOperator<String> edit) {
    String file = edit.apply(text("pacing-breakdown.yaml"));
    long fromMs = firstMs + nth * windowMs;
    counted.add(new LateCounterPlan.Version(++jobVersion, fromMs, JobFile.parse(file)));
    Job kept = JobFile.parseKeeping(file, new LateCounterPlan(counted).droppedTimes());
    counted.set(counted.size() - 1, new LateCounterPlan.Version(jobVersion, fromMs, kept));
    job = new LateCounterPlan(counted).addTo(kept);
    store.addJobVersion(jobVersion, job, fromMs);
  }

  /** The same with none of its own, as in an earlier format. Later counters serve its queries. */
  public void changeBeforeCounters(ResultStore store, int nth, UnaryOperator<String> edit) {
    change(store, nth, edit);
    counted.add(new LateCounterPlan.Version(jobVersion, firstMs + nth * windowMs, job));
  }

  /** A job file in which the query by device is no longer a breakdown. */
  public static String withDeviceInKey(String file) {
    return file.replace("region|type", "region|type|device")
        .replace("device: {type: text, optional: true}", "device: {type: text}");
  }

  /** A job file whose first query goes by a time in the events. */
  public static String inEventTime(String file) {
    return file.replace("fields:", "lateness: 10s\nfields:\n  made: {type: timestamp}")
        .replaceFirst("TUMBLE\\(", "TUMBLE(made, ");
  }

  /** Begins a result for the job's nth window. */
  public Draft window(int nth, int shard) {
    return new Draft(firstMs + nth * windowMs, shard);
  }

  public static Map<String, Object> bound(Number estimate, Number low, Number high) {
    Map<String, Object> bound = new HashMap<>();
    bound.put("estimate", estimate);
    bound.put("low", low);
    bound.put("high", high);
    return bound;
  }

  public static Map<String, Object> exact(Number value) {
    return bound(value, value, value);
  }

  /** One transaction. */
  public final class Draft {

    private final Map<String, Object> window = new HashMap<>();
    private final List<Map<String, Object>> rows = new ArrayList<>();
    private final long startMs;
    private final int shard;
    private String basis = "";
    private final Job ofJob = job;
    private final int ofVersion = jobVersion;

    private Draft(long startMs, int shard) {
      this.startMs = startMs;
      this.shard = shard;
      with("kind", "window").with("query", "pacing").with("shard", shard).with("late", false);
      with("window_start", startMs)
          .with("window_end", startMs + windowMs)
          .with("events_missing", 0);
      with("events", shard == 0 ? 5000 : 0).with("reasons", List.of()).unlisted(0);
    }

    /** Sets a field of the window record. */
    public Draft with(String field, Object value) {
      window.put(field, value);
      return this;
    }

    public Draft missingInput() {
      return with("reasons", List.of("missing_input")).unlisted(null);
    }

    /** For the rows that follow. */
    public Draft basis(String name) {
      basis = name;
      return this;
    }

    public Draft unlisted(Number spend) {
      var none = exact(0);
      return with(
          "unlisted", Map.of("spend", bound(0, 0, spend), "impressions", none, "clicks", none));
    }

    /** Says that ranges were skipped, and how much spend the groups without a row may hide. */
    public Draft skipping(Number worstCase, Number likely) {
      var none = exact(0);
      var spend = Map.of("low", 0, "high", worstCase, "likely", likely);
      return with("events_unopened", 1)
          .with("unlisted", Map.of("spend", spend, "impressions", none, "clicks", none));
    }

    public Draft row(String campaign, String region, long spend) {
      return row(campaign, region, exact(spend), 1000, 10);
    }

    public Draft row(
        String campaign,
        String region,
        Map<String, Object> spend,
        long impressions,
        long clicks,
        String... reasons) {
      var ctr = exact(impressions == 0 ? null : (double) clicks / impressions);
      return row(
          Map.of("campaign_id", campaign, "region", region),
          Map.of(
              "spend",
              spend,
              "impressions",
              exact(impressions),
              "clicks",
              exact(clicks),
              "ctr",
              ctr),
          reasons);
    }

    /** Makes it a result of the breakdown by device, with a row for a campaign's phones. */
    public Draft phone(String campaign, Map<String, Object> spend) {
      return with("query", "pacing_by_device")
          .row(
              Map.of("campaign_id", campaign, "region", "east", "device", "phone"),
              Map.of("spend", spend, "impressions", exact(1)));
    }

    public Draft row(Map<String, ?> group, Map<String, ?> measures, String... reasons) {
      rows.add(
          Map.of(
              "kind",
              "row",
              "query",
              window.get("query"),
              "group",
              group,
              "measures",
              measures,
              "basis",
              basis,
              "reasons",
              List.of(reasons)));
      return this;
    }

    /**
     * Keeps what it has so far as the values between its cuts, and lets each spend be up to so
     * much.
     */
    public Draft besideUncertainCut(long mostSpend) {
      List<String> reasons = List.of("uncertain_cut");
      rows.replaceAll(
          row -> {
            Map<Object, Object> measures = new HashMap<>((Map<?, ?>) row.get("measures"));
            measures.put("spend", bound(0, 0, mostSpend));
            Map<String, Object> wide = new LinkedHashMap<>(row);
            wide.putAll(Map.of("measures", measures, "reasons", reasons));
            wide.put("as_cut", row); // It comes last.
            return wide;
          });
      with("start_doubt", CutDoubt.NONE).with("end_doubt", new CutDoubt(3, 20));
      return with("rows", rows.size()).with("as_cut", Map.copyOf(window)).with("reasons", reasons);
    }

    public ShardResult commit() {
      return commitAfter(400);
    }

    /** Commits this long after the window's end. */
    public ShardResult commitAfter(long delayMs) {
      return commit(ResultTopic.RESULTS, delayMs);
    }

    /** Commits it to the recounts topic instead. */
    public ShardResult recount() {
      return commit(ResultTopic.RECOUNTS, 600_000);
    }

    public ShardResult correction() {
      return commit(ResultTopic.CORRECTIONS, 700_000);
    }

    public ShardResult commit(ResultTopic topic, long delayMs) {
      return written(topic).commit(startMs + windowMs + delayMs).get(0);
    }

    /** A parser that has read it, in a transaction that is still open. */
    public ShardResultParser written(ResultTopic topic) {
      ShardResultParser parser = new ShardResultParser(ofJob, ofVersion, topic, shard, disk);
      try {
        for (byte[] json : records()) {
          parser.read(json, 0, json.length, nextOffsets[shard]++);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      nextOffsets[shard]++;
      return parser;
    }

    public List<byte[]> records() {
      return Stream.concat(rows.stream(), Stream.of(with("rows", rows.size()).window))
          .map(JsonRecords::write)
          .toList();
    }
  }
}
