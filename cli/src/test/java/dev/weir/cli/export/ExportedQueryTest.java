package dev.weir.cli.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A job whose only query has been renamed. */
class ExportedQueryTest {

  private final List<Job> versions = List.of(jobWith("old"), jobWith("renamed"));

  private static Job jobWith(String query) {
    return JobFile.parse(
        """
        topic: t
        fields: {v: {type: integer}}
        queries: {%s: {sql: "SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)"}}
        """
            .formatted(query));
  }

  @Test
  void aQueryThatWasRemovedCanStillBeExported() {
    assertThat(ExportedQuery.choose(versions, "old", any -> false)).isEqualTo("old");
    assertThatThrownBy(() -> ExportedQuery.choose(versions, "other", any -> false))
        .hasMessageContaining("no query 'other'");
  }

  @Test
  void withoutANameAnExportGoesOnWithTheQueryThatItBegan() {
    assertThat(ExportedQuery.choose(versions, null, "old"::equals)).isEqualTo("old");
    assertThat(ExportedQuery.choose(versions, null, any -> false)).isEqualTo("renamed");
    assertThatThrownBy(() -> ExportedQuery.choose(versions, null, any -> true))
        .hasMessageContaining("--query");
  }
}
