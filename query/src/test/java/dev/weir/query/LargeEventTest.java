package dev.weir.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every reader thread has a decoder, and each can be sent a huge event. */
class LargeEventTest {

  private static final int DECODERS = 16;
  private static final int LETTERS = 8 << 20;

  /** In Avro, a string of that length begins with these four bytes. */
  private static final byte[] AVRO_LENGTH = {(byte) 0x80, (byte) 0x80, (byte) 0x80, 0x08};

  private static final String JOB =
      """
      topic: t
      %s
      fields:
        url: {type: text}
      queries:
        q:
          sql: SELECT %s FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)
      """;
  private static final String AVRO =
      """
      format: avro
      schema: '{"type":"record","name":"R","fields":[{"name":"url","type":"string"}]}'""";

  @ParameterizedTest
  @CsvSource({
    "false, COUNT(UPPER(url)), true",
    "false, SUM(CAST(url AS BIGINT)), false",
    "true, COUNT(*), true"
  })
  void aDecoderKeepsNoCopyOfIt(boolean isAvro, String measure, boolean isValid) {
    Job job = JobFile.parse(JOB.formatted(isAvro ? AVRO : "", measure));
    byte[] start = isAvro ? AVRO_LENGTH : "{\"url\":\"".getBytes(UTF_8);
    byte[] text = ("x".repeat(LETTERS) + (isAvro ? "" : "\"}")).getBytes(UTF_8);
    int length = start.length + text.length;
    byte[] value = ByteBuffer.allocate(length + Decoder.PADDING).put(start).put(text).array();
    List<Decoder> decoders = Stream.generate(() -> Decoders.of(job)).limit(DECODERS).toList();
    long before = liveBytes();

    for (Decoder decoder : decoders) {
      String problem = decoder.decode(value, 0, length, new Event(job.fields().size()));
      assertThat(problem == null).isEqualTo(isValid);
    }

    assertThat(liveBytes() - before).isLessThan((long) DECODERS * LETTERS / 2);
    assertThat(decoders).allMatch(decoder -> isValid || decoder.illegalValue().contains("xxx"));
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: QUERY-9, an expression can make a text many times its event's size",
      withExceptions = AssertionError.class)
  void noComputedTextIsFarLongerThanItsEvent() {
    Job job =
        JobFile.parse(JOB.formatted("", "COUNT(REPLACE(url, 'x', '" + "y".repeat(64) + "'))"));
    byte[] json = ("{\"url\":\"" + "x".repeat(LETTERS / 16) + "\"}").getBytes(UTF_8);
    Event event = new Event(job.fields().size());

    Decoders.of(job)
        .decode(Arrays.copyOf(json, json.length + Decoder.PADDING), 0, json.length, event);

    assertThat(event.textLength(1)).isLessThan(2 * LETTERS);
  }

  private static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
