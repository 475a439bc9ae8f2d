package dev.weir.core.sample;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * The offsets [from, to) of one partition that a partial accounts for, by reading or by skipping
 * them. They are all in the partial's window.
 *
 * @param opens whether {@code from} is the window's first offset
 * @param closes whether {@code to} is proven to be the window's end
 * @param lossy whether an unknown number of the window's events were gone before they were read
 */
public record Span(
    int partition, long from, long to, boolean opens, boolean closes, boolean lossy) {

  public long length() {
    return to - from;
  }

  /** Whether it says that nothing is known of the window, whatever other spans claim. */
  public boolean voidsWindow() {
    return lossy && opens && closes && from == to;
  }

  void write(Out out) {
    out.number(partition).number(from).number(to).flag(opens).flag(closes).flag(lossy);
  }

  static Span read(In in) {
    return new Span(in.integer(), in.number(), in.number(), in.flag(), in.flag(), in.flag());
  }
}
