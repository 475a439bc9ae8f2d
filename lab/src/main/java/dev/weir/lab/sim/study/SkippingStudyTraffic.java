package dev.weir.lab.sim.study;

import static dev.weir.tools.traffic.Scenario.BROKEN;
import static dev.weir.tools.traffic.Scenario.CHURN;
import static dev.weir.tools.traffic.Scenario.CLUMPED;
import static dev.weir.tools.traffic.Scenario.HEAVY_TAIL;
import static dev.weir.tools.traffic.Scenario.HOT_PARTITION;
import static dev.weir.tools.traffic.Scenario.MIXED_KEYS;
import static dev.weir.tools.traffic.Scenario.MOSTLY_ZERO;
import static dev.weir.tools.traffic.Scenario.NO_KEYS;
import static dev.weir.tools.traffic.Scenario.PRICE_BY_POSITION;
import static dev.weir.tools.traffic.Scenario.PRICE_WITH_LOAD;
import static dev.weir.tools.traffic.Scenario.RARE_DEAR;
import static dev.weir.tools.traffic.Scenario.REFERENCE;
import static dev.weir.tools.traffic.Scenario.SPREAD_KEYS;
import static dev.weir.tools.traffic.Scenario.TRANSACTIONAL;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.lab.sim.model.PackedBatchGenerator.Tweak;
import dev.weir.lab.sim.model.PackedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The traffic of the {@link SkippingStudy}. */
final class SkippingStudyTraffic {

  private static final List<CoverageTraffic> LIGHT =
      List.of(
          CoverageTraffic.of(REFERENCE),
          CoverageTraffic.of(SPREAD_KEYS),
          CoverageTraffic.of(NO_KEYS));

  private SkippingStudyTraffic() {}

  /** Whether prices are log-normal and events independent. */
  static boolean isLight(CoverageTraffic traffic) {
    return LIGHT.contains(traffic);
  }

  /** What the method was tuned on. */
  static List<CoverageTraffic> tuning() {
    List<CoverageTraffic> all = new ArrayList<>(LIGHT);
    Stream.of(
            HEAVY_TAIL, MOSTLY_ZERO, RARE_DEAR, PRICE_WITH_LOAD, PRICE_BY_POSITION, CLUMPED, CHURN)
        .forEach(
            kind ->
                all.addAll(
                    List.of(CoverageTraffic.of(kind), CoverageTraffic.of(kind, SPREAD_KEYS))));
    Stream.of(BROKEN, MIXED_KEYS, HOT_PARTITION, TRANSACTIONAL)
        .map(CoverageTraffic::of)
        .forEach(all::add);
    addBoth(
        all,
        "one-dear-campaign",
        (event, number, timeMs, partition) ->
            PackedEvent.campaign(event) == 7 && chance(1, number) < 2e-4 ? dear(event) : event);
    addBoth(
        all,
        "very-rare-dear",
        (event, number, timeMs, partition) -> chance(2, number) < 1e-5 ? dear(event) : event);
    addBoth(all, "spikes", SkippingStudyTraffic::spike);
    addBoth(
        all,
        "many-clicks",
        (event, number, timeMs, partition) ->
            chance(3, number) < 0.5 ? PackedEvent.asClick(event) : event);
    return all;
  }

  /** Adds a tweak with hashed keys and with spread ones. */
  static void addBoth(List<CoverageTraffic> all, String name, Tweak tweak) {
    all.add(new CoverageTraffic(name, Set.of(REFERENCE), tweak, false));
    all.add(new CoverageTraffic(name + "+spread-keys", Set.of(SPREAD_KEYS), tweak, false));
  }

  /** One campaign in seven costs fifty times as much for 50 ms in every ten seconds or so. */
  private static long spike(long event, long number, long timeMs, int partition) {
    int campaign = PackedEvent.campaign(event);
    boolean spikes = campaign % 7 == 3 && chance(campaign, timeMs / 50) < 1 / 200.0;
    return spikes ? times(event, 50) : event;
  }

  private static long dear(long event) {
    return PackedEvent.withCost(event, 900_000);
  }

  static long times(long event, double factor) {
    return PackedEvent.withCost(
        event, Math.min(1_000_000, (long) (PackedEvent.cost(event) * factor)));
  }

  /** Uniform on [0, 1), and a pure function of its arguments. */
  static double chance(long salt, long number) {
    return (Hashing.komihash5_0().hashLongLongToLong(salt, number) >>> 11) * 0x1p-53;
  }

  /** Written after the method was frozen, each against one of its assumptions. */
  static List<CoverageTraffic> hostile() {
    List<CoverageTraffic> all = new ArrayList<>();
    addBoth(all, "wild-prices", SkippingStudyTraffic::wildPrice);
    addBoth(all, "price-levels", SkippingStudyTraffic::priceLevel);
    addBoth(all, "price-waves", SkippingStudyTraffic::priceWave);
    addBoth(all, "price-steps", SkippingStudyTraffic::priceStep);
    addBoth(all, "dear-in-the-burst", SkippingStudyTraffic::dearInTheBurst);
    addBoth(all, "closing-rush", SkippingStudyTraffic::closingRush);
    addBoth(all, "click-storms", SkippingStudyTraffic::clickStorm);
    addBoth(all, "flash-campaigns", SkippingStudyTraffic::flashCampaign);
    all.add(new CoverageTraffic("zipf", Set.of(SPREAD_KEYS), SkippingStudyTraffic::zipf, false));
    all.add(
        new CoverageTraffic(
            "sticky-regions", Set.of(NO_KEYS), SkippingStudyTraffic::stickyRegion, false));
    all.add(
        new CoverageTraffic(
            "stray-events", Set.of(REFERENCE), SkippingStudyTraffic::strayEvent, false));
    all.add(
        new CoverageTraffic(
            "stray-runs", Set.of(REFERENCE), SkippingStudyTraffic::strayRun, false));
    return all;
  }

  /** Traffic in which the errors of a campaign's regions go together. */
  static List<CoverageTraffic> correlated() {
    List<CoverageTraffic> all = new ArrayList<>();
    all.add(
        new CoverageTraffic("campaign-batches", Set.of(SPREAD_KEYS), batchesOf(41, 0.3), false));
    all.add(
        new CoverageTraffic(
            "few-campaigns-batches", Set.of(SPREAD_KEYS), batchesOf(5, 0.03), false));
    all.add(
        new CoverageTraffic(
            "rare-campaign-batches", Set.of(SPREAD_KEYS), batchesOf(41, 0.005), false));
    return all;
  }

  /** For a share of the time, all of a partition's events are those of one of some campaigns. */
  private static Tweak batchesOf(int campaigns, double share) {
    return (event, number, timeMs, partition) -> {
      double draw = chance(100L + partition, timeMs / 50) / share;
      return draw < 1
          ? PackedEvent.withGroup(event, (long) (campaigns * draw), PackedEvent.region(event))
          : event;
    };
  }

  /** Prices have a further factor whose logarithm is logistic, so they span five decades. */
  private static long wildPrice(long event, long number, long timeMs, int partition) {
    double quantile = chance(11, number);
    return times(event, quantile / (1 - quantile));
  }

  /** Campaigns' prices differ up to a thousandfold, so a group's peers are unlike it. */
  private static long priceLevel(long event, long number, long timeMs, int partition) {
    return times(event, 0.1 * StrictMath.pow(1000, chance(12, PackedEvent.campaign(event))));
  }

  /** All prices rise and fall together, once for each range that is opened. */
  private static long priceWave(long event, long number, long timeMs, int partition) {
    return times(event, 1 + 0.9 * StrictMath.sin(2 * Math.PI * (double) timeMs / 250));
  }

  /** Each campaign's price jumps to a new level, up to twentyfold, every four seconds. */
  private static long priceStep(long event, long number, long timeMs, int partition) {
    int campaign = PackedEvent.campaign(event);
    return times(
        event, StrictMath.pow(20, chance(100 + campaign, (timeMs + 977L * campaign) / 4000)));
  }

  /** One event in 3,000 costs the cap, but only once the burst has begun. */
  private static long dearInTheBurst(long event, long number, long timeMs, int partition) {
    boolean dear = timeMs >= SkippingTrial.BURST_MS && chance(13, number) < 1 / 3000.0;
    return dear ? PackedEvent.withCost(event, 1_000_000) : event;
  }

  /** A third of the campaigns bid ten times as much in each window's last 150 ms. */
  private static long closingRush(long event, long number, long timeMs, int partition) {
    boolean rushes = PackedEvent.campaign(event) % 3 == 1 && timeMs % 10_000 >= 9_850;
    return rushes ? times(event, 10) : event;
  }

  /** For 40 ms in every five seconds or so, all of a campaign's events are clicks. */
  private static long clickStorm(long event, long number, long timeMs, int partition) {
    boolean storms = chance(200 + PackedEvent.campaign(event), timeMs / 40) < 1 / 125.0;
    return storms ? PackedEvent.asClick(event) : event;
  }

  /** Every 700 ms a new campaign takes three tenths of the traffic for 60 ms. */
  private static long flashCampaign(long event, long number, long timeMs, int partition) {
    boolean flashes = timeMs % 700 < 60 && chance(14, number) < 0.3;
    return flashes ? PackedEvent.withGroup(event, 1000 + timeMs / 700, number & 7) : event;
  }

  /** 700 groups, from a third of the events down to a few dozen. */
  private static long zipf(long event, long number, long timeMs, int partition) {
    double rank = StrictMath.pow(1 - chance(15, number) * 0.98, -1 / 0.6);
    return PackedEvent.withGroup(event, (long) rank / 8, (long) rank % 8);
  }

  /** Each region has its own producers, which stay with one partition for 100 ms. */
  private static long stickyRegion(long event, long number, long timeMs, int partition) {
    double draw = chance(300 + partition, timeMs / 100);
    return PackedEvent.withGroup(event, PackedEvent.campaign(event), (long) (8 * draw * draw));
  }

  /** Another producer hashes one event in 200 to the wrong partition. */
  private static long strayEvent(long event, long number, long timeMs, int partition) {
    return chance(16, number) < 0.005 ? inAnyGroup(event, chance(17, number)) : event;
  }

  /** The same, but in runs of 10 ms that each belong to one group. */
  private static long strayRun(long event, long number, long timeMs, int partition) {
    boolean strays = chance(400 + partition, timeMs / 10) < 0.005;
    return strays ? inAnyGroup(event, chance(500 + partition, timeMs / 10)) : event;
  }

  private static long inAnyGroup(long event, double draw) {
    long group = (long) (draw * 41 * 8);
    return PackedEvent.withGroup(event, group / 8, group % 8);
  }
}
