package dev.weir.lab.subscribers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.lab.subscribers.BurstResults.Kind;
import java.util.List;

/**
 * What a gateway must answer about some {@link BurstResults}, whose inexact windows are recounted
 * in order.
 *
 * @param kinds of the windows from {@code firstMs} on
 */
record BurstTruth(long firstMs, List<Kind> kinds) {
  long startOf(int window) {
    return firstMs + window * BurstResults.WINDOW_MS;
  }

  /** Whether a bound is that of a campaign's windows in a range, so many of them recounted. */
  boolean isRight(JsonNode spend, int campaign, long fromMs, long toMs, int recounted) {
    long truth = 0;
    double estimate = 0;
    boolean isExact = true;
    for (int window = 0; window < kinds.size() && startOf(window) < toMs; window++) {
      if (startOf(window) >= fromMs) {
        long own = BurstResults.spend(startOf(window), campaign);
        boolean isKnown = kinds.get(window) == Kind.EXACT || recounted-- > 0;
        truth += own;
        estimate += isKnown ? (double) own : (double) own * BurstResults.BIAS;
        isExact &= isKnown;
      }
    }
    double low = spend.path("low").asDouble(Double.NaN);
    double high = spend.path("high").asDouble(Double.POSITIVE_INFINITY);
    return Math.abs(spend.path("estimate").asDouble() - estimate) <= (isExact ? 0 : 1)
        && (isExact
            ? low == estimate && high == estimate
            : low <= (double) truth && (double) truth <= high && low < high);
  }

  boolean isRightTotal(int campaign, JsonNode answer) {
    return isRight(
        answer.at("/rows/0/measures/spend"),
        campaign,
        answer.path("from").asLong(),
        answer.path("to").asLong(),
        answer.path("recounted_windows").asInt());
  }

  /** A window's rows must add up to what the campaign was said to spend. */
  boolean isRightWindow(int campaign, JsonNode event) {
    long startMs = event.path("window_start").asLong();
    Kind kind = kinds.get((int) ((startMs - firstMs) / BurstResults.WINDOW_MS));
    double sum = 0;
    for (JsonNode row : event.path("rows")) {
      sum += row.at("/measures/spend/estimate").asDouble();
    }
    double truth = (double) BurstResults.spend(startMs, campaign);
    return Math.abs(sum - truth * (kind == Kind.EXACT ? 1 : BurstResults.BIAS)) < 0.5;
  }
}
