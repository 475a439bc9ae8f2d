package dev.weir.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobFileTest {

  private static final String PACING = JobFile.defaultText();
  private static final String KEY = "key: campaign_id|region|type";

  @Test
  void theDefaultJobIsThePacingQuery() {
    Aggregate impressions = Aggregate.count(new Condition.TextIn(2, List.of("impression"), false));
    Aggregate clicks = Aggregate.count(new Condition.TextIn(2, List.of("click"), false));
    List<Measure> measures =
        List.of(
            Measure.of("spend", new Aggregate(3, Condition.ALWAYS)),
            Measure.of("impressions", impressions),
            Measure.of("clicks", clicks),
            Measure.ratio("ctr", clicks, impressions));
    List<Field> fields =
        List.of(
            Field.text("campaign_id"),
            Field.text("region"),
            Field.text("type", "impression", "click"),
            Field.integer("cost_micros", 0, 1_000_000));
    Query pacing = new Query("pacing", List.of(0, 1), Condition.ALWAYS, measures, 0.01, 0.95, 2000);

    assertThat(JobFile.parse(PACING))
        .isEqualTo(
            new Job(
                "weir",
                "impressions",
                fields,
                List.of(0, 1, 2),
                Optional.of('|'),
                10_000,
                List.of(pacing),
                0,
                256,
                256,
                true,
                Job.Recounts.ALL,
                Job.Bounds.LEARNED));
  }

  @Test
  void theBreakdownExampleAddsTwoBreakdownsToTheSamePacingQuery() throws IOException {
    Job job = example("pacing-breakdown");

    assertThat(job.queries().get(0)).isEqualTo(JobFile.parse(PACING).queries().get(0));
    assertThat(job.queries().stream().filter(job::isBreakdown).map(Query::name))
        .containsExactly("pacing_by_device", "pacing_by_publisher");
  }

  @Test
  void theToleranceIsATenthOfAPercentUnlessTheFileGivesOne() {
    assertThat(JobFile.parse(PACING).tolerance()).isEqualTo(0.001);
    assertThat(JobFile.parse("tolerance: 0%\n" + PACING).tolerance()).isZero();
    assertThat(JobFile.parse("tolerance: 2.5%\n" + PACING).tolerance()).isEqualTo(0.025);
    assertThatThrownBy(() -> JobFile.parse("tolerance: 0.5\n" + PACING))
        .hasMessageContaining("at tolerance: expected a percentage, with its sign");
  }

  @Test
  void theCdnExampleHasNoKeyAndSumsTwoFields() throws IOException {
    Job job = example("cdn");

    assertThat(job.keySeparator()).isEmpty();
    assertThat(job.summedFields())
        .map(field -> job.fields().get(field).name())
        .containsExactly("bytes", "latency_ms");
  }

  @Test
  void optionalSettingsAreRead() {
    Job job =
        JobFile.parse(
            PACING
                    .replace(KEY, "key: type/region")
                    .replace("target: 1%", "target: 0.7%")
                    .replace("95%", "99.9%")
                    .replace("deadline: 2s", "deadline: 1.5s")
                    .replace("region: {type: text}", "region: {type: text, values: [NO, SE]}")
                + "namespace: ads\nshards: 4\nrows_per_stratum: 32\npeek: false\nrecounts: off\n");

    assertThat(job)
        .extracting(Job::namespace, Job::shards, Job::rowsPerStratum, Job::peek, Job::strata)
        .containsExactly("ads", 4, 32, false, List.of(2, 1));
    assertThat(job.labelsPerStratum()).isEqualTo(256);
    assertThat(JobFile.parse(PACING.replace(KEY, "")).labelsPerStratum()).isEqualTo(4096);
    assertThat(job.recounts()).isEqualTo(Job.Recounts.OFF);
    assertThat(job.keySeparator()).contains('/');
    assertThat(job.fields().get(1).values()).containsExactly("NO", "SE");
    assertThat(job.queries().get(0))
        .extracting(Query::target, Query::confidence, Query::deadlineMs)
        .containsExactly(0.007, 0.999, 1500L);
  }

  @Test
  void withoutAKeyTheStratumIsTheRequiredFieldsThatAreGroupedOrCounted() {
    String unkeyed = PACING.replace(KEY, "");
    String optionalRegion =
        unkeyed.replace("region: {type: text", "region: {optional: true, type: text");

    assertThat(JobFile.parse(unkeyed).strata()).containsExactly(0, 1, 2);
    assertThat(JobFile.parse(optionalRegion).strata()).containsExactly(0, 2);
    assertThat(JobFile.parse(unkeyed + "strata: [region]").strata()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          topic:             => topik:                     => no setting 'topik'. Did you mean 'topic'?
          topic: impressions => ~~                         => 'topic' is missing. Add it
          topic: impressions => topic: a b                 => at topic: use up to 200 letters
          topic: impressions => topic: [a                  => not one valid YAML document near line
          topic: impressions => topic:                     => expected text
          deadline: 2s       => target: 2%                 => Duplicate field 'target'
          deadline: 2s       => dedline: 2s                => at queries.pacing: there is no setting
          deadline: 2s       => deadline: 2                => such as 2s, but found 2
          deadline: 2s       => deadline: 0s               => a duration from 100ms
          target: 1%         => target: 0.01               => a percentage, with its sign
          confidence: 95%    => confidence: 100%           => below 100%
          type: integer      => type: float                => Use text, integer, decimal
          min: 0             => min: 2000000               => is above max
          min: 0             => min: 0.5                   => a whole number
          min: 0             => values: [a]                => no setting 'values'
          max: 1000000       => max: 0                     => no max or one above 0
          type: integer      => type: decimal              => 'scale' is missing
          region: {          => region: {path: a..b,       => join members' names with dots
          [impression, click] => []                        => a list such as
          region: {          => log_time: {                => log_time names the log's clock
          region: {          => window_end: {              => another name, and `path: window_end`
          region: {          => re gion: {                 => a name may use
          region: {          => region: {optional: true,   => region is optional
          region: {          => region: {optional: maybe,  => true or false
          |region|           => |regoin|                   => Did you mean 'region'?
          |region|           => |type|                     => type is named twice
          |region|           => |region/                   => one ASCII sign
          |region|           => |cost_micros|              => both summed and part of the stratum
          """)
  void aMistakeIsExplained(String right, String wrong, String explanation) {
    assertThat(PACING).contains(right);
    assertRefused(PACING.replace(right, wrong + (wrong.endsWith(",") ? " " : "")), explanation);
  }

  @Test
  void settingsThatClashAreExplained() {
    assertRefused(PACING + "strata: [region]", "Remove `strata` or `key`");
    assertRefused(PACING.replace(", max: 1000000", "") + "peek: false", "Give it one");
    assertRefused(PACING + "shards: 0", "from 1 to");
    assertRefused(PACING + "---\n" + PACING, "not one valid YAML document");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "just words", "- a list", "{}", "\0"})
  void somethingElseAltogetherIsExplained(String text) {
    assertRefused(text, "job file");
  }

  @Property
  void aGarbledFileIsParsedOrExplainedButNeverCrashes(@ForAll long seed) {
    Random random = new Random(seed);
    String[] words = PACING.split("(?<=\\W)|(?=\\W)", -1);
    for (int attempt = 0; attempt < 10; attempt++) {
      String[] garbled = words.clone();
      do {
        garbled[random.nextInt(words.length)] =
            random.nextInt(4) == 0 ? "" : words[random.nextInt(words.length)];
      } while (random.nextBoolean());
      try {
        assertThat(JobFile.parse(String.join("", garbled)).queries()).isNotEmpty();
      } catch (SetupException e) {
        assertThat(e).hasMessageContaining("job file");
      }
    }
  }

  @Test
  void parsingStartsNoThreads() {
    Set<Thread> before = Thread.getAllStackTraces().keySet();

    JobFile.parse(PACING);
    assertRefused(PACING.replace("SELECT", "SELECT ("), "syntax error");

    assertThat(Thread.getAllStackTraces().keySet()).isSubsetOf(before);
  }

  private static void assertRefused(String yaml, String explanation) {
    assertThatThrownBy(() -> JobFile.parse(yaml))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(explanation)
        .hasMessageNotContaining("\n");
  }

  private static Job example(String name) throws IOException {
    return JobFile.parse(Files.readString(Path.of("..", "examples", name + ".yaml")));
  }
}
