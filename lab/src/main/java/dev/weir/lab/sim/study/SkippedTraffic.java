package dev.weir.lab.sim.study;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.lab.sim.model.Packed;
import dev.weir.lab.sim.model.Producers.Tweak;
import static dev.weir.lab.traffic.Scenario.BROKEN;
import static dev.weir.lab.traffic.Scenario.CHURN;
import static dev.weir.lab.traffic.Scenario.CLUMPED;
import static dev.weir.lab.traffic.Scenario.HEAVY_TAIL;
import static dev.weir.lab.traffic.Scenario.HOT_PARTITION;
import static dev.weir.lab.traffic.Scenario.MIXED_KEYS;
import static dev.weir.lab.traffic.Scenario.MOSTLY_ZERO;
import static dev.weir.lab.traffic.Scenario.NO_KEYS;
import static dev.weir.lab.traffic.Scenario.PRICE_BY_POSITION;
import static dev.weir.lab.traffic.Scenario.PRICE_WITH_LOAD;
import static dev.weir.lab.traffic.Scenario.RARE_DEAR;
import static dev.weir.lab.traffic.Scenario.REFERENCE;
import static dev.weir.lab.traffic.Scenario.SPREAD_KEYS;
import static dev.weir.lab.traffic.Scenario.TRANSACTIONAL;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The traffic of the {@link SkippingStudy}. */
final class SkippedTraffic {

  private static final List<Subject> LIGHT =
      List.of(Subject.of(REFERENCE), Subject.of(SPREAD_KEYS), Subject.of(NO_KEYS));

  private SkippedTraffic() {}

  /** Whether prices are log-normal and events independent. */
  static boolean isLight(Subject subject) {
    return LIGHT.contains(subject);
  }

  /** What the method was tuned on. */
  static List<Subject> tuning() {
    List<Subject> all = new ArrayList<>(LIGHT);
    Stream.of(HEAVY_TAIL, MOSTLY_ZERO, RARE_DEAR, PRICE_WITH_LOAD, PRICE_BY_POSITION, CLUMPED, CHURN)
        .forEach(kind -> all.addAll(List.of(Subject.of(kind), Subject.of(kind, SPREAD_KEYS))));
    Stream.of(BROKEN, MIXED_KEYS, HOT_PARTITION, TRANSACTIONAL).map(Subject::of).forEach(all::add);
    addBoth(all, "one-dear-campaign", (event, number, timeMs, partition) -> Packed.campaign(event) == 7 && chance(1, number) < 2e-4 ? dear(event) : event);
    addBoth(all, "very-rare-dear", (event, number, timeMs, partition) -> chance(2, number) < 1e-5 ? dear(event) : event);
    addBoth(all, "spikes", SkippedTraffic::spike);
    addBoth(all, "many-clicks", (event, number, timeMs, partition) -> chance(3, number) < 0.5 ? Packed.asClick(event) : event);
    return all;
  }

  /** Adds a tweak with hashed keys and with spread ones. */
  private static void addBoth(List<Subject> all, String name, Tweak tweak) {
    all.add(new Subject(name, Set.of(REFERENCE), tweak, false));
    all.add(new Subject(name + "+spread-keys", Set.of(SPREAD_KEYS), tweak, false));
  }

  /** One campaign in seven costs fifty times as much for 50 ms in every ten seconds or so. */
  private static long spike(long event, long number, long timeMs, int partition) {
    int campaign = Packed.campaign(event);
    boolean spikes = campaign % 7 == 3 && chance(campaign, timeMs / 50) < 1 / 200.0;
    return spikes ? times(event, 50) : event;
  }

  private static long dear(long event) {
    return Packed.withCost(event, 900_000);
  }

  private static long times(long event, double factor) {
    return Packed.withCost(event, Math.min(1_000_000, (long) (Packed.cost(event) * factor)));
  }

  /** Uniform on [0, 1), and a pure function of its arguments. */
  private static double chance(long salt, long number) {
    return (Hashing.komihash5_0().hashLongLongToLong(salt, number) >>> 11) * 0x1p-53;
  }

  static List<Subject> hostile() {
    return List.copyOf(Set.of());
  }
}
