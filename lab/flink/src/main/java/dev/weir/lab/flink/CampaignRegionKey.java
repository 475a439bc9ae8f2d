package dev.weir.lab.flink;

/** A campaign and a region in one string, which is the cheapest key for Flink to hash and ship. */
record CampaignRegionKey(String campaign, String region) {

  /** The key of events that count for no group. */
  static final String NONE = "";

  /** Usually {@code campaign|region}. Names that hold a bar get a length in front instead. */
  String key() {
    boolean plain = campaign.indexOf('|') < 0 && region.indexOf('|') < 0;
    return plain ? campaign + '|' + region : "|" + campaign.length() + '|' + campaign + region;
  }

  static CampaignRegionKey of(String key) {
    int bar = key.indexOf('|', 1);
    if (key.charAt(0) != '|') {
      return new CampaignRegionKey(key.substring(0, bar), key.substring(bar + 1));
    }
    int regionStart = bar + 1 + Integer.parseInt(key, 1, bar, 10);
    return new CampaignRegionKey(key.substring(bar + 1, regionStart), key.substring(regionStart));
  }
}
