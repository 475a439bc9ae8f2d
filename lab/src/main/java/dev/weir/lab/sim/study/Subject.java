package dev.weir.lab.sim.study;

import static dev.weir.lab.traffic.Scenario.BROKEN;
import static dev.weir.lab.traffic.Scenario.BROKEN_DEAR;
import static dev.weir.lab.traffic.Scenario.CHURN;
import static dev.weir.lab.traffic.Scenario.CLUMPED;
import static dev.weir.lab.traffic.Scenario.HEAVY_TAIL;
import static dev.weir.lab.traffic.Scenario.NO_KEYS;
import static dev.weir.lab.traffic.Scenario.RARE_DEAR;
import static dev.weir.lab.traffic.Scenario.REFERENCE;
import static dev.weir.lab.traffic.Scenario.SPREAD_KEYS;
import static dev.weir.lab.traffic.Scenario.STEADY;
import static java.util.stream.Collectors.joining;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.lab.sim.model.Packed;
import dev.weir.lab.sim.model.Producers.Tweak;
import dev.weir.lab.traffic.Scenario;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One kind of traffic in the coverage study.
 *
 * @param mild whether it is spread over many partitions, and only a few of its blocks are shed
 */
record Subject(String name, Set<Scenario> scenarios, Tweak tweak, boolean mild) {

  /** Only here are clicks many enough to be sampled and on target at once. */
  private static final Subject MANY_CLICKS =
      new Subject(
          "no-keys+many-clicks",
          Set.of(NO_KEYS),
          (event, number, timeMs, partition) -> number % 2 == 0 ? Packed.asClick(event) : event,
          false);

  /** Only here is the cap a good enough size for small groups to be on target with no peek. */
  private static final Subject NEAR_THE_CAP =
      new Subject(
          "prices-near-the-cap",
          Set.of(REFERENCE),
          (event, number, timeMs, partition) -> nearTheCap(event),
          false);

  /**
   * Only here can an answer be on target though blocks were shed: eight big groups, tiny blocks, as
   * many clicks as impressions, and prices near the cap.
   */
  private static final Subject SMALL_BLOCKS =
      new Subject(
          "big-groups+small-blocks",
          Set.of(STEADY, SPREAD_KEYS),
          (event, number, timeMs, partition) -> {
            long bits = Hashing.komihash5_0().hashLongToLong(number);
            long grouped = Packed.withGroup(nearTheCap(event), 0, bits & 7);
            return bits < 0 ? Packed.asClick(grouped) : grouped;
          },
          true);

  private static long nearTheCap(long event) {
    return Packed.withCost(event, 1_000_000 - Packed.cost(event) * 31 % 150_000);
  }

  static Subject of(Scenario... scenarios) {
    String name = Arrays.stream(scenarios).sorted().map(Scenario::toString).collect(joining("+"));
    return new Subject(name, Set.of(scenarios), Tweak.NONE, false);
  }

  static List<Subject> all() {
    Stream<Subject> combined =
        Stream.of(
            of(BROKEN, NO_KEYS, RARE_DEAR),
            of(BROKEN_DEAR, HEAVY_TAIL, SPREAD_KEYS),
            of(CLUMPED, CHURN, SPREAD_KEYS),
            MANY_CLICKS,
            NEAR_THE_CAP,
            SMALL_BLOCKS);
    return Stream.concat(combined, Arrays.stream(Scenario.values()).map(Subject::of)).toList();
  }
}
