package dev.weir.tools.traffic;

/**
 * The size of the traffic outside bursts. The big campaigns share 60% of it evenly, and the small
 * ones the rest.
 */
public record BaseLoad(
    double eventsPerSecond, int bigCampaigns, int smallCampaigns, int partitions) {

  static final double BIG_SHARE = 0.6;

  private static final int SMALL_PER_BIG = 40;

  /**
   * The reference load. Rate, campaigns and partitions scale together, so that a small campaign
   * sends 4,000 events a second at any scale. There is always at least one of everything.
   */
  public static BaseLoad reference(double scale) {
    return new BaseLoad(
        8_000_000 * scale,
        atLeastOne(20 * scale),
        atLeastOne(800 * scale),
        atLeastOne(400 * scale));
  }

  public BaseLoad withRate(double eventsPerSecond) {
    return new BaseLoad(eventsPerSecond, bigCampaigns, smallCampaigns, partitions);
  }

  public BaseLoad withCampaigns(int campaigns) {
    int big = atLeastOne(campaigns / (SMALL_PER_BIG + 1.0));
    return new BaseLoad(eventsPerSecond, big, campaigns - big, partitions);
  }

  public BaseLoad withPartitions(int partitions) {
    return new BaseLoad(eventsPerSecond, bigCampaigns, smallCampaigns, partitions);
  }

  public int campaigns() {
    return bigCampaigns + smallCampaigns;
  }

  private static int atLeastOne(double count) {
    return (int) Math.max(1, Math.round(count));
  }
}
