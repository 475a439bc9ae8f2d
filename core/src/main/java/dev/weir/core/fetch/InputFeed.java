package dev.weir.core.fetch;

import dev.weir.core.read.Cursor;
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
    TRUNCATED
  }

  /** Hears of offsets whose windows will be missing input. */
  public interface LossListener {
    void lost(int partition, long from, long to, Loss why);
  }

  /**
   * A response is limited only in bytes, so if its events compress well it can take a small node
   * many seconds to scan. The log is not heard meanwhile, and the reader would think it idle.
   */
  private static final long LONGEST_SCAN_MS = 1500;

  /** Live windows wait while a late one is scanned. */
  private static final long LONGEST_LATE_SCAN_MS = 400;

  private final Reader reader;
  private final WindowEdges edges;
  private final IdleProofs proofs;
  private final FetchScheduler live;
  private final FetchScheduler rescue;
  private final FetchScheduler late;
  private boolean unhurried;

  public InputFeed(Reader reader, InputLog log, LossListener losses) {
    this.reader = reader;
    edges = new WindowEdges(reader, log);
    proofs = new IdleProofs(reader, log, edges);
    live = new FetchScheduler(reader, log, losses);
    rescue = new FetchScheduler(reader, log, losses);
    late = new FetchScheduler(reader, log, losses);
  }

  /** Asks the log whatever is due, and says when something next will be. */
  public long ask(long nowMs) {
    edges.attempt(nowMs);
    long liveMs = serve(reader.liveToRead(nowMs), live, nowMs);
    List<Cursor> rescuing = reader.rescuesToRead(nowMs);
    long rescueMs = serve(rescuing, rescue, nowMs);
    List<Cursor> behind = reader.lateToRead(nowMs);
    long lateMs = serve(behind, late, nowMs);
    unhurried = reader.decodesAll() && live.isUnhurried() && rescuing.isEmpty() && behind.isEmpty();
    return Math.min(liveMs, Math.min(rescueMs, lateMs));
  }

  private long serve(List<Cursor> cursors, FetchScheduler scheduler, long nowMs) {
    if (cursors.isEmpty()) {
      return Long.MAX_VALUE;
    }
    proofs.attempt(cursors, nowMs);
    return scheduler.ask(cursors, nowMs);
  }

  /** Whether there is so little to read, and so long until a close, that no fetch is urgent. */
  public boolean isUnhurried() {
    return unhurried;
  }

  /** Whether anything has been fetched and not yet scanned. */
  public boolean hasArrivals() {
    return live.hasArrivals() || rescue.hasArrivals() || late.hasArrivals();
  }

  /** See {@link FetchScheduler#scan}. */
  public void scan(Runnable meanwhile) {
    live.scan(meanwhile, LONGEST_SCAN_MS);
    rescue.scan(meanwhile, LONGEST_SCAN_MS);
    late.scan(meanwhile, LONGEST_LATE_SCAN_MS);
  }
}
