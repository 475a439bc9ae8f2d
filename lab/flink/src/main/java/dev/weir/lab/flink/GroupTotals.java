package dev.weir.lab.flink;

import org.apache.flink.api.common.functions.AggregateFunction;

/** One group's sums over a window, or over a part of it. A POJO, like {@link FlinkAdEvent}. */
public final class GroupTotals {

  public String groupKey = CampaignRegionKey.NONE;
  public long spend;
  public long impressions;
  public long clicks;
  public long events;
  public long invalid;

  GroupTotals add(FlinkAdEvent event) {
    groupKey = event.groupKey;
    spend += event.costMicros;
    impressions += event.kind == FlinkAdEvent.IMPRESSION ? 1 : 0;
    clicks += event.kind == FlinkAdEvent.CLICK ? 1 : 0;
    events += event.kind == FlinkAdEvent.TICK ? 0 : 1;
    invalid += event.invalid ? 1 : 0;
    return this;
  }

  GroupTotals add(GroupTotals other) {
    groupKey = other.groupKey;
    spend += other.spend;
    impressions += other.impressions;
    clicks += other.clicks;
    events += other.events;
    invalid += other.invalid;
    return this;
  }

  /** Adds events up as they arrive, so that a window holds no events. */
  static final class Sum implements AggregateFunction<FlinkAdEvent, GroupTotals, GroupTotals> {
    private static final long serialVersionUID = 1;

    @Override
    public GroupTotals createAccumulator() {
      return new GroupTotals();
    }

    @Override
    public GroupTotals add(FlinkAdEvent event, GroupTotals totals) {
      return totals.add(event);
    }

    @Override
    public GroupTotals getResult(GroupTotals totals) {
      return totals;
    }

    @Override
    public GroupTotals merge(GroupTotals left, GroupTotals right) {
      return left.add(right);
    }
  }
}
