package dev.weir.core.compose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.WindowSpec;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaneInputCountsTest {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotKeepsTooManyGroupsApartFromTheErrorOfLateCounts(boolean isCrowded) {
    CountingJob job = new CountingJob(WindowSpec.tumble(2000));
    PaneColumns columns = new PaneColumns(job.compiled, job.compiled.outputs().get(0));
    PaneInputCounts counts = new PaneInputCounts(columns);
    counts.events = 100;
    counts.doubtLateCounts(isCrowded ? 2 : 3);
    counts.reasons.addAll(isCrowded ? Set.of(Reason.TOO_MANY_GROUPS) : Set.of());
    WireWriter state = new WireWriter();
    counts.write(state);

    PaneInputCounts restored = PaneInputCounts.read(columns, new WireReader(state.toBytes()));

    assertThat(restored.reasons).isEqualTo(counts.reasons);
    assertThat(restored.lateError()).isEqualTo(counts.lateError());
  }
}
