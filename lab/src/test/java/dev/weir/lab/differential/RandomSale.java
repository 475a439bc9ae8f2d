package dev.weir.lab.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * A random event. Shops differ in size, and sales that come late are dearer, so a sale that is put
 * in the wrong window or group shows.
 *
 * @param soldMs the event's own time, or null
 * @param arrivedMs by the log's clock
 */
public record RandomSale(
    String shop,
    String region,
    boolean paid,
    int qty,
    BigDecimal price,
    int delta,
    Integer tip,
    Long soldMs,
    long arrivedMs) {

  static final int SHOPS = 8;

  /** Null, and times from clocks that were never set, count in seconds, or are far ahead. */
  private static final List<Long> WILD_TIMES =
      Arrays.asList(null, 0L, 1_800_000_000L, -62_135_596_800_000L, 253_402_300_799_999L);

  /** A sale that is sent at some time. */
  public static RandomSale random(Random random, long nowMs) {
    Long soldMs = time(random, nowMs);
    double dearness = soldMs != null && soldMs < nowMs - 3000 ? 7.5 : 7;
    long cents = Math.min(50_000, (long) Math.exp(dearness + random.nextGaussian()));
    return new RandomSale(
        "s" + (int) (SHOPS * Math.pow(random.nextDouble(), 2.5)),
        random.nextInt(3) == 0 ? "north" : "south",
        random.nextInt(4) > 0,
        random.nextInt(10),
        BigDecimal.valueOf(cents, 2),
        random.nextInt(41) - 19,
        random.nextInt(3) == 0 ? Integer.valueOf(random.nextInt(500)) : null,
        soldMs,
        nowMs);
  }

  private static Long time(Random random, long nowMs) {
    int kind = random.nextInt(100);
    if (kind < 3) {
      return WILD_TIMES.get(random.nextInt(WILD_TIMES.size()));
    }
    long timeMs =
        nowMs
            + (kind < 8
                ? random.nextInt(14_000)
                : kind < 25 ? -random.nextInt(25_000) : -random.nextInt(800));
    // Mistakes hide at the edges of windows.
    return random.nextInt(10) == 0 ? timeMs / 1000 * 1000 - random.nextInt(2) : timeMs;
  }

  /** The same sale, as the log stamped it. */
  public RandomSale arrivedAt(long stampMs) {
    return new RandomSale(shop, region, paid, qty, price, delta, tip, soldMs, stampMs);
  }

  /** The same sale with a quantity that the job does not allow. */
  RandomSale invalid() {
    return new RandomSale(shop, region, paid, -1, price, delta, tip, soldMs, arrivedMs);
  }

  public byte[] key() {
    return (shop + "|" + region).getBytes(UTF_8);
  }

  public byte[] value() {
    return ("{\"shop\":\""
            + shop
            + "\",\"region\":\""
            + region
            + "\",\"paid\":"
            + paid
            + ",\"qty\":"
            + qty
            + ",\"price\":"
            + price
            + ",\"delta\":"
            + delta
            + ",\"tip\":"
            + tip
            + ",\"sold\":"
            + soldMs
            + "}")
        .getBytes(UTF_8);
  }

  String csv() {
    return shop + "," + region + "," + paid + "," + qty + "," + price + "," + delta + "," + tip
        + "," + soldMs + "," + arrivedMs;
  }
}
