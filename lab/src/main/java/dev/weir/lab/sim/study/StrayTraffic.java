package dev.weir.lab.sim.study;

import dev.weir.lab.sim.model.PackedEvent;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Hashed keys in four partitions, and a second producer that does not follow them. One campaign
 * fills the hot partition, and the others are divided between the rest.
 *
 * @param batchEvents what the first producer puts in each batch of a partition that is not hot
 * @param calm the windows that are read in full before the burst
 * @param keep by partition, in the burst
 */
record StrayTraffic(
    String name,
    int campaigns,
    int batchEvents,
    int calm,
    IntToDoubleFunction keep,
    Strays strays) {

  static final int PARTITIONS = 4;
  private static final int HOT_BATCH_EVENTS = 200;
  private static final long PRICE = 1000;
  private static final long DEAR = 200 * PRICE;

  /** What the second producer adds to a batch. */
  interface Strays {
    LongStream in(Batch batch);
  }

  /** One of a partition's 200 batches in a window. Calm windows have negative numbers. */
  record Batch(SplittableRandom random, int campaigns, int partition, int window, int number) {

    boolean isHot() {
      return partition == 0;
    }

    boolean isHot(double chance) {
      return isHot() && random.nextDouble() < chance;
    }

    boolean isFlush() {
      return isHot() && number == 20;
    }

    /** Events of any of the first few small campaigns. */
    LongStream ofFirst(int few, int events, long price) {
      return times(events, () -> event(1 + random.nextInt(few), price));
    }

    LongStream ofAny(int events, long price) {
      return ofFirst(campaigns, events, price);
    }

    LongStream run(int events) {
      int campaign = 1 + random.nextInt(campaigns);
      return times(events, () -> event(campaign, PRICE));
    }

    /** Events of the campaigns that live in a partition. */
    LongStream livingIn(int home, int events) {
      int each = campaigns / (PARTITIONS - 1);
      return times(
          events, () -> event(home == 0 ? 0 : 1 + (home - 1) * each + random.nextInt(each), PRICE));
    }

    private long event(int campaign, long price) {
      long cost = price / 2 + random.nextLong(price);
      return PackedEvent.withGroup(PackedEvent.withCost(0, cost), campaign, 0);
    }

    private static LongStream times(int events, LongSupplier each) {
      return LongStream.range(0, events).map(any -> each.getAsLong());
    }
  }

  long[] events(Batch at) {
    LongStream keyed = at.livingIn(at.partition(), at.isHot() ? HOT_BATCH_EVENTS : batchEvents);
    LongStream others = strays.in(at);
    // A cell takes the partition of its first event for its home, so either may come first.
    return (at.random().nextBoolean()
            ? LongStream.concat(keyed, others)
            : LongStream.concat(others, keyed))
        .toArray();
  }

  static List<StrayTraffic> all() {
    return List.of(
        few("none", 100, 4, 0.1, at -> LongStream.empty()),
        // Every group's errors need a little more than the target, so only the lucky could meet it.
        new StrayTraffic("near-the-target", 120, 1000, 1, p -> 0.88, at -> LongStream.empty()),
        few("dear", 100, 4, 0.1, at -> dear(at, at.isHot(0.05))),
        few("dear-from-the-burst", 100, 4, 0.1, at -> dear(at, at.window() >= 0 && at.isHot(0.05))),
        many("dear-in-600-groups", 0.1, at -> dear(at, at.window() >= 0 && at.isHot(0.4))),
        many("dear-and-thinly-read", 0.04, at -> dear(at, at.window() >= 0 && at.isHot(0.25))),
        many("dear-and-rare", 0.1, at -> dear(at, at.window() >= 0 && at.isHot(0.05))),
        few(
            "dear-beside-steady",
            100,
            8,
            0.2,
            at -> at.isHot(0.03) ? dear(at, true) : at.ofAny(1, PRICE)),
        few("runs-of-5", 100, 4, 0.1, at -> at.run(at.isHot(0.025) ? 5 : 0)),
        few("runs-of-50", 100, 4, 0.1, at -> at.run(at.isHot(0.025) ? 50 : 0)),
        few("runs-that-outnumber", 2, 8, 0.2, at -> at.run(at.isHot(0.03) ? 400 : 0)),
        few(
            "one-old-run",
            100,
            30,
            0.2,
            at -> at.run(at.isFlush() && at.window() == -30 ? 500 : 0)),
        few("steady-in-one-group", 100, 6, 0.2, at -> at.ofFirst(1, at.isHot() ? 2 : 0, PRICE)),
        few("steady-in-all", 100, 6, 0.5, at -> at.ofAny(3, PRICE)),
        few(
            "two-partitioners",
            100,
            6,
            0.2,
            at -> at.livingIn((at.partition() + 1) % PARTITIONS, 60)),
        few("flush-of-a-tenth", 20, 8, 0.2, at -> at.ofAny(at.isFlush() ? 1200 : 0, PRICE)),
        few("flush-of-tiny-groups", 2, 8, 0.2, at -> at.ofFirst(7, at.isFlush() ? 280 : 0, PRICE)),
        few("flush-of-5-groups", 25, 40, 0.2, at -> at.ofFirst(5, at.isFlush() ? 2000 : 0, PRICE)),
        few(
            "flush-beside-steady",
            20,
            8,
            0.2,
            at -> at.ofAny(at.isFlush() ? 600 : at.isHot() ? 3 : 0, PRICE)),
        few("flush-of-dear", 100, 8, 0.2, at -> at.ofAny(at.isFlush() ? 300 : 0, 20 * PRICE)),
        few(
            "flush-each-minute",
            100,
            20,
            0.2,
            at -> at.ofAny(at.isFlush() && at.window() % 6 == 0 ? 600 : 0, PRICE)),
        few(
            "flush-of-any-size",
            20,
            8,
            0.2,
            at -> at.ofAny(at.isFlush() ? (int) (300 * at.random().nextExponential()) : 0, PRICE)),
        new StrayTraffic(
            "flush-with-all-skipping",
            30,
            100,
            8,
            p -> p == 0 ? 0.1 : 0.9,
            at -> at.ofFirst(5, at.isFlush() ? 600 : 0, PRICE)));
  }

  private static LongStream dear(Batch at, boolean comes) {
    return at.ofAny(comes ? 1 : 0, DEAR);
  }

  private static StrayTraffic few(String name, int events, int calm, double keep, Strays strays) {
    return new StrayTraffic(name, 30, events, calm, p -> p == 0 ? keep : 1, strays);
  }

  private static StrayTraffic many(String name, double keep, Strays strays) {
    return new StrayTraffic(name, 600, 1000, 4, p -> p == 0 ? keep : 1, strays);
  }
}
