package dev.weir.lab.firehose;

import dev.weir.tools.verify.audit.ParsedResultRecord;
import dev.weir.tools.verify.audit.ParsedResultRecord.Closing;
import dev.weir.tools.verify.audit.ParsedResultRecord.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The records that one job has published for one window so far. */
final class ReceivedWindowRecords {

  private final ReceivedRows rows = new ReceivedRows();
  private final Map<Integer, Closing> closings = new TreeMap<>();
  private final Map<Integer, Long> delaysMs = new TreeMap<>();
  private int repeats;

  void add(ParsedResultRecord.WellFormed record, long atMs) {
    if (record instanceof Row row) {
      repeats += rows.add(row) ? 0 : 1;
    } else if (record instanceof Closing closing) {
      repeats += closings.putIfAbsent(closing.heading().shard(), closing) == null ? 0 : 1;
      delaysMs.put(
          closing.heading().shard(),
          atMs - closing.heading().windowStartMs() - AckedWindowSums.WINDOW_MS);
    }
  }

  boolean isWhole() {
    return !closings.isEmpty() && closings.values().stream().allMatch(this::hasAllShards);
  }

  private boolean hasAllShards(Closing closing) {
    return closing.shards() == closings.size();
  }

  /** Compares it with the truth. */
  WindowReport judge(String job, AckedWindowSums truth, boolean unsure) {
    long endMs = truth.windowMs() + AckedWindowSums.WINDOW_MS;
    boolean whole = isWhole();
    WindowReport.Timing timing =
        closings.isEmpty()
            ? new WindowReport.Timing(-1, -1, false)
            : new WindowReport.Timing(
                Collections.min(delaysMs.values()),
                Collections.max(delaysMs.values()),
                closings.values().stream().anyMatch(closing -> closing.heading().late()));
    boolean onTime = whole && !timing.markedLate() && timing.lastMs() <= WindowReport.DEADLINE_MS;
    TruthComparison values = new TruthComparison(truth, !unsure && whole, rows, closings.values());
    List<String> breaches = new ArrayList<>(values.breaches());
    if (repeats > 0) {
      breaches.add(repeats + " records repeated");
    }
    if (whole) {
      checkCounts(truth, unsure, breaches);
    }
    double events = (double) Math.max(1, truth.events());
    return new WindowReport(
        job,
        endMs,
        truth.events(),
        truth.behindMs(),
        unsure,
        whole,
        timing,
        whole ? mostMissing() / events : Double.POSITIVE_INFINITY,
        closings.values().stream().mapToLong(Closing::eventsDecoded).sum() / events,
        !whole || values.hasOpenBound(),
        values.accuracy(onTime),
        breaches);
  }

  private void checkCounts(AckedWindowSums truth, boolean unsure, List<String> breaches) {
    long promisedRows = closings.values().stream().mapToLong(Closing::rows).sum();
    if (promisedRows != rows.size()) {
      breaches.add("%d rows, not the %d announced".formatted(rows.size(), promisedRows));
    }
    long events = closings.values().stream().mapToLong(Closing::events).sum();
    boolean counted = Double.isFinite(mostMissing());
    if (!unsure && (counted ? events != truth.events() : events > truth.events())) {
      breaches.add("%d events, but the log took %d".formatted(events, truth.events()));
    }
  }

  private double mostMissing() {
    return closings.values().stream()
        .map(Closing::eventsMissing)
        .mapToDouble(n -> n.isPresent() ? (double) n.getAsLong() : Double.POSITIVE_INFINITY)
        .max()
        .orElse(0);
  }
}
