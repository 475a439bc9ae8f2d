package dev.weir.engine.recount;

import dev.weir.core.compose.ComposedWindowBill;
import dev.weir.core.job.SetupException;
import dev.weir.core.recount.ExactTotals;
import dev.weir.engine.JobHistory;
import dev.weir.kafka.KafkaSettings;
import java.time.Instant;
import java.util.List;

/** Reads the log for the bill of a composed query. */
public final class ComposedRangeRecount {

  /** It waits this long for the last window to close, and otherwise says when it will. */
  private static final long PATIENCE_MS = 120_000;

  private ComposedRangeRecount() {}

  /**
   * Gives the totals of each of the bill's parts.
   *
   * @throws SetupException if it cannot be sure that they are complete
   */
  public static List<ExactTotals> recount(
      KafkaSettings kafka, JobHistory history, ComposedWindowBill bill) {
    return recount(kafka, history, bill, bill);
  }

  /** The same for some of the windows of a longer bill. */
  public static List<ExactTotals> recount(
      KafkaSettings kafka, JobHistory history, ComposedWindowBill bill, ComposedWindowBill whole) {
    List<ComposedWindowBill.Part> parts = bill.parts();
    for (ComposedWindowBill.Part part : parts) {
      if (part.splitsPanes() && history.first().byArrival()) {
        throw new SetupException(
            ("Some of these windows began before their query did. Until %s the topic was cut at"
                    + " other times than theirs, so leave that time out with --from.")
                .formatted(Instant.ofEpochMilli(part.toMs())));
      }
    }
    BillEdges edges = new BillEdges(whole.edgesByArrivalMs());
    return parts.stream()
        .map(part -> new TimeRangeRecount(kafka, history, part, PATIENCE_MS).run(edges))
        .toList();
  }
}
