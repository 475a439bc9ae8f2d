package dev.weir.query.binary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.FutureTask;
import org.apache.avro.AvroRuntimeException;
import org.junit.jupiter.api.Test;

class AvroReaderTest {

  private static final int TYPES = 999;

  /** The stack is small, so that it overflows however the JIT has compiled the library. */
  @Test
  void aSchemaThatOverflowsTheStackIsRefused() {
    StringJoiner text = new StringJoiner(",", "{'type':'record','name':'E','fields':[", "]}");
    for (int i = 0; i < TYPES; i++) {
      text.add(
          "{'name':'f%d','type':{'type':'record','name':'R%d','fields':[{'name':'x','type':'R%d'}]}}"
              .formatted(i, i, (i + 1) % TYPES));
    }
    var parsing =
        new FutureTask<>(() -> AvroReader.parse(List.of(), text.toString().replace('\'', '"')));
    assertThat(AvroReader.parse(List.of(), chainOf(2))).isNotNull(); // Loads the parser's classes.
    // From a quarter of the usual size up, glibc may hand out an ended thread's whole stack.
    new Thread(null, parsing, "small", 180 << 10).start();

    assertThatThrownBy(parsing::get)
        .cause()
        .isInstanceOf(AvroRuntimeException.class)
        .hasMessageContaining("chain");
  }

  @Test
  void aNamespaceMayHaveAHyphen() {
    String text =
        "{'type':'record','name':'E','namespace':'my-db.public','fields':[{'name':'x','type':'long'}]}";

    assertThat(AvroReader.parse(List.of(), text.replace('\'', '"')).getField("x")).isNotNull();
  }

  @Test
  void aChainOfRecordsThatWouldTakeMinutesToParseIsRefused() {
    assertThat(AvroReader.parse(List.of(), chainOf(500)).getFields()).hasSize(1);
    assertThatThrownBy(() -> AvroReader.parse(List.of(), chainOf(5000)))
        .hasMessageContaining("over 1000 records");
  }

  /** Each record has a field of the one before. */
  private static String chainOf(int records) {
    StringJoiner union =
        new StringJoiner(",", "{'type':'record','name':'E','fields':[{'name':'u','type':[", "]}]}");
    for (int i = 0; i < records; i++) {
      union.add(
          "{'type':'record','name':'R%d','fields':[{'name':'x','type':'%s'}]}"
              .formatted(i, i == 0 ? "long" : "R" + (i - 1)));
    }
    return union.toString().replace('\'', '"');
  }
}
