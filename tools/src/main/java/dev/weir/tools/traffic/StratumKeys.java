package dev.weir.tools.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.log.KafkaInternalRules;

/** Each stratum's key, and the partition to which a stock producer would hash it. */
final class StratumKeys {

  private static final int STRATA_PER_CAMPAIGN = 2 * GeneratedAdEvent.REGIONS.size();

  /** The keys of the others are spelled for each event. */
  private static final int MOST_CAMPAIGNS = 10_000;

  private final BaseLoad load;
  private final byte[][] keys;
  private final int[] partitions;

  StratumKeys(BaseLoad load) {
    this.load = load;
    keys = new byte[Math.min(load.campaigns(), MOST_CAMPAIGNS) * STRATA_PER_CAMPAIGN][];
    partitions = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = spell(i / STRATA_PER_CAMPAIGN, i % STRATA_PER_CAMPAIGN / 2, i % 2 == 1);
      partitions[i] = hash(keys[i]);
    }
  }

  byte[] of(GeneratedAdEvent event) {
    return isKept(event) ? keys[slot(event)] : spell(event.campaign, event.region, event.click);
  }

  int partitionOf(GeneratedAdEvent event) {
    return isKept(event) ? partitions[slot(event)] : hash(of(event));
  }

  private boolean isKept(GeneratedAdEvent event) {
    return event.campaign < keys.length / STRATA_PER_CAMPAIGN;
  }

  private int hash(byte[] key) {
    return KafkaInternalRules.partitionOfKey(key, load.partitions());
  }

  private static int slot(GeneratedAdEvent event) {
    return (int) event.campaign * STRATA_PER_CAMPAIGN + 2 * event.region + (event.click ? 1 : 0);
  }

  private static byte[] spell(long campaign, int region, boolean click) {
    String type = click ? "click" : "impression";
    return (GeneratedAdEvent.campaignId(campaign)
            + '|'
            + GeneratedAdEvent.REGIONS.get(region)
            + '|'
            + type)
        .getBytes(UTF_8);
  }
}
