package dev.weir.core.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StratumTest {

  private static final List<Field> FIELDS =
      List.of(Field.text("a"), Field.text("b"), Field.integer("n", Long.MIN_VALUE, Long.MAX_VALUE));

  private final Event event = new Event(FIELDS.size());

  @Property
  void aNameGivesBackItsFields(@ForAll long number) {
    set(0, "zürich|🌊");
    event.setNumber(2, number);
    Event copy = new Event(FIELDS.size());
    Job job =
        new Job(
            "n",
            "t",
            FIELDS,
            List.of(2, 0),
            Optional.empty(),
            1,
            List.of(),
            1,
            1,
            1,
            true,
            Job.Recounts.OFF,
            Job.Bounds.LEARNED);

    stratum(2, 0).copyTo(job, copy);

    assertThat(copy.text(0)).isEqualTo("zürich|🌊");
    assertThat(copy.has(1)).isFalse();
    assertThat(copy.number(2)).isEqualTo(number);
  }

  @Property
  void anIntegerIsNamedInDecimal(@ForAll long number) {
    event.setNumber(2, number);
    set(0, Long.toString(number));

    assertThat(stratum(2)).isEqualTo(stratum(0));
  }

  @Test
  void movingTheBorderBetweenTwoFieldsMakesAnotherStratum() {
    set(0, "ab");
    set(1, "c");
    Stratum first = stratum(0, 1);
    set(0, "a");
    set(1, "bc");

    assertThat(stratum(0, 1)).isNotEqualTo(first);
  }

  @Test
  void aJobWithoutStratumFieldsHasOneStratumAndItIsNotTheOverflow() {
    assertThat(stratum().name()).isEmpty();
    assertThat(stratum()).isNotEqualTo(Stratum.OVERFLOW);
  }

  @Test
  void aNameMayFillItsRoomButNotPassIt() {
    set(0, "x".repeat(Stratum.MAX_BYTES - 5));
    byte[] room = new byte[Stratum.MAX_BYTES];

    set(1, "abc");
    event.setNumber(2, -12);
    assertThat(Stratum.spell(new int[] {0, 1}, event, room)).isEqualTo(Stratum.MAX_BYTES);
    assertThat(Stratum.spell(new int[] {0, 2}, event, room)).isEqualTo(Stratum.MAX_BYTES);

    set(1, "abcd");
    event.setNumber(2, -123);
    assertThat(Stratum.spell(new int[] {0, 1}, event, room)).isEqualTo(-1);
    assertThat(Stratum.spell(new int[] {0, 2}, event, room)).isEqualTo(-1);
  }

  private void set(int field, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    event.setText(field, bytes, 0, bytes.length);
  }

  private Stratum stratum(int... fields) {
    byte[] name = new byte[Stratum.MAX_BYTES];
    return new Stratum(Arrays.copyOf(name, Stratum.spell(fields, event, name)));
  }
}
