package dev.weir.core.sample;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Every decision behind a span's partials that did not follow from the seed and the log. With it, a
 * {@link Scanner} makes the same partials again, bit for bit.
 *
 * @param readFrom the first offset that was read; after the span's start only if input was lost
 * @param room how many strata there was room for
 * @param firstDraw the state of the draw of ranges at {@code readFrom}
 * @param budgets the budget in force from each offset on
 * @param reservoirs each reservoir's state when its stratum first appeared, in that order; empty if
 *     every event was decoded and valid
 * @param checksum of the partials, by which replay knows that the log still holds the same events
 */
@SuppressWarnings("ArrayRecordComponent") // Opaque bytes; trails are compared in their wire form.
public record Trail(
    Span span,
    long readFrom,
    int room,
    RangeDraw firstDraw,
    NavigableMap<Long, Budget> budgets,
    byte[] reservoirs,
    long checksum) {

  private static final int VERSION = 3;

  /** Offers a scanner the span's share of a block, cut where the reader's budget changed. */
  public void replay(Block block, Scanner scanner) {
    long until = Math.min(span.to(), block.nextOffset());
    long from = Math.max(readFrom, block.baseOffset());
    while (block.isSound() && from < until) {
      Long change = budgets.higherKey(from);
      long to = change == null ? until : Math.min(until, change);
      Map.Entry<Long, Budget> budget =
          budgets.floorEntry(from); // None only if the log has changed.
      scanner.offer(Slice.of(block, from, to), budget == null ? Budget.EXACT : budget.getValue());
      from = to;
    }
  }

  public byte[] toBytes() {
    Out out = new Out().number(VERSION);
    span.write(out);
    firstDraw.write(out.number(readFrom).number(room));
    out.number(budgets.size());
    budgets.forEach(
        (at, budget) ->
            out.number(at)
                .real(budget.blockKeep())
                .real(budget.effort())
                .number(budget.rangeOffsets()));
    return out.bytes(reservoirs).word(checksum).seal();
  }

  public static Optional<Trail> parse(byte[] bytes) {
    return In.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static Trail read(In in) {
    return new Trail(
        Span.read(in),
        in.number(),
        in.integer(),
        RangeDraw.read(in),
        budgets(in),
        in.bytes(),
        in.word());
  }

  private static NavigableMap<Long, Budget> budgets(In in) {
    NavigableMap<Long, Budget> budgets = new TreeMap<>();
    for (int left = in.integer(); left > 0; left--) {
      budgets.put(in.number(), new Budget(in.real(), in.real(), in.integer()));
    }
    return budgets;
  }
}
