package dev.weir.lab.bench;

import static dev.weir.lab.bench.EveryGroupLoad.SUMS;
import static dev.weir.lab.bench.EveryGroupLoad.WINDOW_MS;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;

/** What all shards have published of one window of an {@link EveryGroupLoad}, as flat arrays. */
final class EveryGroupAnswer {

  static final List<String> MEASURES = List.of("spend", "impressions", "clicks");

  private static final long DEADLINE_MS = 2000;
  private static final double TARGET = 0.01;
  private static final int LARGEST = 1000;

  // The parts of a bound.
  private static final int ESTIMATE = 0;
  private static final int LOW = 1;
  private static final int HIGH = 2;
  private static final int PARTS = 3;

  /**
   * How an answer compares with the truth. A group is <i>tight</i> if its spend is bounded within
   * ±1%.
   *
   * @param read the share of the events that readers looked at
   * @param readMs from the window's end until the judge had read its last row
   * @param largestTight how many of the thousand largest groups are tight
   * @param inexact how many bounds were not exact, of which {@code held} had the truth
   * @param wrong exact values, counts and {@code unlisted} bounds that were false
   */
  record Verdict(
      long endMs,
      long events,
      double read,
      long rows,
      long groups,
      long writtenMs,
      long readMs,
      boolean late,
      boolean missing,
      double tightGroups,
      double tightSpend,
      int largestTight,
      long inexact,
      long held,
      long wrong) {

    static final String HEADING =
        "end       M events    read     rows   groups  written/read ms  within 1%: groups   spend"
            + "  top 1000  bounds held";

    String toText() {
      return String.format(
          Locale.ROOT,
          "%tT %9.1f %6.1f%% %8d %8d %10d/%-5d %17.2f%% %6.2f%% %9d  %d/%d%s%s%s",
          endMs,
          (double) events / 1e6,
          100 * read,
          rows,
          groups,
          writtenMs,
          readMs,
          100 * tightGroups,
          100 * tightSpend,
          largestTight,
          held,
          inexact,
          late ? " late" : "",
          missing ? " missing" : "",
          wrong > 0 ? " WRONG: " + wrong : "");
    }
  }

  private long windowMs;
  private final double[] bounds;
  private final BitSet listed = new BitSet();
  private final double[] unlisted = new double[SUMS];
  private long rows;
  private long rowsAnnounced;
  private int shards;
  private long events;
  private long unopened;
  private long writtenMs;
  private long readMs;
  private boolean markedLate;
  private boolean missing;

  EveryGroupAnswer(int groups) {
    bounds = new double[PARTS * SUMS * groups];
  }

  EveryGroupAnswer of(long itsWindowMs) {
    windowMs = itsWindowMs;
    return this;
  }

  long windowMs() {
    return windowMs;
  }

  void list(int group) {
    rows++;
    listed.set(group);
  }

  void bound(int group, int measure, double estimate, double low, double high) {
    int at = PARTS * (SUMS * group + measure);
    bounds[at + ESTIMATE] = estimate;
    bounds[at + LOW] = low;
    bounds[at + HIGH] = high;
  }

  /** Takes a shard's {@code window} record, and says whether it was the last. */
  boolean close(JsonNode record, long stampMs) {
    rowsAnnounced += record.required("rows").asLong();
    events += record.required("events").asLong();
    unopened = Math.max(unopened, record.path("events_unopened").asLong());
    missing |= record.required("events_missing").asLong(1) > 0;
    markedLate |= record.required("late").asBoolean();
    for (int measure = 0; measure < SUMS; measure++) {
      JsonNode high = record.required("unlisted").required(MEASURES.get(measure)).required("high");
      unlisted[measure] += high.asDouble(Double.POSITIVE_INFINITY);
    }
    writtenMs = Math.max(writtenMs, stampMs - windowMs - WINDOW_MS);
    readMs = System.currentTimeMillis() - windowMs - WINDOW_MS;
    return ++shards == record.required("shards").asInt();
  }

  /** The same for two answers if every bound is. */
  int digest() {
    return 31 * Arrays.hashCode(bounds) + Arrays.hashCode(unlisted);
  }

  Verdict judge(long[] truth, IntUnaryOperator groupAtRank, boolean hasLateMark) {
    double[] withoutRow = new double[SUMS];
    long trueEvents = 0;
    long groups = 0;
    long tightGroups = 0;
    int largestTight = 0;
    double spend = 0;
    double tightSpend = 0;
    long inexact = 0;
    long held = 0;
    long wrong = 0;
    for (int rank = 0; rank < truth.length / SUMS; rank++) {
      int group = groupAtRank.applyAsInt(rank);
      for (int sum = SUMS * group; sum < SUMS * (group + 1); sum++) {
        double value = (double) truth[sum];
        boolean holds = bounds[PARTS * sum + LOW] <= value && value <= bounds[PARTS * sum + HIGH];
        if (!listed.get(group)) {
          withoutRow[sum % SUMS] += value;
        } else if (bounds[PARTS * sum + LOW] == bounds[PARTS * sum + HIGH]) {
          wrong += holds ? 0 : 1;
        } else {
          inexact++;
          held += holds ? 1 : 0;
        }
      }
      long itsEvents = truth[SUMS * group + 1] + truth[SUMS * group + 2];
      trueEvents += itsEvents;
      groups += itsEvents > 0 ? 1 : 0;
      spend += (double) truth[SUMS * group];
      if (itsEvents > 0 && isTight(group)) {
        tightGroups++;
        tightSpend += (double) truth[SUMS * group];
        largestTight += rank < LARGEST ? 1 : 0;
      }
    }
    for (int measure = 0; measure < SUMS; measure++) {
      wrong += withoutRow[measure] > unlisted[measure] ? 1 : 0;
    }
    wrong += rows == rowsAnnounced && rows == listed.cardinality() ? 0 : 1;
    wrong += missing || events == trueEvents ? 0 : 1;
    return new Verdict(
        windowMs + WINDOW_MS,
        trueEvents,
        1 - (double) unopened / (double) Math.max(1, trueEvents),
        rows,
        groups,
        writtenMs,
        readMs,
        markedLate || hasLateMark || readMs > DEADLINE_MS,
        missing,
        (double) tightGroups / (double) Math.max(1, groups),
        tightSpend / Math.max(1, spend),
        largestTight,
        inexact,
        held,
        wrong);
  }

  private boolean isTight(int group) {
    int at = PARTS * SUMS * group;
    double estimate = bounds[at + ESTIMATE];
    double arm = Math.max(bounds[at + HIGH] - estimate, estimate - bounds[at + LOW]);
    return listed.get(group) && arm <= TARGET * Math.max(1, estimate);
  }
}
