package dev.weir.lab.flink;

import org.apache.flink.api.common.functions.AggregateFunction;

/** One group's sums over a window, or over a part of it. A POJO, like {@link AdEvent}. */
public final class Totals {

  public String groupKey = Group.NONE;
  public long spend;
  public long impressions;
  public long clicks;
  public long events;
  public long invalid;

  Totals add(AdEvent event) {
    groupKey = event.groupKey;
    spend += event.costMicros;
    impressions += event.kind == AdEvent.IMPRESSION ? 1 : 0;
    clicks += event.kind == AdEvent.CLICK ? 1 : 0;
    events += event.kind == AdEvent.TICK ? 0 : 1;
    invalid += event.invalid ? 1 : 0;
    return this;
  }

  Totals add(Totals other) {
    groupKey = other.groupKey;
    spend += other.spend;
    impressions += other.impressions;
    clicks += other.clicks;
    events += other.events;
    invalid += other.invalid;
    return this;
  }

  /** Adds events up as they arrive, so that a window holds no events. */
  static final class Sum implements AggregateFunction<AdEvent, Totals, Totals> {
    private static final long serialVersionUID = 1;

    @Override
    public Totals createAccumulator() {
      return new Totals();
    }

    @Override
    public Totals add(AdEvent event, Totals totals) {
      return totals.add(event);
    }

    @Override
    public Totals getResult(Totals totals) {
      return totals;
    }

    @Override
    public Totals merge(Totals left, Totals right) {
      return left.add(right);
    }
  }
}
