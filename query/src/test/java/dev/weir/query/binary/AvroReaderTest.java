package dev.weir.query.binary;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.FutureTask;
import org.apache.avro.AvroRuntimeException;
import org.junit.jupiter.api.Test;

class AvroReaderTest {

  private static final int TYPES = 4000;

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
    new Thread(null, parsing, "small", 256 << 10).start();

    assertThatThrownBy(parsing::get)
        .cause()
        .isInstanceOf(AvroRuntimeException.class)
        .hasMessageContaining("chain");
  }
}
