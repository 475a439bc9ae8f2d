package dev.weir.lab.subscribers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.kafka.JsonRecords;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Checks what subscribers received against what was published. Subscriber n follows campaign n. */
final class DeliveryChecker {

  /** What became of one window. Delays run from the request to commit it. */
  static final class Tally {
    final List<Long> delaysMs = new ArrayList<>();
    final long committedMs;
    private final BitSet reached = new BitSet();

    private Tally(long committedMs) {
      this.committedMs = committedMs;
    }
  }

  private final int subscribers;
  private final int campaigns;
  private final SortedMap<Long, Tally> byWindow = new TreeMap<>();
  private int repeated;
  private int wrong;

  DeliveryChecker(int subscribers, int campaigns) {
    this.subscribers = subscribers;
    this.campaigns = campaigns;
  }

  void published(long startMs, long committedMs) {
    byWindow.put(startMs, new Tally(committedMs));
  }

  void check(SseClients.Receipt receipt) {
    JsonNode window =
        JsonRecords.read(receipt.data().getBytes(StandardCharsets.UTF_8), JsonNode.class);
    long startMs = window.get("window_start").asLong();
    if (byWindow.isEmpty() || startMs < byWindow.firstKey()) {
      return; // A new stream begins with the latest window of the past.
    }
    Tally tally = byWindow.get(startMs);
    if (tally == null || !hasOnlyAndAll(window, startMs, receipt.subscriber() % campaigns)) {
      wrong++;
    } else if (tally.reached.get(receipt.subscriber())) {
      repeated++;
    } else {
      tally.reached.set(receipt.subscriber());
      tally.delaysMs.add(receipt.atMs() - tally.committedMs);
    }
  }

  private static boolean hasOnlyAndAll(JsonNode window, long startMs, int campaign) {
    BitSet regions = new BitSet();
    for (JsonNode row : window.get("rows")) {
      int region = Integer.parseInt(row.at("/group/region").asText().substring(1));
      double spend = row.at("/measures/spend/estimate").asDouble();
      if (spend == SyntheticResults.spend(startMs, campaign, region)) {
        regions.set(region);
      }
    }
    return regions.cardinality() == SyntheticResults.REGIONS
        && window.get("rows").size() == SyntheticResults.REGIONS;
  }

  List<Tally> windows() {
    return List.copyOf(byWindow.values());
  }

  int missed() {
    return windows().stream().mapToInt(tally -> subscribers - tally.reached.cardinality()).sum();
  }

  int repeated() {
    return repeated;
  }

  int wrong() {
    return wrong;
  }

  static String percentiles(List<Tally> windows) {
    return percentilesOf(windows.stream().flatMap(window -> window.delaysMs.stream()).toList());
  }

  static String percentilesOf(List<Long> delaysMs) {
    List<Long> delays = delaysMs.stream().sorted().toList();
    if (delays.isEmpty()) {
      return "nothing was delivered";
    }
    return "%6d delivered   p50 %4d   p99 %4d   max %4d ms"
        .formatted(
            delays.size(),
            delays.get(delays.size() / 2),
            delays.get((int) Math.ceil(0.99 * delays.size()) - 1),
            delays.get(delays.size() - 1));
  }
}
