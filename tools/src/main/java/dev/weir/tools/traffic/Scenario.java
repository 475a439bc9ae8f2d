package dev.weir.tools.traffic;

import java.util.Locale;

/** One way in which traffic differs from the reference load. Scenarios can be combined. */
public enum Scenario {
  /** No difference: lognormal prices, keys hashed to partitions, and one fivefold step. */
  REFERENCE,

  /** No burst. */
  STEADY,
  /** Bursts rise and fall gradually. */
  RAMP,
  /** Three seconds of burst in every seven. */
  FLAPPING,
  /** Bursts are twentyfold. */
  SPIKE,
  /** Traffic stops when it would have burst. */
  SILENCE,

  /** Pareto prices of shape 1.3, cut off at the cap. */
  HEAVY_TAIL,
  /** 99% of events are free. */
  MOSTLY_ZERO,
  /** One event in 10,000 costs 450 times the median. */
  RARE_DEAR,
  /** Prices are at one end or the other of a power of two, the worst case for size classes. */
  TWO_PRICES,
  /** Prices rise with the rate, so the events that are shed are the dear ones. */
  PRICE_WITH_LOAD,
  /** Prices climb through each window and with the partition's number. */
  PRICE_BY_POSITION,

  /** Events come in runs of one group. */
  CLUMPED,
  /** Campaigns follow Zipf's law: the nth has about 1/n of the events that the first has. */
  ZIPF,
  /** A quarter of the small campaigns last seven seconds each, and begin and end mid-window. */
  CHURN,
  /** While the burst is due, one event in twenty belongs to a campaign that is never seen again. */
  FLOOD,

  /** Half of all events go to partition 0. */
  HOT_PARTITION,
  /** A third of the partitions get nothing. */
  IDLE_PARTITIONS,
  /** Events are keyed, but go to any partition. */
  SPREAD_KEYS,
  /** No event has a key. */
  NO_KEYS,
  /** Events are keyed by user, which says nothing of their group. */
  USER_KEYS,
  /** Half of the events have a key, and a few of those disagree with their value. */
  MIXED_KEYS,

  /** One event in a hundred has an {@link EventDefect}, and one in five hundred a malformed key. */
  BROKEN,
  /** A fifth of the dearest events are invalid, so that sizes mislead where they weigh most. */
  BROKEN_DEAR,
  /** A fifth of the events repeat the job's field names where they do not count. */
  DECOYS,
  /** A fifth of the events spell the job's fields with escapes or odd white space. */
  ESCAPES,
  /** Events are sent in transactions, a tenth of which are aborted. */
  TRANSACTIONAL;

  /** The name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
