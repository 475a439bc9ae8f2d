package dev.weir.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.kafka.ThreadProgress;
import dev.weir.query.Decoders;
import dev.weir.query.JobFile;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A thread that works for minutes and notes no progress is taken for stuck, and ends its node. */
class SlowEventTest {

  private static final String JOB =
      """
      topic: t
      fields:
        agent: {type: text}
      queries:
        q:
          sql: SELECT COUNT(*) FROM t WHERE %s GROUP BY TUMBLE(INTERVAL '1' SECOND)
      """;

  /** A walk over small events notes progress every 64 KiB. This event is four times as long. */
  @Test
  @ExpectedToFail(
      value = "Known issue: QUERY-22, no progress is noted while one long event is matched",
      withExceptions = AssertionError.class)
  void matchingALongEventAgainstManyPatternsShowsThatItsThreadIsNotStuck() {
    String anyMatches =
        IntStream.range(0, 15)
            .mapToObj("REGEXP(agent, 'app%d/[0-9]+')"::formatted)
            .collect(joining(" OR "));
    Job job = JobFile.parse(JOB.formatted(anyMatches));
    byte[] value = ("{\"agent\":\"" + "x".repeat(256 << 10) + "\"}").getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
    ThreadProgress progress = new ThreadProgress();
    progress.adopt();

    String problem =
        Decoders.of(job).decode(padded, 0, value.length, new Event(job.fields().size()));

    assertThat(problem).isNull();
    assertThat(progress.count()).isPositive();
  }
}
