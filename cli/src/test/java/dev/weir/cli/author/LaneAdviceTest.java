package dev.weir.cli.author;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LaneAdviceTest {
  private static final Job JOB =
      JobFile.parse(
          """
          topic: ads
          fields: {id: {type: text}}
          queries:
            report:
              priority: low
              sql: SELECT id, COUNT(*) AS n FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND), id
            billing:
              unique: {field: id, within: 1m}
              sql: SELECT COUNT(*) AS n FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND)
          """);

  private static List<String> adviceAt(long rate, IntUnaryOperator idOfEvent) {
    var entries =
        IntStream.range(0, 2000)
            .mapToObj(i -> "{\"id\":\"u" + idOfEvent.applyAsInt(i) + "\"}")
            .map(json -> new TopicSample.Entry(json.getBytes(UTF_8), 0))
            .toList();
    var trial = new JobTrial(JOB, new TopicSample("ads", entries, 0));
    return LaneAdvice.of(
        JOB, JOB.deferredQueries(), rate, query -> trial.groupsAmong(10 * rate, query));
  }

  @Test
  void itSaysNothingOfALoadThatOneNodeCanCarry() {
    assertThat(adviceAt(200_000, i -> i % 100)).isEmpty();
    assertThat(adviceAt(1000, i -> i)).isEmpty();
  }

  @Test
  void itNamesAQueryWithTooManyGroups() {
    assertThat(adviceAt(200_000, i -> i))
        .singleElement()
        .asString()
        .contains("report is unlikely to keep up", "groups");
  }

  @Test
  void itNamesAQueryWithTooManyIds() {
    assertThat(adviceAt(8_000_000, i -> i % 100))
        .singleElement()
        .asString()
        .contains("billing is unlikely to keep up", "8,000,000 records a second");
  }

  /** It goes by the limits that were measured for a lane, and times nothing itself. */
  @Test
  @ExpectedToFail(
      value = "Known issue: K-25, the large load is beyond the one node that runs a lane",
      withExceptions = AssertionError.class)
  void theLargeLoadIsWithinALanesLimits() {
    assertThat(LaneAdvice.of(JOB, JOB.deferredQueries(), 8_000_000, query -> 1_400_000)).isEmpty();
  }

  @Test
  void theLimitsAreGivenWithoutATopic() {
    assertThat(JobExplanation.of(JOB)).contains("falls behind for good", "400,000 groups");
  }
}
