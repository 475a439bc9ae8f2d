package dev.weir.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JobHistoryTest {

  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final String FILE = JobFile.defaultText();
  private static final JobManifest FIRST = new JobManifest(FILE, 10_000, 7, 1, "id");
  private static final JobManifest SECOND =
      FIRST.next(FILE.replace("target: 1%", "target: 2%"), 50_000, JobManifest.FORMAT, false);

  private JobHistory history = JobHistory.of(FIRST, FIRST.job());

  private void append(Object record) {
    byte[] json = record instanceof String text ? text.getBytes(UTF_8) : JsonRecords.write(record);
    history = history.plus(json, TOPICS);
  }

  @Test
  void aVersionHoldsFromItsFirstWindowUntilThatOfTheNext() {
    append(SECOND);

    assertThat(history.at(0)).isEqualTo(FIRST);
    assertThat(history.at(49_999)).isEqualTo(FIRST);
    assertThat(history.at(50_000)).isEqualTo(SECOND);
    assertThat(history.between(0, 50_000)).containsExactly(FIRST);
    assertThat(history.between(40_000, 60_000)).containsExactly(FIRST, SECOND);
  }

  @Test
  void jobsWhoseFilesHaveOneHashCodeHaveDifferentIds() {
    assertThat(new JobManifest("topic: Aa", 10_000, 7, 1, "id").id())
        .isNotEqualTo(new JobManifest("topic: BB", 10_000, 7, 1, "id").id());
  }

  @Test
  void theFirstRecordOfAVersionWinsAndJunkIsPassedOver() {
    append("{\"format\":99,\"finished\":1}");
    append(SECOND);
    append(FIRST.next("topic: other", 60_000, JobManifest.FORMAT, false));
    append("[");

    assertThat(history.unfinished()).containsExactly(FIRST, SECOND);
  }

  @Test
  void aJobTopicThatNowDefinesAnotherJobIsRefused() {
    var other = new JobManifest(FILE, 10_000, 8, 1, "id");

    assertThat(history.including(JobHistory.of(FIRST.withInputId(null), FIRST.job())).first())
        .isEqualTo(FIRST);
    assertThatThrownBy(() -> history.including(JobHistory.of(other, other.job())))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("was deleted");
  }

  @Test
  void aJobTopicThatHasLostAKnownVersionIsRefused() {
    JobHistory backup = history;
    append(FIRST.next(FILE, 70_000, JobManifest.FORMAT, true));
    JobHistory changedSince = history;
    history = backup;
    append(SECOND);

    backup.requireKeptIn(history);
    history.requireKeptIn(history);
    assertThatThrownBy(() -> history.requireKeptIn(backup)).hasMessageContaining("version 2");
    assertThatThrownBy(() -> history.requireKeptIn(changedSince))
        .isInstanceOf(SetupException.class);
  }

  @Test
  void aVersionCountsOnlyOnceThoseBeforeItAreKnown() {
    JobManifest third = SECOND.next(FILE, 90_000, JobManifest.FORMAT, true);
    append(third);
    assertThat(history.latest()).isEqualTo(FIRST);

    append(SECOND);
    assertThat(history.latest()).isEqualTo(third);
  }

  @Test
  void aFileIsKnownByItsJobAndNotByItsComments() {
    append(SECOND);

    assertThat(history.find("# A comment.\n" + FILE)).contains(FIRST);
    assertThat(history.find(FILE.replace("deadline: 2s", "deadline: 3s"))).isEmpty();
  }

  @Test
  void theRowsOfOldLookupTablesAreNotAllKept() {
    String file =
        """
        topic: t
        fields: {ad: {type: text}}
        tables:
          ads:
            columns: {ad: {type: text}, owner: {type: text}}
            csv: "ad,owner\\na,owner-%d"
        queries:
          q:
            sql: >
              SELECT a.owner, COUNT(*) FROM t AS e JOIN ads AS a ON e.ad = a.ad
              GROUP BY TUMBLE(INTERVAL '1' SECOND), a.owner
        """;
    for (int day = 1; day <= 40; day++) {
      append(history.latest().next(file.formatted(day), day * 60_000L, JobManifest.FORMAT, true));
    }
    JobManifest old = history.versions().get(1);
    Job parsed = history.job(old);

    history.versions().forEach(history::job);

    assertThat(history.job(old)).isEqualTo(parsed).isNotSameAs(parsed);
    assertThat(history.outline(old).toString()).doesNotContain("owner-1");
    assertThat(history.jobOf(history.outline(old))).isEqualTo(parsed);
    assertThat(history.find(file.formatted(1))).contains(old);
  }

  /** A starting node asks it of a fresh history for each source, and there may be hundreds. */
  @Test
  void itsTopicsAreToldWithoutParsingEarlierVersions() {
    append(SECOND);
    List<JobManifest> parsed = new ArrayList<>();
    JobHistory watched =
        history.parsedBy(
            version -> {
              parsed.add(version);
              return version.job();
            });

    assertThat(watched.inputTopics()).isEqualTo(SECOND.job().topics());
    assertThat(parsed).containsExactly(SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: K-28, every start parses every version",
      withExceptions = AssertionError.class)
  void soIsItsLatestJob() {
    for (int target = 2; target <= 6; target++) {
      String file = FILE.replace("target: 1%", "target: " + target + "%");
      append(history.latest().next(file, target * 60_000L, JobManifest.FORMAT, false));
    }
    List<Integer> parsed = new ArrayList<>();
    JobHistory watched =
        history.parsedBy(
            version -> {
              parsed.add(version.jobVersion());
              return version.job();
            });

    watched.job(watched.latest());

    assertThat(parsed).containsOnly(6);
  }

  @Test
  void aStoredFileIsReadByItsVersionsTraits() {
    String file =
        """
        topic: t
        fields: {bytes: {type: integer, min: 0}}
        queries: {q: {sql: "SELECT STDDEV(bytes) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)"}}""";
    JobManifest older =
        FIRST
            .next(file, 50_000, JobManifest.FORMAT, false)
            .keeping(Set.of(JobTrait.ONE_SUM_OF_SQUARES));
    JobManifest raised = older.next(file, 90_000, JobManifest.FORMAT, false);
    append(older);
    assertThat(history.find(file)).contains(older);

    append(raised);
    assertThat(history.job(older).summedFields()).hasSize(2);
    assertThat(history.job(raised).summedFields()).hasSize(3);
  }

  @Test
  void aNextVersionOfALaterFormatIsRefusedEvenIfItDoesNotParse() {
    assertThatThrownBy(() -> append("{\"format\":99,\"job_version\":2,\"definition\":{}}"))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("format 99");
  }

  /** These examples are never edited, since the job topic is kept for ever. */
  @Test
  void recordsOfTheSecondFormatAreRead() {
    append(
        "{\"job_file\":\"topic: t\",\"first_window\":50000,\"seed\":7,\"shards\":1,"
            + "\"input_id\":\"id\",\"format\":2,\"job_version\":2,\"pinned\":true}");
    append("{\"format\":2,\"finished\":1}");

    assertThat(history.unfinished()).containsExactly(FIRST.next("topic: t", 50_000, 2, true));
  }
}
