package dev.weir.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.ShardFields;
import dev.weir.core.job.Unique;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UniqueSettingsTest {
  private static final String PACING =
      """
      topic: t
      shards: 4
      fields:
        id: {type: text}
        region: {type: text}
        site: {type: text}
        at: {type: timestamp}
      queries:
        pacing:
          sql: SELECT region, COUNT(*) AS n FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), region
      """;
  private static final String JOB =
      PACING.replace(
          "queries:\n",
          """
          queries:
            billing:
              unique: {field: id, within: 10m}
              deadline: 1s
              sql: SELECT site, COUNT(*) AS n FROM t GROUP BY site, TUMBLE(INTERVAL '10' SECOND)
          """);
  private static final String LOW =
      JOB.replace("unique: {field: id, within: 10m}", "priority: low");

  @Test
  void readersAndMergersRunTheJobAsIfItHadNoSuchQuery() {
    Job job = JobFile.parse(JOB);
    Job without = JobFile.parse(PACING);

    assertThat(job.query("billing").unique()).contains(new Unique("id", 600_000));
    assertThat(JobFile.mentionsUnique(JOB)).isTrue();
    assertThat(JobFile.mentionsUnique(PACING)).isFalse();
    assertThat(job.query("billing").resultShards(4)).isOne();
    assertThat(job.live()).isEqualTo(without);
    assertThat(ShardFields.of(job)).isEqualTo(ShardFields.of(without));
    assertThat(job.deadlineMs()).isEqualTo(without.deadlineMs());
    assertThat(job.mostFrequentQuery()).extracting(Query::name).isEqualTo("pacing");
  }

  @Test
  void lowPriorityTakesAQueryFromReadersAndMergersButKeepsItsMeaning() {
    Job low = JobFile.parse(LOW);
    Job normal = JobFile.parse(LOW.replace("priority: low", "priority: normal"));

    assertThat(low.live()).isEqualTo(JobFile.parse(PACING));
    assertThat(low.query("billing").unique()).isEmpty();
    assertThat(normal.deferredQueries()).isEmpty();
    assertThat(QueryMeaning.of(low, low.query("billing")))
        .isEqualTo(QueryMeaning.of(normal, normal.query("billing")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "priority: low|priority: high|`low` or `normal`",
        "site, TUMBLE(INTERVAL '10'|site, TUMBLE(INTERVAL '20'|cannot be composed"
      })
  void aPriorityThatCannotBeKeptIsRefused(String old, String changed, String message) {
    assertThatThrownBy(() -> JobFile.parse(LOW.replace(old, changed)))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("priority", message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "within: 10m|within: 11m",
        "field: id|field: site",
        "id: {type: text}|id: {type: text, path: other}",
        "unique: {field: id, within: 10m}|target: 1%"
      })
  void totalsDoNotAddUpAcrossAnotherRuleForCopies(String old, String changed) {
    Job job = JobFile.parse(JOB);
    Job next = JobFile.parse(JOB.replace(old, changed));

    assertThat(
            QueryMeaning.of(job, job.query("billing"))
                .measuresSharedWith(QueryMeaning.of(next, next.query("billing"))))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{field: id, within: 10m}|id|write it as in",
        "field: id,||'field' is missing",
        ", within: 10m||'within' is missing",
        "within: 10m|within: 25h|a duration from",
        "within: 10m|within: 10m, per: x|no setting 'per'",
        "field: id|field: idd|no field 'idd' is declared for topic t",
        "field: id|field: at|at is a timestamp",
        "shards: 4|key: id|Take it out of the key",
        "shards: 4|registry: http://127.0.0.1:1|has a registry",
        "site, TUMBLE(INTERVAL '10'|site, TUMBLE(INTERVAL '60'|a TUMBLE of 10 s",
        "site, TUMBLE(|site, TUMBLE(`at`, |cannot be composed",
        "site, TUMBLE(INTERVAL '10' SECOND)|site, TUMBLE(INTERVAL '10' SECOND) HAVING COUNT(*) > 1|HAVING"
      })
  void whatCouldNotBeExactIsRefusedWithARemedy(String old, String changed, String advice) {
    String text = JOB.replace(old, changed == null ? "" : changed);

    assertThatThrownBy(
            () -> JobFile.parse(text.contains("registry") ? text + "format: avro" : text))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("queries.billing.unique", advice);
  }

  @Test
  void theQueryThatStandsInForThoseOfLowPriorityNeedsNoId() {
    Job job =
        JobFile.parse(
                """
            sources:
              wins: {topic: w, fields: {win_id: {type: text}}}
              clicks: {topic: c, fields: {click_id: {type: text}}}
            queries:
              wins:
                sql: SELECT COUNT(*) FROM wins GROUP BY TUMBLE(INTERVAL '5' SECOND)
                unique: {field: win_id, within: 1m}
              clicks:
                sql: SELECT COUNT(*) FROM clicks GROUP BY TUMBLE(INTERVAL '5' SECOND)
                priority: low
            """)
            .live();

    assertThat(QueryMeaning.of(job, job.queries().get(0)).groups()).doesNotContain("unique");
  }
}
