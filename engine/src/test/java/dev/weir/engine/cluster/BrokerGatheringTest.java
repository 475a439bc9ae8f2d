package dev.weir.engine.cluster;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.cluster.WorkPlacement.Member;
import dev.weir.engine.cluster.WorkPlacement.Share;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each broker leads thirty partitions. Brokers and readers are in three zones, by turns. */
class BrokerGatheringTest {

  private int brokers = 150;
  private boolean isLoadKnown = true;
  private Map<String, Share> shares = Map.of();

  @ParameterizedTest
  @ValueSource(ints = {90, 201})
  void aReaderHasAsFewBrokersHoweverManyThereAre(int count) {
    brokers = count;
    place(IntStream.range(0, count));

    assertThat(brokersOfEach().getAverage()).isBetween(12.0, 17.5);
  }

  @Test
  void noBrokerGivesAReaderOverAQuarterOfItsPartitionsAtFullSize() {
    brokers = 42;
    place(IntStream.range(0, 40));

    assertNoBrokerGivesAReaderOver(0.25);
  }

  /** Equal partitions are dealt in turn, and the readers' turns may keep step with the brokers'. */
  @ParameterizedTest
  @CsvSource({"42, 40, 40", "42, 42, 42", "42, 21, 21", "42, 40, 1", "42, 40, 7", "150, 150, 150"})
  void norIfTheLoadIsNotYetKnown(int brokerCount, int readers, int joiningAtOnce) {
    brokers = brokerCount;
    isLoadKnown = false;
    for (int joined = joiningAtOnce; joined < readers + joiningAtOnce; joined += joiningAtOnce) {
      place(IntStream.range(0, Math.min(joined, readers)));
    }

    assertNoBrokerGivesAReaderOver(0.17);
  }

  private void assertNoBrokerGivesAReaderOver(double part) {
    for (Share share : shares.values()) {
      assertThat(share.partitions().stream().collect(groupingBy(p -> p % brokers)).values())
          .allSatisfy(
              its ->
                  assertThat(its)
                      .hasSizeLessThanOrEqualTo((int) (part * share.partitions().size())));
    }
  }

  @Test
  void readersThatJoinOneByOneEndWithFewBrokersToo() {
    IntStream.rangeClosed(1, 39).forEach(readers -> place(IntStream.range(0, readers)));

    assertThat(brokersOfEach().getAverage()).isLessThan(26);
  }

  @Test
  void loadsStayEven() {
    place(IntStream.range(0, 39));

    assertThat(39.0 * peakOf(shares) / LongStream.of(events()).sum()).isLessThan(1.04);
  }

  @Test
  void noPartitionLeavesALiveReaderAfterAZoneDiesUntilItsReadersReturn() {
    place(IntStream.range(0, 39));
    for (int rebalance = 0; rebalance < 2; rebalance++) {
      place(IntStream.range(0, 39).filter(reader -> reader % 3 > 0));
      assertThat(shares.values()).allSatisfy(share -> assertThat(share.given()).isEmpty());
    }

    place(IntStream.range(0, 39));
    assertThat(brokersOfEach().getAverage()).isLessThan(24);
  }

  private void place(IntStream readers) {
    shares = placement(members(readers), leaders());
    assertThat(shares.values().stream().flatMap(share -> share.partitions().stream()).sorted())
        .isEqualTo(IntStream.range(0, 30 * brokers).boxed().toList());
  }

  private Map<String, Share> placement(List<Member> members, LeaderZones leaders) {
    return new WorkPlacement(members, 30 * brokers, 1, events(), leaders).shares();
  }

  private long[] events() {
    return new Random(1).longs(isLoadKnown ? 30L * brokers : 0, 70_000, 130_000).toArray();
  }

  private LeaderZones leaders() {
    List<Integer> ids = IntStream.range(0, 30 * brokers).mapToObj(p -> p % brokers).toList();
    return new LeaderZones(ids.stream().map(id -> "z" + id % 3).toList(), ids);
  }

  private List<Member> members(IntStream readers) {
    return readers.mapToObj(number -> member("n" + number, "z" + number % 3)).toList();
  }

  private Member member(String node, String zone) {
    List<Integer> held = shares.getOrDefault(node, Share.NOTHING).partitions();
    return new Member(node, 1, 1, true, false, false, 1, held, List.of(), zone, 0.8);
  }

  private LongSummaryStatistics brokersOfEach() {
    return shares.values().stream()
        .mapToLong(share -> share.partitions().stream().map(p -> p % brokers).distinct().count())
        .summaryStatistics();
  }

  private long peakOf(Map<String, Share> placed) {
    long[] events = events();
    return placed.values().stream()
        .mapToLong(share -> share.partitions().stream().mapToLong(p -> events[p]).sum())
        .max()
        .orElseThrow();
  }
}
