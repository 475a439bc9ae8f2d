package dev.weir.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.query.Decoders;
import dev.weir.query.JobFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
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
  void matchingALongEventAgainstManyPatternsShowsThatItsThreadIsNotStuck() {
    Job job = withManyPatterns("app");
    byte[] value = event(256 << 10);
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

  /** A reader leaves a batch after a second, but only between events. */
  @Test
  @ExpectedToFail(
      value = "Known issue: QUERY-22, many patterns on a huge event hold its reader up",
      withExceptions = AssertionError.class)
  void oneEventHoldsItsReaderForAtMostASecond() {
    Job job = withManyPatterns("[a-z]+");
    Decoder decoder = Decoders.of(job);
    byte[] value = event(2 << 20);
    byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
    long beganNs = System.nanoTime();

    decoder.decode(padded, 0, value.length, new Event(job.fields().size()));

    assertThat(Duration.ofNanos(System.nanoTime() - beganNs)).isLessThan(Duration.ofSeconds(1));
  }

  private static Job withManyPatterns(String start) {
    String anyMatches =
        IntStream.range(0, 15)
            .mapToObj(n -> "REGEXP(agent, '%s%d/[0-9]+')".formatted(start, n))
            .collect(joining(" OR "));
    return JobFile.parse(JOB.formatted(anyMatches));
  }

  private static byte[] event(int characters) {
    return ("{\"agent\":\"" + "x".repeat(characters) + "\"}").getBytes(UTF_8);
  }
}
