package dev.weir.core.failover;

import static dev.weir.core.Toy.window;
import static dev.weir.core.failover.SlowNodeDetector.FIRST_REST_WINDOWS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.failover.Heartbeat.NodeClose;
import dev.weir.core.failover.Heartbeat.Sign;
import dev.weir.core.job.DeadlineSchedule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes lead three shards each, and commit them one after another. They talk by heartbeats. */
class SlowNodeDetectorTest {

  private static final DeadlineSchedule SCHEDULE = new DeadlineSchedule(Toy.COMPILED.job());
  private static final int READ_MS = 300;
  private static final int SHARD_MS = 100;

  private record Replica(int node, LeaderShare share) {}

  private final Random random = new Random(1);
  private final List<List<Replica>> leaderFirst = new ArrayList<>();
  private final List<Integer> windowsOfClaims = new ArrayList<>();
  private IntUnaryOperator slownessOfNode = node -> 1;
  private IntUnaryOperator delayOfShardMs = shard -> 0;
  private boolean hasLongWindows = true;
  private int windows;

  @Test
  void aSlowNodeLeadsNothingAfterThreeClosesAndNoOtherShardMoves() {
    start(8, 3);
    slownessOfNode = node -> node == 5 ? 5 : 1;
    close(FIRST_REST_WINDOWS);

    assertThat(windowsOfClaims).containsExactly(3, 3, 3);
    assertThat(leads()).containsExactly(4, 3, 3, 3, 3, 0, 4, 4);
  }

  @Test
  void theFirstShardStaysBesideTheComposer() {
    start(8, 3);
    slownessOfNode = node -> node == 0 ? 5 : 1;
    close(20);

    assertThat(leads().get(0)).isEqualTo(1);
    assertThat(leaderFirst.get(0).get(0).node()).isZero();
  }

  @Test
  void anOnlyPartnerIsGivenOneShardAtATimeAndOnlyWhileThatHelps() {
    start(2, 3);
    slownessOfNode = node -> node == 1 ? 5 : 1;
    close(FIRST_REST_WINDOWS);

    assertThat(windowsOfClaims).hasSize(2).doesNotHaveDuplicates();
    assertThat(leads()).containsExactly(5, 1);
  }

  @Test
  void aNodeThatHasRecoveredGetsItsShareBackAndKeepsIt() {
    start(8, 3);
    slownessOfNode = node -> node == 5 ? 5 : 1;
    close(3);
    slownessOfNode = node -> 1;
    close(500);

    assertThat(windowsOfClaims).containsExactly(3, 3, 3, 63, 63, 63);
    assertThat(leads()).containsOnly(3);
  }

  @Test
  void oneThatStaysSlowTriesEverMoreSeldom() {
    start(8, 3);
    slownessOfNode = node -> node == 5 ? 5 : 1;
    close(1000);

    assertThat(windowsOfClaims.stream().distinct())
        .containsExactly(3, 63, 66, 186, 189, 429, 432, 912, 915);
  }

  @Test
  void twoSlowClosesInFourMoveNothing() {
    start(8, 3);
    slownessOfNode = node -> node == 5 && windows % 4 < 2 ? 20 : 1;
    close(100);

    assertThat(windowsOfClaims).isEmpty();
  }

  @Test
  void norDoSlowReadersASlowBrokerOrALargeShard() {
    start(8, 3);
    delayOfShardMs = shard -> windows % 7 * 200 + (shard % 5 == 1 || shard == 9 ? 900 : 0);
    close(100);

    assertThat(windowsOfClaims).isEmpty();
  }

  @Test
  void aNodeIsNotJudgedByItsOnlyShard() {
    start(8, 1);
    delayOfShardMs = shard -> shard == 5 ? 900 : 0;
    close(20);

    assertThat(windowsOfClaims).isEmpty();
  }

  @Test
  void aJobOfFewGroupsIsLeftAlone() {
    start(8, 3);
    slownessOfNode = node -> node == 5 ? 5 : 1;
    hasLongWindows = false;
    close(20);

    assertThat(windowsOfClaims).isEmpty();
  }

  @Test
  void aNodeSaysNothingOfACloseThatIsUnfinishedOrOld() {
    var closing = new SlowNodeDetector(SCHEDULE, () -> true);
    var done = new SlowNodeDetector(SCHEDULE, () -> false);
    closing.committed(window(1), window(1) + 400);
    done.committed(window(1), window(1) + 400);

    assertThat(closing.lastClose(window(1) + 1000)).isEmpty();
    assertThat(done.lastClose(window(1) + 1000)).contains(new NodeClose(window(1), 1, 400));
    assertThat(done.lastClose(window(2))).isEmpty();
  }

  @Test
  void aNodeRestsIfItIsFencedAgainSoonButNotForTheShardsOfOnePause() {
    var node = new SlowNodeDetector(SCHEDULE, () -> false);
    node.wasFenced(window(2) - 50);
    node.wasFenced(window(2) + 50);
    assertThat(node.isResting(window(3))).isFalse();
    node.wasFenced(window(20));
    assertThat(node.isResting(window(21))).isFalse();

    node.wasFenced(window(22));
    assertThat(node.isResting(window(21 + FIRST_REST_WINDOWS))).isTrue();
    assertThat(node.isResting(window(22 + FIRST_REST_WINDOWS))).isFalse();
  }

  private void start(int nodes, int shardsEach) {
    var detectors =
        IntStream.range(0, nodes)
            .mapToObj(n -> new SlowNodeDetector(SCHEDULE, () -> false))
            .toList();
    for (int shard = 0; shard < nodes * shardsEach; shard++) {
      int leader = shard % nodes;
      List<Replica> replicas = new ArrayList<>();
      for (int node : List.of(leader, (leader + 1 + shard / nodes % (nodes - 1)) % nodes)) {
        var share = new LeaderShare(shard, SCHEDULE);
        share.judgeBy(detectors.get(node));
        share.prefer(node == leader);
        replicas.add(new Replica(node, share));
      }
      leaderFirst.add(replicas);
    }
  }

  private List<Integer> leads() {
    List<Integer> leaders = leaderFirst.stream().map(its -> its.get(0).node()).toList();
    return leaderFirst.stream()
        .flatMap(List::stream)
        .map(Replica::node)
        .distinct()
        .sorted()
        .map(node -> Collections.frequency(leaders, node))
        .toList();
  }

  private void close(int count) {
    for (int i = 0; i < count; i++) {
      long endMs = window(++windows);
      commit(endMs);
      for (long nowMs = endMs + 3000; nowMs <= endMs + 5000; nowMs += 1000) {
        for (List<Replica> replicas : leaderFirst) {
          talk(replicas, nowMs);
        }
      }
    }
  }

  private void commit(long endMs) {
    record Commit(LeaderShare share, long atMs) {}
    List<Commit> commits = new ArrayList<>();
    int[] workedMs = new int[leaderFirst.size()];
    for (int shard = 0; shard < leaderFirst.size(); shard++) {
      Replica leader = leaderFirst.get(shard).get(0);
      workedMs[leader.node()] += SHARD_MS * slownessOfNode.applyAsInt(leader.node());
      long waitedMs = (long) READ_MS + delayOfShardMs.applyAsInt(shard) + random.nextInt(40);
      commits.add(new Commit(leader.share(), endMs + waitedMs + workedMs[leader.node()]));
    }
    commits.sort(Comparator.comparingLong(Commit::atMs));
    commits.forEach(commit -> commit.share().published(endMs, commit.atMs()));
  }

  private void talk(List<Replica> replicas, long nowMs) {
    Replica leader = replicas.get(0);
    Replica standby = replicas.get(1);
    leader
        .share()
        .hear(
            sent(standby, Set.of(), standby.share().lastClose(nowMs), nowMs),
            hasLongWindows,
            nowMs);
    Set<Sign> signs =
        leader.share().offersLead(nowMs)
            ? Set.of(Sign.LEADS, Sign.OFFERS_LEAD)
            : Set.of(Sign.LEADS);
    standby.share().hear(sent(leader, signs, Optional.empty(), nowMs), false, nowMs);
    if (standby
        .share()
        .isTurn(List.of("n" + leader.node(), "n" + standby.node()), nowMs, Long.MAX_VALUE, nowMs)) {
      windowsOfClaims.add(windows);
      Collections.reverse(replicas);
      leader.share().hear(sent(standby, Set.of(Sign.LEADS), Optional.empty(), nowMs), false, nowMs);
    }
  }

  private static Heartbeat sent(
      Replica by, Set<Sign> signs, Optional<NodeClose> lastClose, long nowMs) {
    var heartbeat = new Heartbeat("n" + by.node(), signs, nowMs, Map.of(), lastClose);
    return Heartbeat.parse(heartbeat.toBytes()).orElseThrow();
  }
}
