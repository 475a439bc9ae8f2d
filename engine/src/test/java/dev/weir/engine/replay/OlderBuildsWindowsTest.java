package dev.weir.engine.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Partial;
import dev.weir.engine.merge.ResultJson;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two windows that the build 04f58b82 sampled by skipping, with hashed keys and with spread ones.
 * Each is a line of Base64 words: a partial, the decision, and the published records.
 */
class OlderBuildsWindowsTest {

  private static final Path FOLDER = Path.of("src/test/resources/recorded");

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void areReplayedDigitForDigit(int line) throws IOException {
    Job job = JobFile.parse(Files.readString(FOLDER.resolve("older-job.yaml")));
    CompiledJob compiled = new CompiledJob(job);
    List<byte[]> stored = wordsOf(line);
    MergeDecision decision = MergeDecision.parse(stored.get(1)).orElseThrow();
    assertThat(decision.canBeReplayed()).isTrue();

    var sums =
        WindowSums.of(compiled, List.of(Partial.parse(stored.get(0)).orElseThrow()), decision);
    Result result =
        ResultBuilder.result(compiled, decision.windowMs(), 0, sums, decision.priorEvidence());

    assertThat(textsOf(ResultJson.records(job, 1, result, decision.late())))
        .containsExactlyElementsOf(textsOf(stored.subList(2, stored.size())));
  }

  private static List<String> textsOf(List<byte[]> records) {
    return records.stream().map(record -> new String(record, UTF_8)).toList();
  }

  private static List<byte[]> wordsOf(int line) throws IOException {
    try (InputStream in =
        new GZIPInputStream(Files.newInputStream(FOLDER.resolve("older-windows.txt.gz")))) {
      String words = new String(in.readAllBytes(), UTF_8).lines().toList().get(line);
      return Stream.of(words.split(" ", -1)).map(Base64.getDecoder()::decode).toList();
    }
  }
}
