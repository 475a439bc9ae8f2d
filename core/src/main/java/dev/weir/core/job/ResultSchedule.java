package dev.weir.core.job;

import java.util.function.ToLongFunction;

/**
 * Which windows of a query are published, and when each is due, whether it is composed or not.
 *
 * @param latenessMs how long after its end a window still takes events; 0 on the log's clock
 * @param leadInMs no window is published that ends within this time of the job's first pane's start
 */
public record ResultSchedule(WindowSpec windows, long latenessMs, long deadlineMs, long leadInMs) {

  public static ResultSchedule of(Job job, Query query) {
    return query
        .composition()
        .map(
            composition ->
                new ResultSchedule(
                    composition.windows(),
                    composition.eventTime().map(EventTime::latenessMs).orElse(0L),
                    query.deadlineMs(),
                    ComposedQuery.leadInMs(job)))
        .orElseGet(
            () ->
                new ResultSchedule(
                    WindowSpec.tumble(job.windowLengthMs()),
                    0,
                    query.deadlineMs(),
                    ComposedQuery.leadInMs(job)));
  }

  /** The time from one window's end to the next. */
  public long slideMs() {
    return windows.slideMs();
  }

  /** Whether an event can be in more than one window. */
  public boolean overlaps() {
    return windows.slideMs() < windows.sizeMs();
  }

  public boolean isWindow(long startMs, long endMs) {
    return roundUp(endMs) == endMs && windows.startOf(endMs) == startMs;
  }

  /** The first end of a window at or after a time. */
  public long roundUp(long timeMs) {
    return windows.endAfter(timeMs - 1);
  }

  /** The end of the first window that a job publishes, given the start of its first pane. */
  public long firstEndMs(long firstPaneMs) {
    return windows.endAfter(firstPaneMs + leadInMs);
  }

  /**
   * The end of the first window that a query owes under a version of the job that begins at a time.
   * A composed query takes over the windows that its predecessor of the same name had left open.
   *
   * @param earlierFirstEndsMs by name, the same for the version before, which owed no earlier ones
   */
  public static long firstEndAfterChangeMs(
      Job before, Job job, Query query, long changedMs, ToLongFunction<String> earlierFirstEndsMs) {
    long handoverMs = changedMs;
    if (query.composition().isPresent() && before.composes(query.name())) {
      ResultSchedule earlier = of(before, before.query(query.name()));
      long startedMs = earlierFirstEndsMs.applyAsLong(query.name()) - earlier.slideMs();
      handoverMs = Math.max(changedMs - earlier.latenessMs, startedMs);
    }
    return of(job, query).windows.endAfter(handoverMs);
  }

  /** A result that is committed after this is late. */
  public long dueMs(long endMs) {
    return endMs + latenessMs + deadlineMs;
  }
}
