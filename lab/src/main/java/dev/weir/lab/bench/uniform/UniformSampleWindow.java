package dev.weir.lab.bench.uniform;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One window of the pacing query from a uniform sample: Horvitz-Thompson sums with the textbook
 * normal interval. Each variance gets one imagined event more, so that a group that happened to
 * have no click in the sample does not claim to be exact.
 */
final class UniformSampleWindow {

  static final long LENGTH_MS = 10_000;

  private static final double Z_95 = 1.96;
  private static final double TARGET = 0.01;

  private record Group(String campaign, String region) {}

  private static final class Sum {
    double estimate;
    double variance;

    void add(double value, double keepProbability) {
      double weighted = value / keepProbability;
      estimate += weighted;
      variance += weighted * weighted * (1 - keepProbability);
    }
  }

  private record Sums(Sum spend, Sum impressions, Sum clicks) {}

  private final long startMs;
  private final Map<Group, Sums> groups = new HashMap<>();
  private long events;
  private long decoded;
  private long invalid;
  private double lowestKeepProbability = 1;

  UniformSampleWindow(long startMs) {
    this.startMs = startMs;
  }

  /** Every event is counted here, whether it was kept or not. */
  void count(boolean kept, double keepProbability) {
    events++;
    decoded += kept ? 1 : 0;
    lowestKeepProbability = Math.min(lowestKeepProbability, keepProbability);
  }

  void countInvalid() {
    invalid++;
  }

  void add(String campaign, String region, boolean click, long cost, double keepProbability) {
    Sums sums =
        groups.computeIfAbsent(
            new Group(campaign, region), unused -> new Sums(new Sum(), new Sum(), new Sum()));
    sums.spend.add((double) cost, keepProbability);
    (click ? sums.clicks : sums.impressions).add(1, keepProbability);
  }

  /** The rows, and then the {@code window} record. */
  List<ObjectNode> results(boolean late) {
    List<ObjectNode> results = new ArrayList<>();
    boolean shed = lowestKeepProbability < 1;
    groups.forEach((group, sums) -> results.add(row(group, sums, late)));
    ObjectNode summary = heading("window", shed, late);
    summary.put("shards", 1).put("rows", groups.size()).put("events", events);
    summary.put("events_decoded", decoded).put("events_missing", 0).put("events_invalid", invalid);
    for (String measure : List.of("spend", "impressions", "clicks")) {
      ObjectNode bound = summary.withObjectProperty("unlisted").putObject(measure);
      bound.put("low", 0).put("high", shed ? null : Integer.valueOf(0));
    }
    results.add(summary);
    return results;
  }

  private ObjectNode row(Group group, Sums sums, boolean late) {
    double impressions = sums.impressions.estimate;
    double clicks = sums.clicks.estimate;
    double typicalCost = Math.max(1, sums.spend.estimate / (impressions + clicks));
    double ctr = clicks / impressions;
    // The delta method. The two counts are independent, as no event is in both.
    double ctrArm = Math.hypot(arm(sums.clicks, 1), ctr * arm(sums.impressions, 1)) / impressions;

    ObjectNode measures = JsonNodeFactory.instance.objectNode();
    boolean wide = put(measures, "spend", sums.spend.estimate, arm(sums.spend, typicalCost));
    wide |= put(measures, "impressions", impressions, arm(sums.impressions, 1));
    wide |= put(measures, "clicks", clicks, arm(sums.clicks, 1));
    wide |= put(measures, "ctr", ctr, ctrArm);
    ObjectNode row = heading("row", wide, late);
    row.put("basis", lowestKeepProbability < 1 ? "extrapolated" : "exact");
    row.putObject("group").put("campaign_id", group.campaign).put("region", group.region);
    return row.set("measures", measures);
  }

  private double arm(Sum sum, double typicalValue) {
    Sum imagined = new Sum();
    imagined.add(typicalValue, lowestKeepProbability);
    return Z_95 * Math.sqrt(sum.variance + imagined.variance);
  }

  /** Returns whether the bound is wider than the target. */
  private boolean put(ObjectNode measures, String name, double estimate, double arm) {
    ObjectNode bound = measures.putObject(name);
    if (!Double.isFinite(estimate)) {
      boolean shed = lowestKeepProbability < 1;
      bound.putNull("estimate").put("low", shed ? Integer.valueOf(0) : null).putNull("high");
      return shed;
    }
    bound
        .put("estimate", estimate)
        .put("low", Math.max(0, estimate - arm))
        .put("high", estimate + arm);
    return arm > TARGET * estimate;
  }

  private ObjectNode heading(String kind, boolean wide, boolean late) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("kind", kind).put("query", "pacing").put("shard", 0).put("confidence", 0.95);
    json.put("window_start", startMs).put("window_end", startMs + LENGTH_MS).put("late", late);
    var reasons = json.putArray("reasons");
    if (wide) {
      reasons.add("accuracy");
    }
    if (invalid > 0) {
      reasons.add("invalid_input");
    }
    return json.put("degraded", !reasons.isEmpty());
  }
}
