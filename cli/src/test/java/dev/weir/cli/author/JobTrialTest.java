package dev.weir.cli.author;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobTrialTest {

  private static final long NOW_MS = 1_800_000_000_000L;
  private static final String GOOD = "{'cost':4,'views':2,'ts':1800000000000,'note':'n'}";

  private static final String JOB =
      """
      topic: t
      fields:
        cost: {type: integer, min: 0}
        views: {type: integer, min: 0}
        ts: {type: timestamp}
        note: {type: text, optional: true}
      queries:
        spend: {sql: "SELECT SUM(cost) FROM t GROUP BY TUMBLE(ts, INTERVAL '10' SECOND)"}
        unit: {sql: "SELECT SUM(8 / views) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)"}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          4             | '-'                   | spend | cost +2.0% +0.0% +0.0% .*null_if: ."-"
          4             | 4.5                   | spend | Found: 4.5. Try `type: decimal`
          'cost'        | 'price'               | spend | cost +0.0% +2.0%
          1800000000000 | '2027-01-15 07:00:00' | spend | ts +0.0% +0.0% +2.0% .*came at 2027-01-15T08.*zone
          1800000000000 | 1800000000            | spend | 1970.*`unit: s`
          1800000000000 | 1800000000000000      | spend | ts +2.0% .*`unit: us`
          :2            | :0                    | unit  | 8 / views +2.0% .*by zero
          """)
  void aQueryThatLeavesOutOverOnePercentIsAFaultWithAnExample(
      String good, String bad, String query, String line) {
    JobTrial trial = trial(JOB, GOOD.replace(good, bad), 2);

    assertThat(trial.faults())
        .containsExactly("The query " + query + " would leave out 2.0% of the events.");
    assertThat(trial.report()).containsPattern(line);
    assertThat(trial(JOB, GOOD.replace(good, bad), 1).faults()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"6560, rows, false", "1000000, rows, true", "1000000, blocks, false"})
  void blocksAreAdvisedForManyGroupsAsJson(int groups, String form, boolean isAdvised) {
    Job job =
        JobFile.parse(
            """
            topic: t
            results: %s
            fields:
              id: {type: integer}
            queries:
              by_id: {sql: "SELECT id, COUNT(*) AS n FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), id"}
            """
                .formatted(form));
    List<TopicSample.Entry> events =
        new Random(1)
            .ints(20_000, 0, groups)
            .mapToObj(id -> new TopicSample.Entry(("{\"id\":" + id + "}").getBytes(UTF_8), 1))
            .toList();

    List<String> advice = BlocksAdvice.of(job, new JobTrial(job, new TopicSample("t", events, 1)));

    assertThat(advice)
        .hasSize(isAdvised ? 1 : 0)
        .allMatch(line -> line.contains("results: blocks"));
  }

  @Test
  void aFieldThatIsNeverFoundIsAFaultEvenIfItIsOptional() {
    assertThat(trial(JOB.replace("note:", "notes:"), GOOD, 0).faults())
        .singleElement()
        .asString()
        .contains("notes is never found");
  }

  @Test
  void eventsThatCannotBeReadCountAgainstEveryQuery() {
    JobTrial trial = trial(JOB, "junk", 5);

    assertThat(trial.report()).contains("5.0% cannot be read at all");
    assertThat(trial.faults()).hasSize(2);
  }

  @Test
  void onlyAQueryThatLosesEventsWhichItUsedIsWorse() {
    String stricter = JOB.replace("cost: {type: integer, min: 0", "cost: {type: integer, min: 5");
    JobTrial running = trial(JOB, "junk", 5);

    assertThat(trial(stricter, "junk", 5).queriesWorseThanIn(running)).containsExactly("spend");
    assertThat(trial(stricter.replace("spend:", "added:"), "junk", 5).queriesWorseThanIn(running))
        .isEmpty();
  }

  @Test
  void theYahooExampleReadsWhatThatBenchmarksGeneratorWrites() {
    String job = JobFile.read(InstallDirectory.path().resolve("examples/yahoo.yaml"));
    String event = "{'ad_id': 'a', 'event_type': 'view', 'event_time': '1800000000000'}";

    assertThat(trial(job, event, 100).faults()).isEmpty();
    assertThat(trial(job, event, 100).report()).contains("2027-01-15T08:00:00Z");
  }

  /** On a hundred events, of which the first few are another than the good one. */
  private static JobTrial trial(String job, String other, int others) {
    var entries =
        IntStream.range(0, 100)
            .mapToObj(i -> (i < others ? other : GOOD).replace('\'', '"').getBytes(UTF_8))
            .map(value -> new TopicSample.Entry(value, NOW_MS))
            .toList();
    return new JobTrial(JobFile.parse(job), new TopicSample("t", entries, NOW_MS));
  }

  @ParameterizedTest
  @CsvSource({"bid, 9, true", "bids, 2, true", "bids, 3, false"})
  void soIsOneThatFindsFewerEventsInTheSameRecords(String list, int most, boolean isWorse) {
    String job =
        """
        topic: t
        each: %1$s[]
        max_items: %2$d
        fields: {cost: {type: integer, min: 0, path: "%1$s[].cost"}}
        queries: {q: {sql: "SELECT SUM(cost) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)"}}
        """;
    String record = "{'bids':[{'cost':1},{'cost':1},{'cost':1}]}";
    JobTrial running = trial(job.formatted("bids", 9), record, 5);

    assertThat(trial(job.formatted(list, most), record, 5).queriesWorseThanIn(running))
        .hasSize(isWorse ? 1 : 0);
  }
}
