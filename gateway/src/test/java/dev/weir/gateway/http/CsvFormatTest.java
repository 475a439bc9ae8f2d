package dev.weir.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Field;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CsvFormatTest {

  @Test
  void noTwoNamesArePrintedAlike() {
    assertThat(Stream.of("-5", "'-5", "''-5", "'s").map(n -> CsvFormat.cell(Field.text("g"), n)))
        .containsExactly("\"'-5\"", "\"''-5\"", "\"'''-5\"", "\"'s\"");
  }

  @Test
  void aHeadingIsQuotedOnlyIfItMustBe() {
    assertThat(CsvFormat.heading("events, all")).isEqualTo("\"events, all\"");
    assertThat(CsvFormat.heading("spend")).isEqualTo("spend");
  }
}
