package dev.weir.lab.sim.study;

import static dev.weir.tools.traffic.Scenario.BROKEN;
import static dev.weir.tools.traffic.Scenario.BROKEN_DEAR;
import static dev.weir.tools.traffic.Scenario.CHURN;
import static dev.weir.tools.traffic.Scenario.CLUMPED;
import static dev.weir.tools.traffic.Scenario.HEAVY_TAIL;
import static dev.weir.tools.traffic.Scenario.NO_KEYS;
import static dev.weir.tools.traffic.Scenario.RARE_DEAR;
import static dev.weir.tools.traffic.Scenario.REFERENCE;
import static dev.weir.tools.traffic.Scenario.SPREAD_KEYS;
import static dev.weir.tools.traffic.Scenario.STEADY;
import static java.util.stream.Collectors.joining;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.lab.sim.model.PackedBatchGenerator.Tweak;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.tools.traffic.Scenario;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One kind of traffic in the coverage study.
 *
 * @param mild whether it is spread over many partitions, and only a few of its blocks are shed
 */
record CoverageTraffic(String name, Set<Scenario> scenarios, Tweak tweak, boolean mild) {

  /** Only here are clicks many enough to be sampled and on target at once. */
  private static final CoverageTraffic MANY_CLICKS =
      new CoverageTraffic(
          "no-keys+many-clicks",
          Set.of(NO_KEYS),
          (event, number, timeMs, partition) ->
              number % 2 == 0 ? PackedEvent.asClick(event) : event,
          false);

  /** Only here is the cap a good enough size for small groups to be on target with no peek. */
  private static final CoverageTraffic NEAR_THE_CAP =
      new CoverageTraffic(
          "prices-near-the-cap",
          Set.of(REFERENCE),
          (event, number, timeMs, partition) -> nearTheCap(event),
          false);

  /**
   * Only here can an answer be on target though blocks were shed: eight big groups, tiny blocks, as
   * many clicks as impressions, and prices near the cap.
   */
  private static final CoverageTraffic SMALL_BLOCKS =
      new CoverageTraffic(
          "big-groups+small-blocks",
          Set.of(STEADY, SPREAD_KEYS),
          (event, number, timeMs, partition) -> {
            long bits = Hashing.komihash5_0().hashLongToLong(number);
            long grouped = PackedEvent.withGroup(nearTheCap(event), 0, bits & 7);
            return bits < 0 ? PackedEvent.asClick(grouped) : grouped;
          },
          true);

  private static long nearTheCap(long event) {
    return PackedEvent.withCost(event, 1_000_000 - PackedEvent.cost(event) * 31 % 150_000);
  }

  static CoverageTraffic of(Scenario... scenarios) {
    String name = Arrays.stream(scenarios).sorted().map(Scenario::toString).collect(joining("+"));
    return new CoverageTraffic(name, Set.of(scenarios), Tweak.NONE, false);
  }

  static List<CoverageTraffic> all() {
    Stream<CoverageTraffic> combined =
        Stream.of(
            of(BROKEN, NO_KEYS, RARE_DEAR),
            of(BROKEN_DEAR, HEAVY_TAIL, SPREAD_KEYS),
            of(CLUMPED, CHURN, SPREAD_KEYS),
            MANY_CLICKS,
            NEAR_THE_CAP,
            SMALL_BLOCKS);
    return Stream.concat(combined, Arrays.stream(Scenario.values()).map(CoverageTraffic::of))
        .toList();
  }
}
