package dev.weir.lab.sim.model;

import dev.weir.core.job.Job;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.query.JobFile;
import java.util.List;

/**
 * The jobs that are simulated. All have the same fields, so one {@link ExactWindowAnswers} serves
 * them all.
 */
public final class SimulatedJobs {

  /** When simulated traffic starts. It is the start of a window. */
  public static final long START_MS = 1_800_000_000_000L;

  public static final long WINDOW_MS = 10_000;

  /** The most that an event of {@link #sizes} may be worth. It fits a {@link PackedEvent} event. */
  public static final long LARGEST_SIZE = 33_000_000;

  static final int CAMPAIGN = 0;
  static final int REGION = 1;
  static final int TYPE = 2;
  static final int COST = 3;
  static final int DEVICE = 4;

  static final List<String> TYPES = List.of("impression", "click");

  private static final String SCHEMA =
      """
      topic: impressions
      key: campaign_id|region|type
      fields:
        campaign_id: {type: text}
        region: {type: text}
        type: {type: text, values: [impression, click]}
        cost_micros: {type: integer, min: 0, max: 1000000}
        device: {type: text, optional: true}
      queries:
      """;

  private static final String QUERY =
      """
        %s:
          target: %d%%
          confidence: %d%%
          sql: >
            SELECT %s, %s FROM impressions
            GROUP BY TUMBLE(INTERVAL '10' SECOND), %4$s
      """;

  private static final String GROUP = "campaign_id, region";
  private static final String SPEND = "SUM(cost_micros) AS spend";
  private static final String IMPRESSIONS = "COUNT(*) FILTER (WHERE type = 'impression')";
  private static final String CLICKS = "COUNT(*) FILTER (WHERE type = 'click')";
  private static final String PHONE = " FILTER (WHERE device = 'phone')";

  /** In percent. It puts a device with a quarter of the rows just out of reach, but for luck. */
  private static final int BREAKDOWN_TARGET = 29;

  private SimulatedJobs() {}

  public static long windowOf(long timeMs) {
    return WindowArithmetic.floor(timeMs, WINDOW_MS);
  }

  /** The contract's job. Confidences here are in percent. */
  public static Job pacing(int confidence) {
    return JobFile.parse(SCHEMA + pacingQuery(confidence));
  }

  /** The contract's job, with every event's size taken to be the cap. */
  public static Job pacingWithoutPeek(int confidence) {
    return JobFile.parse(SCHEMA + pacingQuery(confidence) + "peek: false\n");
  }

  /** The contract's job, assuming nothing of what is skipped. */
  public static Job pacingForTheWorstCase(int confidence) {
    return JobFile.parse(SCHEMA + pacingQuery(confidence) + "bounds: worst-case\n");
  }

  /** Only a decode shows which events count, so sizes predict values badly. */
  public static Job filtered(int confidence) {
    return JobFile.parse(SCHEMA + filteredQuery(confidence));
  }

  /** The contract's job and, as its last query, a breakdown that sums every device. */
  public static Job summedBreakdown(int confidence) {
    return JobFile.parse(
        SCHEMA + pacingQuery(confidence) + breakdownQuery(confidence, BREAKDOWN_TARGET));
  }

  /** The same with room to sum only one device, so that rows of the others are sampled. */
  public static Job breakdown(int confidence) {
    return breakdown(confidence, BREAKDOWN_TARGET);
  }

  public static Job breakdown(int confidence, int target) {
    return JobFile.parse(
        SCHEMA
            + pacingQuery(confidence)
            + breakdownQuery(confidence, target)
            + "labels_per_stratum: 1\n");
  }

  /** The contract's job and a hopping window, which is composed. */
  public static Job hopping() {
    String query =
        """
          hopping:
            sql: >
              SELECT %s, %s, AVG(cost_micros) AS price FROM TABLE(HOP(TABLE impressions,
                DESCRIPTOR(log_time), INTERVAL '10' SECOND, INTERVAL '30' SECOND))
              GROUP BY window_start, window_end, %1$s
        """;
    return JobFile.parse(SCHEMA + pacingQuery(95) + query.formatted(GROUP, SPEND));
  }

  /** Groups that each have many strata, whose errors may go together. */
  public static Job byCampaign(int confidence) {
    String measures = SPEND + ", " + IMPRESSIONS + " AS impressions, AVG(cost_micros) AS price";
    return JobFile.parse(
        SCHEMA + QUERY.formatted("by_campaign", 1, confidence, "campaign_id", measures));
  }

  /**
   * For values that span many decades. Its first query has a sum and a count, with a target that a
   * sample of some thousands of events can meet, and its second has their average.
   */
  public static Job sizes(int confidence) {
    String sums = SPEND + ", COUNT(*) AS events";
    return JobFile.parse(
        SCHEMA.replace("max: 1000000", "max: " + LARGEST_SIZE)
            + QUERY.formatted("sums", 25, confidence, GROUP, sums)
            + QUERY.formatted("means", 25, confidence, GROUP, "AVG(cost_micros) AS price"));
  }

  /** One query of any measures, with a target that a group of some thousands of events can meet. */
  public static Job measuring(String measures) {
    return JobFile.parse(SCHEMA + QUERY.formatted("measures", 25, 95, GROUP, measures));
  }

  /** Has a query of each name that the others use. */
  public static Job all() {
    return JobFile.parse(
        SCHEMA + pacingQuery(95) + filteredQuery(95) + breakdownQuery(95, BREAKDOWN_TARGET));
  }

  /** The same, with more time for each close. */
  public static Job pacingWithin(int deadlineS) {
    return JobFile.parse(SCHEMA + pacingQuery(95) + "    deadline: %ds\n".formatted(deadlineS));
  }

  private static String pacingQuery(int confidence) {
    String measures =
        "%s, %s AS impressions, %s AS clicks, %3$s / %2$s AS ctr"
            .formatted(SPEND, IMPRESSIONS, CLICKS);
    return QUERY.formatted("pacing", 1, confidence, GROUP, measures);
  }

  private static String filteredQuery(int confidence) {
    String measures = "SUM(cost_micros)%s AS spend, AVG(cost_micros)%1$s AS price".formatted(PHONE);
    return QUERY.formatted("phones", 10, confidence, GROUP, measures);
  }

  private static String breakdownQuery(int confidence, int target) {
    String measures = SPEND + ", " + IMPRESSIONS + " AS impressions";
    return QUERY.formatted("by_device", target, confidence, GROUP + ", device", measures);
  }
}
