package dev.weir.engine.bill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecountProgressTest {

  private long nowNs;

  @Test
  void aQuickBillIsSilentAndASlowOneSaysHowMuchIsLeft() {
    List<String> lines = new ArrayList<>();
    var progress = new RecountProgress(0, 50_000, 100_000, 2, () -> nowNs, lines::add);

    progress.add(10_000, 10_000);
    assertThat(lines).isEmpty();
    nowNs = 10_000_000_000L;
    progress.add(10_000, 10_000);
    progress.add(10_000, 10_000);

    assertThat(lines).containsExactly("weir: Read 60%, at 2,000 events/s. About 40 s to go.");
  }
}
