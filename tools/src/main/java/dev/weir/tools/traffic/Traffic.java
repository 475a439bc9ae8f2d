package dev.weir.tools.traffic;

import static dev.weir.tools.traffic.Scenario.BROKEN;
import static dev.weir.tools.traffic.Scenario.BROKEN_DEAR;
import static dev.weir.tools.traffic.Scenario.CHURN;
import static dev.weir.tools.traffic.Scenario.CLUMPED;
import static dev.weir.tools.traffic.Scenario.DECOYS;
import static dev.weir.tools.traffic.Scenario.ESCAPES;
import static dev.weir.tools.traffic.Scenario.FLOOD;
import static dev.weir.tools.traffic.Scenario.HEAVY_TAIL;
import static dev.weir.tools.traffic.Scenario.HOT_PARTITION;
import static dev.weir.tools.traffic.Scenario.IDLE_PARTITIONS;
import static dev.weir.tools.traffic.Scenario.MIXED_KEYS;
import static dev.weir.tools.traffic.Scenario.MOSTLY_ZERO;
import static dev.weir.tools.traffic.Scenario.NO_KEYS;
import static dev.weir.tools.traffic.Scenario.PRICE_BY_POSITION;
import static dev.weir.tools.traffic.Scenario.PRICE_WITH_LOAD;
import static dev.weir.tools.traffic.Scenario.RARE_DEAR;
import static dev.weir.tools.traffic.Scenario.SPREAD_KEYS;
import static dev.weir.tools.traffic.Scenario.TRANSACTIONAL;
import static dev.weir.tools.traffic.Scenario.TWO_PRICES;
import static dev.weir.tools.traffic.Scenario.USER_KEYS;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.NormalDistribution;

/**
 * An endless, numbered sequence of events. Each is a pure function of the seed and its number, so
 * any number of threads and processes can share the sequence out and still send the same events.
 *
 * <p>The events of millisecond {@code t} are numbered from {@code eventsBefore(t)} up to {@code
 * eventsBefore(t + 1)}. An instance is immutable.
 */
public final class Traffic {

  /** With {@link Scenario#TRANSACTIONAL}, each stretch of this length is one transaction. */
  public static final long TRANSACTION_MS = 200;

  private static final double MEDIAN_MICROS = 2_000;
  private static final double DEAR_MICROS = 2.5 * MEDIAN_MICROS;
  private static final double[] LOGNORMAL = lognormalQuantiles(0.6, 4096);
  private static final int[] REGION_BY_PERCENT = byPercent(25, 20, 15, 12, 10, 8, 6, 4);
  private static final int[] DEVICE_BY_PERCENT = byPercent(55, 25, 10, 8, 2);
  private static final int CLUMP_EVENTS = 2_000;
  private static final long CHURN_MS = 7_000;
  private static final int LASTING_ZIPF_CAMPAIGNS = 20;
  private static final long FIRST_FLOOD_CAMPAIGN = 1_000_000_000;
  private static final EventDefect[] SMALL_DEFECTS =
      EnumSet.range(EventDefect.TRUNCATED, EventDefect.UNKNOWN_TYPE).toArray(EventDefect[]::new);
  private static final MisleadingEncoding[] DECOY_FORMS = {
    MisleadingEncoding.NESTED_DECOY,
    MisleadingEncoding.QUOTED_DECOY,
    MisleadingEncoding.REPEATED_NAME
  };
  private static final MisleadingEncoding[] ESCAPE_FORMS = {
    MisleadingEncoding.ESCAPED_NAME, MisleadingEncoding.ESCAPED_VALUE, MisleadingEncoding.SPACED
  };

  /** The independent random choices that make an event. */
  private enum Draw {
    CAMPAIGN,
    REGION,
    FLOODED,
    TYPE,
    PRICE,
    FREE,
    DEAR,
    DEVICE,
    PUBLISHER,
    KEY,
    PARTITION,
    HOT,
    BREAKAGE,
    DEFECT,
    DISGUISE,
    ABORT,
    NOISE;

    private final long salt = name().hashCode();
  }

  private final BaseLoad load;
  private final BurstSchedule bursts;
  private final EnumSet<Scenario> scenarios = EnumSet.noneOf(Scenario.class);
  private final Hasher64 hasher;
  private final StratumKeys keys;

  /** The scenarios that shape bursts have no effect here; {@link BurstSchedule#of} reads those. */
  public Traffic(BaseLoad load, BurstSchedule bursts, Set<Scenario> scenarios, long seed) {
    this.load = load;
    this.bursts = bursts;
    this.scenarios.addAll(scenarios);
    this.hasher = Hashing.komihash5_0(seed);
    this.keys = new StratumKeys(load);
  }

  public BaseLoad load() {
    return load;
  }

  public BurstSchedule bursts() {
    return bursts;
  }

  public boolean has(Scenario scenario) {
    return scenarios.contains(scenario);
  }

  /** How many events are due before a time, counted from the start of the traffic. */
  public long eventsBefore(long timeMs) {
    return (long) (load.eventsPerSecond() * bursts.equivalentMs(timeMs) / 1000);
  }

  /** Whether the events of a millisecond are in a transaction that is aborted. */
  public boolean isAborted(long timeMs) {
    return has(TRANSACTIONAL) && unit(Draw.ABORT, timeMs / TRANSACTION_MS) < 0.1;
  }

  /** Fills in the event with a given number, which is due at {@code timeMs}. */
  public void describe(long number, long timeMs, GeneratedAdEvent event) {
    describe(number, has(CLUMPED) ? number / CLUMP_EVENTS : number, timeMs, event);
  }

  /** The same, where all events that are given the same {@code clump} are of one group. */
  public void describe(long number, long clump, long timeMs, GeneratedAdEvent event) {
    event.timeMs = timeMs;
    chooseGroup(number, clump, event);
    event.click = unit(Draw.TYPE, number) < 0.01;
    event.device = DEVICE_BY_PERCENT[below(100, Draw.DEVICE, number)];
    double popularity = unit(Draw.PUBLISHER, number);
    event.publisher = (int) (popularity * popularity * GeneratedAdEvent.PUBLISHERS);
    event.key = key(number);
    event.partition = partition(number, event);
    event.costMicros = (int) Math.min(GeneratedAdEvent.COST_CAP_MICROS, price(number, event));
    event.defect = defect(number, event);
    event.disguise = event.valid() ? disguise(number, event) : MisleadingEncoding.NONE;
    event.noise = bits(Draw.NOISE, number);
  }

  StratumKeys keys() {
    return keys;
  }

  private void chooseGroup(long number, long clump, GeneratedAdEvent event) {
    event.region = REGION_BY_PERCENT[below(100, Draw.REGION, clump)];
    if (has(FLOOD) && bursts.covers(event.timeMs) && unit(Draw.FLOODED, number) < 0.05) {
      event.campaign = FIRST_FLOOD_CAMPAIGN + number;
      return;
    }
    if (has(Scenario.ZIPF)) {
      event.campaign = zipfCampaign(unit(Draw.CAMPAIGN, clump), event.timeMs);
      return;
    }
    double bigShare = load.smallCampaigns() == 0 ? 1 : BaseLoad.BIG_SHARE;
    double draw = unit(Draw.CAMPAIGN, clump);
    if (draw < bigShare) {
      event.campaign = (long) (draw / bigShare * load.bigCampaigns());
      return;
    }
    long small = (long) ((draw - bigShare) / (1 - bigShare) * load.smallCampaigns());
    long generation = has(CHURN) && small % 4 == 0 ? (event.timeMs + 331 * small) / CHURN_MS : 0;
    event.campaign = load.bigCampaigns() + small + generation * load.smallCampaigns();
  }

  /** Rounds a draw whose density is 1/x. StrictMath gives the same campaign on every machine. */
  private long zipfCampaign(double draw, long timeMs) {
    int campaigns = load.campaigns();
    long rank =
        Math.min(campaigns - 1, (long) ((StrictMath.pow(2.0 * campaigns + 1, draw) - 1) / 2));
    boolean passes = has(CHURN) && rank >= LASTING_ZIPF_CAMPAIGNS && rank % 4 == 0;
    return rank + (passes ? (timeMs + 331 * rank % CHURN_MS) / CHURN_MS * campaigns : 0);
  }

  private GeneratedAdEvent.Key key(long number) {
    if (has(NO_KEYS) || (has(MIXED_KEYS) && unit(Draw.KEY, number) >= 0.5)) {
      return GeneratedAdEvent.Key.ABSENT;
    }
    if (has(USER_KEYS)) {
      return GeneratedAdEvent.Key.USER;
    }
    boolean malformed = has(BROKEN) && unit(Draw.KEY, number) < 0.002;
    return malformed ? GeneratedAdEvent.Key.MALFORMED : GeneratedAdEvent.Key.WELL_FORMED;
  }

  private int partition(long number, GeneratedAdEvent event) {
    if (has(HOT_PARTITION) && unit(Draw.HOT, number) < 0.5) {
      return 0;
    }
    int busy = has(IDLE_PARTITIONS) ? Math.max(1, 2 * load.partitions() / 3) : load.partitions();
    return event.keyed() && !has(SPREAD_KEYS)
        ? keys.partitionOf(event) % busy
        : below(busy, Draw.PARTITION, number);
  }

  private double price(long number, GeneratedAdEvent event) {
    if (has(RARE_DEAR) && unit(Draw.DEAR, number) < 1e-4) {
      return 450 * MEDIAN_MICROS;
    }
    if (has(MOSTLY_ZERO) && unit(Draw.FREE, number) < 0.99) {
      return 0;
    }
    double price = basePrice(unit(Draw.PRICE, number));
    if (has(PRICE_WITH_LOAD)) {
      price *= bursts.factorAt(event.timeMs);
    }
    if (has(PRICE_BY_POSITION)) {
      price *= 0.25 + 1.5 * (event.timeMs % 10_000) / 10_000;
      price *= 0.5 + (double) event.partition / load.partitions();
    }
    return price;
  }

  private double basePrice(double quantile) {
    if (has(HEAVY_TAIL)) {
      return MEDIAN_MICROS * Math.pow(2 * (1 - quantile), -1 / 1.3);
    }
    if (has(TWO_PRICES)) {
      return quantile < 0.5 ? 1024 : 2047;
    }
    return MEDIAN_MICROS * LOGNORMAL[(int) (quantile * LOGNORMAL.length)];
  }

  private EventDefect defect(long number, GeneratedAdEvent event) {
    double chance = has(BROKEN) ? 0.01 : 0;
    if (has(BROKEN_DEAR) && event.costMicros > DEAR_MICROS) {
      chance = 0.2;
    }
    if (chance == 0 || unit(Draw.BREAKAGE, number) >= chance) {
      return EventDefect.NONE;
    }
    // The two bulky defects are rare, or they would be most of the bytes.
    int draw = below(5_000, Draw.DEFECT, number);
    if (draw < 10) {
      return draw == 0 ? EventDefect.HUGE : EventDefect.TOO_DEEP;
    }
    return SMALL_DEFECTS[draw % SMALL_DEFECTS.length];
  }

  private MisleadingEncoding disguise(long number, GeneratedAdEvent event) {
    if (!has(DECOYS) && !has(ESCAPES) && !has(MIXED_KEYS)) {
      return MisleadingEncoding.NONE;
    }
    int percent = below(100, Draw.DISGUISE, number);
    if (percent < 20) {
      return has(DECOYS) ? DECOY_FORMS[percent % DECOY_FORMS.length] : MisleadingEncoding.NONE;
    }
    if (percent < 40) {
      return has(ESCAPES) ? ESCAPE_FORMS[percent % ESCAPE_FORMS.length] : MisleadingEncoding.NONE;
    }
    boolean contradicts = percent == 40 && has(MIXED_KEYS) && event.keyed();
    return contradicts ? MisleadingEncoding.CONTRADICTS_KEY : MisleadingEncoding.NONE;
  }

  private long bits(Draw draw, long number) {
    return hasher.hashLongLongToLong(draw.salt, number);
  }

  private double unit(Draw draw, long number) {
    return (bits(draw, number) >>> 11) * 0x1p-53;
  }

  private int below(int bound, Draw draw, long number) {
    return (int) (unit(draw, number) * bound);
  }

  private static int[] byPercent(int... percents) {
    return IntStream.range(0, percents.length)
        .flatMap(choice -> IntStream.range(0, percents[choice]).map(unused -> choice))
        .toArray();
  }

  private static double[] lognormalQuantiles(double sigma, int count) {
    NormalDistribution normal = new NormalDistribution(null, 0, sigma);
    return IntStream.range(0, count)
        .mapToDouble(i -> Math.exp(normal.inverseCumulativeProbability((i + 0.5) / count)))
        .toArray();
  }
}
