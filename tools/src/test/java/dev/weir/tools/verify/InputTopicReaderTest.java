package dev.weir.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.tools.generate.AckedRange;
import dev.weir.tools.verify.truth.RecordedCuts;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class InputTopicReaderTest {

  @Test
  void onlyTheAcknowledgementOfAPartitionsLastEventDatesIt() {
    var acked = List.of(new AckedRange(0, 0, 10, 0, 4000, 0), new AckedRange(1, 0, 12, 0, 9, 0));

    assertThat(InputTopicReader.lastArrivalMs(0, 10, Optional.empty(), acked)).isEqualTo(4000);
    assertThat(InputTopicReader.lastArrivalMs(0, 12, Optional.empty(), acked))
        .isEqualTo(AckedRange.NO_STAMP);
  }

  @Test
  void byArrivalTheCutsDateIt() {
    RecordedCuts cuts = new RecordedCuts();
    for (int n = 1; n <= 4; n++) {
      String cut =
          """
          {"version":1,"after":%d,"boundary":%d,"topic_id":"id","partition_count":1,
           "partitions":[0],"offsets":[%d]}
          """;
      cuts.add(cut.formatted((n - 1) * 1000, n * 1000, n < 3 ? n : 10).getBytes(UTF_8));
    }

    assertThat(InputTopicReader.lastArrivalMs(0, 10, Optional.of(cuts), List.of())).isEqualTo(2000);
  }
}
