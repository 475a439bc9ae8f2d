package dev.weir.core.merge;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.aggregate.GroupSketches;
import dev.weir.core.job.Query;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * One query's sketches in one shard's window, and what they have lost for want of room.
 *
 * <p>A group that is evicted may come back without its past. So its count of events is left in a
 * table that keeps the largest for each hash, and a group that comes later may lack what it finds
 * there.
 */
final class QuerySketches {

  /** With as many groups evicted as were ever held, about 12% of newcomers are taken for one. */
  private static final int SLOTS_PER_GROUP = 8;

  private static final int FEWEST_SLOTS = 1024;

  final GroupSketches held;

  /** By hash. Empty until a group is evicted. */
  private float[] evictedEvents = {};

  /** By group, for those that the last eviction kept: the events that it may lack. */
  private double[] lacking = {};

  QuerySketches(Query query) {
    held = new GroupSketches(query);
  }

  /** Keeps as many of the groups with the most events as fit. Of equal ones, the older stays. */
  void shrinkTo(long mostBytes) {
    long[] order = new long[held.size()];
    Arrays.setAll(
        order, n -> (long) -Float.floatToIntBits((float) held.events(n)) << Integer.SIZE | n);
    Arrays.sort(order);
    BitSet wanted = new BitSet();
    long leftBytes = mostBytes;
    for (int rank = 0; rank < order.length && leftBytes >= 0; rank++) {
      leftBytes -= held.bytesOf((int) order[rank]);
      wanted.set((int) order[rank], leftBytes >= 0);
    }
    if (evictedEvents.length == 0) {
      evictedEvents = new float[Math.max(FEWEST_SLOTS, SLOTS_PER_GROUP * held.size())];
    }
    GroupNames names = held.groups().names();
    double[] lacks = new double[held.size()];
    Arrays.setAll(lacks, n -> mayLack(n, names.buffer(), names.start(n), names.length(n)));
    for (int n = wanted.nextClearBit(0); n < lacks.length; n = wanted.nextClearBit(n + 1)) {
      int slot = slotOf(names.buffer(), names.start(n), names.length(n));
      float events = Math.nextUp((float) ((double) held.events(n) + lacks[n]));
      evictedEvents[slot] = Math.max(evictedEvents[slot], events);
    }
    lacking = IntStream.of(held.retain(wanted::get)).mapToDouble(n -> lacks[n]).toArray();
  }

  /**
   * The most events that were read of a group and are not in its sketches.
   *
   * @param group its number, or {@link GroupDictionary#ABSENT}
   */
  double mayLack(int group, byte[] name, int start, int length) {
    if (group != GroupDictionary.ABSENT && group < lacking.length) {
      return lacking[group];
    }
    return evictedEvents.length == 0 ? 0 : evictedEvents[slotOf(name, start, length)];
  }

  private int slotOf(byte[] name, int start, int length) {
    return Math.floorMod(
        Hashing.komihash5_0().hashBytesToLong(name, start, length), evictedEvents.length);
  }
}
