package dev.weir.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.cluster.WorkPlacement.Member;
import dev.weir.engine.cluster.WorkPlacement.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkPlacementTest {

  private final Map<String, Double> cpus = new TreeMap<>();
  private Map<String, Share> shares = Map.of();
  private long[] events = {};
  private int partitions = 20;
  private int shards = 1;
  private Set<String> cold = Set.of();

  @Test
  void withNothingKnownOfTheLoadPartitionsAreSharedByCpu() {
    cpus.putAll(Map.of("a", 1.0, "b", 1.0, "c", 2.0));
    place();

    assertThat(Stream.of("a", "b", "c").map(node -> partitionsOf(node).size()))
        .containsExactly(5, 5, 10);
  }

  @Test
  void aNewcomerTakesItsShareAndNothingElseMoves() {
    partitions = 400;
    join(3);
    Map<String, Share> before = place();
    cpus.put("new", 1.0);
    place();

    assertThat(partitionsOf("new")).hasSizeBetween(93, 100);
    before.forEach((node, had) -> assertThat(had.partitions()).containsAll(partitionsOf(node)));
  }

  /** A search of every pair of partitions for each move would run for hours. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void twoReadersThatJoinTwoOnThousandsOfPartitionsTakeHalfOfTheLoad() {
    partitions = 40_000;
    events = new Random(1).longs(partitions, 10, 100).toArray();
    join(2);
    Map<String, Share> before = place();
    join(4);
    place();

    double fair = LongStream.of(events).sum() / 4.0;
    assertThat(shares.values())
        .extracting(share -> share.partitions().stream().mapToLong(p -> events[p]).sum() / fair)
        .allSatisfy(load -> assertThat(load).isBetween(0.95, 1.05));
    before.forEach((node, had) -> assertThat(shares.get(node).awaited()).isEmpty());
  }

  @Test
  void whenANodeLeavesTheOthersKeepTheirPartitions() {
    join(5);
    Map<String, Share> before = place();
    cpus.remove("n0");
    place();

    shares.forEach(
        (node, share) ->
            assertThat(share.partitions()).hasSize(5).containsAll(before.get(node).partitions()));
  }

  @Test
  void aHotPartitionEndsUpWithANodeToItself() {
    join(3);
    place();
    events = LongStream.range(0, partitions).map(p -> p == 7 ? 100_000 : 1000).toArray();
    assertThat(placement(members()).peakLoadRatio()).isLessThan(0.97);
    place();

    assertThat(shares.values()).extracting(Share::partitions).contains(List.of(7));
  }

  @Test
  void aTinyIdleNodeDoesNotKeepWorkFromABigOne() {
    partitions = 4;
    cpus.put("a", 1.0);
    place();
    cpus.putAll(Map.of("big", 8.0, "tiny", 0.2));
    place();

    assertThat(partitionsOf("big")).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void aColdNewcomerPractisesOnOthersPartitionsAndTakesWorkOnceWarm() {
    join(3);
    Map<String, Share> before = place();
    join(4);
    cold = Set.of("n3");

    place();
    before.forEach((node, share) -> assertThat(partitionsOf(node)).isEqualTo(share.partitions()));
    assertThat(partitionsOf("n3")).isEmpty();
    assertThat(shares.get("n3").seats()).isEmpty();
    assertThat(shares.get("n3").dryRun()).hasSize(5);

    cold = Set.of();
    assertThat(place().get("n3").dryRun()).isEmpty();
    assertThat(partitionsOf("n3")).hasSize(5);
  }

  @Test
  void coldNodesTakeWorkIfNobodyIsWarmAndKeepItWhenOneIs() {
    join(2);
    cold = Set.of("n0", "n1");
    Map<String, Share> before = place();
    assertThat(partitionsOf("n1")).hasSize(10);

    cold = Set.of("n1");
    assertThat(place()).isEqualTo(before);
  }

  @Test
  void aColdStandbyIsBetterThanNone() {
    join(1);
    place();
    join(2);
    cold = Set.of("n1");

    assertThat(place().get("n1").seats()).containsEntry(0, List.of("n0", "n1"));
    assertThat(partitionsOf("n1")).isEmpty();
  }

  @Test
  void ofTwoClaimsToAPartitionTheLaterStands() {
    partitions = 2;
    Member stale = new Member("a", 1, 1, true, true, false, 3, List.of(0, 1, 9), List.of(), "", 0);
    Member current = new Member("b", 1, 1, true, true, false, 4, List.of(1), List.of(), "", 0);
    shares = placement(List.of(stale, current)).shares();

    assertThat(partitionsOf("a")).containsExactly(0);
    assertThat(partitionsOf("b")).containsExactly(1);
  }

  @Test
  void aNodeIsGivenOnlyWhatItsRolesAllow() {
    Member reader = new Member("reader", 1, 1, true, false, false, 0, List.of(), List.of(0), "", 0);
    Member merger = new Member("merger", 1, 1, false, true, false, 0, List.of(0), List.of(), "", 0);
    shares = placement(List.of(reader, merger)).shares();

    assertThat(partitionsOf("reader")).hasSize(partitions);
    assertThat(shares.get("reader").seats()).isEmpty();
    assertThat(shares.get("merger"))
        .isEqualTo(
            new Share(
                List.of(),
                Map.of(0, List.of("merger")),
                1,
                List.of(),
                List.of(),
                List.of(),
                List.of(0),
                false));
    assertThat(placement(List.of(merger)).shares().get("merger").partitions()).isEmpty();
  }

  @Test
  void eachOfEightMergersIsToLeadThreeOfTwentyFourShards() {
    shards = 24;
    join(8);
    place();

    assertThat(shares.values())
        .allMatch(share -> share.leads().size() == 3)
        .allMatch(share -> share.seats().keySet().containsAll(share.leads()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8})
  void theShardsThatAMergerLeadsHaveTheirStandbysOnDifferentNodes(int joiningAtOnce) {
    shards = 24;
    for (int nodes = joiningAtOnce; nodes <= 8; nodes += joiningAtOnce) {
      join(nodes);
      place();
    }
    place();

    assertThat(shares.values())
        .allSatisfy(
            share ->
                assertThat(share.leads().stream().map(n -> Set.copyOf(share.seats().get(n))))
                    .hasSize(3)
                    .doesNotHaveDuplicates());
  }

  @Test
  void aThousandNodesReadAPartitionEachOrTakeASeat() {
    partitions = 400;
    shards = 16;
    events = new Random(1).longs(partitions, 1000, 100_000).toArray();
    join(1);
    place();
    join(1000);
    place();
    place();

    assertThat(shares.values())
        .allMatch(share -> share.partitions().size() + share.seats().size() <= 2);
    assertThat(shares.values()).allMatch(share -> share.partitions().size() <= 1);
  }

  @Test
  void throughAnyComingAndGoingEverythingIsPlacedAndAShardKeepsOneOfItsSeats() {
    Random random = new Random(1);
    shards = 6;
    for (int round = 0; round < 300; round++) {
      Map<String, Share> before = shares;
      for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
        String node = "n" + random.nextInt(8);
        if (cpus.size() == 1 || cpus.remove(node) == null) {
          cpus.put(node, 0.5 + random.nextInt(4));
        }
      }
      partitions += random.nextInt(10) == 0 ? 1 : 0;
      events = random.longs(random.nextInt(partitions), 0, 1L << random.nextInt(20)).toArray();
      place();

      assertThat(shares.values().stream().flatMap(share -> share.partitions().stream()).sorted())
          .isEqualTo(IntStream.range(0, partitions).boxed().toList());
      for (int shard = 0; shard < shards; shard++) {
        List<String> survivors = new ArrayList<>(seated(before, shard));
        survivors.retainAll(cpus.keySet());
        List<String> seated = seated(shares, shard);
        assertThat(seated)
            .hasSize(Math.min(2, cpus.size()))
            .containsAnyElementsOf(survivors.isEmpty() ? seated : survivors);
        assertThat(shares.get(seated.get(0)).seats().get(shard))
            .containsExactlyInAnyOrderElementsOf(seated);
      }
      List<List<Integer>> settled = shares.values().stream().map(Share::partitions).toList();
      assertThat(place().values())
          .as("placed again")
          .extracting(Share::partitions)
          .isEqualTo(settled);
    }
  }

  @Test
  void aPartitionThatLeavesALiveNodeIsHandedOverAndADeadNodesIsNot() {
    join(1);
    place();
    join(2);
    place();
    assertThat(shares.get("n1").awaited()).isNotEmpty().isEqualTo(partitionsOf("n1"));
    assertThat(shares.get("n0").given()).containsExactlyInAnyOrderElementsOf(partitionsOf("n1"));

    cpus.remove("n0");
    assertThat(place().get("n1").awaited()).isEmpty();
  }

  @Test
  void theFirstToClaimANewShardIsTheOneThatShouldLeadIt() {
    shards = 24;
    join(8);

    place()
        .forEach(
            (node, share) ->
                assertThat(share.seats().keySet())
                    .filteredOn(shard -> share.seats().get(shard).get(0).equals(node))
                    .hasSize(3)
                    .containsExactlyElementsOf(share.leads()));
  }

  private static List<String> seated(Map<String, Share> shares, int shard) {
    return shares.keySet().stream()
        .filter(node -> shares.get(node).seats().containsKey(shard))
        .toList();
  }

  private void join(int nodes) {
    IntStream.range(0, nodes).forEach(n -> cpus.put("n" + n, 1.0));
  }

  private List<Integer> partitionsOf(String node) {
    return shares.get(node).partitions();
  }

  private Map<String, Share> place() {
    shares = placement(members()).shares();
    return shares;
  }

  private WorkPlacement placement(List<Member> members) {
    return new WorkPlacement(members, partitions, shards, events, LeaderZones.UNKNOWN);
  }

  private List<Member> members() {
    List<Member> members = new ArrayList<>();
    cpus.forEach(
        (node, cores) -> {
          Share held = shares.getOrDefault(node, Share.NOTHING);
          members.add(
              new Member(
                  node,
                  cores,
                  1,
                  true,
                  true,
                  cold.contains(node),
                  1,
                  held.partitions(),
                  List.copyOf(held.seats().keySet()),
                  "",
                  0));
        });
    return members;
  }
}
