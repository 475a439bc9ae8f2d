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
 */
public record OffsetSpan(
    int partition, long from, long to, boolean opens, boolean closes, boolean lossy) {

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
    out.number(partition).number(from).number(to).flag(opens).flag(closes).flag(lossy);
  }

  static OffsetSpan read(WireReader in) {
    return new OffsetSpan(in.integer(), in.number(), in.number(), in.flag(), in.flag(), in.flag());
  }
}
