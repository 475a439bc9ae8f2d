package dev.weir.core.sample;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CellHashTableTest {

  private final CellHashTable table = new CellHashTable(1);

  @Property(tries = 100)
  void behavesAsAMapWhateverSurroundsTheName(@ForAll long seed) {
    Random random = new Random(seed);
    CellHashTable subject = new CellHashTable(seed);
    Map<ByteBuffer, Integer> model = new HashMap<>();
    for (int step = 0; step < 2000; step++) {
      byte[] name = nearlyAllZeros(random);
      int start = random.nextInt(9);
      byte[] buffer = new byte[start + name.length + Decoder.PADDING];
      random.nextBytes(buffer);
      System.arraycopy(name, 0, buffer, start, name.length);

      int expected = model.getOrDefault(ByteBuffer.wrap(name), CellHashTable.ABSENT);
      assertThat(subject.find(buffer, start, name.length)).isEqualTo(expected);
      if (expected == CellHashTable.ABSENT) {
        int number = 1 + random.nextInt(1000);
        subject.put(buffer, start, name.length, number);
        model.put(ByteBuffer.wrap(name), number);
      }
      if (random.nextInt(300) == 0) {
        int dropped = random.nextInt(1200);
        subject.renumber(number -> Math.max(CellHashTable.ABSENT, number - dropped));
        model.values().removeIf(number -> number <= dropped);
        model.replaceAll((same, number) -> number - dropped);
      }
      assertThat(subject.size()).isEqualTo(model.size());
    }
  }

  @Test
  void longNamesThatDifferOnlyInTheirTailsAreToldApart() {
    IntFunction<byte[]> name = n -> "%050d".formatted(n).getBytes(UTF_8);
    IntStream.range(1, 5000).forEach(n -> table.put(name.apply(n), 0, 50, n));

    assertThat(IntStream.range(1, 5000)).allMatch(n -> table.find(name.apply(n), 0, 50) == n);
  }

  @Test
  void namesThatWereChosenToShareASlotDoNotShareOneUnderAnotherSeed() {
    CellHashTable other = new CellHashTable(0x1234_5678_9ABC_DEF0L);

    IntStream slots =
        IntStream.range(0, 20_000)
            .mapToObj(n -> "%032d".formatted(n).getBytes(UTF_8))
            .filter(name -> table.home(name, 0, 32) == 0)
            .mapToInt(name -> other.home(name, 0, 32));

    assertThat(slots.distinct().count()).isGreaterThan(50);
  }

  /** Zeros are what masks and empty slots hold, so these names are the easiest to confuse. */
  private static byte[] nearlyAllZeros(Random random) {
    byte[] name = new byte[random.nextInt(50)];
    if (name.length > 0) {
      name[random.nextInt(name.length)] = (byte) -random.nextInt(2);
    }
    return name;
  }
}
