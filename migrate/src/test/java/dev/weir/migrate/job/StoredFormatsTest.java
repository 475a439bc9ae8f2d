package dev.weir.migrate.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Misreading;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoredFormatsTest {

  private static String file(String field, String measure) {
    return """
        topic: w
        fields: {g: {type: text}, v: {type: integer, %s}}
        queries:
          q: {sql: "SELECT g, %s AS m FROM w GROUP BY TUMBLE(INTERVAL '10' SECOND), g"}
          n: {sql: "SELECT g, COUNT(*) AS n FROM w GROUP BY TUMBLE(INTERVAL '10' SECOND), g"}
        """
        .formatted(field, measure);
  }

  private static JobManifest stored(String file, int format) {
    return new JobManifest(file, 0, 7, 1, "id", format, null, 1, false, null);
  }

  /** As it is read back from the job topic. */
  private static JobManifest upgraded(JobManifest old) {
    var next =
        old.next(old.jobFile(), 10_000, JobManifest.FORMAT, false)
            .keeping(new StoredFormats().traitsAfter(old));
    return JobManifest.parse(JsonRecords.write(next)).orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void anOrdinaryJobOfALateFormatBecomesWhatItsFileGivesAsANewOne(int format) {
    String file = JobFile.defaultText();

    assertThat(upgraded(stored(file, format)).job()).isEqualTo(JobFile.parse(file).onShards(1));
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "2, 2", "3, 3"})
  void anEarlierOneKeepsItsMeaningButNothingAboutItsRecords(int format, int sums) {
    JobManifest old = stored(file("min: 0", "STDDEV(v)"), format);

    Job job = upgraded(old).job();

    assertThat(job.traits())
        .contains(JobTrait.ONE_VALIDITY, JobTrait.STRICT_VALUES)
        .doesNotContain(JobTrait.UNNAMED_RECORDS, JobTrait.UNUSED_IN_TOTAL, JobTrait.UNCHECKED);
    assertThat(job.summedFields()).hasSize(sums).hasSameSizeAs(old.job().summedFields());
  }

  @Test
  void onlyTheEarlierVersionOfAJobWithItemsCountsAnInvalidRecordAsOneEvent() {
    JobManifest old = stored("each: line\nmax_items: 9\n" + JobFile.defaultText(), 6);

    assertThat(old.job().traits()).containsExactly(JobTrait.UNWEIGHED_RECORDS);
    assertThat(upgraded(old).job().traits()).isEmpty();
  }

  @Test
  void theMeaningThatFormat6KeptOfAnEarlierJobIsKeptAgain() {
    String file = file("min: 0", "SUM(v)");
    var meaning = new StoredFormats().traitsAfter(stored(file, 3));
    JobManifest old = stored(file, 6).keeping(meaning);

    assertThat(old.traits()).isEqualTo(meaning).contains(JobTrait.ONE_VALIDITY);
    assertThat(upgraded(old).job()).isEqualTo(old.job());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6})
  void aJobThatIsLoadedElsewhereGoesOnAsIfItWereUpgraded(int format) {
    JobManifest old = stored(file("min: 0", "SUM(v)"), format);

    JobManifest moved = old.movedAs(2, old.jobFile(), 10_000, 8);

    assertThat(moved.format()).isEqualTo(JobManifest.FORMAT);
    assertThat(moved.job()).isEqualTo(upgraded(old).job());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aPatternThatMakesNoTimeStaysMisreadAfterTheUpgrade(int format) {
    String month = "SUM(v) FILTER (WHERE MONTH(TO_TIMESTAMP(g, 'yyyy-MM-dd HH:MM')) = 3)";
    JobManifest next = upgraded(stored(file("min: 0", month), format));
    Job job = next.job();

    assertThat(job.staysMisread(job.query("q"))).isTrue();
    assertThat(job.isMisread(job.query("n"))).isFalse();
    var history = JobHistory.of(List.of(stored(next.jobFile(), format), next));
    assertThat(history.unverified().in("q", 0, 1)).as("so its bills are refused").isNotEmpty();
    assertThat(history.unverified().in("q", 50_000, 60_000)).isNotEmpty();
    assertThat(history.unverified().in("n", 0, 60_000)).isEmpty();
  }

  @Test
  void aBugThatGaveWrongAnswersIsNotKept() {
    JobManifest old = stored(file("min: 0", "SUM(v / 3300.0)"), 4);

    assertThat(old.job().misreadings()).isEqualTo(Map.of("q", Set.of(Misreading.QUOTIENT)));
    assertThat(upgraded(old).job()).isEqualTo(JobFile.parse(old.jobFile()).onShards(1));
  }

  @Test
  void aTextThatIsNowRefusedGoesOnAndOnlyItsWrongQueryIsFlagged() {
    Job job = upgraded(stored(file("min: 0", "SUM(v) + 1 / 100"), 4)).job();

    assertThat(job.staysMisread(job.query("q"))).isTrue();
    assertThat(job.isMisread(job.query("n"))).isFalse();
  }

  @Test
  void oneThatIsOnlyMisleadingIsNotFlagged() {
    JobManifest next = upgraded(stored(file("min: 0, max: 010", "SUM(v)"), 2));

    assertThat(next.traits()).contains(JobTrait.UNCHECKED);
    assertThat(next.job().misreadings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, -9, true", "4, 0, false", "5, -9, false"})
  void aNullThatCouldPassForAValueWasMisreadUpToFormat4(int format, int min, boolean isMisread) {
    JobManifest old = stored(file("min: %d, null_if: [-1]".formatted(min), "AVG(v)"), format);

    assertThat(old.job().misreadings())
        .isEqualTo(isMisread ? Map.of("q", Set.of(Misreading.NULL_NUMBER)) : Map.of());
    assertThat(upgraded(old).job().misreadings()).isEmpty();
  }
}
