package dev.weir.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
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

  private static final String COUNTED_GAP = "a.{20}b.*";
  private static final String TWO_LETTERS =
      new Random(1).ints(1 << 18, 'a', 'c').mapToObj(Character::toString).collect(joining());

  /** A walk over small events notes progress every 64 KiB. This event is four times as long. */
  @Test
  void matchingALongEventAgainstManyPatternsShowsThatItsThreadIsNotStuck() {
    assertThat(progressInDecoding("app", "x".repeat(256 << 10))).isGreaterThanOrEqualTo(15);
  }

  @Test
  void soDoesBacktrackingOverOneThatIsTooShortForTheAutomaton() {
    assertThat(progressInDecoding("app", "x".repeat(60 << 10))).isGreaterThanOrEqualTo(15);
  }

  @Test
  void soDoesRe2ThroughoutOneThatBothGiveUpOn() {
    assertThat(progressInDecoding(COUNTED_GAP, TWO_LETTERS))
        .isGreaterThanOrEqualTo(15L * TWO_LETTERS.length() / 4096);
  }

  private static long progressInDecoding(String start, String text) {
    Job job = withManyPatterns(start);
    byte[] value = event(text);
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
      return progressInStep.join();
    }
  }

  /** A reader leaves a batch after a second, but only between events. */
  @Test
  void manyPatternsOnAHugeEventTakeLessThanAFewTakeRe2() {
    // The first tries may run before the JIT has compiled the search.
    assertThat(
            DoubleStream.generate(() -> re2ReadingsForFifteen("[a-z]+", "x".repeat(2 << 20)))
                .limit(5)
                .anyMatch(readings -> readings < 5))
        .isTrue();
  }

  @Test
  void soDoPatternsThatCountCharacters() {
    assertThat(
            DoubleStream.generate(() -> re2ReadingsForFifteen(COUNTED_GAP, TWO_LETTERS.repeat(4)))
                .limit(5)
                .anyMatch(readings -> readings < 5))
        .isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: QUERY-22, a match with a counted gap is extracted at RE2/J's pace",
      withExceptions = AssertionError.class)
  void soDoThoseWhoseMatchIsExtracted() {
    Job job = withFifteen("REGEXP_EXTRACT(agent, '" + COUNTED_GAP + "%d/([0-9]+)', 1) = '9'");
    String matches = IntStream.range(0, 15).mapToObj(n -> n + "/1").collect(joining(" "));
    String lastLine = "\\n" + "a".repeat(21) + "b" + matches;

    assertThat(re2Readings(job, COUNTED_GAP, TWO_LETTERS, lastLine)).isLessThan(5);
  }

  private static double re2ReadingsForFifteen(String start, String text) {
    return re2Readings(withManyPatterns(start), start, text, "");
  }

  /** The CPU to decode an event, in units of what RE2/J takes for one of the patterns. */
  private static double re2Readings(Job job, String start, String text, String ending) {
    Decoder decoder = Decoders.of(job);
    byte[] value = event(text + ending);
    byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
    var cpu = ManagementFactory.getThreadMXBean();

    long beganNs = cpu.getCurrentThreadCpuTime();
    assertThat(decoder.decode(padded, 0, value.length, new Event(job.fields().size()))).isNull();
    long decodedNs = cpu.getCurrentThreadCpuTime();
    assertThat(Pattern.compile(start + "0/[0-9]+").matcher(text).find()).isFalse();
    return (double) (decodedNs - beganNs) / (double) (cpu.getCurrentThreadCpuTime() - decodedNs);
  }

  static Job withManyPatterns(String start) {
    return withFifteen("REGEXP(agent, '" + start + "%d/[0-9]+')");
  }

  private static Job withFifteen(String condition) {
    String anyMatches =
        IntStream.range(0, 15)
            .mapToObj(n -> condition.replace("%d", Integer.toString(n)))
            .collect(joining(" OR "));
    return JobFile.parse(JOB.formatted(anyMatches));
  }

  static byte[] event(String text) {
    return ("{\"agent\":\"" + text + "\"}").getBytes(UTF_8);
  }
}
