package dev.weir.core.fetch;

import dev.weir.core.read.Reader;
import java.util.List;

/**
 * Supplies all of a reader's cursors from an {@link InputLog}, and closes their windows. The host
 * calls {@link #ask}, lets the log call its handlers, and then calls {@link #scan}. One thread owns
 * an instance.
 */
public final class InputFeed {

  /** Why some offsets cannot be read. */
  public enum Loss {
    CORRUPT,
    DELETED,
    TRUNCATED,
    /** They were added to a window before its cut was recorded, and the cut lies before them. */
    PAST_CUT
  }

  /** Is told of offsets that cannot be read, whose windows will be missing input. */
  public interface LossListener {
    void lost(int partition, long from, long to, Loss why);
  }

  private final Reader reader;
  private final List<FetchScheduler> schedulers;

  public InputFeed(Reader reader, InputLog log, LossListener losses) {
    this.reader = reader;
    FetchSizeEstimator sizes = new FetchSizeEstimator();
    schedulers =
        reader.cursorGroups().stream()
            .map(b -> new FetchScheduler(reader, b, log, sizes, losses))
            .toList();
  }

  /** Sends the requests that are due, and returns when the next one will be due. */
  public long ask(long nowMs) {
    reader.cursorGroups().forEach(cursorGroup -> cursorGroup.sendDue(nowMs));
    reader.schedule(nowMs);
    long nextMs = Long.MAX_VALUE;
    for (FetchScheduler scheduler : schedulers) {
      nextMs = Math.min(nextMs, scheduler.ask(nowMs));
    }
    return nextMs;
  }

  /** Whether there is so little to read, and so long until a close, that no fetch is urgent. */
  public boolean isUnhurried() {
    return schedulers.stream().allMatch(FetchScheduler::isUnhurried);
  }

  /** How long the host may leave the reader without a tick, if nothing arrives. */
  public long tickMs() {
    long restMs = schedulers.stream().flatMapToLong(each -> each.restMs().stream()).min().orElse(0);
    return Math.max(Reader.TICK_MS, restMs / 4);
  }

  /** What its fetches are for at present. */
  public FetchPriority priority(long nowMs) {
    return reader.isOverdue(nowMs) ? FetchPriority.CLOSING : FetchPriority.LIVE;
  }

  /** Whether anything has been fetched and not yet scanned. */
  public boolean hasArrivals() {
    return schedulers.stream().anyMatch(FetchScheduler::hasArrivals);
  }

  /**
   * Hands all that has arrived to the reader.
   *
   * @param meanwhile run every few hundred events, so that the host can tick the reader
   */
  public void scan(Runnable meanwhile) {
    schedulers.forEach(scheduler -> scheduler.scan(meanwhile));
  }
}
