package dev.weir.cli.author;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.query.JobFile;
import org.junit.jupiter.api.Test;

class JobExplanationTest {

  @Test
  void theRoomForGroupsIsThatOfAWholeWindow() {
    String job =
        """
        topic: t
        fields: {g: {type: text}}
        queries:
          q:
            sql: >
              SELECT g, COUNT(*) AS n FROM t
              GROUP BY HOP(INTERVAL '10' SECOND, INTERVAL '50' SECOND), g
        """;

    assertThat(JobExplanation.of(JobFile.parse(job)))
        .contains("groups can have events in any 50 s", "In any 10 s the limits are");
  }
}
