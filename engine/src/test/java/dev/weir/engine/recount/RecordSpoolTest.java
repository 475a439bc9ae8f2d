package dev.weir.engine.recount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.recount.RecordSpool.Records;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordSpoolTest {

  @Test
  void recordsComeBackInOrderWhetherOrNotTheyFittedInMemory() {
    byte[] large = new byte[100_000];
    large[99_999] = 7;
    try (RecordSpool spool = new RecordSpool(20)) {
      Records held = spool.add(List.of(new byte[] {1}));
      Records spilled = spool.add(List.of(large, new byte[] {2}));
      spool.add(List.of(large));
      Records last = spool.add(List.of(new byte[50], new byte[] {3}));

      List<byte[]> read = new ArrayList<>();
      Records.of(List.of(held, spilled, last)).forEach(read::add);

      assertThat(read)
          .containsExactly(new byte[] {1}, large, new byte[] {2}, new byte[50], new byte[] {3});
    }
  }
}
