package dev.weir.core.compose;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.recount.ExactTotals;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** The windows of one {@link WindowSeries} that are in a bill, and which events count in each. */
final class BilledWindows {

  /** The time from one window's start to its end, and the classes of the events in it. */
  record Window(long fromMs, long toMs, LongPredicate classes) {}

  private final WindowSeries series;
  private final ComposedQuery composition;
  private final WindowSpec windows;
  private final boolean addsUp;
  private final long firstEndMs;
  private final long lastEndMs;
  private final long fromMs;
  private final long toMs;

  /**
   * For the windows that start in [askedFromMs, askedToMs).
   *
   * @param addsUp whether only their total is wanted
   */
  BilledWindows(WindowSeries series, long askedFromMs, long askedToMs, boolean addsUp) {
    this.series = series;
    this.addsUp = addsUp;
    composition = series.any().composition();
    windows = composition.windows();
    long earliestMs = Math.max(askedFromMs, series.fromMs());
    long beyondEndMs = windows.firstEndStartingFrom(Math.min(askedToMs, series.toMs()));
    lastEndMs = Math.min(beyondEndMs - windows.slideMs(), series.lastEndMs());
    // A change may have cut a window. Each side of the cut then counts as a window of its own.
    boolean mayBeCut = addsUp && composition.eventTime().isEmpty();
    boolean beginsAtCut = mayBeCut && earliestMs == series.fromMs() && earliestMs < askedToMs;
    firstEndMs =
        beginsAtCut ? windows.endAfter(earliestMs) : windows.firstEndStartingFrom(earliestMs);
    fromMs = beginsAtCut ? earliestMs : windows.startOf(firstEndMs);
    toMs = mayBeCut ? Math.min(lastEndMs, series.toMs()) : lastEndMs;
  }

  boolean isEmpty() {
    return lastEndMs < firstEndMs || toMs <= fromMs;
  }

  boolean addsUp() {
    return addsUp;
  }

  /** Whether some of them were published by another clock or lateness than the rest. */
  boolean areMixed() {
    return !addsUp && series.inherits(firstEndMs);
  }

  long fromMs() {
    return fromMs;
  }

  long toMs() {
    return toMs;
  }

  /** The earliest time, by the log's clock, at which one of their events can have arrived. */
  long openMs() {
    return Math.max(0, fromMs - composition.eventTime().map(EventTime::earlinessMs).orElse(0L));
  }

  long closeMs() {
    return composition.closeMs(toMs);
  }

  /** The versions that publish them, oldest first. */
  List<QueryVersion> publishers() {
    return series.publishersOf(firstEndMs, lastEndMs);
  }

  /**
   * Classifies each event by the first and last of these windows in which it counts. Their indexes
   * are the high and the low half of the class's number.
   */
  ExactTotals.Classifier classifier(ComposedQuery ofVersion) {
    return (paneMs, event) -> {
      Optional<Long> sliceMs =
          sliceOf(ofVersion, paneMs, event).filter(ms -> fromMs <= ms && ms < toMs);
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

  /** One by one, for windows that do not add up. */
  List<Window> each() {
    return LongStream.rangeClosed(0, indexOf(lastEndMs))
        .mapToObj(
            index -> {
              long endMs = firstEndMs + index * windows.slideMs();
              LongPredicate classes = run -> run >>> Integer.SIZE <= index && index <= (int) run;
              return new Window(windows.startOf(endMs), endMs, classes);
            })
        .toList();
  }
}
