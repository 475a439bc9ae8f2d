package dev.weir.core.compose;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Job;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.recount.ExactTotals;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A composed query's windows that start in a range of time, computed from {@link ExactTotals} and
 * so with no limit on groups or digits. Windows that neither overlap nor choose among their rows
 * are added up into one total. Any others are given one by one.
 */
public final class ComposedWindowBill {

  /** The rows for the time from one window's start to its end, or to the end of the last. */
  public record Period(long fromMs, long toMs, Map<List<String>, List<BigDecimal>> rows) {}

  private final ComposedQuery composition;
  private final WindowSpec windows;
  private final long firstEndMs;
  private final long lastEndMs;

  /** For the windows that start in [fromMs, toMs). */
  public ComposedWindowBill(ComposedQuery composition, long fromMs, long toMs) {
    this.composition = composition;
    windows = composition.windows();
    firstEndMs = windows.firstEndStartingFrom(fromMs);
    lastEndMs = windows.firstEndStartingFrom(toMs) - windows.slideMs();
  }

  public boolean isEmpty() {
    return lastEndMs < firstEndMs;
  }

  /** The earliest time, by the log's clock, at which one of their events can have arrived. */
  public long openMs() {
    return composition.openMs(firstEndMs);
  }

  public long closeMs() {
    return composition.closeMs(lastEndMs);
  }

  private boolean addsUp() {
    return windows.slideMs() == windows.sizeMs()
        && composition.top().isEmpty()
        && composition.having().equals(PostAggregateCondition.ALWAYS);
  }

  /**
   * Classifies each event by the first and last of these windows in which it counts. Their indexes
   * are the high and the low half of the class's number.
   */
  public ExactTotals.Classifier classifier(ComposedQuery ofVersion) {
    boolean addsUp = addsUp();
    return (paneMs, event) -> {
      Optional<Long> sliceMs = sliceOf(ofVersion, paneMs, event);
      if (sliceMs.isEmpty()) {
        return ExactTotals.Classifier.LEFT_OUT;
      }
      long openFromMs = Math.max(sliceMs.get(), paneMs - composition.closeMs(0));
      long first = indexOf(Math.max(firstEndMs, windows.endAfter(openFromMs)));
      long last = indexOf(Math.min(lastEndMs, windows.lastEndHolding(sliceMs.get())));
      if (first > last) {
        return ExactTotals.Classifier.LEFT_OUT;
      }
      return addsUp ? 0 : first << Integer.SIZE | last;
    };
  }

  private Optional<Long> sliceOf(ComposedQuery ofVersion, long paneMs, Event event) {
    if (ofVersion.eventTime().isEmpty()) {
      return Optional.of(paneMs);
    }
    int field = ofVersion.eventTime().get().slotField();
    long slot = event.has(field) ? event.number(field) : EventTime.WILD;
    return slot == EventTime.WILD || slot == EventTime.LATE
        ? Optional.empty()
        : Optional.of(EventTime.sliceOf(windows, slot, paneMs));
  }

  private long indexOf(long endMs) {
    return Math.floorDiv(endMs - firstEndMs, windows.slideMs());
  }

  /**
   * Builds the rows from the stated query's totals, which were kept by {@link #classifier} class.
   */
  public List<Period> periods(Job job, ExactTotals totals) {
    if (addsUp()) {
      return List.of(
          new Period(windows.startOf(firstEndMs), lastEndMs, columns(job, totals.rows())));
    }
    List<Period> periods = new ArrayList<>();
    for (long endMs = firstEndMs; endMs <= lastEndMs; endMs += windows.slideMs()) {
      long index = indexOf(endMs);
      var measures = totals.rows(run -> run >>> Integer.SIZE <= index && index <= (int) run);
      periods.add(new Period(windows.startOf(endMs), endMs, columns(job, measures)));
    }
    return periods;
  }

  private Map<List<String>, List<BigDecimal>> columns(
      Job job, Map<List<String>, List<BigDecimal>> measures) {
    List<HavingAndTopNSelector.Candidate> candidates = new ArrayList<>();
    measures.forEach(
        (group, values) -> {
          List<ExactOrIntervalNumber> exact =
              values.stream()
                  .map(v -> v == null ? ExactOrIntervalNumber.NULL : ExactOrIntervalNumber.of(v))
                  .toList();
          var row = new PostAggregateEvaluator(job, composition.stated().groupBy(), group, exact);
          candidates.add(new HavingAndTopNSelector.Candidate(row, true));
        });
    Map<List<String>, List<BigDecimal>> rows = new GroupMap<>();
    for (var selected :
        new HavingAndTopNSelector(composition).select(candidates, Optional.empty())) {
      rows.put(
          selected.row().group(),
          composition.columns().stream()
              .map(selected::value)
              .map(value -> value.isNull() ? null : ExactOrIntervalNumber.decimal(value.exact()))
              .toList());
    }
    return rows;
  }
}
