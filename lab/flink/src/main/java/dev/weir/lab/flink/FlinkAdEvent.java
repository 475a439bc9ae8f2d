package dev.weir.lab.flink;

/**
 * What the job needs of one event. It is mutable, with public fields, so that Flink can reuse it
 * and give it the POJO serializer.
 */
public final class FlinkAdEvent {

  static final byte IMPRESSION = 0;
  static final byte CLICK = 1;

  /** Invalid and without a key: an event of the window, but of no group. */
  static final byte UNKNOWN = 2;

  /** No event at all. One is sent for each window, so that an empty window gets its result. */
  static final byte TICK = 3;

  public String groupKey = CampaignRegionKey.NONE;
  public byte kind = TICK;
  public int costMicros;
  public boolean invalid;

  void set(String groupKey, byte kind, int costMicros, boolean invalid) {
    this.groupKey = groupKey;
    this.kind = kind;
    this.costMicros = costMicros;
    this.invalid = invalid;
  }
}
