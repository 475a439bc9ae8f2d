package dev.weir.core.loss;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What mergers have left in the memory of the input's in-sync brokers. A broker that still has its
 * mark has not restarted, so any later process can vouch for a change of leader that nobody saw.
 *
 * @param fewestInSync the fewest in-sync replicas that any partition had
 */
public record BrokerMarks(Map<Integer, Mark> byBroker, int fewestInSync) {

  public static final BrokerMarks NONE = new BrokerMarks(Map.of(), 0);

  /** It shares a partition with {@link InputLoss} and {@link InputDoubt.Entry}. */
  private static final int VERSION = 201;

  /** A fetch session, and a time by which the broker had it. */
  public record Mark(int session, long madeMs) {}

  /**
   * Whether fewer brokers can have restarted since a time than held each of a partition's events.
   *
   * @param inSync the partition's in-sync replicas now
   * @param isFound whether a mark's broker still has it
   */
  public boolean showThatAReplicaStayedUp(
      long sinceMs, Collection<Integer> inSync, Predicate<Mark> isFound) {
    Set<Integer> mayHaveRestarted = new HashSet<>(inSync);
    byBroker.forEach(
        (broker, mark) -> {
          if (mark.madeMs <= sinceMs && isFound.test(mark)) {
            mayHaveRestarted.remove(broker);
          } else {
            mayHaveRestarted.add(broker);
          }
        });
    return mayHaveRestarted.size() < Math.min(fewestInSync, inSync.size());
  }

  /** Allows for a time that nobody watched, in which as few as these may have been in sync. */
  public BrokerMarks withAsFewAs(int inSync) {
    return new BrokerMarks(byBroker, Math.min(fewestInSync, inSync));
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION);
    out.list(
        List.copyOf(byBroker.entrySet()),
        (each, to) ->
            to.number(each.getKey())
                .number(Integer.toUnsignedLong(each.getValue().session))
                .number(each.getValue().madeMs));
    return out.number(fewestInSync).seal();
  }

  public static Optional<BrokerMarks> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static BrokerMarks read(WireReader in) {
    Map<Integer, Mark> marks = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      marks.put(in.integer(), new Mark((int) in.number(), in.number()));
    }
    return new BrokerMarks(marks, in.integer());
  }
}
