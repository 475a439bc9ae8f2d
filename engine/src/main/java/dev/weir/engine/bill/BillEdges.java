package dev.weir.engine.bill;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.recount.Shortfall;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.engine.InputSource;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The boundaries at which a bill's sums begin or end. An unsound cut anywhere else only moves
 * events within a sum, unless the query drops copies.
 *
 * @param boundariesMs two for one total; more if windows are given one by one
 */
public record BillEdges(List<Long> boundariesMs) {
  private static final int OF_ONE_TOTAL = 2;

  /** What the first unsound cuts from one time to another may cost the bill. */
  List<Shortfall> shortfalls(InputSource source, long fromMs, long toMs) {
    return boundariesMs.stream()
        .filter(atMs -> fromMs <= atMs && atMs <= toMs)
        .flatMap(atMs -> shortfall(atMs, source.doubtAt(atMs)).stream())
        .limit(OF_ONE_TOTAL)
        .toList();
  }

  /**
   * What unsound cuts anywhere in or before it may cost the bill of a query with {@code unique}.
   */
  public static Optional<Shortfall> ofCopiesInDoubt(long events) {
    String explanation =
        ("%d events may be wrongly counted or wrongly dropped as copies. They, or earlier ones with"
                + " their ids, came while a transaction was open or no node saw where the input ended.")
            .formatted(events);
    return Optional.of(
            new Shortfall(
                ShortfallCause.UNCERTAIN_CUT, events, explanation, new CutDoubt(events, events)))
        .filter(any -> events > 0);
  }

  /** What the doubt about one of its boundaries may cost the bill. */
  public Optional<Shortfall> shortfall(long atMs, CutDoubt doubt) {
    if (doubt.equals(CutDoubt.NONE)) {
      return Optional.empty();
    }
    boolean isKnown = !doubt.equals(CutDoubt.UNKNOWN);
    long events = Math.max(doubt.before(), doubt.after());
    String explanation =
        ("%s events may be on the wrong side of %s, when a transaction was open or no node saw where"
                + " the input ended. A bill that spans that time is exact.")
            .formatted(isKnown ? "Up to " + events : "Any number of", Instant.ofEpochMilli(atMs));
    // What is little for the whole bill may be all of one window.
    boolean isShareOfTotal = isKnown && boundariesMs.size() == OF_ONE_TOTAL;
    return Optional.of(
        new Shortfall(
            ShortfallCause.UNCERTAIN_CUT,
            isShareOfTotal ? events : Shortfall.UNKNOWN,
            explanation,
            doubt));
  }
}
