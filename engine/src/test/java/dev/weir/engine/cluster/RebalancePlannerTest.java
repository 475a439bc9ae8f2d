package dev.weir.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.InputFindings;
import dev.weir.engine.cluster.WorkPlacement.Member;
import dev.weir.engine.cluster.WorkPlacement.Share;
import dev.weir.engine.status.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RebalancePlannerTest {

  private static final int PARTITIONS = 40;
  private static final double NORMAL = 25_000;
  private static final double BURST = 5 * NORMAL;

  private final Random random = new Random(1);
  private final Map<String, Double> speeds = new TreeMap<>();
  private RebalancePlanner balancer = new RebalancePlanner(1);
  private List<Member> members;
  private Map<String, Share> shares;
  private long[] events = {};
  private double hotFactor = 1;
  private int rebalances;

  @BeforeEach
  void fourNodesJoin() {
    members =
        Stream.of("a", "b", "c", "d")
            .map(node -> new Member(node, 1, 1, true, true, false, 0, List.of(), List.of(), "", 0))
            .toList();
    place();
  }

  @Test
  void aSlowNodeIsRelievedBeforeTheBurstAndTheBurstMovesNothing() {
    speeds.put("a", 0.55);
    run(6, NORMAL);
    assertThat(partitionsOf("a")).hasSizeBetween(6, 7);

    run(30, BURST);
    assertThat(rebalances).isEqualTo(1);
  }

  @Test
  void aNodeThatSlowsDownInABurstIsRelievedByHalfMeasures() {
    run(6, BURST);
    speeds.put("c", 0.5);
    run(3, BURST);
    assertThat(partitionsOf("c")).hasSizeBetween(8, 9);

    run(6, BURST);
    assertThat(partitionsOf("c")).hasSizeBetween(6, 7);
  }

  @Test
  void likeNodesAreLeftAloneHoweverTheLoadFlaps() {
    speeds.put("b", 0.9);
    for (int flaps = 0; flaps < 200; flaps++) {
      run(1 + random.nextInt(4), flaps % 2 == 0 ? NORMAL : BURST);
    }

    assertThat(rebalances).isZero();
  }

  @Test
  void nodesWhoseHostsAreBusyByTurnsMoveNothing() {
    run(3, NORMAL);
    for (int window = 0; window < 60; window++) {
      speeds.clear();
      speeds.put("a", window % 2 == 0 ? 0.55 : 1.8);
      run(1, NORMAL);
    }

    assertThat(rebalances).isZero();
  }

  @Test
  void aSlowNodeThatKeepsUpInABurstIsRelievedOnlyAfterIt() {
    run(6, 2 * NORMAL);
    speeds.put("a", 0.6);
    run(10, 1.5 * NORMAL);
    assertThat(rebalances).isZero();

    run(2, NORMAL / 2);
    assertThat(rebalances).isOne();
  }

  @Test
  void neitherAColdStartNorAPassingHitchCounts() {
    speeds.put("a", 0.2);
    run(4, NORMAL);
    speeds.clear();
    run(2, NORMAL);
    speeds.put("b", 0.3);
    run(2, NORMAL);
    speeds.clear();
    run(10, NORMAL);

    assertThat(rebalances).isZero();
  }

  @Test
  void speedDoesNotMatterToNodesThatAreNearlyIdle() {
    speeds.put("a", 0.5);
    run(30, NORMAL / 10);

    assertThat(rebalances).isZero();
  }

  @Test
  void butOneThatIsStarvedGivesUpItsPartitionsAndIsLaterTriedAgain() {
    members =
        IntStream.range(0, 30)
            .mapToObj(
                n -> new Member("n" + n, 1, 1, true, false, false, 0, List.of(), List.of(), "", 0))
            .toList();
    place();
    speeds.put("n7", 0.05);
    run(8, NORMAL / 2);
    assertThat(partitionsOf("n7")).isEmpty();
    assertThat(shares.keySet()).filteredOn(node -> shares.get(node).setsAside()).containsOnly("n7");
    assertThat(rebalances).isOne();

    speeds.clear();
    run(75, NORMAL / 2);
    assertThat(rebalances).isEqualTo(2);
    assertThat(partitionsOf("n7")).isNotEmpty();
  }

  @Test
  void aNewLeaderKeepsWhatTheLastOneLearned() {
    speeds.put("a", 0.55);
    run(6, NORMAL);
    List<Member> before = members;
    balancer = new RebalancePlanner(1);
    place();

    assertThat(members).isEqualTo(before);
  }

  @Test
  void aPartitionThatIsHotFromTheStartIsEvenedOutAtOnce() {
    hotFactor = 8;
    run(1, NORMAL);

    assertThat(rebalances).isEqualTo(1);
  }

  @Test
  void aPartitionThatGetsHotMustStayHot() {
    run(1, NORMAL / 10);
    hotFactor = 8;
    run(5, NORMAL / 10);
    assertThat(rebalances).isZero();

    run(1, NORMAL / 10);
    assertThat(rebalances).isEqualTo(1);
  }

  private void run(int windows, double rateEach) {
    for (int window = 0; window < windows; window++) {
      for (int report = 0; report < 5; report++) {
        members.forEach(member -> balancer.hear(status(member, rateEach)));
      }
      events =
          LongStream.range(0, PARTITIONS)
              .map(p -> (long) (10 * rateEach * (p == 0 ? hotFactor : 1)) + random.nextInt(100))
              .toArray();
      if (balancer.wantsRebalance(events)) {
        rebalances++;
        place();
      }
    }
  }

  /** Events are cheaper in a burst, and a scan's cost is overrated until it is in use. */
  private NodeStatus status(Member member, double rateEach) {
    double rate = rateEach * member.partitions().size();
    double noise = Math.exp(0.15 * random.nextGaussian());
    double exact = (rateEach < BURST ? 8e5 : 1e6) * speeds.getOrDefault(member.node(), 1.0) * noise;
    boolean sampling = rate > exact;
    return new NodeStatus(
        member.node(),
        "",
        0,
        List.of(),
        member.partitions(),
        List.of(),
        List.of(),
        1,
        0,
        rate,
        1e6,
        exact,
        exact * (sampling ? 2 : 1.3),
        1,
        sampling ? 0.05 : 1,
        1,
        0,
        rebalances,
        2,
        0,
        1 << 30,
        Map.of(),
        InputFindings.NONE,
        "",
        0);
  }

  private void place() {
    shares = balancer.place(members, PARTITIONS, events, LeaderZones.UNKNOWN);
    members = members.stream().map(member -> member.holding(shares.get(member.node()))).toList();
  }

  private List<Integer> partitionsOf(String node) {
    return members.stream().filter(m -> m.node().equals(node)).findAny().orElseThrow().partitions();
  }
}
