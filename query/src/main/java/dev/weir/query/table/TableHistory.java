package dev.weir.query.table;

import dev.weir.query.table.TableStep.Chapter;
import dev.weir.query.table.TableStep.SourceReach;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What the {@linkplain TableStep steps} in one of Weir's own topics say of a followed table. It is
 * a pure function of that topic, so all who read it see the same rows in each pane.
 *
 * <p>Any node may write a step. Each names the one that it follows, and of two that follow the
 * same, the first counts. A <i>chapter</i> is a run of steps that states every row again among the
 * usual changes. Once it is whole, later panes need nothing before it, which bounds both the topic
 * and this memory.
 *
 * <p>One thread owns an instance, but any may call {@link #rowsAt}, {@link #settledMs} and {@link
 * #latest}.
 */
public final class TableHistory {

  /** It has a row from when a topic's last records were lost unread, until that is read again. */
  public static final String WITHDRAWAL_KEY = "\0weir: lost records";

  private record Whole(Chapter chapter, TableRows rows, long firstBytes, long sinceMs) {}

  /** It changes at once, so that no pane is looked for in a chapter that has ended before it. */
  private record View(Whole current, Whole previous, long settledMs) {}

  private final FollowedTable table;
  private final long startOffset;
  private final boolean staysInChapter;
  private volatile View view = new View(null, null, Long.MIN_VALUE);
  private long lastOffset = TableStep.NO_OFFSET;
  private volatile SourceReach source = SourceReach.NOTHING;
  private boolean hasEnded;
  private Consumer<RowChange> listener = change -> {};

  // The chapter that is not yet whole, if there is one.
  private TableRows growing;
  private long growingOffset;

  /**
   * For steps from an offset on, where a chapter begins or the first will.
   *
   * @param staysInChapter if true, it takes no step once another chapter is whole
   */
  public TableHistory(FollowedTable table, long startOffset, boolean staysInChapter) {
    this.table = table;
    this.startOffset = startOffset;
    this.staysInChapter = staysInChapter;
  }

  /** From now on it tells a listener of each change to its {@link #rows}, on its owner's thread. */
  public void reportTo(Consumer<RowChange> onChange) {
    listener = onChange;
  }

  public void take(long offset, TableStep step) {
    boolean counts = lastOffset == TableStep.NO_OFFSET ? step.begins() : step.after() == lastOffset;
    if (!counts || hasEnded) {
      return;
    }
    lastOffset = offset;
    source = step.source();
    Whole current = view.current;
    Whole previous = view.previous;
    if (step.begins() && (current == null || !staysInChapter)) {
      previous = null;
      growing = new TableRows(table);
      growingOffset = offset;
    }
    if (current != null) {
      current.rows.apply(step.changes(), listener);
    }
    if (growing != null) {
      growing.apply(step.changes(), current == null ? listener : change -> {});
    }
    if (step.completesFromMs() != TableStep.NEVER) {
      hasEnded = growing == null;
      if (!hasEnded) {
        previous = current;
        var chapter = new Chapter(growingOffset, step.completesFromMs());
        current = new Whole(chapter, growing, growing.usedBytes(), step.settledMs());
        growing = null;
      }
    }
    view = new View(current, previous, current == null ? Long.MIN_VALUE : step.settledMs());
  }

  /** Rows among which are a pane's, unless that is not settled or is in an earlier chapter. */
  public Optional<TableRows> rowsAt(long paneMs) {
    View seen = view;
    return Stream.of(seen.current, seen.previous)
        .filter(whole -> whole != null && whole.chapter.fromMs() <= paneMs)
        .filter(whole -> paneMs <= seen.settledMs)
        .findFirst()
        .map(Whole::rows);
  }

  /** See {@link TableStep#settledMs}. */
  public long settledMs() {
    return view.settledMs;
  }

  /** The rows of the latest whole chapter. */
  public Optional<TableRows> latest() {
    return Optional.ofNullable(view.current).map(Whole::rows);
  }

  /** The rows after every step, even while the first chapter is being written. */
  public TableRows rows() {
    return latest().orElseGet(() -> growing == null ? new TableRows(table) : growing);
  }

  /** What the next step is to say of the latest whole chapter. */
  public Chapter chapter() {
    return view.current == null ? new Chapter(startOffset, TableStep.NEVER) : view.current.chapter;
  }

  /** About when the latest whole chapter became so, or 0. */
  public long wholeSinceMs() {
    return view.current == null ? 0 : view.current.sinceMs;
  }

  public long lastOffset() {
    return lastOffset;
  }

  public SourceReach source() {
    return source;
  }

  /** Whether it stays in its chapter, and has come to the end of that. */
  public boolean hasEnded() {
    return hasEnded;
  }

  /** Whether the latest chapter has grown by half since it was whole, and by so much at least. */
  public boolean hasOutgrownChapter(long leastBytes) {
    Whole current = view.current;
    return current != null
        && current.rows.usedBytes() - current.firstBytes
            > Math.max(leastBytes, current.firstBytes / 2);
  }

  public void forgetPreviousChapter() {
    view = new View(view.current, null, view.settledMs);
  }

  /** The heap that it takes. */
  public long bytes() {
    return (growing == null ? 0 : growing.bytes())
        + Stream.of(view.current, view.previous)
            .mapToLong(whole -> whole == null ? 0 : whole.rows.bytes())
            .sum();
  }
}
