package dev.weir.engine.bill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindowBill.LaterVersion;
import dev.weir.core.compose.ComposedWindowBill.Reading;
import dev.weir.core.job.Job;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.query.JobFile;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaterFormsTest {
  /** An earlier source has a field of the same name as the query's time. */
  private static Reading version(String time, String settings, String lateness, int least) {
    Job job =
        JobFile.parse(
            """
            lateness: %s
            sources:
              other: {topic: o, fields: {ts: {type: timestamp}}}
              sold: {topic: s, fields: {v: {type: integer}, %s: {type: timestamp%s}}}
            queries:
              q:
                sql: SELECT COUNT(*) FROM sold WHERE v > %d GROUP BY TUMBLE(%s, INTERVAL '10' SECOND)
              r:
                sql: SELECT COUNT(*) FROM other GROUP BY TUMBLE(ts, INTERVAL '10' SECOND)
            """
                .formatted(lateness, time, settings, least, time));
    return new Reading(job, job.queries().get(0).stated(), null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ts   | ''                   | 10s | 1 | 0 | false
          ts   | ''                   | 10m | 5 | 0 | false
          ts   | ', path: sold'       | 10s | 1 | 1 | false
          ts   | ', unit: us'         | 10s | 1 | 1 | false
          ts   | ', zone: Asia/Tokyo' | 10s | 1 | 1 | false
          made | ''                   | 10s | 1 | 1 | false
          ts   | ', path: sold'       | 10m | 1 | 1 | true
          ts   | ', path: sold'       | 10s | 5 | 1 | true
          """)
  void aMovedTimeIsSearchedForAndOnlyTheSameQuerySuffices(
      String time, String settings, String lateness, int least, int searches, boolean isRefused) {
    Reading later = version(time, settings, lateness, least);
    var forms =
        new LaterForms(
            version("ts", "", "10s", 1),
            List.of(new LaterVersion(60_000, later.job(), Optional.of(later))));

    assertThat(forms.toSearch()).hasSize(searches);
    assertThat(forms.unsearchable(new UnverifiedWindows(List.of(), Set.of())).isPresent())
        .isEqualTo(isRefused);
  }
}
