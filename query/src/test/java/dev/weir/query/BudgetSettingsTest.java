package dev.weir.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.SetupException;
import dev.weir.query.table.FollowedTable;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BudgetSettingsTest {

  private static final String JOB = JobFile.read(Path.of("..", "examples", "budgets.yaml"));

  @Test
  void aBudgetsTableIsReadButGivesReadersNothingToJoin() {
    Job job = JobFile.parse(JOB);

    assertThat(job.budgets())
        .extracting(Budget::period)
        .containsExactly(Budget.Period.DAY, Budget.Period.LIFETIME);
    assertThat(job.budgets().get(0).notifyAt()).containsExactly(0.9, 1.0);
    assertThat(FollowedTable.of(job)).isEmpty();
    assertThat(FollowedTable.readBy(job))
        .extracting(FollowedTable::topic)
        .containsOnly("campaigns");
    assertThat(job.withBudgets(List.of())).isEqualTo(JobFile.parse(JobFile.defaultText()));
  }

  @Test
  void aChangeOfOnlyABudgetIsAChangeOfTheJob() {
    assertThat(JobFile.parse(JOB.replace("90%", "80%"))).isNotEqualTo(JobFile.parse(JOB));
  }

  @Test
  void aQueryOfThePastNeedsNoneOfTheBudgetsQueries() {
    assertThat(JobFile.parseWith(JOB, "SELECT COUNT(*) AS n FROM impressions").budgets()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          [a, 9000, UTC];      rows 1 and 3 of caps have the same campaign_id
          [null, 5, UTC];      row 3 of caps is no group's
          [c, 5, Mars/Crater]; in row 3 of caps, 'Mars/Crater' is no time zone
          """)
  void aListedRowThatCannotHoldIsRefusedUnlessTheJobIsStored(String row, String message) {
    String file =
        JOB.substring(0, JOB.indexOf("tables:"))
            + """
            tables:
              caps:
                columns: {campaign_id: {type: text, optional: true}, most: {type: integer}, tz: {type: text}}
                rows: [[a, 500, UTC], [b, 800, Europe/Oslo], %s]
            budgets:
              daily: {query: pacing, measure: spend, table: caps, by: campaign_id, limit: most, period: day, zone: tz}
            """
                .formatted(row);

    assertThatThrownBy(() -> JobFile.parse(file)).hasMessageContaining(message);
    assertThat(JobFile.parse(file, Set.of(JobTrait.UNCHECKED)).budgets()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          query: pacing,;   query: pacng,;    daily.query: the job has no query 'pacng'. Did you mean 'pacing'?
          table: campaigns; table: x;         the job has no table 'x'. The choices are: campaigns.
          measure: spend;   measure: ctr;     ctr does not add up over time
          min: 0;           min: -5;          spend may be negative
          by: campaign_id;  by: type;         the query does not group by 'type'
          by: campaign_id;  by: [region];     table campaigns has no column 'region'
          limit: daily;     limit: tz;        column tz is of type text. Declare it as integer
          zone: tz;         zone: UTC;        table campaigns has no column 'UTC'
          period: day;      period: week;     use day or month
          period: day,;     "";               give either `period
          period: day;      since: starts_at; Remove it
          90%;              0.9;              expected a percentage, with its sign
          notify_at;        notify;           there is no setting 'notify'
          '10' SECOND;      '2' HOUR;         windows of an hour at most
          TUMBLE(;          HOP(INTERVAL '5' SECOND, ; its windows overlap
          """)
  void aMistakeIsRefusedWithItsRemedy(String right, String wrong, String message) {
    assertThatThrownBy(() -> JobFile.parse(JOB.replace(right, wrong)))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("at budgets.daily")
        .hasMessageContaining(message);
  }
}
