package dev.weir.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.cluster.WorkPlacement.Member;
import dev.weir.engine.cluster.WorkPlacement.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeGatheringTest {
  private static final int PARTITIONS = 12;

  private final List<Member> members = new ArrayList<>();
  private int shards = 4;
  private NodeGathering gathering = new NodeGathering(shards);
  private Map<String, Share> shares;

  @Test
  void nodesThatStartTogetherAllGetTheirWorkAtOnce() {
    join("merger", true, 0);
    join("reader-a", true, 1000);
    join("reader-b", true, 2000);
    assertThat(shares.values()).allMatch(Share::waits);
    assertThat(gathering.isOver(3400)).isFalse();
    assertThat(gathering.isOver(3500)).isTrue();

    rebalance(3500);

    assertThat(shares.get("reader-a").partitions()).hasSize(PARTITIONS / 2);
    assertThat(shares.get("merger").seats()).hasSize(shards);
    assertThat(gathering.isOver(4000)).isFalse();
  }

  @Test
  void readersGatherThoughMergersAreAtWork() {
    join("merger", true, 0);
    rebalance(1500);
    join("reader-a", true, 60_000);

    assertThat(shares.get("reader-a").waits()).isTrue();
    assertThat(shares.get("merger").seats()).hasSize(shards);
  }

  @Test
  void aLongLineOfNodesIsWaitedForOnlySoLong() {
    for (int second = 0; second <= 10; second++) {
      join("reader-" + second, true, 1000L * second);
    }

    assertThat(shares.values()).allMatch(share -> !share.partitions().isEmpty());
  }

  @Test
  void aNodeThatJoinsAWorkingOneDoesNotWait() {
    join("reader-a", true, 0);
    rebalance(1500);
    join("reader-b", true, 2000);

    assertThat(shares.get("reader-b").partitions()).hasSize(PARTITIONS / 2);
  }

  @Test
  void norDoesOneThatIsWarmFromAnEarlierVersion() {
    join("reader-a", false, 0);

    assertThat(shares.get("reader-a").partitions()).hasSize(PARTITIONS);
  }

  @Test
  void norDoThoseOfASmallJob() {
    shards = 3;
    gathering = new NodeGathering(shards);
    join("reader-a", true, 0);

    assertThat(shares.get("reader-a").partitions()).hasSize(PARTITIONS);
  }

  private void join(String node, boolean cold, long nowMs) {
    boolean reads = node.startsWith("reader");
    members.add(
        new Member(
            node, 1, 1, reads, !reads, cold, Member.NEVER_ASSIGNED, List.of(), List.of(), "", 0));
    rebalance(nowMs);
  }

  private void rebalance(long nowMs) {
    shares =
        gathering.shares(
            members,
            nowMs,
            some ->
                new WorkPlacement(some, PARTITIONS, shards, new long[0], LeaderZones.UNKNOWN)
                    .shares());
    members.replaceAll(member -> member.holding(shares.get(member.node())));
  }
}
