package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.core.job.Unique;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ids by which {@code unique} tells events apart, as nodes and the verifier read them. */
class IdsTest {

  private static final byte[] HEADER = "e1".getBytes(UTF_8);

  /** Each is null if the record has no id. */
  private record Ids(Object ofNode, Object ofVerifier) {}

  private static final class WithHeader implements Decoder.KafkaRecord {
    @Override
    public long timestampMs() {
      return 0;
    }

    @Override
    public byte[] header(byte[] name) {
      return HEADER;
    }

    @Override
    public boolean hasEmptyValue() {
      return false;
    }

    @Override
    public byte[] buffer() {
      return new byte[Decoder.PADDING];
    }

    @Override
    public int keyStart() {
      return 0;
    }

    @Override
    public int keyLength() {
      return 0;
    }
  }

  private static Ids read(String settings, String id, byte[] value) {
    Job job =
        JobFile.parse(
            """
            topic: t
            %s
            fields: {id: {optional: true, %s}}
            queries:
              q:
                sql: SELECT COUNT(*) AS n FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)
                unique: {field: id, within: 1m}
            """
                .formatted(settings, id));
    Unique unique = job.deferredQueries().get(0).unique().orElseThrow();
    Job ofIds = unique.jobOfIds(job, 0);
    Decoder decoder = Decoders.of(ofIds);
    Event event = new Event(1);
    decoder.beginBatch(0, new WithHeader());
    byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
    Object ofNode = null;
    if (decoder.decode(padded, 0, value.length, event) == null && event.has(0)) {
      int start = event.textStart(0);
      ofNode =
          ofIds.fields().get(0).isText()
              ? HexFormat.of().formatHex(event.textBuffer(0), start, start + event.textLength(0))
              : (Object) event.number(0);
    }
    var header = new RecordHeader("h", HEADER);
    return new Ids(ofNode, new EventParser(job).idOf(unique, null, value, header));
  }

  @ParameterizedTest
  @ValueSource(strings = {"type: text", "type: text, null_if: ['-']"})
  void idsThatDifferOnlyInHalfASurrogatePairAreDistinct(String field) {
    List<Ids> all =
        Stream.of("\\ud83d", "\\ud83e", "\\ude00", "\\ufffd", "\\ufffdd83d", "\\ud83d\\ude00", "?")
            .map(end -> json(field, end))
            .toList();

    assertThat(all).extracting(Ids::ofNode).doesNotContainNull().doesNotHaveDuplicates();
    assertThat(all).extracting(Ids::ofVerifier).doesNotContainNull().doesNotHaveDuplicates();
    assertThat(json(field, "\\uD83D")).isEqualTo(json(field, "\\ud83d"));
    assertThat(json(field, "\uFFFD")).isEqualTo(json(field, "\\uFFFD"));
  }

  private static Ids json(String field, String end) {
    return read("", field, "{\"id\":\"x%s\"}".formatted(end).getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "proto3 | int64 id = 1                        | ''                 |",
        "proto3 | int64 id = 1                        | 0800               |",
        "proto3 | int64 id = 1                        | 088001             | 128",
        "proto3 | int64 id = 1                        | 0807               | 7",
        "proto3 | fixed64 id = 1                      | 090000000000000000 |",
        "proto3 | fixed64 id = 1                      | 090001000000000000 | 256",
        "proto3 | optional int64 id = 1               | ''                 |",
        "proto3 | optional int64 id = 1               | 0800               | 0",
        "proto2 | optional int64 id = 1 [default = 5] | ''                 |",
        "proto2 | optional int64 id = 1 [default = 5] | 0805               | 5"
      })
  void aProtobufDefaultIsNoId(String syntax, String member, String hex, Long id) {
    String settings =
        "format: protobuf\nschema: 'syntax = \"%s\"; message M { %s; optional int32 c = 2; }'"
            .formatted(syntax, member);

    assertThat(read(settings, "type: integer", HexFormat.of().parseHex(hex + "1001")))
        .isEqualTo(new Ids(id, id));
  }

  @Test
  void anIdInAHeaderIsReadThoughTheValueIsMalformed() {
    String field = "type: text, header: h";

    assertThat(read("", field, "{\"cut".getBytes(UTF_8)))
        .isEqualTo(read("", field, "{}".getBytes(UTF_8)))
        .isEqualTo(new Ids(HexFormat.of().formatHex(HEADER), "e1"));
  }
}
