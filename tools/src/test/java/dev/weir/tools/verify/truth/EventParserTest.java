package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.query.JobFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventParserTest {

  private static final String OPEN = "{'campaign_id':'c','region':'r','type':'click'";
  private static final String VALID = OPEN + ",'cost_micros':7}";

  private final EventParser parser = new EventParser(JobFile.parse(JobFile.defaultText()));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        VALID + "{}",
        "\uFEFF" + VALID,
        OPEN + ",'cost_micros':7,}",
        OPEN + ",'cost_micros':07}",
        OPEN + ",'cost_micros':7e-1}",
        OPEN + ",'cost_micros':18446744073709551623}",
        OPEN + ",'cost_micros':7,'cost_micros':null}",
        OPEN + ",'cost_micros':7,'region':''}",
        OPEN + ",'cost_micros':7,'region':{'region':'r'}}",
        OPEN + ",'cost_micros':7,'other':['\\x']}",
        OPEN + ",'cost_micros':7,'other':'\t'}",
        OPEN + ",'cost_micros':7,'other':NaN}"
      })
  void rejectsWhatIsNotStrictlyOneLegalObject(String value) {
    assertThat(parse(null, value)).isEqualTo(ParsedEvent.NOTHING);
  }

  @Test
  void anOptionalFieldMayBeAbsentOrNullButNotIllegal() {
    String job = JobFile.defaultText().replace("min: 0", "optional: true, min: 0");
    EventParser lenient = new EventParser(JobFile.parse(job));

    assertThat(List.of("}", ",'cost_micros':null}", ",'cost_micros':1.5}", ",'cost_micros':-1}"))
        .map(end -> lenient.parse(null, (OPEN + end).replace('\'', '"').getBytes(UTF_8)).valid())
        .containsExactly(true, true, false, false);
  }

  @Test
  void readsOnlyUtf8() {
    assertThat(parser.parse(null, VALID.replace('\'', '"').getBytes(UTF_16LE)).valid()).isFalse();
  }

  @Test
  void acceptsTheOddButLegal() {
    assertThat(parse(null, " " + OPEN + ",'cost_micros':'x','cost_micros':-0}\n").fields())
        .containsExactly("c", "r", "click", 0L);
    assertThat(parse(null, OPEN + ",'\\ud800':1,'cost_micros':7,'region':'\\udc00'}").fields())
        .containsExactly("c", "\uFFFD", "click", 7L);
    assertThat(parse("\uFFFD|r|click", VALID).fields()).startsWith("\uFFFD");
    assertThat(parse(null, OPEN + ",'cost_micros':7,'region':'\\\\ud800\\uD83D\\ude00'}").fields())
        .contains("\\ud800" + Character.toString(0x1F600));
  }

  @Test
  void allowsAThousandLevelsAndNoMore() {
    assertThat(parse(null, nested(999)).valid()).isTrue();
    assertThat(parse(null, nested(1000)).valid()).isFalse();
  }

  @Test
  void aWellFormedKeyIsTheAuthorityAndOutlivesItsValue() {
    assertThat(parse("k|s|impression", VALID).fields()).containsExactly("k", "s", "impression", 7L);
    assertThat(parse("k|s|click", "{").fields()).containsExactly("k", "s", "click", null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "k|s", "k|s|", "k||click", "k|s|click|", "k|s|view"})
  void ignoresAMalformedKey(String key) {
    assertThat(parse(key, VALID).fields()).containsExactly("c", "r", "click", 7L);
  }

  private static String nested(int arrays) {
    return OPEN + ",'cost_micros':7,'x':" + "[".repeat(arrays) + "]".repeat(arrays) + "}";
  }

  private ParsedEvent parse(String key, String value) {
    return parser.parse(
        key == null ? null : key.getBytes(UTF_8), value.replace('\'', '"').getBytes(UTF_8));
  }
}
