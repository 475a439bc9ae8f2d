package dev.weir.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunTest {

  private record Cell(String name, long value) {
    static Cell of(long value, String... fields) {
      return new Cell(HexFormat.of().formatHex(GroupNames.spell(Arrays.asList(fields))), value);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final RunWriter writer = new RunWriter();
  private final RunReader reader = new RunReader();
  private final RunBlock block = new RunBlock(List.of(ColumnRole.PLAIN));

  @ParameterizedTest
  @ValueSource(ints = {3, 30, 70, 300})
  void namesOfAnyLengthComeBackWithTheirCells(int longest) {
    for (int cells : List.of(1, 255, 256, 257, 30_000, 5)) {
      List<Cell> sent = IntStream.range(0, cells).mapToObj(i -> randomCell(longest)).toList();
      assertThat(read(write(sent), cells)).isEqualTo(sent);
    }
  }

  @Test
  void columnsOfAnyWidthsComeBack() {
    RunBlock sent = new RunBlock(Collections.nCopies(7, ColumnRole.PLAIN));
    RunBlock got = new RunBlock(Collections.nCopies(7, ColumnRole.PLAIN));
    for (int trial = 0; trial < 2000; trial++) {
      sent.begin(1 + random.nextInt(RunBlock.MOST_CELLS));
      for (int column = 0; column < sent.columns(); column++) {
        int bits = random.nextInt(trial % 2 == 0 ? 4 : Long.SIZE + 1);
        Arrays.setAll(sent.column(column), cell -> bits == 0 ? 0 : random.nextLong() >>> -bits);
      }
      WireWriter out = new WireWriter();
      writer.begin(sent.size());
      writer.write(sent, out);
      reader.begin();
      reader.read(new WireReader(out.toBytes()), sent.size(), got);
      for (int column = 0; column < sent.columns(); column++) {
        assertThat(Arrays.copyOf(got.column(column), got.size()))
            .isEqualTo(Arrays.copyOf(sent.column(column), sent.size()));
      }
    }
  }

  @Test
  void aNameThatBeginsAsAnAliasDoesIsNotTakenForOne() {
    String alias = "\0\0\0\0\0\0\0\1";
    List<Cell> sent =
        List.of(
            Cell.of(1, "long".repeat(20)),
            Cell.of(2, alias),
            Cell.of(3, alias + "\0".repeat(8)),
            Cell.of(4));
    assertThat(read(write(sent), sent.size())).isEqualTo(sent);
  }

  @Test
  void aRunHasTheSameBytesWhateverWasWrittenBefore() {
    List<Cell> cells = IntStream.range(0, 20_000).mapToObj(i -> randomCell(20)).toList();
    byte[] first = write(cells);
    write(cells.subList(5000, 15_000));
    assertThat(write(cells)).isEqualTo(first);
  }

  @Test
  void theWordsThatNamesShareAreSentOnce() {
    List<Cell> cells =
        IntStream.range(0, 8000)
            .mapToObj(i -> Cell.of(1, "c" + (100_000 + i / 8), "region" + i % 8, "impression"))
            .toList();
    assertThat(write(cells)).hasSizeLessThan(4 * cells.size());
  }

  @Test
  void anIdTakesLittleMoreThanTheBitsOfItsDigits() {
    assertThat(bytesOfAName(() -> "c" + random.nextInt(1_000_000))).isLessThan(3.5);
    assertThat(bytesOfAName(() -> Long.toString(random.nextLong(1L << 62)))).isLessThan(11);
    assertThat(bytesOfAName(() -> new UUID(random.nextLong(), random.nextLong()).toString()))
        .isLessThan(21);
  }

  @Test
  void aLongIdThatComesOftenIsSentOnce() {
    List<String> ids =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(100)
            .toList();
    assertThat(bytesOfAName(() -> ids.get(random.nextInt(ids.size())))).isLessThan(8);
  }

  private double bytesOfAName(Supplier<String> ids) {
    List<Cell> cells =
        Stream.generate(() -> Cell.of(0, ids.get(), "ny", "view" + "s".repeat(random.nextInt(4))))
            .limit(8000)
            .toList();
    return (double) write(cells).length / cells.size();
  }

  @Test
  void aCellOfOneEventSendsItsValueOnceAndItsHomeInAFewBits() {
    RunBlock sent = new RunBlock(RunPropertiesTest.ROLES);
    WireWriter out = new WireWriter();
    writer.begin(40 * RunBlock.MOST_CELLS);
    for (int blocks = 0; blocks < 40; blocks++) {
      sent.begin(RunBlock.MOST_CELLS);
      for (int cell = 0; cell < sent.size(); cell++) {
        long events = cell == blocks ? 1_000_000 : 1;
        long value = random.nextInt(1 << 12);
        long[] columns = {events, events * value, value, 1000L * random.nextInt(16), events};
        for (int column = 0; column < columns.length; column++) {
          sent.column(column)[cell] = columns[column];
        }
      }
      writer.write(sent, out);
    }
    assertThat((double) out.size() / (40 * RunBlock.MOST_CELLS)).isLessThan(2.2);
  }

  @Test
  void aBlockCannotBeReadWithoutThoseBeforeIt() {
    List<Cell> cells = IntStream.range(0, 300).mapToObj(i -> Cell.of(i, "c" + i)).toList();
    WireReader in = new WireReader(write(cells));
    reader.read(in, 300, block);
    reader.begin();
    assertThatRuntimeException().isThrownBy(() -> reader.read(in, 300, block));
  }

  private Cell randomCell(int longest) {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(longest), 0, 4).forEach(letter -> text.append((char) letter));
    return Cell.of(random.nextLong(), text.toString(), random.nextBoolean() ? null : "é");
  }

  private byte[] write(List<Cell> cells) {
    WireWriter out = new WireWriter();
    writer.begin(cells.size());
    for (int from = 0; from < cells.size(); from += block.size()) {
      block.begin(Math.min(RunBlock.MOST_CELLS, cells.size() - from));
      for (int cell = 0; cell < block.size(); cell++) {
        byte[] name = HexFormat.of().parseHex(cells.get(from + cell).name());
        block.setName(cell, name, 0, name.length);
        block.column(0)[cell] = cells.get(from + cell).value();
      }
      writer.write(block, out);
    }
    return out.toBytes();
  }

  private List<Cell> read(byte[] run, int count) {
    List<Cell> cells = new ArrayList<>();
    WireReader in = new WireReader(run);
    reader.begin();
    while (cells.size() < count) {
      reader.read(in, count - cells.size(), block);
      for (int cell = 0; cell < block.size(); cell++) {
        cells.add(new Cell(HexFormat.of().formatHex(block.name(cell)), block.column(0)[cell]));
      }
    }
    assertThat(in.remaining()).isZero();
    return cells;
  }
}
