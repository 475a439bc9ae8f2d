package dev.weir.lab.subscribers;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What the benchmark has published as each campaign's spend, added up without the gateway. Past
 * windows are exact but for ten minutes in each hundred. Live ones are sampled, and recounted
 * later.
 */
final class ExpectedSpendTotals {

  private final int campaigns;
  private final long windowMs;
  private final long firstLiveMs;
  private final Map<Long, double[]> pastByStart = new HashMap<>();

  ExpectedSpendTotals(int campaigns, long windowMs, long firstLiveMs) {
    this.campaigns = campaigns;
    this.windowMs = windowMs;
    this.firstLiveMs = firstLiveMs;
  }

  boolean isExact(long startMs) {
    return startMs < firstLiveMs && startMs / 600_000 % 10 != 0;
  }

  /**
   * Whether a total that covers all the past from its start is right, with any of its live windows
   * recounted or not.
   */
  boolean allows(int campaign, long fromMs, long toMs, double total) {
    double past = past(fromMs)[campaign];
    long liveFromMs = Math.max(fromMs, firstLiveMs);
    double least = past + sum(campaign, liveFromMs, toMs, false);
    double most = past + sum(campaign, liveFromMs, toMs, true);
    double rounding = 1 + 1e-10 * most;
    return total >= least - rounding && total <= most + rounding;
  }

  private double[] past(long fromMs) {
    return pastByStart.computeIfAbsent(
        fromMs,
        any ->
            IntStream.range(0, campaigns)
                .mapToDouble(campaign -> sum(campaign, fromMs, firstLiveMs, false))
                .toArray());
  }

  private double sum(int campaign, long fromMs, long toMs, boolean recounted) {
    double sum = 0;
    for (long startMs = fromMs; startMs < toMs; startMs += windowMs) {
      for (int region = 0; region < SyntheticResults.REGIONS; region++) {
        sum +=
            recounted || isExact(startMs)
                ? (double) SyntheticResults.exactSpend(startMs, campaign, region)
                : SyntheticResults.spend(startMs, campaign, region);
      }
    }
    return sum;
  }
}
