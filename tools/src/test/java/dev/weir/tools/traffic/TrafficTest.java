package dev.weir.tools.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.tools.common.WorkShare;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrafficTest {

  private static final BaseLoad LOAD = BaseLoad.reference(0.05);
  private static final int EVENTS = 100_000;
  private static final long CALM_MS = 5_000;
  private static final long BURST_MS = 25_000;

  @Test
  void scalesRateCampaignsAndPartitionsTogether() {
    assertThat(BaseLoad.reference(1)).isEqualTo(new BaseLoad(8_000_000, 20, 800, 400));
    assertThat(BaseLoad.reference(0.05)).isEqualTo(new BaseLoad(400_000, 1, 40, 20));
    assertThat(BaseLoad.reference(0.0001)).isEqualTo(new BaseLoad(800, 1, 1, 1));
    assertThat(LOAD.withCampaigns(820)).isEqualTo(new BaseLoad(400_000, 20, 800, 20));
  }

  @Test
  void referenceLoadHasTheContractsShares() {
    List<GeneratedAdEvent> events = sample(CALM_MS);
    assertThat(share(events, e -> e.campaign() == 0)).isCloseTo(0.6, within(0.01));
    assertThat(share(events, e -> e.campaign() == 40)).isCloseTo(0.01, within(0.002));
    assertThat(share(events, e -> e.region() == 0)).isCloseTo(0.25, within(0.01));
    assertThat(share(events, e -> e.region() == 7)).isCloseTo(0.04, within(0.005));
    assertThat(share(events, GeneratedAdEvent::click)).isCloseTo(0.01, within(0.002));
    assertThat(share(events, e -> e.costMicros() < 2_000)).isCloseTo(0.5, within(0.01));
    assertThat(events).allMatch(e -> e.valid() && e.keyed() && e.campaign() < 41);
  }

  @Test
  void everyRunGetsOneFivefoldBurstInWholeWindowsIfTheyFit() {
    assertThat(BurstSchedule.of(Set.of(), 120_000))
        .isEqualTo(BurstSchedule.step(40_000, 40_000, 5));
    assertThat(BurstSchedule.of(Set.of(), 45_000)).isEqualTo(BurstSchedule.step(10_000, 10_000, 5));
    assertThat(BurstSchedule.of(Set.of(), 6_000)).isEqualTo(BurstSchedule.step(2_000, 2_000, 5));
    assertThat(traffic().eventsBefore(60_000)).isEqualTo(40 * 400_000 + 20 * 2_000_000);
  }

  @Test
  void eventsFallDueAtTheRateOfEveryShapeOfBurst() {
    for (Traffic traffic :
        List.of(
            traffic(Scenario.RAMP),
            traffic(Scenario.FLAPPING),
            traffic(Scenario.FLAPPING, Scenario.RAMP, Scenario.SPIKE),
            traffic(Scenario.SILENCE),
            traffic(Scenario.STEADY))) {
      for (long ms = 0; ms < 60_000; ms++) {
        double due = (double) (traffic.eventsBefore(ms + 1) - traffic.eventsBefore(ms));
        assertThat(due).isNotNegative().isCloseTo(400 * traffic.bursts().factorAt(ms), within(5.0));
      }
    }
  }

  @Test
  void partsTileAnyRange() {
    for (int count = 1; count < 9; count++) {
      long next = 100;
      for (int index = 0; index < count; index++) {
        assertThat(new WorkShare(index, count).start(100, 105)).isEqualTo(next);
        next = new WorkShare(index, count).end(100, 105);
      }
      assertThat(next).isEqualTo(105);
    }
  }

  @Test
  void priceScenariosBendThePrices() {
    assertThat(share(sample(CALM_MS, Scenario.MOSTLY_ZERO), e -> e.costMicros() == 0))
        .isCloseTo(0.99, within(0.002));
    assertThat(share(sample(CALM_MS, Scenario.RARE_DEAR), e -> e.costMicros() == 900_000))
        .isBetween(1e-5, 3e-4);
    assertThat(sample(CALM_MS, Scenario.HEAVY_TAIL))
        .anyMatch(e -> e.costMicros() == GeneratedAdEvent.COST_CAP_MICROS)
        .allMatch(e -> e.costMicros() <= GeneratedAdEvent.COST_CAP_MICROS);
    assertThat(meanCost(BURST_MS, Scenario.PRICE_WITH_LOAD))
        .isCloseTo(5 * meanCost(CALM_MS, Scenario.PRICE_WITH_LOAD), withinPercentage(1));
    assertThat(meanCost(9_000, Scenario.PRICE_BY_POSITION))
        .isGreaterThan(3 * meanCost(1_000, Scenario.PRICE_BY_POSITION));
  }

  @Test
  void groupScenariosClumpChurnAndFlood() {
    assertThat(
            sample(CALM_MS, Scenario.CLUMPED).subList(0, 2_000).stream()
                .map(GeneratedAdEvent::campaign))
        .containsOnly(sample(CALM_MS, Scenario.CLUMPED).get(0).campaign());
    List<Long> before = campaigns(1_000, Scenario.CHURN);
    assertThat(campaigns(9_000, Scenario.CHURN)).filteredOn(c -> !before.contains(c)).hasSize(10);
    assertThat(campaigns(CALM_MS, Scenario.FLOOD)).hasSize(41);
    assertThat(campaigns(BURST_MS, Scenario.FLOOD)).hasSizeGreaterThan(EVENTS / 25);
  }

  @Test
  void zipfCampaignsFallOffWithTheirRankAndSomeSmallOnesChurn() {
    List<GeneratedAdEvent> events = sample(CALM_MS, Scenario.ZIPF);
    assertThat(share(events, e -> e.campaign() == 1) / share(events, e -> e.campaign() == 9))
        .isCloseTo(5, within(0.4));

    List<Long> before = campaigns(1_000, Scenario.ZIPF, Scenario.CHURN);
    assertThat(campaigns(9_000, Scenario.ZIPF, Scenario.CHURN))
        .hasSize(41)
        .filteredOn(c -> !before.contains(c))
        .hasSize(6);
  }

  @Test
  void placementScenariosMoveTheEvents() {
    assertThat(partitionsOfOneStratum()).isEqualTo(1);
    assertThat(partitionsOfOneStratum(Scenario.SPREAD_KEYS)).isEqualTo(20);
    assertThat(partitionsOfOneStratum(Scenario.NO_KEYS, Scenario.IDLE_PARTITIONS)).isEqualTo(13);
    assertThat(share(sample(CALM_MS, Scenario.HOT_PARTITION), e -> e.partition() == 0))
        .isGreaterThan(0.49);
    assertThat(share(sample(CALM_MS, Scenario.MIXED_KEYS), GeneratedAdEvent::keyed))
        .isCloseTo(0.5, within(0.01));
  }

  @Test
  void aTenthOfTransactionsAreAborted() {
    Traffic traffic = traffic(Scenario.TRANSACTIONAL);
    assertThat(LongStream.range(0, 1_000_000).filter(traffic::isAborted).count())
        .isBetween(80_000L, 120_000L);
    assertThat(LongStream.range(0, 100_000).filter(traffic()::isAborted)).isEmpty();
  }

  private static Traffic traffic(Scenario... scenarios) {
    return new Traffic(LOAD, BurstSchedule.of(Set.of(scenarios), 60_000), Set.of(scenarios), 1);
  }

  private static List<GeneratedAdEvent> sample(long timeMs, Scenario... scenarios) {
    Traffic traffic = traffic(scenarios);
    return LongStream.range(0, EVENTS)
        .mapToObj(
            number -> {
              GeneratedAdEvent event = new GeneratedAdEvent();
              traffic.describe(number, timeMs, event);
              return event;
            })
        .toList();
  }

  private static double share(List<GeneratedAdEvent> events, Predicate<GeneratedAdEvent> test) {
    return (double) events.stream().filter(test).count() / events.size();
  }

  private static double meanCost(long timeMs, Scenario scenario) {
    return sample(timeMs, scenario).stream()
        .mapToInt(GeneratedAdEvent::costMicros)
        .average()
        .orElseThrow();
  }

  private static List<Long> campaigns(long timeMs, Scenario... scenarios) {
    return sample(timeMs, scenarios).stream().map(GeneratedAdEvent::campaign).distinct().toList();
  }

  private static long partitionsOfOneStratum(Scenario... scenarios) {
    return sample(CALM_MS, scenarios).stream()
        .filter(event -> event.campaign() == 0 && event.region() == 0 && !event.click())
        .map(GeneratedAdEvent::partition)
        .distinct()
        .count();
  }
}
