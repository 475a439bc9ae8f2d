package dev.weir.query.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Condition;
import dev.weir.core.job.Field;
import dev.weir.core.job.JobTrait;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "dd/MM/yyyy hh:mm | 09/01/2027 11:04 | 2027-01-09T11:04:00Z",
        "dd/MM/yyyy KK:mm | 09/01/2027 15:04 | 2027-01-09T15:04:00Z",
        "dd/MM/yyyy hh:mm a | 09/01/2027 12:04 AM | 2027-01-09T00:04:00Z",
        "yyyy-MM-dd 'hY' hh | 2027-01-09 hY 11 | 2027-01-09T11:00:00Z",
        "YYYY-MM-dd HH:mm | 2026-12-31 15:04 | 2026-12-31T15:04:00Z",
        "yyyy-MM-ddXXX | 2027-01-09+01:00 | 2027-01-08T23:00:00Z",
        "yyyy-MM-dd VV | 2027-07-09 Europe/Oslo | 2027-07-08T22:00:00Z",
        "yyyy-MM-dd HH:mm z | 2026-10-25 02:30 CET | 2026-10-25T01:30:00Z",
        "yyyy-MM-dd HH:mm z | 2026-10-25 02:30 CEST | 2026-10-25T00:30:00Z",
        "yyyy-MM-dd HH:mm z | 2027-07-09 15:04 MST | 2027-07-09T22:04:00Z",
        "dd-MMM-yyyy hh:mm a | 09-MAR-2027 03:04 pm | 2027-03-09T15:04:00Z",
        "EEE d MMMM yyyy | tue 9 march 2027 | 2027-03-09T00:00:00Z",
        "yyyy-MM-dd'T'HH:mmXXX | 2027-03-09t15:04z | 2027-03-09T15:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-07-09 15:04 mst | 2027-07-09T22:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-07-09 15:04 MDT | 2027-07-09T21:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-01-09 15:04 PDT | 2027-01-09T22:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-01-09 15:04 AEST | 2027-01-09T05:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-03-14 02:30 EST | 2027-03-14T07:30:00Z",
        "yyyy-MM-dd zzzz | 2027-07-09 Mountain Standard Time | 2027-07-09T07:00:00Z",
        "yyyy-MM-dd HH:mm z | 2027-07-09 15:04 Europe/Oslo | 2027-07-09T13:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-07-09 15:04 BST | 2027-07-09T14:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-07-09 15:04 ist | 2027-07-09T09:34:00Z",
        "yyyy-MM-dd HH:mm Z z | 2027-07-09 15:04 +0100 IST | 2027-07-09T14:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-07-09 15:04 Europe/Istanbul | 2027-07-09T12:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-01-09 15:04 Pacific/Easter | 2027-01-09T20:04:00Z",
        "yyyy-MM-dd HH:mm z | 2027-07-09 15:04 UTC | 2027-07-09T15:04:00Z",
        "yyyy-MM-dd HH:mm VV | 2027-07-09 15:04 CET | 2027-07-09T13:04:00Z",
        "yyyy-MM-dd hh:mm[ a] | 2027-01-09 12:04 | 2027-01-09T12:04:00Z",
        "yyyy-MM-dd hh:mm[ a] | 2027-01-09 03:04 PM | 2027-01-09T15:04:00Z",
        "yyyy-MM-dd HH:mm a | 2027-01-09 03:04 PM | 2027-01-09T15:04:00Z",
        "yyyy-MM-dd HH:mm a | 2027-01-09 15:04 PM | 2027-01-09T15:04:00Z",
        "HH:mm MM/dd/yyyy | 11:04 01/09/2027 | 2027-01-09T11:04:00Z",
        "yyyy-MM-dd[ HH:mm:ss][ HH] | 2027-01-09 11:04:05 | 2027-01-09T11:04:05Z",
        "HHmmddMMyyyy | 110409012027 | 2027-01-09T11:04:00Z",
        "HH:mm-dd/MM/yy | 11:04-09/01/27 | 2027-01-09T11:04:00Z",
        "yyyy-MM-dd A | 2027-01-09 3600001 | 2027-01-09T01:00:00.001Z",
        "HH:mmZ | 11:04-0200 | 1970-01-01T13:04:00Z",
        "yyyy-QQ | 2027-03 | 2027-07-01T00:00:00Z",
        "YYYY-ww | 2027-02 | 2027-01-03T00:00:00Z",
        "yyyy-ww EEE | 2027-02 Tue | 2027-01-05T00:00:00Z",
        "DDD HH | 032 05 | 1970-02-01T05:00:00Z",
        "EEE MMM dd HH:mm | Sat Jan 09 11:04 | 1970-01-09T11:04:00Z"
      })
  void everyPartThatIsReadIsUsed(String pattern, String text, Instant meant) {
    TimeFormat format = new TimeFormat(pattern);

    assertThat(format.read(text)).isEqualTo(meant.toEpochMilli());
    assertThat(format.faultInReading()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yyyy-mm-dd",
        "yyyy-MM-DD",
        "yyyyMMdd HH:MM:ss",
        "HH:mm:SS",
        "yyyy-MM-W",
        "yyyy-MM-dd HH:MM",
        "yyyyMMddHHMM",
        "yyyy-mm-dd HH:MM:ss",
        "HH:MM",
        "yyyy-mm",
        "mm/dd",
        "HH:SS",
        "HH:mm:ss.ss"
      })
  void aFormatWhosePartsMakeNoTimeIsRefusedUnlessItIsStored(String pattern) {
    Function<Set<JobTrait>, Field> compile =
        rules ->
            ScalarExpressionCompiler.compile(
                "t",
                "YEAR(TO_TIMESTAMP(\"x\", '" + pattern + "'))",
                List.of(Field.text("x")),
                Condition.ALWAYS,
                rules);

    assertThatThrownBy(() -> compile.apply(Set.of())).hasMessageContaining("do not make a time");
    assertThat(compile.apply(Set.of(JobTrait.UNCHECKED)).computation()).isPresent();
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
