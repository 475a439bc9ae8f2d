package dev.weir.lab.sim.model;

import dev.weir.tools.traffic.GeneratedAdEvent;

/** An event in one word. Its low four bytes are the stratum, and so serve as the key. */
public final class PackedEvent {

  static final int KEY_BYTES = 4;

  /** The value is not valid. The cost is then what a peek finds, and nothing is spent. */
  public static final long INVALID = 1L << 32;

  static final long UNKEYED = 1L << 33;

  /** A peek finds a size above the cost, which is taken to be the cap. */
  static final long VAGUE = 1L << 34;

  /** A peek cannot find the stratum. */
  static final long OPAQUE = 1L << 35;

  private static final int CAMPAIGN_MASK = (1 << 28) - 1;
  private static final int DEVICE_SHIFT = 36;
  private static final int COST_SHIFT = 39;

  private PackedEvent() {}

  static long of(GeneratedAdEvent event) {
    long stratum =
        (event.campaign() & CAMPAIGN_MASK) << 4
            | (long) event.region() << 1
            | (event.click() ? 1 : 0);
    long flags = (event.valid() ? 0 : INVALID) | (event.keyed() ? 0 : UNKEYED);
    return withCost(stratum | flags | (long) event.device() << DEVICE_SHIFT, event.costMicros());
  }

  public static int campaign(long event) {
    return (int) (event >>> 4) & CAMPAIGN_MASK;
  }

  public static int region(long event) {
    return (int) (event >>> 1) & 7;
  }

  static int type(long event) {
    return (int) event & 1;
  }

  static int device(long event) {
    return (int) (event >>> DEVICE_SHIFT) & 7;
  }

  public static long cost(long event) {
    return event >>> COST_SHIFT;
  }

  public static long withCost(long event, long cost) {
    return (event & ((1L << COST_SHIFT) - 1)) | cost << COST_SHIFT;
  }

  public static long asClick(long event) {
    return event | 1;
  }

  public static long withGroup(long event, long campaign, long region) {
    return (event & ~0xFFFF_FFFEL) | campaign << 4 | region << 1;
  }

  static boolean is(long event, long flag) {
    return (event & flag) != 0;
  }
}
