package dev.weir.tools.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.log.KafkaInternalRules;

/** Each stratum's key, and the partition to which a stock producer would hash it. */
final class StratumKeys {

  private static final int STRATA_PER_CAMPAIGN = 2 * GeneratedAdEvent.REGIONS.size();

  private final BaseLoad load;
  private final byte[][] keys;
  private final int[] partitions;

  StratumKeys(BaseLoad load) {
    this.load = load;
    keys = new byte[load.campaigns() * STRATA_PER_CAMPAIGN][];
    partitions = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = spell(i / STRATA_PER_CAMPAIGN, i % STRATA_PER_CAMPAIGN / 2, i % 2 == 1);
      partitions[i] = hash(keys[i]);
    }
  }

  byte[] of(GeneratedAdEvent event) {
    return isLasting(event) ? keys[slot(event)] : spell(event.campaign, event.region, event.click);
  }

  int partitionOf(GeneratedAdEvent event) {
    return isLasting(event) ? partitions[slot(event)] : hash(of(event));
  }

  private boolean isLasting(GeneratedAdEvent event) {
    return event.campaign < load.campaigns();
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
