package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class InputPartitionsTest {
  private static final InputPartitions ONE = InputPartitions.of("wins");
  private static final InputPartitions TWO = ONE.covering(Map.of("wins", 2, "clicks", 1));

  @Test
  void oneTopicsPartitionsHaveTheirOwnNumbersHoweverManyItGets() {
    assertThat(ONE.at(5000)).isEqualTo(new TopicPartition("wins", 5000));
    assertThat(ONE.numberOf("wins", 5000)).isEqualTo(5000);
    assertThat(ONE.count(topic -> 12)).isEqualTo(12);
  }

  @Test
  void noNumberChangesAsTopicsAndPartitionsAreAdded() {
    InputPartitions grown = TWO.covering(Map.of("wins", 3, "clicks", 2));

    assertThat(grown.upTo(5)).hasToString("[wins-0, wins-1, clicks-0, clicks-1, wins-2]");
    assertThat(grown.upTo(5)).map(grown::numberOf).containsExactly(0, 1, 2, 3, 4);
    assertThat(grown.count(topic -> 9)).isEqualTo(5);
    assertThat(grown.covering(Map.of("wins", 1, "clicks", 1))).isEqualTo(grown);
  }

  @Test
  void aPartitionWithoutANumberIsNeverTakenForAnother() {
    assertThatThrownBy(() -> TWO.numberOf("wins", 2)).hasMessageContaining("wins-2 has no number");
  }

  @Test
  void theStoredFormIsWrittenAndRead() {
    assertThat(new String(JsonRecords.write(ONE), UTF_8))
        .isEqualTo("{\"runs\":[{\"topic\":\"wins\",\"first\":0}]}");
    assertThat(JsonRecords.read(JsonRecords.write(ONE), InputPartitions.class)).isEqualTo(ONE);
    assertThat(JsonRecords.read(JsonRecords.write(TWO), InputPartitions.class)).isEqualTo(TWO);
  }

  @Test
  void rivalAdditionsAreSettledByTheirOrderAndRepeatingThemChangesNothing() {
    InputPartitions base = InputPartitions.of("a").covering(Map.of("a", 2, "b", 1), 70L);
    InputPartitions moreOfB = base.covering(Map.of("b", 2));
    InputPartitions moreOfA = base.covering(Map.of("a", 3));

    InputPartitions settled = InputPartitions.of("a").after(base).after(moreOfB).after(moreOfA);

    assertThat(settled.upTo(5))
        .map(Object::toString)
        .containsExactly("a-0", "a-1", "b-0", "b-1", "a-2");
    assertThat(settled.after(InputPartitions.of("a")).after(moreOfA).after(base))
        .isEqualTo(settled);
    assertThat(base.after(settled)).isEqualTo(settled);
    assertThat(settled.joinedMs("a")).isNull();
    assertThat(settled.joinedMs("b")).isEqualTo(70);
  }
}
