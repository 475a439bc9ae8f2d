package dev.weir.core.sample;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * The offsets [from, to) of one partition and window that a partial accounts for.
 *
 * @param id tells apart partials that different readers made of the same offsets
 * @param opens whether {@code from} is the window's first offset
 * @param closes whether {@code to} is proven to be the window's end
 * @param lossy whether an unknown number of the window's events were gone before they were read
 */
public record Span(
    long id,
    long windowMs,
    int partition,
    long from,
    long to,
    boolean opens,
    boolean closes,
    boolean lossy) {

  /** Whether it says that nothing is known of the window, whatever other spans claim. */
  public boolean voidsWindow() {
    return lossy && opens && closes && from == to;
  }

  public void write(Out out) {
    out.word(id).number(windowMs).number(partition).number(from).number(to);
    out.flag(opens).flag(closes).flag(lossy);
  }

  public static Span read(In in) {
    return new Span(
        in.word(),
        in.number(),
        in.integer(),
        in.number(),
        in.number(),
        in.flag(),
        in.flag(),
        in.flag());
  }
}
