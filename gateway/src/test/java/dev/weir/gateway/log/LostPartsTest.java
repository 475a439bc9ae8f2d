package dev.weir.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.store.SavedPart;
import dev.weir.gateway.store.ShardQuarterHourSums;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostPartsTest {
  private static final SavedPart.Tier TIER = SavedPart.Tier.QUARTERS;

  private static SavedPart part(long id, long first, long last) {
    return new SavedPart(new ShardQuarterHourSums.Edition(1, 0, true), TIER, id, first, last);
  }

  private static List<Long> lost(long start, long end, SavedPart... inOrder) {
    List<SavedPart> parts = List.of(inOrder);
    return parts.stream().filter(LostParts.of(TIER, start, end, parts)).map(SavedPart::id).toList();
  }

  @Test
  void aPartIsLostIfTheTopicLacksAnyOfItsOffsetsOrHasGivenOneOutAgain() {
    assertThat(lost(1, 5, part(1, 0, 1), part(2, 2, 3), part(3, 4, 5))).containsExactly(1L, 3L);
    assertThat(lost(0, 9, part(1, 0, 0), part(2, 1, 1), part(3, 0, 0))).containsExactly(1L);
  }

  @Test
  void thePartsOfTwoWritersMayInterleave() {
    assertThat(lost(0, 4, part(1, 0, 2), part(2, 1, 3), part(1, 0, 2))).isEmpty();
  }
}
