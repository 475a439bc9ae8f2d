package dev.weir.core.sample;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Stratum;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CellTableTest {

  private final CellTable table = new CellTable();

  @Property(tries = 100)
  void behavesAsAMapWhateverSurroundsTheName(@ForAll long seed) {
    Random random = new Random(seed);
    CellTable subject = new CellTable();
    Map<ByteBuffer, Cell> model = new HashMap<>();
    for (int step = 0; step < 2000; step++) {
      byte[] name = nearlyAllZeros(random);
      int start = random.nextInt(9);
      byte[] buffer = new byte[start + name.length + Decoder.PADDING];
      random.nextBytes(buffer);
      System.arraycopy(name, 0, buffer, start, name.length);

      Cell expected = model.get(ByteBuffer.wrap(name));
      assertThat(subject.get(buffer, start, name.length)).isSameAs(expected);
      if (expected == null) {
        Cell cell = cell(random.nextInt(4));
        subject.put(buffer, start, name.length, cell);
        model.put(ByteBuffer.wrap(name), cell);
      }
      if (random.nextInt(300) == 0) {
        int keptShards = random.nextInt(5);
        subject.retain(cell -> cell.shard < keptShards);
        model.values().removeIf(cell -> cell.shard >= keptShards);
      }
      assertThat(subject.size()).isEqualTo(model.size());
    }
  }

  @Test
  void longNamesThatDifferOnlyInTheirTailsAreToldApart() {
    List<Cell> cells = IntStream.range(0, 5000).mapToObj(CellTableTest::cell).toList();
    IntFunction<byte[]> name = n -> "%050d".formatted(n).getBytes(UTF_8);
    cells.forEach(cell -> table.put(name.apply(cell.shard), 0, 50, cell));

    assertThat(cells).allMatch(cell -> table.get(name.apply(cell.shard), 0, 50) == cell);
  }

  /** Zeros are what masks and empty slots hold, so these names are the easiest to confuse. */
  private static byte[] nearlyAllZeros(Random random) {
    byte[] name = new byte[random.nextInt(50)];
    if (name.length > 0) {
      name[random.nextInt(name.length)] = (byte) -random.nextInt(2);
    }
    return name;
  }

  private static Cell cell(int shard) {
    return new Cell(Toy.LAYOUT, Stratum.OVERFLOW, shard, true);
  }
}
