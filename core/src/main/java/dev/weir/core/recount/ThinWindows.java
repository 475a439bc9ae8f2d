package dev.weir.core.recount;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The windows of which under half was read, thinnest first. They hold most of a total's width.
 *
 * <p>With a share p of N events read, a window's variance grows with N(1 - p)/p, and its recount
 * costs N. So the lowest p narrows totals most for each second of CPU. Shares within a factor of
 * two count as equal, and then the oldest goes first, since its input will expire first.
 *
 * <p>It only sets an order, so losing it does no harm. One thread owns an instance.
 */
public final class ThinWindows {

  private static final int VERSION = 1;

  /** Small enough to be saved with every recount. Those that would go last are forgotten. */
  private static final int MOST_WINDOWS = 10_000;

  private static final int HALVINGS_IF_VERY_THIN = 3;

  /** For each window, how often its events can be halved and still be as many as were read. */
  private final NavigableMap<Long, Integer> halvings = new TreeMap<>();

  private final NavigableSet<Long> order =
      new TreeSet<>(
          Comparator.<Long>comparingInt(windowMs -> -halvings.get(windowMs))
              .thenComparing(Comparator.naturalOrder()));

  /** Takes what one shard's result says of a window. The thinnest of them counts. */
  void saw(long windowMs, long events, long unopened) {
    long ratio = events / Math.max(1, events - unopened);
    if (ratio >= 2) {
      put(windowMs, Long.SIZE - 1 - Long.numberOfLeadingZeros(ratio));
    }
  }

  private void put(long windowMs, int seen) {
    int most = Math.max(seen, halvings.getOrDefault(windowMs, 0));
    remove(windowMs);
    halvings.put(windowMs, most);
    order.add(windowMs);
    if (order.size() > MOST_WINDOWS) {
      remove(order.last());
    }
  }

  void remove(long windowMs) {
    if (halvings.containsKey(windowMs)) {
      order.remove(windowMs);
      halvings.remove(windowMs);
    }
  }

  RecountUrgency urgency(long windowMs) {
    int times = halvings.getOrDefault(windowMs, 0);
    if (times >= HALVINGS_IF_VERY_THIN) {
      return RecountUrgency.VERY_THIN;
    }
    return times > 0 ? RecountUrgency.THIN : RecountUrgency.ORDINARY;
  }

  Stream<Long> thinnestFirst() {
    return order.stream();
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(halvings.size());
    long previousMs = 0;
    for (var each : halvings.entrySet()) {
      out.number(each.getKey() - previousMs).number(each.getValue());
      previousMs = each.getKey();
    }
    return out.seal();
  }

  public static Optional<ThinWindows> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static ThinWindows read(WireReader in) {
    ThinWindows thin = new ThinWindows();
    long windowMs = 0;
    for (int left = in.count(); left > 0; left--) {
      windowMs += in.number();
      thin.put(windowMs, in.integer());
    }
    return thin;
  }
}
