package dev.weir.core.help;

import dev.weir.core.help.HelpOrders.Order;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The form in which {@link HelpOrders} travel. A large cluster has hundreds of tasks, and new
 * orders for each that begins or ends, and every node fetches them all. So long orders are sent as
 * changes to the last, and whole only every few seconds, for a node that has started or missed one.
 */
public final class OrderChanges {
  private static final int VERSION = 501;

  /** Orders with no more tasks than this are always sent whole. */
  private static final int FEW_TASKS = 16;

  static final long WHOLE_EVERY_MS = 2000;

  /** Planners write by turns, and one may be this many records behind another. */
  private static final int BASES_KEPT = 64;

  private OrderChanges() {}

  /** Two planners may make different orders at the same time, so a base is named by its bytes. */
  private record Base(HelpOrders orders, int hash) {
    static Base of(HelpOrders orders) {
      return new Base(orders, Arrays.hashCode(orders.toBytes()));
    }

    Base changed(
        long madeMs,
        boolean hasRoom,
        long skippedWindowMs,
        List<Integer> removed,
        List<Order> added) {
      Set<Integer> gone = new HashSet<>(removed);
      List<Order> all = new ArrayList<>();
      IntStream.range(0, orders.orders().size())
          .filter(index -> !gone.contains(index))
          .forEach(index -> all.add(orders.orders().get(index)));
      all.addAll(added);
      return of(new HelpOrders(madeMs, hasRoom, skippedWindowMs, all));
    }
  }

  /** A planner's end. One thread owns an instance. */
  public static final class Writer {
    private Base last;
    private long wholeMs;
    private boolean hasSentChanges;

    public byte[] write(HelpOrders next, long nowMs) {
      if (last == null || next.orders().size() <= FEW_TASKS || isWholeDue(nowMs)) {
        return whole(next, nowMs);
      }
      List<Order> before = last.orders.orders();
      Set<Order> kept = new HashSet<>(next.orders());
      List<Integer> removed =
          IntStream.range(0, before.size())
              .filter(i -> !kept.contains(before.get(i)))
              .boxed()
              .toList();
      Set<Order> known = new HashSet<>(before);
      List<Order> added = next.orders().stream().filter(order -> !known.contains(order)).toList();
      WireWriter out =
          new WireWriter().number(VERSION).number(last.orders.madeMs()).word(last.hash);
      out.number(next.madeMs()).flag(next.hasRoom()).number(next.skippedWindowMs());
      out.list(removed, (index, to) -> to.number(index)).list(added, Order::write);
      last = last.changed(next.madeMs(), next.hasRoom(), next.skippedWindowMs(), removed, added);
      hasSentChanges = true;
      return out.seal();
    }

    /**
     * Its last orders once more, if they have gone only as changes, and it is time. Those that
     * another planner has replaced are not, since very old orders pass for new.
     */
    public Optional<byte[]> repeat(HelpOrders followed, long nowMs) {
      return hasSentChanges && isWholeDue(nowMs) && followed.madeMs() <= last.orders.madeMs()
          ? Optional.of(whole(last.orders, nowMs))
          : Optional.empty();
    }

    private boolean isWholeDue(long nowMs) {
      return Math.abs(nowMs - wholeMs) >= WHOLE_EVERY_MS;
    }

    private byte[] whole(HelpOrders orders, long nowMs) {
      last = Base.of(orders);
      wholeMs = nowMs;
      hasSentChanges = false;
      return orders.toBytes();
    }
  }

  /** A follower's end, for the records of all planners. One thread owns an instance. */
  public static final class Reader {
    private final ArrayDeque<Base> bases = new ArrayDeque<>();

    /** Empty for any other record, and for changes to orders that it has not seen. */
    public Optional<HelpOrders> read(byte[] record) {
      Optional<Base> read =
          HelpOrders.parse(record)
              .map(Base::of)
              .or(
                  () ->
                      WireReader.parse(record, in -> in.number() == VERSION ? changed(in) : null));
      read.ifPresent(bases::push);
      if (bases.size() > BASES_KEPT) {
        bases.removeLast();
      }
      return read.map(Base::orders);
    }

    private Base changed(WireReader in) {
      long madeMs = in.number();
      long hash = in.word();
      return bases.stream()
          .filter(base -> base.orders.madeMs() == madeMs && base.hash == hash)
          .findFirst()
          .map(
              base ->
                  base.changed(
                      in.number(),
                      in.flag(),
                      in.number(),
                      in.list(WireReader::integer),
                      in.list(Order::read)))
          .orElse(null);
    }
  }
}
