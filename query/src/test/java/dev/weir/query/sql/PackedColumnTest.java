package dev.weir.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Event;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedColumnTest {

  private final PackedColumn cities = new PackedColumn(Arrays.asList("Oslo", null, "", "Malmö"));

  @ParameterizedTest
  @CsvSource({"Oslo, 0", "'', 2", "Malmö, 3", "Osl,", "oslo,"})
  void aRowIsFoundByItsBytes(String key, String row) {
    Event event = withText(key);

    assertThat(cities.findRow(0, event, 1)).isTrue();
    assertThat(event.text(1)).isEqualTo(row);
  }

  @Test
  void onlyTextIsCopied() {
    Event event = new Event(1);

    assertThat(cities.copyText(1, event, 0)).isFalse();
    assertThat(cities.copyText(3, event, 0)).isTrue();
    assertThat(event.text(0)).isEqualTo("Malmö");
  }

  @Test
  void keysWhoseBytesWouldMisleadAreLeftToStrings() {
    for (Object key : List.of("\uD83D", "\uFFFD", 7L)) {
      assertThat(new PackedColumn(List.of(key)).findRow(0, withText("?"), 1)).isFalse();
    }
  }

  private static Event withText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    Event event = new Event(2);
    event.setText(0, bytes, 0, bytes.length);
    return event;
  }
}
