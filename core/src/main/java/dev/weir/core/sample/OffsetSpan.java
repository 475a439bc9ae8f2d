package dev.weir.core.sample;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * The offsets [from, to) of one partition that a partial accounts for, by reading or by skipping
 * them. They are all in the partial's window.
 *
 * @param opens whether {@code from} is the window's first offset
 * @param closes whether {@code to} is proven to be the window's end
 * @param lossy whether an unknown number of the window's events were gone before they were read
 * @param followsDeleted whether it opens at the log's start, so that the deleted records before it
 *     may have been in the window
 */
public record OffsetSpan(
    int partition,
    long from,
    long to,
    boolean opens,
    boolean closes,
    boolean lossy,
    boolean followsDeleted) {

  // How a loss is written. Older mergers take any number but 0 for one.
  private static final int LOSSY = 1;
  private static final int FOLLOWS_DELETED = 2;

  /** One that follows no deleted records. */
  public OffsetSpan(
      int partition, long from, long to, boolean opens, boolean closes, boolean lossy) {
    this(partition, from, to, opens, closes, lossy, false);
  }

  public long length() {
    return to - from;
  }

  /**
   * Whether this span reports that the log lost the window's input, which overrides what other
   * spans say.
   */
  public boolean voidsWindow() {
    return lossy && opens && closes && from == to;
  }

  void write(WireWriter out) {
    out.number(partition).number(from).number(to).flag(opens).flag(closes);
    out.number(lossy ? LOSSY : followsDeleted ? FOLLOWS_DELETED : 0);
  }

  static OffsetSpan read(WireReader in) {
    int partition = in.integer();
    long from = in.number();
    long to = in.number();
    boolean opens = in.flag();
    boolean closes = in.flag();
    long loss = in.number();
    boolean followsDeleted = loss == FOLLOWS_DELETED;
    return new OffsetSpan(
        partition, from, to, opens, closes, loss != 0 && !followsDeleted, followsDeleted);
  }
}
