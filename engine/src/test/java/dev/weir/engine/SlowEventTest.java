package dev.weir.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.query.Decoders;
import dev.weir.query.JobFile;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
  void matchingALongEventAgainstManyPatternsShowsThatItsThreadIsNotStuck() {
    String anyMatches =
        IntStream.range(0, 15)
            .mapToObj("REGEXP(agent, 'app%d/[0-9]+')"::formatted)
            .collect(joining(" OR "));
    Job job = JobFile.parse(JOB.formatted(anyMatches));
    byte[] value = ("{\"agent\":\"" + "x".repeat(256 << 10) + "\"}").getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
    var started = new CompletableFuture<WorkerThread>();
    var progressInStep = new CompletableFuture<Long>();
    WorkerThread.Task decode =
        new WorkerThread.Task() {
          @Override
          public void step() {
            String problem =
                Decoders.of(job).decode(padded, 0, value.length, new Event(job.fields().size()));
            progressInStep.complete(problem == null ? started.join().progress() : -1);
          }

          @Override
          public void finish() {}
        };

    try (var worker = new WorkerThread("decode", decode, new CompletableFuture<>())) {
      started.complete(worker);
      assertThat(progressInStep.join()).isGreaterThanOrEqualTo(15);
    }
  }
}
