package dev.weir.query.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeFormatTest {

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-02-29 23:59:59.9999999990",
        "0001-01-31 20:00:00.0000000000",
        "1969-12-30 04:00:50.1234567890",
        "2027-01-08 19:00:00.250+01:00",
        "2027-01-08 19:00:00.2500Z"
      })
  void nearlyUsualTextIsReadAsTheJdkReadsIt(String usual) {
    Random random = new Random(1);
    String signs = "01234567890123456789-:. T+x";
    for (int round = 0; round < 10_000; round++) {
      StringBuilder changed = new StringBuilder(usual);
      changed.setCharAt(random.nextInt(24), signs.charAt(random.nextInt(signs.length())));
      String text = changed.substring(0, random.nextInt(18, usual.length() + 1));

      assertThat(TimeFormat.readSqlTime(text))
          .as(text)
          .isEqualTo(TimeFormat.parse(text, TimeFormat.SQL_TIME));
    }
  }

  @Test
  void aTimeIsReadTheSameWhateverCameBefore() {
    TimeFormat format = new TimeFormat("dd/MMM/yyyy:HH:mm:ss Z");

    for (long second : new Random(1).longs(2000, 0, 200).toArray()) {
      assertThat(format.read(format.spell(1000 * second))).isEqualTo(1000 * second);
      assertThat(format.read("never " + second)).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"yyyy-MM-dd HH:mm:ss", "HH", "ss.SSS", "A", "n", "N"})
  void aTimeIsSpeltTheSameWhateverCameBefore(String pattern) {
    TimeFormat format = new TimeFormat(pattern);

    for (long epochMs : new Random(1).longs(5000, -100_000, 100_000).toArray()) {
      assertThat(format.spell(epochMs))
          .isEqualTo(format.formatter().format(Instant.ofEpochMilli(epochMs)));
    }
  }
}
