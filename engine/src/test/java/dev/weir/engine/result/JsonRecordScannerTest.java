package dev.weir.engine.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.kafka.JsonRecords;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonRecordScannerTest {

  private final JsonRecordScanner in = new JsonRecordScanner();

  @ParameterizedTest
  @ValueSource(strings = {"plain", "zürich 🌊", "a \"quote\", a } and a \\", "line\nbreak\u0001"})
  void readsTextAsJacksonWroteIt(String text) throws IOException {
    open(JsonRecords.write(List.of(text, -12)));

    assertThat(in.nextElement()).isTrue();
    assertThat(in.text()).isEqualTo(text);
    assertThat(in.nextElement()).isTrue();
    assertThat(in.text()).isEqualTo("-12");
    assertThat(in.nextElement()).isFalse();
  }

  @Test
  void readsEveryNumberToTheLastBit() throws IOException {
    Random random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      double real = random.nextDouble() * Math.pow(10, random.nextInt(-30, 30));
      long whole = random.nextLong() >> random.nextInt(64);
      List<Number> numbers = List.of(real, real, whole, real);
      open(JsonRecords.write(numbers));

      for (Number number : numbers) {
        in.nextElement();
        assertThat(in.number(-1)).isEqualTo(number.doubleValue());
      }
    }
  }

  @Test
  void passesOverWhatItIsNotAskedFor() throws IOException {
    open(" { \"a\" : [ {\"b\":\"]}\"}, 1 , [] ] , \"c\" : { } , \"d\" : null } ".getBytes(UTF_8));

    while (in.nextField() && !in.nameIs(JsonRecordScanner.name("d"))) {
      in.skipValue();
    }

    assertThat(in.number(7)).isEqualTo(7);
    assertThat(in.nextField()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "7", "{\"a\"", "{\"a\":1", "{\"a\":1x}", "{\"a\\", "{\"a\":\"b\"}"})
  void refusesWhatIsNotAnObjectOfNumbers(String json) {
    open(json.getBytes(UTF_8));

    assertThatThrownBy(
            () -> {
              while (in.nextField()) {
                in.number(0);
              }
            })
        .isInstanceOf(IOException.class);
  }

  private void open(byte[] json) {
    in.open(json, 0, json.length);
  }
}
