package dev.weir.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Misreading;
import dev.weir.core.merge.Result;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.block.ResultPart;
import dev.weir.engine.merge.ResultParts;
import dev.weir.query.JobFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MisreadResultsTest {
  private static final String FILE =
      """
      topic: wins
      fields: {g: {type: text}}
      tables:
        owners: {columns: {id: {type: text}, name: {type: text}}, rows: [[a, one], [b, two]]}
      queries:
        q:
          sql: >
            %sSELECT g, COUNT(*) AS n, COUNT(*) %s AS m FROM wins JOIN owners ON wins.g = owners.id
            GROUP BY TUMBLE(PROCTIME(), INTERVAL '10' SECOND), g
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          WITH owners AS (SELECT * FROM owners WHERE id = 'b') | * 1 | true
          "" | + 1 / 100 | true
          "" | + 7 / 2 | true
          "" | * 1 | false
          """)
  void aQueryThatItsFormatMisreadsPromisesNothing(String view, String term, boolean isRefused) {
    Map<String, Set<Misreading>> inSql = new HashMap<>();
    String text = FILE.formatted(view, term);
    Job read =
        JobFile.parse(text, Set.of(JobTrait.UNCHECKED, JobTrait.ROUNDED_SUMS), inSql::putAll);
    inSql.values().forEach(causes -> causes.remove(Misreading.TABLE_NUMBER));
    inSql.values().removeIf(Set::isEmpty);
    Job job = read.withMisreadings(inSql);

    List<byte[]> records = partOf(job).json();

    byte[] json = records.get(0);
    assertThat(new String(json, UTF_8))
        .contains(isRefused ? "\"estimate\":2,\"low\":0,\"high\":null" : "\"low\":2,\"high\":2");
    assertThat(records)
        .allMatch(record -> new String(record, UTF_8).contains("\"misread\"") == isRefused);
  }

  @ParameterizedTest
  @CsvSource({"4, true", "5, false"})
  void aBlockOfFormat4FitsWhateverItCallsItsGroup(int format, boolean fits) {
    String file = FILE.formatted("", "* 1");
    Job job = JobFile.parse(file, format == 4 ? Set.of(JobTrait.UNUSED_IN_TOTAL) : Set.of());
    Job writer =
        JobFile.parse(
            file.replaceAll("\\bg\\b", "h"),
            format == 4 ? Set.of(JobTrait.UNUSED_IN_TOTAL) : Set.of());

    var block =
        ResultBlock.parse(ByteBuffer.wrap(partOf(writer).rows().orElseThrow().toArrow().get(0)))
            .orElseThrow();

    assertThat(block.fits(job, job.queries().get(0))).isEqualTo(fits);
  }

  @Test
  void norDoesOneWhoseSchemaIsUnconfirmed() {
    Job job = JobFile.parse(FILE.formatted("", "* 1"));

    List<byte[]> records = partOf(job, Set.of(Result.Reason.UNCONFIRMED_SCHEMA)).json();

    assertThat(records)
        .map(record -> new String(record, UTF_8))
        .satisfiesExactly(
            row -> assertThat(row).contains("\"estimate\":2,\"low\":0,\"high\":null"),
            window -> assertThat(window).contains("\"n\":{\"low\":0,\"high\":null}"))
        .allMatch(text -> text.contains("unconfirmed_schema") && !text.contains("uncertain_cut"));
  }

  private static ResultPart partOf(Job job) {
    return partOf(job, Set.of());
  }

  private static ResultPart partOf(Job job, Set<Result.Reason> reasons) {
    var row =
        new Result.Row(
            List.of("a"), List.of(Bound.exact(2), Bound.exact(2)), Result.Basis.EXACT, reasons);
    var answer =
        new Result.Answer(
            job.queries().get(0).stated(),
            List.of(row),
            Map.of("n", new Result.Unlisted(0, 0)),
            reasons);
    var result = new Result(0, 0, 2, 2, 0, OptionalLong.of(0), 0, 0, List.of(answer));

    return ResultParts.of(job, 1, result, List.of(false)).get(0);
  }
}
