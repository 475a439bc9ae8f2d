package dev.weir.engine.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.KafkaInternalRules;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriterIdsTest {

  /** Kafka chooses a coordinator by the id's hash code, and ACLs go by its prefix. */
  @Test
  void aLaterGenerationHasTheSameCoordinatorAndPrefix() {
    for (String name : List.of("weir.merger-0", "ads.v12.merger-31", "w.recounter")) {
      for (String label : List.of("1", "15", "probe")) {
        assertThat(WriterIds.sibling(name, label)).startsWith(name + ".").hasSameHashCodeAs(name);
      }
    }
  }

  @Test
  void aShardKeepsItsTransactionCoordinatorWhenTheJobChanges() {
    assertThat(WriterIds.nameOfMergers(new TopicNames("weir", 7), List.of(), 3))
        .startsWith("weir.v7.merger-3")
        .hasSameHashCodeAs("weir.merger-3");
  }

  /** Or its mergers would not fence those of the release that began it. */
  @Test
  void aJobThatChoseNoCoordinatorsKeepsItsPlainNames() {
    var topics = new TopicNames("weir");

    assertThat(WriterIds.nameOfMergers(topics, List.of(), 3)).isEqualTo("weir.merger-3");
    assertThat(WriterIds.nameOfLateMarkers(topics, List.of(), 3))
        .isEqualTo(WriterIds.sibling("weir.merger-3", "late"));
  }

  @Test
  void allOfAShardsWritersInAllVersionsHaveItsChosenCoordinator() {
    List<Integer> chosen = List.of(9, 41, 0);
    for (int shard = 1; shard < 7; shard++) {
      for (String name :
          List.of(
              WriterIds.nameOfMergers(new TopicNames("weir"), chosen, shard),
              WriterIds.nameOfMergers(new TopicNames("weir", 4), chosen, shard),
              WriterIds.nameOfLateMarkers(new TopicNames("weir", 4), chosen, shard))) {
        assertThat(name).startsWith("weir.").contains("merger-" + shard + ".");
        assertThat(KafkaInternalRules.transactionLogPartition(name, 50))
            .isEqualTo(chosen.get(shard % 3));
      }
    }
  }

  @Test
  void theComposerHasTheTransactionCoordinatorOfTheShardThatItWritesTo() {
    assertThat(WriterIds.nameOfComposers(new TopicNames("weir", 7), false))
        .startsWith("weir.composer")
        .hasSameHashCodeAs("weir.merger-0");
  }
}
